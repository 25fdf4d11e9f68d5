//! Finds the access key and writes the signed headers of a request.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use coppicedb_api::{AccessKey, Credentials, Signer};

const CONTENT_TYPE: &str = "application/x-amz-json-1.0";

/// What requests are signed with.
pub(crate) struct SigningConfig {
    access_key: AccessKey,
    region: String,
}

impl SigningConfig {
    /// Takes the key from `credentials_file`, else from the `AWS_*` variables, else uses a dummy key.
    pub fn load_config(credentials_file: Option<&Path>) -> Result<Self> {
        let get_variable = |name, default: &str| std::env::var(name).unwrap_or_else(|_| default.to_owned());
        let access_key = match credentials_file {
            Some(path) => Credentials::load(path)?.get_default_key().clone(),
            None => AccessKey {
                id: get_variable("AWS_ACCESS_KEY_ID", "bench"),
                secret: get_variable("AWS_SECRET_ACCESS_KEY", "bench"),
            },
        };
        Ok(Self { access_key, region: get_variable("AWS_REGION", &get_variable("AWS_DEFAULT_REGION", "us-east-1")) })
    }
}

pub(super) struct RequestSigner {
    signer: Signer,
    target: String,
}

impl RequestSigner {
    pub fn new(config: &SigningConfig) -> Self {
        Self { signer: Signer::new(config.access_key.clone(), &config.region), target: String::new() }
    }

    /// Signs the same four headers as boto3.
    pub fn append_signed_headers(&mut self, request: &mut Vec<u8>, host: &str, operation: &str, body: &str) {
        self.target.clear();
        let is_of_streams = matches!(operation, "DescribeStream" | "GetShardIterator" | "GetRecords");
        self.target.extend([if is_of_streams { "DynamoDBStreams_20120810." } else { "DynamoDB_20120810." }, operation]);
        let headers = [("content-type", CONTENT_TYPE), ("host", host), ("x-amz-target", self.target.as_str())];
        let signature = self.signer.sign_request("POST", "/", &headers, body.as_bytes(), SystemTime::now());
        let signature_headers = [("x-amz-date", signature.timestamp), ("authorization", signature.authorization)];
        for (name, value) in headers.into_iter().chain(signature_headers) {
            for part in [name, ": ", value, "\r\n"] {
                request.extend_from_slice(part.as_bytes());
            }
        }
    }
}
