//! The address of an object store.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A directory of objects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// `file:///PATH` or `s3://BUCKET/PREFIX`.
    pub url: String,
    /// Required for an `s3` URL.
    pub s3_access: Option<Box<S3Access>>,
}

impl Location {
    /// Returns whether `other` names the same directory, with or without a trailing slash.
    pub fn has_same_url(&self, other: &Self) -> bool {
        self.url.trim_end_matches('/') == other.url.trim_end_matches('/')
    }

    /// Returns the location that replaces `previous`. It keeps the encryption of the same URL unless it names one, so that a
    /// change of the access key drops none.
    pub fn inherit_encryption(mut self, previous: Option<&Self>) -> Self {
        let previous = previous.filter(|previous| previous.has_same_url(&self));
        let Some(access) = &mut self.s3_access else { return self };
        if access.encryption.take_if(|name| name == S3Access::BUCKET_ENCRYPTION).is_none()
            && (&access.encryption, &access.kms_key_id) == (&None, &None)
            && let Some(previous) = previous.and_then(|previous| previous.s3_access.as_ref())
        {
            (access.encryption, access.kms_key_id) = (previous.encryption.clone(), previous.kms_key_id.clone());
        }
        self
    }
}

/// How an S3-compatible store is reached. The debug output has no secret.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[allow(missing_docs)]
pub struct S3Access {
    /// `None` selects Amazon's endpoint for `region`.
    pub endpoint: Option<String>,
    pub region: String,
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
    /// Each node uses the credentials of its environment or its instance in place of the key.
    pub uses_node_credentials: bool,
    /// The value of `x-amz-server-side-encryption`. `None` leaves it to the bucket.
    pub encryption: Option<String>,
    /// Selects the encryption `aws:kms` with this key.
    pub kms_key_id: Option<String>,
}

impl S3Access {
    /// The value of `encryption` with which a command returns to the bucket's default. It is never stored.
    pub const BUCKET_ENCRYPTION: &str = "bucket-default";
}

impl fmt::Debug for S3Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("S3Access").field("endpoint", &self.endpoint).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_location(url: &str, [encryption, kms_key_id]: [Option<&str>; 2]) -> Location {
        let (encryption, kms_key_id) = (encryption.map(String::from), kms_key_id.map(String::from));
        Location { url: url.into(), s3_access: Some(S3Access { encryption, kms_key_id, ..S3Access::default() }.into()) }
    }

    #[test]
    fn test_encryption_stays_unless_the_url_or_a_setting_replaces_it() {
        let previous = build_location("s3://a", [None, Some("key")]);
        for (url, settings, expected) in [
            ("s3://a", [None, None], [None, Some("key")]),
            ("s3://a", [None, Some("other")], [None, Some("other")]),
            ("s3://a", [Some("AES256"), None], [Some("AES256"), None]),
            ("s3://a", [Some(S3Access::BUCKET_ENCRYPTION), None], [None, None]),
            ("s3://a/", [None, None], [None, Some("key")]),
            ("s3://b", [None, None], [None, None]),
        ] {
            let location = build_location(url, settings).inherit_encryption(Some(&previous));
            assert_eq!(location, build_location(url, expected), "url={url} settings={settings:?}");
        }
    }
}
