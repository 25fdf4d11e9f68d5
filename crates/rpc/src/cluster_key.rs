//! The secret that the nodes of one cluster share, and the token that founds that cluster.

use ring::{digest, hmac, rand::SecureRandom};

const SECRET_SIZE_BYTES: usize = 32;
/// Distinguishes an init token from a cluster key.
pub const INIT_TOKEN_PREFIX: &str = "init-";
/// Starts the secret of a key that may found any number of clusters. Earlier releases read it as any other secret.
const REUSABLE_KEY_PREFIX: [u8; 4] = [0; 4];

type Secret = [u8; SECRET_SIZE_BYTES];

fn generate_secret() -> Secret {
    let mut secret = [0; SECRET_SIZE_BYTES];
    ring::rand::SystemRandom::new().fill(&mut secret).expect("the system random number generator failed");
    secret
}

/// The SHA-256 of an init token. It lets a node verify the token, but not present it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct InitTokenDigest(Secret);

impl InitTokenDigest {
    /// Returns the digest of `init_token`, whose letter case is ignored.
    pub fn from_token(init_token: &str) -> Self {
        let digest = digest::digest(&digest::SHA256, init_token.to_ascii_lowercase().as_bytes());
        Self(digest.as_ref().try_into().expect("a SHA-256 digest has 32 bytes"))
    }
}

/// The secret that the nodes of one cluster share.
#[derive(Clone)]
pub struct ClusterKey {
    pub(crate) secret: Secret,
    init_token_digest: Option<InitTokenDigest>,
}

impl std::fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ClusterKey").finish_non_exhaustive()
    }
}

/// The text of a cluster key file is malformed.
#[derive(Debug, thiserror::Error)]
#[error("a cluster key is 128 hexadecimal digits, or 64 if it has no init token; `coppice keygen` writes one")]
pub struct ClusterKeyError;

impl ClusterKey {
    /// Returns a new key without an init token, from the operating system's random number generator.
    pub fn generate_key() -> Self {
        Self { secret: generate_secret(), init_token_digest: None }
    }

    /// Returns a new key without an init token, for which [`Self::is_reusable`] holds.
    pub fn generate_reusable_key() -> Self {
        let mut key = Self::generate_key();
        key.secret[..REUSABLE_KEY_PREFIX.len()].copy_from_slice(&REUSABLE_KEY_PREFIX);
        key
    }

    /// Returns whether the key was generated for any number of clusters.
    pub fn is_reusable(&self) -> bool {
        self.secret.starts_with(&REUSABLE_KEY_PREFIX)
    }

    /// Returns a new init token, which `init` then needs on the nodes with this key.
    pub fn generate_init_token(&mut self) -> String {
        let init_token = format!("{INIT_TOKEN_PREFIX}{}", hex::encode(generate_secret()));
        self.init_token_digest = Some(InitTokenDigest::from_token(&init_token));
        init_token
    }

    /// Returns `None` if `init` needs no token.
    pub fn get_init_token_digest(&self) -> Option<InitTokenDigest> {
        self.init_token_digest
    }

    /// Parses the text of a key file. A byte order mark, surrounding white space and letter case are ignored.
    pub fn parse_text(text: &str) -> Result<Self, ClusterKeyError> {
        let bytes = hex::decode(text.trim_start_matches('\u{feff}').trim()).map_err(|_| ClusterKeyError)?;
        match bytes.as_chunks() {
            (&[secret], []) => Ok(Self { secret, init_token_digest: None }),
            (&[secret, digest], []) => Ok(Self { secret, init_token_digest: Some(InitTokenDigest(digest)) }),
            _ => Err(ClusterKeyError),
        }
    }

    /// Returns the text of a key file: the secret and the digest on one line, so that no copy omits the digest.
    pub fn format_text(&self) -> String {
        let digest = self.init_token_digest.map(|digest| hex::encode(digest.0));
        format!("{}{}\n", hex::encode(self.secret), digest.unwrap_or_default())
    }

    /// Returns a secret for the purpose that `label` names, which reveals neither this key nor another label's secret.
    pub fn derive_secret(&self, label: &str) -> [u8; SECRET_SIZE_BYTES] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.secret), label.as_bytes());
        tag.as_ref().try_into().expect("an HMAC-SHA256 tag has 32 bytes")
    }

    /// Returns a value that identifies this key, and may be published.
    pub fn derive_fingerprint(&self) -> u64 {
        u64::from_le_bytes(*self.derive_secret("fingerprint").first_chunk().expect("a secret has 32 bytes"))
    }

    /// Returns the key of the nodes that have this key and accept unsigned requests. It differs from this key, so they
    /// cannot join nodes that require signatures.
    pub fn derive_unsigned_api_key(&self) -> Self {
        Self { secret: self.derive_secret("unsigned API"), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_key_file_tolerates_editor_changes() {
        for has_init_token in [false, true] {
            let mut key = ClusterKey::generate_key();
            let expected_digest = has_init_token.then(|| InitTokenDigest::from_token(&key.generate_init_token()));
            let text = format!("\u{feff}\r\n{}\r\n", key.format_text().to_uppercase());
            let parsed_key = ClusterKey::parse_text(&text).unwrap();
            assert_eq!((parsed_key.secret, parsed_key.init_token_digest), (key.secret, expected_digest));
        }
        assert!(ClusterKey::parse_text("password").is_err());
        assert!(ClusterKey::parse_text(&ClusterKey::generate_key().generate_init_token()).is_err());
    }
}
