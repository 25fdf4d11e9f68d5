//! Signatures, key rotation, and the protection of a server without credentials.

use crate::client::{Fixture, run_test};
use coppicedb_api::{AccessKey, CredentialStore, ServerConfig, Signer};
use coppicedb_protocol::CallIdentity;
use serde_json::json;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tempfile::NamedTempFile;

const TARGET: (&str, &str) = ("x-amz-target", "DynamoDB_20120810.ListTables");
const HOST: (&str, &str) = ("host", "database.test:8000");

fn create_signer(id: &str, secret: &str) -> Signer {
    Signer::new(AccessKey { id: id.into(), secret: secret.into() }, "eu-west-1")
}

fn write_credentials(file: &NamedTempFile, id: &str, secret: &str) {
    std::fs::write(file, format!("[default]\naws_access_key_id={id}\naws_secret_access_key={secret}\n")).unwrap();
}

fn start_server() -> (Fixture, NamedTempFile, Arc<CredentialStore>) {
    let file = NamedTempFile::new().unwrap();
    write_credentials(&file, "KEY", "secret");
    let store = Arc::new(CredentialStore::open(file.path()).unwrap());
    (Fixture::new(ServerConfig::new(Some(store.clone()))), file, store)
}

fn encode_signed(signer: Signer, method: &str, path: &str, headers: &[(&str, &str)], time: SystemTime) -> String {
    encode_signed_body(signer, method, path, headers, "{ }", time)
}

fn encode_signed_body(
    mut signer: Signer,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: &str,
    time: SystemTime,
) -> String {
    let signature = signer.sign_request(method, path, headers, body.as_bytes(), time);
    let lines: String = headers.iter().map(|(name, value)| format!("{}: {value}\r\n", name.to_uppercase())).collect();
    let timestamp = signature.timestamp;
    let authorization = signature.authorization;
    let length = body.len();
    format!(
        "{method} {path} HTTP/1.1\r\n{lines}X-Amz-Date: {timestamp}\r\nAuthorization: {authorization}\r\n\
         Content-Length: {length}\r\n\r\n{body}"
    )
}

fn encode_list_tables(id: &str, secret: &str, time: SystemTime) -> String {
    encode_signed(create_signer(id, secret), "POST", "/", &[TARGET, HOST], time)
}

#[test]
fn test_known_key_is_recognized_only_in_a_whole_and_recent_head() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let request = encode_list_tables("KEY", "secret", SystemTime::now());
        for (input, is_expected) in [
            (&request[..request.len() - 3], true),
            (&request[..request.len() - 5], false),
            (&encode_list_tables("OTHER", "secret", SystemTime::now()), false),
            (&encode_list_tables("KEY", "secret", SystemTime::UNIX_EPOCH), false),
        ] {
            assert_eq!(fixture.0.has_known_key(input.into()), is_expected, "input={input:?}");
        }
    });
}

#[test]
fn test_request_is_complete_only_with_its_whole_body() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let request = encode_list_tables("OTHER", "secret", SystemTime::now());
        for length in 0..=request.len() {
            assert_eq!(fixture.0.has_complete_request(request[..length].into()), length == request.len());
        }
        let chunked_head = "POST / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
        assert!(!fixture.0.has_complete_request(chunked_head.into()));
    });
}

#[test]
fn test_large_body_is_refused_on_its_head_unless_key_and_date_are_valid() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let now = SystemTime::now();
        let unsigned_request = "POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\n".to_string();
        for (request, expected_name) in [
            (unsigned_request, "MissingAuthenticationTokenException"),
            (encode_list_tables("OTHER", "secret", now), "UnrecognizedClientException"),
            (encode_list_tables("KEY", "secret", now - Duration::from_secs(3_600)), "InvalidSignatureException"),
            (encode_list_tables("KEY", "secret", now), "RequestTimeoutException"),
        ] {
            let response = fixture.send_request(request.replace("Length: 3", "Length: 1000000")).await;
            assert_eq!(response.get_error_name(), expected_name);
        }
    });
}

#[test]
fn test_signature_covers_the_last_bytes_of_a_large_body() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let signer = create_signer("KEY", "secret");
        let body = format!("{{{}}}", " ".repeat(1_000_000));
        let request = encode_signed_body(signer, "POST", "/", &[TARGET, HOST], &body, SystemTime::now());
        assert_eq!(fixture.send_request(&request).await.status, 200);
        fixture.send_request(request.replace(" }", "} ")).await.assert_error("InvalidSignatureException", "not match");
    });
}

