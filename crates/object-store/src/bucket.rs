//! Builds the client of an S3-compatible bucket.
//!
//! Invariant: the node's own credentials, from its environment or a metadata service, are used only for a location that
//! asks for them. The environment never selects the endpoint or any other setting of a bucket.

use crate::RETRY_TIMEOUT;
use crate::clock_correction::ClockCorrection;
use crate::server_clock::ServerClock;
use coppicedb_backup::S3Access;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider, Checksum};
use object_store::{ClientOptions, Error, Result, RetryConfig, StaticCredentialProvider};
use std::sync::Arc;

/// The library builds a URL and headers from these parts without checking them.
pub(crate) fn has_valid_address(bucket: &str, access: &S3Access) -> bool {
    let is_name = |text: &str| {
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
    };
    let is_printable = |text: &String| text.bytes().all(|byte| byte.is_ascii_graphic());
    let is_endpoint = |text: &String| {
        is_printable(text) && reqwest::Url::parse(text).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
    };
    is_name(bucket)
        && is_name(&access.region)
        && is_printable(&access.access_key_id)
        && access.session_token.iter().chain(&access.kms_key_id).all(is_printable)
        && access.endpoint.as_ref().is_none_or(is_endpoint)
}

fn create_retry_config() -> RetryConfig {
    RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() }
}

