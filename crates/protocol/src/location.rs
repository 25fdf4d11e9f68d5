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

impl fmt::Debug for S3Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("S3Access").field("endpoint", &self.endpoint).finish_non_exhaustive()
    }
}