/// The expected value was computed by botocore's `SigV4Auth`.
#[test]
fn test_signature_matches_botocore() {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000);
    let headers = [TARGET, HOST, ("x-custom", "  two   words ")];
    let mut signer = create_signer("KEY", "secret");
    let signature = signer.sign_request("POST", "/admin/a%20b?z=1&a=x%2Fy&flag", &headers, b"{}", time);
    assert_eq!(signature.timestamp, "20270115T080000Z");
    assert_eq!(
        signature.authorization,
        "AWS4-HMAC-SHA256 Credential=KEY/20270115/eu-west-1/dynamodb/aws4_request, \
         SignedHeaders=host;x-amz-date;x-amz-target;x-custom, \
         Signature=8c3630922411c6a602920afeebcae943cf23c4e39933f29cbc8da1bf81c9706e"
    );
    let next_day = signer.sign_request("POST", "/", &headers, b"{}", time + Duration::from_secs(86_400));
    assert!(next_day.authorization.contains("KEY/20270116/"), "authorization={}", next_day.authorization);
}

#[test]
fn test_invalid_signatures_are_refused_before_execution() {
    run_test(async {
        let (fixture, ..) = start_server();
        let now = SystemTime::now();
        let request = encode_list_tables("KEY", "secret", now);
        // The first request also fills the cache of signing keys.
        assert_eq!(fixture.send_request(&request).await.body, json!({ "TableNames": [] }));
        let skew = Duration::from_secs(16 * 60);
        for (request, expected_name, expected_text) in [
            (request.replace("Authorization", "Other"), "MissingAuthenticationTokenException", "Authorization"),
            (request.replace("Credential=", ""), "IncompleteSignatureException", "Credential="),
            (request.replace("X-Amz-Date: 2", "X-Amz-Date: x"), "IncompleteSignatureException", "X-Amz-Date"),
            (request.replace(";x-amz-target", ""), "IncompleteSignatureException", "x-amz-target"),
            (request.replace("=host;", "=host;host;"), "IncompleteSignatureException", "sorted"),
            (request.replace("/dynamodb/", "/s3/"), "InvalidSignatureException", "scope"),
            (request.replace("{ }", "{} "), "InvalidSignatureException", "does not match"),
            (request.replace("ListTables", "DescribeLimits"), "InvalidSignatureException", "does not match"),
            (
                request.replace("X-Amz-Date", "x-amz-target: DynamoDB_20120810.Scan\r\nX-Amz-Date"),
                "InvalidSignatureException",
                "match",
            ),
            (encode_list_tables("KEY", "wrong", now), "InvalidSignatureException", "does not match"),
            (encode_list_tables("OTHER", "secret", now), "UnrecognizedClientException", "OTHER"),
            (encode_list_tables("KEY", "secret", now - skew), "InvalidSignatureException", "expired"),
            (encode_list_tables("KEY", "secret", now + skew), "InvalidSignatureException", "expired"),
        ] {
            fixture.send_request(request).await.assert_error(expected_name, expected_text);
        }
        assert_eq!(fixture.requests.borrow().len(), 1);
    });
}

#[test]
fn test_cached_key_without_a_signed_target_accepts_no_operation() {
    run_test(async {
        let (fixture, ..) = start_server();
        let request = encode_signed(create_signer("KEY", "secret"), "POST", "/", &[HOST], SystemTime::now());
        // A request for another path needs no target, and fills the cache.
        let other_request = encode_signed(create_signer("KEY", "secret"), "GET", "/a", &[HOST], SystemTime::now());
        assert_eq!(fixture.send_request(other_request).await.status, 200);
        let request = request.replace("X-Amz-Date", "x-amz-target: DynamoDB_20120810.ListTables\r\nX-Amz-Date");
        fixture.send_request(request).await.assert_error("IncompleteSignatureException", "x-amz-target");
    });
}

#[test]
fn test_reload_revokes_a_cached_key() {
    run_test(async {
        let (fixture, file, store) = start_server();
        let now = SystemTime::now();
        assert_eq!(fixture.send_request(encode_list_tables("KEY", "secret", now)).await.status, 200);
        std::fs::write(&file, "[default]\naws_access_key_id=NEW").unwrap();
        assert!(store.reload_file().is_err());
        assert_eq!(fixture.send_request(encode_list_tables("KEY", "secret", now)).await.status, 200);

        write_credentials(&file, "NEW", "rotated");
        assert_eq!((store.reload_file().unwrap(), store.reload_file().unwrap()), (true, false));
        let response = fixture.send_request(encode_list_tables("KEY", "secret", now)).await;
        response.assert_error("UnrecognizedClientException", "KEY");
        assert_eq!(fixture.send_request(encode_list_tables("NEW", "rotated", now)).await.status, 200);
    });
}

