//! A blocking client of a node's API port, for the commands.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use coppicedb_api::{AccessKey, Credentials, Signer};
use coppicedb_controller::{Confirmation, Health};
use serde::{Serialize, de::DeserializeOwned};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use tokio_rustls::rustls;
use ureq::http::{Response, Uri};
use ureq::tls::{PemItem, RootCerts, TlsConfig};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// `check-replicas` reads all data before it answers.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(3600);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const SIGNING_REGION: &str = "us-east-1";

#[derive(Args, Clone, Debug)]
pub struct ClientOptions {
    /// API address of any node
    #[arg(long, global = true, env = "COPPICE_ENDPOINT", value_name = "URL", default_value = "http://127.0.0.1:8000")]
    pub endpoint: String,
    /// Sign with the default key of this file [default: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, if set]
    #[arg(long, global = true, env = "COPPICE_CREDENTIALS_FILE", value_name = "FILE")]
    pub credentials_file: Option<PathBuf>,
    /// Certificates in PEM format to trust for an https endpoint, such as the cluster.ca.pem of `coppice keygen`
    /// [default: the public authorities]
    #[arg(long, global = true, env = "COPPICE_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true, env = "COPPICE_JSON", value_parser = clap::builder::BoolishValueParser::new())]
    pub json: bool,
}

/// An error response of a node.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct StatusError {
    pub status: u16,
    message: String,
}

#[derive(Clone)]
pub struct AdminClient {
    agent: ureq::Agent,
    base_url: String,
    host: String,
    access_key: Option<AccessKey>,
    request_timeout: Duration,
}

impl AdminClient {
    pub fn from_options(options: &ClientOptions) -> Result<Self> {
        Self::new(&options.endpoint, options.credentials_file.as_deref(), options.ca_file.as_deref())
    }

    pub fn new(endpoint: &str, credentials_file: Option<&Path>, ca_file: Option<&Path>) -> Result<Self> {
        let describe_endpoint = || format!("--endpoint {endpoint} must be a URL such as http://127.0.0.1:8000");
        let uri: Uri = endpoint.parse().with_context(describe_endpoint)?;
        let host = uri.authority().with_context(describe_endpoint)?.to_string();
        let mut tls_config = TlsConfig::builder();
        if let Some(path) = ca_file {
            let roots = load_certificates(path).with_context(|| format!("cannot use --ca-file {}", path.display()))?;
            tls_config = tls_config.root_certs(roots);
        }
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .tls_config(tls_config.build());
        let access_key = match credentials_file {
            Some(path) => {
                Some(Credentials::load(path).context("cannot use --credentials-file")?.get_default_key().clone())
            }
            None => read_environment_key(),
        };
        let base_url = format!("{}://{host}", uri.scheme_str().unwrap_or("http"));
        Ok(Self { agent: config.build().into(), base_url, host, access_key, request_timeout: ADMIN_TIMEOUT })
    }

    pub fn with_request_timeout(&self, request_timeout: Duration) -> Self {
        Self { request_timeout, ..self.clone() }
    }

    /// Returns the node's health, whether or not it is ready.
    pub fn fetch_health(&self) -> Result<Health> {
        let request = self.agent.get(format!("{}/health", self.base_url)).header("connection", "close");
        let (status, body) =
            self.read_response(request.config().timeout_global(Some(HEALTH_TIMEOUT)).build().call())?;
        serde_json::from_str(&body).map_err(|_| self.describe_failure(status, &body))
    }

    pub fn fetch_response<T: DeserializeOwned>(&self, request: &impl Serialize) -> Result<T> {
        Ok(serde_json::from_str(&self.fetch_json(request)?)?)
    }

    /// Returns the body of a successful response.
    pub fn fetch_json(&self, request: &impl Serialize) -> Result<String> {
        self.check_status(self.send_request(request)?)
    }

    /// Repeats an idempotent `request` for up to `timeout` while the cluster answers that it is unavailable.
    pub fn fetch_with_retries<T: DeserializeOwned>(&self, request: &impl Serialize, timeout: Duration) -> Result<T> {
        let deadline = Instant::now() + timeout;
        loop {
            match self.send_request(request)? {
                (503, _) if Instant::now() < deadline => std::thread::sleep(RETRY_DELAY),
                response => return Ok(serde_json::from_str(&self.check_status(response)?)?),
            }
        }
    }

    fn send_request(&self, request: &impl Serialize) -> Result<(u16, String)> {
        let mut fields: serde_json::Map<_, _> = serde_json::from_value(serde_json::to_value(request)?)?;
        let operation: String = serde_json::from_value(fields.remove("operation").unwrap_or_default())?;
        let path = format!("/admin/{operation}");
        let body = serde_json::to_vec(&fields)?;
        self.send_post(&path, &[("connection", "close"), ("content-type", "application/json")], &body)
    }

