//! Chunked and compressed bodies, and targets in absolute form.

use crate::client::{Fixture, TABLE, build_key, encode_request, run_test};
use coppicedb_api::ServerConfig;
use serde_json::json;
use std::io::Write;

const CHUNKED_HEAD: &str = "POST / HTTP/1.1\r\nHost: localhost\r\nX-Amz-Target: DynamoDB_20120810.PutItem\r\n\
                            Transfer-Encoding: Chunked\r\n";
const GZIP_HEADER: &str = "Content-Encoding: gzip\r\n";

fn compress_bytes(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

fn encode_chunked_put(extra_headers: &str, body: &[u8], chunk_bytes: usize, trailers: &str) -> Vec<u8> {
    let mut request = format!("{CHUNKED_HEAD}{extra_headers}\r\n").into_bytes();
    for (index, chunk) in body.chunks(chunk_bytes).enumerate() {
        let extension = if index == 1 { ";name=value" } else { "" };
        request.extend([format!("{:X}{extension}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
    }
    request.extend(format!("0\r\n{trailers}\r\n").bytes());
    request
}

#[test]
fn test_encoded_bodies_arrive_whole_however_they_are_split() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let mut connection = fixture.open_connection();
        let get = encode_request("GetItem", "", json!({ "TableName": TABLE, "Key": build_key("a", 1) }).to_string());
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let [text_bytes, chunk_bytes, write_bytes] = [(); 3].map(|()| 3_usize.pow(rng.u32(..11)));
            let mut item = build_key("a", 1);
            item["text"] = json!({ "S": (0..text_bytes).map(|_| rng.alphanumeric()).collect::<String>() });
            let body = json!({ "TableName": TABLE, "Item": item }).to_string().into_bytes();
            let (headers, body) = if rng.bool() { (GZIP_HEADER, compress_bytes(body)) } else { ("", body) };
            let put = encode_chunked_put(headers, &body, chunk_bytes, if rng.bool() { "a: b\r\n" } else { "" });
            for bytes in [&put[..], &get].concat().chunks(write_bytes) {
                connection.send_bytes(bytes).await;
                tokio::task::yield_now().await;
            }
            assert_eq!(connection.read_response().await.unwrap().body, json!({}), "seed={seed}");
            assert_eq!(connection.read_response().await.unwrap().body["Item"], item, "seed={seed}");
        }
    });
}

#[test]
fn test_ambiguous_and_oversized_chunks_close_the_connection() {
    run_test(async {
        let fixture = Fixture::new(ServerConfig::new(None));
        for (rest, expected_status) in [
            ("Content-Length: 5\r\n\r\n0\r\n\r\n".into(), 400),
            ("Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n".into(), 400),
            ("\r\n\r\n\r\n".into(), 400),
            ("\r\n+2\r\n{}\r\n0\r\n\r\n".into(), 400),
            ("\r\n2;a\nb\r\n{}\r\n0\r\n\r\n".into(), 400),
            ("\r\n1\r\n{}\r\n0\r\n\r\n".into(), 400),
            ("\r\n2\r\n{}\r\n0\r\n\n".into(), 400),
            ("\r\n10000000000000002\r\n{}\r\n0\r\n\r\n".into(), 400),
            (format!("\r\n2;{}", "a".repeat(2_000)), 400),
            ("\r\n1\r\n{\r\n1000000\r\n".into(), 413),
        ] {
            let mut connection = fixture.open_connection();
            connection.send_bytes(format!("{CHUNKED_HEAD}{rest}")).await;
            assert_eq!(connection.read_response().await.unwrap().status, expected_status, "rest={rest:?}");
            assert!(connection.read_response().await.is_none());
        }
        let response = fixture.send_request(format!("{CHUNKED_HEAD}\r\n2\r\n{{}}\r\n")).await;
        response.assert_error("RequestTimeoutException", "timeout=20s");
    });
}

#[test]
fn test_decoded_bodies_count_against_the_limits() {
    run_test(async {
        let mut config = ServerConfig::new(None);
        config.max_buffered_bytes = 1_000_000;
        let fixture = Fixture::new(config);
        let build_body = |size_bytes: usize| format!("{{{}}}", " ".repeat(size_bytes - 2));
        let send_gzip = async |body| fixture.send_request(encode_request("ListTables", GZIP_HEADER, body)).await;
        assert_eq!(send_gzip(compress_bytes(build_body(900_000))).await.status, 200);
        assert_eq!(send_gzip(compress_bytes(build_body((16 << 20) + 1))).await.status, 413);
        let large_body = build_body(2_000_000);
        send_gzip(compress_bytes(&large_body)).await.assert_error("ThrottlingException", "limit_bytes=1000000");
        let response = fixture.send_request(encode_chunked_put("", large_body.as_bytes(), 5_000, "")).await;
        response.assert_error("ThrottlingException", "limit_bytes=1000000");

        let two_members = [compress_bytes(&large_body), compress_bytes("{}")].concat();
        for body in [two_members, compress_bytes("{}").repeat(2), build_body(100).into_bytes(), Vec::new()] {
            let response = send_gzip(body).await;
            assert!(response.body["message"].as_str().unwrap().contains("not valid gzip"), "{response:?}");
        }
    });
}

#[test]
fn test_absolute_target_must_match_the_host() {
    run_test(async {
        let fixture = Fixture::new(ServerConfig::new(None));
        let request = String::from_utf8(encode_request("ListTables", "", "{}")).unwrap();
        for (target, expected_status) in
            [("http://localhost/", 200), ("HTTPS://LocalHost", 200), ("http://other/", 400)]
        {
            let response = fixture.send_request(request.replacen('/', target, 1)).await;
            assert_eq!(response.status, expected_status, "target={target}");
        }
    });
}