#[test]
fn test_other_paths_learn_whether_the_request_is_signed() {
    run_test(async {
        let (fixture, ..) = start_server();
        let request =
            encode_signed(create_signer("KEY", "secret"), "GET", "/admin/tree?t=a", &[HOST], SystemTime::now());
        assert_eq!(fixture.send_request(&request).await.body, json!(["GET", "/admin/tree", "t=a", true]));
        let response = fixture.send_request(request.replace("t=a", "t=b")).await;
        assert_eq!(response.body, json!(["GET", "/admin/tree", "t=b", false]));
    });
}

#[test]
fn test_server_without_credentials_refuses_other_origins() {
    run_test(async {
        let fixture = Fixture::new(ServerConfig::new(None));
        for (headers, expected_status) in [
            ("Host: 127.0.0.1:8000", 200),
            ("Host: [::1]:8000", 200),
            ("Host: LocalHost", 200),
            ("Host: localhost:8000\r\nOrigin: http://localhost:8000", 200),
            ("Host: localhost:8000\r\nOrigin: http://localhost:3000", 403),
            ("Host: localhost:8000\r\nOrigin: null", 403),
            ("Host: rebound.test:8000\r\nOrigin: http://rebound.test:8000", 403),
            ("Host: 127.0.0.1.rebound.test", 403),
            ("Accept: */*", 403),
        ] {
            for request_line in ["POST /", "POST /admin/split", "GET /console"] {
                let (name, value) = TARGET;
                let request =
                    format!("{request_line} HTTP/1.1\r\n{headers}\r\n{name}: {value}\r\nContent-Length: 2\r\n\r\n{{}}");
                assert_eq!(fixture.send_request(&request).await.status, expected_status, "request={request:?}");
            }
        }
    });
}

#[test]
fn test_retry_of_a_write_that_fails_authentication_has_an_unknown_outcome() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        for (operation, attempt, expected_name) in [
            ("PutItem", "attempt=1", "UnrecognizedClientException"),
            ("PutItem", "attempt=2", "InternalServerError"),
            ("GetItem", "attempt=2", "UnrecognizedClientException"),
        ] {
            let target = format!("DynamoDB_20120810.{operation}");
            let headers = [("amz-sdk-request", attempt), HOST, ("x-amz-target", &target)];
            let request = encode_signed(create_signer("DELETED", "secret"), "POST", "/", &headers, SystemTime::now());
            // A large body is refused on its head.
            for request in [request.replace("Length: 3", "Length: 1000000"), request] {
                fixture.send_request(request).await.assert_error(expected_name, "DELETED");
            }
        }
    });
}

#[test]
fn test_write_from_a_slow_clock_is_accepted_beside_other_clients() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        for age_seconds in [0, 720] {
            let headers = [("amz-sdk-invocation-id", "id"), HOST, ("x-amz-target", "DynamoDB_20120810.DeleteTable")];
            let time = SystemTime::now() - Duration::from_secs(age_seconds);
            let body = r#"{"TableName":"items"}"#;
            let request = encode_signed_body(create_signer("KEY", "secret"), "POST", "/", &headers, body, time);
            assert_eq!(fixture.send_request(request).await.get_error_name(), "ResourceNotFoundException");
        }
    });
}

/// Returns the identity of a DeleteTable whose signed invocation id is in `id_header`, after `added_header` is inserted
/// before and after the others.
async fn send_signed_id(fixture: &Fixture, id_header: &str, added_header: &str, time: SystemTime) -> CallIdentity {
    let headers = [(id_header, "id"), HOST, ("x-amz-target", "DynamoDB_20120810.DeleteTable")];
    let request =
        encode_signed_body(create_signer("KEY", "secret"), "POST", "/", &headers, r#"{"TableName":"items"}"#, time);
    let request = request.replace("HTTP/1.1\r\n", &format!("HTTP/1.1\r\n{added_header}"));
    fixture.send_request(request.replace("X-Amz-Date", &format!("{added_header}X-Amz-Date"))).await;
    fixture.requests.take()[0].get_call().unwrap()
}

#[test]
fn test_unsigned_header_does_not_replace_a_signed_invocation_id() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let names = ["amz-sdk-invocation-id", "aws-sdk-invocation-id"];
        for (signed_name, added_name) in names.into_iter().zip(names.into_iter().rev()) {
            let original = send_signed_id(&fixture, signed_name, "", SystemTime::now()).await;
            let replay =
                send_signed_id(&fixture, signed_name, &format!("{added_name}: other\r\n"), SystemTime::now()).await;
            assert_eq!(replay.id, original.id, "signed_name={signed_name}");
        }
    });
}