    fn check_status(&self, response: (u16, String)) -> Result<String> {
        match response {
            (200, body) => Ok(body),
            (403, body) if self.access_key.is_none() => {
                bail!("{}; pass --credentials-file", self.describe_failure(403, &body))
            }
            (status, body) => Err(self.describe_failure(status, &body)),
        }
    }

    fn send_post(&self, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Result<(u16, String)> {
        let mut headers = [&[("host", &*self.host)], headers].concat();
        let post = self.agent.post(format!("{}{path}", self.base_url));
        let mut post = headers.iter().fold(post, |post, &(name, value)| post.header(name, value));
        if let Some(access_key) = &self.access_key {
            headers.retain(|(name, _)| *name == "host");
            let mut signer = Signer::new(access_key.clone(), SIGNING_REGION);
            let signature = signer.sign_request("POST", path, &headers, body, SystemTime::now());
            post = post.header("x-amz-date", signature.timestamp).header("authorization", signature.authorization);
        }
        self.read_response(post.config().timeout_global(Some(self.request_timeout)).build().send(body))
    }

    fn read_response(&self, result: Result<Response<ureq::Body>, ureq::Error>) -> Result<(u16, String)> {
        let describe_error = || format!("cannot reach {}; start a node, or name one with --endpoint", self.base_url);
        let mut response = result.map_err(|error| match self.suggest_tls_remedy(&error) {
            Some(remedy) => anyhow!(error).context(format!("cannot reach {}; {remedy}", self.base_url)),
            None => anyhow!(error).context(describe_error()),
        })?;
        let body = response.body_mut().with_config().read_to_string().with_context(describe_error)?;
        Ok((response.status().as_u16(), body))
    }

    /// Returns the remedy for an `error` that a wrong scheme or a missing `--ca-file` can cause.
    fn suggest_tls_remedy(&self, error: &ureq::Error) -> Option<&'static str> {
        let tls_error = match error {
            ureq::Error::Rustls(error) => Some(error),
            ureq::Error::Io(error) => error.get_ref().and_then(|cause| cause.downcast_ref()),
            _ => None,
        };
        match (tls_error, error) {
            (Some(rustls::Error::InvalidCertificate(_)), _) => Some(
                "pass the cluster.ca.pem of its `coppice keygen` as --ca-file, and use the node's advertised host or a \
                 --tls-name of it",
            ),
            (Some(rustls::Error::InvalidMessage(_)), _) => Some("if the node serves plain HTTP, use http://"),
            (_, ureq::Error::Protocol(_)) if self.base_url.starts_with("http://") => {
                Some("if the node serves TLS, as it does by default beyond loopback, use https:// and --ca-file")
            }
            _ => None,
        }
    }

    fn describe_failure(&self, status: u16, body: &str) -> anyhow::Error {
        match serde_json::from_str::<Confirmation>(body) {
            Ok(Confirmation { message }) => StatusError { status, message: explain_unknown_request(message) }.into(),
            Err(_) => anyhow!("{} answered with status={status}; is it the API port of a node?", self.base_url),
        }
    }
}

fn read_environment_key() -> Option<AccessKey> {
    Some(AccessKey {
        id: std::env::var("AWS_ACCESS_KEY_ID").ok()?,
        secret: std::env::var("AWS_SECRET_ACCESS_KEY").ok()?,
    })
}

fn load_certificates(path: &Path) -> Result<RootCerts> {
    let mut certificates = Vec::new();
    for item in ureq::tls::parse_pem(&crate::pem::read_pem_file(path)?) {
        if let PemItem::Certificate(certificate) = item? {
            certificates.push(certificate);
        }
    }
    ensure!(!certificates.is_empty(), "the file has no certificate");
    Ok(certificates.into())
}

/// Adds the remedy to the error of a node that does not know an option or a command. Such a node sends only its parser's
/// text.
fn explain_unknown_request(message: String) -> String {
    let cause = message.strip_prefix("the admin request is invalid: ").unwrap_or_default();
    if !cause.starts_with("unknown field") && !cause.starts_with("unknown variant") {
        return message;
    }
    format!(
        "the node runs an earlier release, which lacks this command or one of its options; name an upgraded node with \
         --endpoint, or upgrade this one ({cause})"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_option_that_an_earlier_release_lacks_is_explained() {
        let message = "the admin request is invalid: unknown field `remaining_addresses`, expected `group_ids`";
        assert!(explain_unknown_request(message.into()).contains("name an upgraded node"));
        let message = "the admin request is invalid: missing field `node_id`";
        assert_eq!(explain_unknown_request(message.into()), message);
    }
}