/// Returns the library's provider for the variables that `read_variable` finds. It renews temporary credentials itself.
fn create_node_credentials(
    region: &str,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<AwsCredentialProvider> {
    let mut builder = AmazonS3Builder::new().with_bucket_name("unused").with_region(region);
    for name in [
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
        "AWS_SESSION_TOKEN",
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        "AWS_ROLE_ARN",
        "AWS_ROLE_SESSION_NAME",
        "AWS_ENDPOINT_URL_STS",
        "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
        "AWS_CONTAINER_CREDENTIALS_FULL_URI",
        "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    ] {
        if let Some(value) = read_variable(name) {
            builder = builder.with_config(name.to_ascii_lowercase().parse::<AmazonS3ConfigKey>()?, value);
        }
    }
    let has_variables = |names: &[&str]| names.iter().all(|name| read_variable(name).is_some());
    let has_other_source = has_variables(&["AWS_ACCESS_KEY_ID"])
        || has_variables(&["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"])
        || has_variables(&["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"])
        || has_variables(&["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"]);
    // The library does not know this variable.
    if !has_other_source
        && read_variable("AWS_EC2_METADATA_DISABLED").is_some_and(|value| value.eq_ignore_ascii_case("true"))
    {
        let message = "the node's environment has no AWS credentials, and has AWS_EC2_METADATA_DISABLED=true";
        return Err(Error::Generic { store: "S3", source: message.into() });
    }
    Ok(builder.with_retry(create_retry_config()).build()?.credentials().clone())
}

/// Returns a client, without any request. `read_variable` reads the node's environment.
#[allow(deprecated, reason = "the provider is deprecated only because it has no post-quantum key exchange")]
pub(crate) fn open_bucket(
    bucket: &str,
    access: &S3Access,
    server_clock: Arc<ServerClock>,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<AmazonS3> {
    tokio_rustls::rustls::crypto::ring::default_provider().install_default().ok();
    let credentials: AwsCredentialProvider = if access.uses_node_credentials {
        create_node_credentials(&access.region, read_variable)?
    } else {
        Arc::new(StaticCredentialProvider::new(AwsCredential {
            key_id: access.access_key_id.clone(),
            secret_key: access.secret_access_key.clone(),
            token: access.session_token.clone(),
        }))
    };
    let is_plain_http = access.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http://"));
    let options = ClientOptions::new().with_timeout_disabled();
    let mut builder = AmazonS3Builder::new()
        .with_client_options(options.with_allow_http(is_plain_http).with_no_system_certificates(is_plain_http))
        .with_http_connector(ClockCorrection {
            credentials: credentials.clone(),
            region: access.region.clone(),
            server_clock,
        })
        .with_credentials(credentials)
        .with_bucket_name(bucket)
        .with_region(&access.region)
        // A bucket with Object Lock refuses an upload without a checksum.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(create_retry_config());
    if let Some(endpoint) = &access.endpoint {
        builder = builder.with_endpoint(endpoint);
    }
    if let Some(encryption) = &access.encryption {
        builder = builder.with_config("aws_server_side_encryption".parse()?, encryption);
    }
    if let Some(key_id) = &access.kms_key_id {
        builder = builder.with_sse_kms_encryption(key_id);
    }
    builder.build()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RUNTIME;
    use object_store::ObjectStoreExt;
    use std::collections::BTreeMap;
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::sync::mpsc::{Receiver, channel};

    type Headers = BTreeMap<String, String>;
    const STORED_RESPONSE: &str = "200 OK\r\nETag: \"1\"\r\n\r\n";

    /// Returns the URL of a server, and the headers of its requests. `respond` returns a response from its status on.
    fn start_server(mut respond: impl FnMut(&Headers) -> String + Send + 'static) -> (String, Receiver<Headers>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (url, (sender, receiver)) = (format!("http://{}", listener.local_addr().unwrap()), channel());
        std::thread::spawn(move || {
            for stream in listener.incoming() {
                let mut stream = BufReader::new(stream.unwrap());
                let lines = stream.by_ref().lines().skip(1).map(Result::unwrap).take_while(|line| !line.is_empty());
                let split_header =
                    |line: String| line.split_once(": ").map(|(name, value)| (name.into(), value.into()));
                let headers: Headers = lines.filter_map(split_header).collect();
                let body_bytes = headers.get("content-length").map_or(0, |length| length.parse().unwrap());
                stream.read_exact(&mut vec![0; body_bytes]).unwrap();
                let response = respond(&headers).replacen("\r\n", "\r\nConnection: close\r\n", 1);
                sender.send(headers).ok();
                write!(stream.get_mut(), "HTTP/1.1 {response}").unwrap();
            }
        });
        (url, receiver)
    }

    fn create_access(endpoint: String) -> S3Access {
        let [region, access_key_id, secret_access_key] = ["eu-west-1", "KEY", "secret"].map(String::from);
        S3Access { endpoint: Some(endpoint), region, access_key_id, secret_access_key, ..S3Access::default() }
    }

    fn put_object(bucket: &AmazonS3) -> Result<()> {
        RUNTIME.block_on(bucket.put(&"object".into(), "content".into())).map(drop)
    }

    #[test]
    fn test_upload_has_the_session_token_a_checksum_and_the_encryption_headers() {
        let (url, requests) = start_server(|_| STORED_RESPONSE.into());
        let access =
            S3Access { session_token: Some("token".into()), kms_key_id: Some("alias/a".into()), ..create_access(url) };
        put_object(&open_bucket("bucket", &access, Arc::default(), |_| panic!("the environment is read")).unwrap())
            .unwrap();
        let headers = requests.recv().unwrap();
        for (name, expected_value) in [
            ("x-amz-security-token", "token"),
            ("x-amz-checksum-sha256", "7XACtDnprIRfIjV9giusFERzD722AW0+yUMil7nsn3M="),
            ("x-amz-server-side-encryption", "aws:kms"),
            ("x-amz-server-side-encryption-aws-kms-key-id", "alias/a"),
        ] {
            assert_eq!(headers[name], expected_value);
        }
    }

    #[test]
    fn test_request_is_signed_again_by_the_clock_of_a_server_that_refuses_its_date() {
        let (url, requests) = start_server(|headers| match headers["x-amz-date"].starts_with("20010101T12") {
            true => STORED_RESPONSE.into(),
            false => "403 Forbidden\r\nDate: Mon, 01 Jan 2001 12:00:30 GMT\r\n\r\n".into(),
        });
        let bucket = open_bucket("bucket", &create_access(url), Arc::default(), |_| None).unwrap();
        (0..2).for_each(|_| put_object(&bucket).unwrap());
        let is_corrected = |headers: Headers| headers["authorization"].contains("KEY/20010101/eu-west-1/s3/");
        assert_eq!(Vec::from_iter(requests.try_iter().map(is_corrected)), [false, true, true]);
    }

    #[test]
    fn test_date_of_a_successful_response_shows_the_clock_of_the_server() {
        let date_header = "\r\nDate: Thu, 01 Jan 1970 01:00:00 GMT\r\n";
        let (url, _requests) = start_server(move |_| STORED_RESPONSE.replacen("\r\n", date_header, 1));
        let server_clock = Arc::<ServerClock>::default();
        put_object(&open_bucket("bucket", &create_access(url), server_clock.clone(), |_| None).unwrap()).unwrap();
        assert_eq!(server_clock.estimate_time().map(|times| times.start().as_secs() / 3_600), Some(1));
    }

    #[test]
    fn test_error_has_neither_the_session_token_nor_the_password_of_the_endpoint() {
        use coppicedb_backup::{Archive, Location};
        let document = "<?xml version=\"1.0\"?><Error><Code>ExpiredToken</Code><Message>It has expired.</Message>\
            <Token-0>hidden-token</Token-0><CanonicalRequestBytes>68 69 64</CanonicalRequestBytes></Error>";
        for (body, expected_text) in [(document, "ExpiredToken"), ("bad header: hidden-token", "bad header")] {
            let (url, _requests) = start_server(move |_| format!("400 Bad Request\r\n\r\n{body}"));
            let access = create_access(url.replace("://", "://user:hidden-password@"));
            let s3_access = Some(Box::new(S3Access { session_token: Some("hidden-token".into()), ..access }));
            let archive = crate::ObjectArchive::open(&Location { url: "s3://bucket".into(), s3_access }).unwrap();
            let error = RUNTIME.block_on(archive.put_object("object", "content".into())).unwrap_err().to_string();
            assert!(error.contains(expected_text), "error={error}");
            assert!(!error.contains("hidden") && !error.contains("68 69"), "error={error}");
        }
    }

    #[test]
    fn test_error_has_no_part_of_the_session_token_of_the_node() {
        const TOKEN: &str = "hiddenIQoJb3JpZ2lu/hiddenX2VjEPr8wEaCX+hiddenVzLWVhc3QtMS==";
        let read_variable = |name: &str| match name {
            "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("dummy".into()),
            "AWS_SESSION_TOKEN" => Some(TOKEN.into()),
            "AWS_EC2_METADATA_DISABLED" => Some("true".into()),
            _ => None,
        };
        let escaped_token = TOKEN.replace('/', "%2F").replace('+', "&#43;");
        for (status, body) in [
            ("400 Bad Request", format!("<Error><Message>bad token {TOKEN}; renew it</Message></Error>")),
            ("403 Forbidden", format!("bad token {escaped_token}; renew it")),
            ("400 Bad Request", format!("bad token {}...; renew it", &TOKEN[..30])),
        ] {
            let (url, _requests) = start_server(move |_| format!("{status}\r\n\r\n{body}"));
            let access = S3Access { uses_node_credentials: true, ..create_access(url) };
            let bucket = open_bucket("bucket", &access, Arc::default(), read_variable).unwrap();
            let error = put_object(&bucket).unwrap_err().to_string();
            assert!(error.contains("bad token ") && error.contains("; renew it"), "error={error}");
            assert!(!error.contains("hidden"), "error={error}");
        }
    }

    #[test]
    fn test_node_credentials_are_fetched_and_renewed() {
        let mut key_count = 0;
        let (credentials_url, _) = start_server(move |_| {
            key_count += 1;
            let year = if key_count == 1 { 2001 } else { 2201 };
            format!(
                "200 OK\r\n\r\n{{\"AccessKeyId\":\"KEY{key_count}\",\"SecretAccessKey\":\"secret\",\"Token\":\"token\",\
                 \"Expiration\":\"{year}-01-01T00:00:00Z\"}}"
            )
        });
        let token_file = tempfile::NamedTempFile::new().unwrap();
        let read_variable = |name: &str| match name {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI" => Some(credentials_url.clone()),
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE" => Some(token_file.path().display().to_string()),
            "AWS_EC2_METADATA_DISABLED" => Some("true".into()),
            _ => None,
        };
        let (url, requests) = start_server(|_| STORED_RESPONSE.into());
        let access = S3Access { uses_node_credentials: true, ..create_access(url) };
        let bucket = open_bucket("bucket", &access, Arc::default(), read_variable).unwrap();
        for expected_key in ["KEY1/", "KEY2/", "KEY2/"] {
            put_object(&bucket).unwrap();
            assert!(requests.recv().unwrap()["authorization"].contains(expected_key), "expected_key={expected_key}");
        }
        let read_variable = |name: &str| (name == "AWS_EC2_METADATA_DISABLED").then(|| "true".into());
        let error = open_bucket("bucket", &access, Arc::default(), read_variable).unwrap_err();
        assert!(error.to_string().contains("has no AWS credentials"), "error={error}");
    }
}