#[test]
fn test_replay_window_covers_the_validity_of_a_signed_id_without_tls() {
    run_test(async {
        let (fixture, _file, store) = start_server();
        let mut config = ServerConfig::new(Some(store));
        config.is_encrypted = true;
        let (now, skew) = (SystemTime::now(), Duration::from_secs(600));
        for (fixture, id_header, time, expected_range) in [
            (&fixture, "amz-sdk-invocation-id", now - skew, Some(900..=900)),
            (&fixture, "amz-sdk-invocation-id", now + skew, Some(1_400..=1_500)),
            (&Fixture::new(config), "amz-sdk-invocation-id", now, Some(0..=0)),
            (&fixture, "another-header", now, Some(0..=0)),
            (&fixture, "another-header", now, None),
        ] {
            let has_unsigned_id = id_header == "another-header" && expected_range.is_some();
            let added_header = if has_unsigned_id { "amz-sdk-invocation-id: id\r\n" } else { "" };
            let window = send_signed_id(fixture, id_header, added_header, time).await.replay_window;
            assert_eq!(window.is_some(), expected_range.is_some());
            assert!(window.zip(expected_range).is_none_or(|(window, range)| range.contains(&window.duration_seconds)));
        }
    });
}

/// boto3 signs no invocation id, so these are two of its calls in one second. Only TLS keeps a replay from looking like
/// the second.
#[test]
fn test_equal_signatures_with_different_unsigned_invocation_ids_are_two_calls() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let headers = [HOST, ("x-amz-target", "DynamoDB_20120810.DeleteTable")];
        let body = r#"{"TableName":"items"}"#;
        let request =
            encode_signed_body(create_signer("KEY", "secret"), "POST", "/", &headers, body, SystemTime::now());
        for id in ["first", "second"] {
            fixture
                .send_request(request.replace("X-Amz-Date", &format!("amz-sdk-invocation-id: {id}\r\nX-Amz-Date")))
                .await;
        }
        let ids: Vec<_> = fixture.requests.take().iter().map(|request| request.get_call().unwrap().id).collect();
        assert_ne!(ids[0], ids[1]);
    });
}

#[test]
fn test_connection_closes_after_a_failed_authentication() {
    run_test(async {
        let (fixture, _file, _) = start_server();
        let mut connection = fixture.open_connection();
        for (key_id, expected_status) in [("KEY", 200), ("REVOKED", 400)] {
            connection.send_bytes(encode_list_tables(key_id, "secret", SystemTime::now())).await;
            assert_eq!(connection.read_response().await.unwrap().status, expected_status);
        }
        let started_at = tokio::time::Instant::now();
        assert!(connection.read_response().await.is_none());
        assert_eq!(started_at.elapsed(), Duration::ZERO, "only the idle timeout has closed the connection");
    });
}

/// Without a number, the retry is byte for byte a first attempt with a revoked key, which must learn that it is revoked.
#[test]
fn test_unnumbered_retry_of_an_applied_call_is_not_refused_for_its_revoked_key() {
    run_test(async {
        let (fixture, file, store) = start_server();
        let headers = [("amz-sdk-invocation-id", "id"), HOST, ("x-amz-target", "DynamoDB_20120810.CreateTable")];
        let body = crate::client::build_table_definition("items").to_string();
        let request =
            encode_signed_body(create_signer("KEY", "secret"), "POST", "/", &headers, &body, SystemTime::now());
        assert_eq!(fixture.send_request(&request).await.status, 200);
        write_credentials(&file, "OTHER", "secret");
        store.reload_file().unwrap();
        let read = request.replace("CreateTable", "DescribeTable");
        let first_attempt = request.replace("X-Amz-Date", "amz-sdk-request: attempt=1\r\nX-Amz-Date");
        let refusal = fixture.send_request(&first_attempt).await;
        refusal.assert_error("UnrecognizedClientException", "");
        let cause = refusal.body["message"].as_str().unwrap();
        fixture.send_request(&request).await.assert_error("InternalServerError", cause);
        fixture.send_request(&read).await.assert_error("UnrecognizedClientException", cause);
    });
}
