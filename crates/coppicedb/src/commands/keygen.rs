//! `coppice keygen`.

use anyhow::{Context, Result, ensure};
use coppicedb_api::Role;
use coppicedb_rpc::ClusterKey;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io::Write};

#[derive(clap::Args)]
pub struct KeygenOptions {
    /// Path of the new credentials file
    #[arg(long, env = "COPPICE_CREDENTIALS_FILE", value_name = "FILE", default_value = "credentials")]
    credentials_file: PathBuf,
    /// Path of the new cluster key file
    #[arg(long, env = "COPPICE_CLUSTER_KEY_FILE", value_name = "FILE", default_value = "cluster.key")]
    cluster_key_file: PathBuf,
    /// Write no cluster key, as for the rotation of an access key
    #[arg(long, env = "COPPICE_ACCESS_KEY_ONLY")]
    access_key_only: bool,
    /// What the access key may do: admin, read-write or read-only. Required with --access-key-only [default: admin]
    #[arg(long, env = "COPPICE_ROLE", value_name = "ROLE")]
    role: Option<Role>,
}

pub fn write_key_files(options: &KeygenOptions) -> Result<()> {
    let KeygenOptions { credentials_file, cluster_key_file, access_key_only, role } = options;
    let role = role.or((!access_key_only).then_some(Role::Admin)).context(
        "--access-key-only requires --role admin, read-write or read-only; for a rotation, give the role of the old key",
    )?;
    let cluster_key_file = (!access_key_only).then_some(cluster_key_file);
    for path in std::iter::once(credentials_file).chain(cluster_key_file) {
        ensure!(!path.exists(), "{} exists, and a key is never overwritten; choose another path", path.display());
    }
    let mut random_bytes = [0; 28];
    getrandom::fill(&mut random_bytes)?;
    let key_id = hex::encode_upper(&random_bytes[..8]);
    let secret = hex::encode(&random_bytes[8..]);
    // The role comes first, because a profile that is cut off before its role would be an admin's. The
    // empty line separates it from a file without a final newline to which it is appended.
    let credentials =
        format!("\n[default]\nrole = {role}\naws_access_key_id = COPP{key_id}\naws_secret_access_key = {secret}\n");
    write_private_file(credentials_file, &credentials)?;
    println!("Wrote {}: the access key for clients and nodes (--credentials-file)", credentials_file.display());
    if let Some(path) = cluster_key_file {
        write_cluster_key(path)?;
        println!("Wrote {}: the secret for nodes only (--cluster-key-file)", path.display());
    }
    Ok(())
}

/// Writes a new cluster key to `path`, which must not exist.
pub fn write_cluster_key(path: &Path) -> Result<()> {
    write_private_file(path, &ClusterKey::generate_key().format_text())
}

fn write_private_file(path: &Path, text: &str) -> Result<()> {
    let write = || {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
