//! The file of a single-use init token. See `journal/decisions/711-one-init-for-each-key.md`.
//!
//! Its first line is the token. A second line *binds* it: it has the id of the only cluster that the token can found,
//! and the peer address of the node that offered that id. The file is changed in place, so that every link to it shows
//! the binding.

use anyhow::{Context, Result, bail, ensure};
use coppicedb_controller::InitOffer;
use coppicedb_rpc::INIT_TOKEN_PREFIX;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::{fs::File, io};

const MALFORMED_MESSAGE: &str = "its content is not an init token of `coppice keygen`";

/// Returns the default path of the init token of the cluster key at `cluster_key_path`.
pub fn derive_init_token_path(cluster_key_path: &Path) -> PathBuf {
    cluster_key_path.with_extension("init-token")
}

/// An open token file, which no other process can open.
pub struct InitTokenFile {
    file: File,
    token: String,
    /// The length of the file up to the end of the token.
    unbound_length_bytes: u64,
    binding: Option<InitOffer>,
}

impl InitTokenFile {
    pub fn open_file(path: &Path) -> Result<Self> {
        let mut file = File::options().read(true).append(true).open(path).context("cannot open it for writing")?;
        ensure!(file.metadata()?.is_file(), "it is not a regular file, so it cannot record its use");
        file.try_lock().context("another init is using it")?;
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        let (token, binding) = match text.trim_start_matches('\u{feff}').split_whitespace().collect::<Vec<_>>()[..] {
            [token] => (token, None),
            [token, cluster_id, peer_address] if let Ok(cluster_id) = u64::from_str_radix(cluster_id, 16) => {
                (token, Some(InitOffer { cluster_id, peer_address: peer_address.into() }))
            }
            _ => bail!(MALFORMED_MESSAGE),
        };
        // A cluster key that is given by mistake must not be sent.
        ensure!(token.to_ascii_lowercase().starts_with(INIT_TOKEN_PREFIX), MALFORMED_MESSAGE);
        let unbound_length_bytes = (text.find(token).expect("the token is part of the text") + token.len()) as u64;
        Ok(Self { file, token: token.into(), unbound_length_bytes, binding })
    }

    pub fn get_token(&self) -> &str {
        &self.token
    }

    pub fn get_binding(&self) -> Option<&InitOffer> {
        self.binding.as_ref()
    }

    /// Binds the token to `offer`, unless it already is, and makes the binding durable.
    pub fn bind_token(&mut self, offer: &InitOffer) -> io::Result<()> {
        assert!(self.binding.as_ref().is_none_or(|binding| binding == offer), "the token is bound to another offer");
        if self.binding.replace(offer.clone()).is_none() {
            self.file.set_len(self.unbound_length_bytes)?;
            self.file.write_all(format!("\n{:x} {}\n", offer.cluster_id, offer.peer_address).as_bytes())?;
        }
        self.file.sync_all()
    }

    /// Removes the binding. The node must have confirmed that it never founds the cluster of that offer.
    pub fn unbind_token(self) -> io::Result<()> {
        self.file.set_len(self.unbound_length_bytes)?;
        self.file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_binding_is_exclusive_and_visible_through_links() {
        let directory = tempfile::TempDir::new().unwrap();
        let [path, link_path] = ["token", "link"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&path, &link_path).unwrap();
        for text in ["init-00\n", "init-00", "\u{feff}\r\ninit-00\r\n\r\n"] {
            std::fs::write(&path, text).unwrap();
            let offer = InitOffer { cluster_id: 0xabc, peer_address: "db1:13050".into() };
            let mut token_file = InitTokenFile::open_file(&link_path).unwrap();
            assert!(InitTokenFile::open_file(&path).is_err());
            token_file.bind_token(&offer).unwrap();
            drop(token_file);

            let token_file = InitTokenFile::open_file(&path).unwrap();
            assert_eq!((token_file.get_token(), token_file.get_binding()), ("init-00", Some(&offer)));
            token_file.unbind_token().unwrap();
            let token_file = InitTokenFile::open_file(&path).unwrap();
            assert_eq!((token_file.get_token(), token_file.get_binding()), ("init-00", None));
        }
    }
}
