//! TLS on the API port, with the certificates that nodes derive from the cluster key.

use super::KEY_ARGUMENTS;
use crate::harness::{PEER_PORT_OFFSET, Process, Sandbox, find_metric, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, sync::Arc, thread};
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

const CLIENT_ARGUMENTS: &str = "--credentials-file credentials --ca-file cluster.ca.pem";

/// A socket that keeps what was sent through it, as an observer of the network does.
struct RecordingSocket {
    socket: TcpStream,
    sent_bytes: Vec<u8>,
}

impl Read for RecordingSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.read(buffer)
    }
}

impl Write for RecordingSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes).inspect(|&length| self.sent_bytes.extend(&bytes[..length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends `request` to a node that must have a certificate for `name`. Returns the response and the encrypted request.
fn send_request(
    sandbox: &Sandbox,
    index: u16,
    ca_file: &str,
    name: &str,
    request: &str,
) -> io::Result<(String, Vec<u8>)> {
    let mut roots = RootCertStore::empty();
    let text = fs::read_to_string(sandbox.get_path(ca_file))?;
    roots.add(CertificateDer::from_pem_slice(text.trim_start_matches('\u{feff}').as_bytes()).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(coppicedb_rpc::create_crypto_provider());
    let config = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connection = ClientConnection::new(Arc::new(config.with_no_client_auth()), name.to_owned().try_into().unwrap());
    let socket = TcpStream::connect(("127.0.0.1", sandbox.first_port + index))?;
    let mut stream = StreamOwned::new(connection.unwrap(), RecordingSocket { socket, sent_bytes: Vec::new() });
    stream.write_all(request.as_bytes())?;
    let mut response = Vec::new();
    match stream.read_to_end(&mut response) {
        Err(error) if response.is_empty() => Err(error),
        _ => Ok((String::from_utf8(response).unwrap(), stream.sock.sent_bytes)),
    }
}

fn fetch_metrics(sandbox: &Sandbox, index: u16, ca_file: &str, name: &str) -> io::Result<String> {
    let request = "GET /metrics HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
    send_request(sandbox, index, ca_file, name, request).map(|(response, _)| response)
}

/// Returns a request whose signature, like boto3's, covers no invocation id.
fn format_signed_request(sandbox: &Sandbox, operation: &str, body: &Value) -> String {
    let key = coppicedb_api::Credentials::load(&sandbox.get_path("credentials")).unwrap().get_default_key().clone();
    let (target, body) = (format!("DynamoDB_20120810.{operation}"), body.to_string());
    let headers = [("host", "localhost"), ("x-amz-target", &target)];
    let mut signer = coppicedb_api::Signer::new(key, "us-east-1");
    let signature = signer.sign_request("POST", "/", &headers, body.as_bytes(), SystemTime::now());
    format!(
        "POST / HTTP/1.1\r\nhost: localhost\r\nx-amz-target: {target}\r\nx-amz-date: {}\r\nauthorization: {}\r\n\
         content-type: application/x-amz-json-1.0\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        signature.timestamp,
        signature.authorization,
        body.len()
    )
}

fn format_url(sandbox: &Sandbox, index: usize) -> String {
    sandbox.get_url(index).replace("http", "https")
}

fn start_one_node_cluster(sandbox: &Sandbox, flags: &str) -> Process {
    sandbox.expect_success("keygen");
    let node = sandbox.spawn_node(0, &format!("{KEY_ARGUMENTS} {flags}"));
    sandbox.expect_success(&format!("init --endpoint {} {CLIENT_ARGUMENTS}", format_url(sandbox, 0)));
    node
}

#[test]
fn test_derived_certificate_is_valid_for_its_names_and_its_cluster_only() {
    let sandbox = Sandbox::new();
    let _node = start_one_node_cluster(&sandbox, "--tls-name DB.example,10.0.0.1");
    sandbox.expect_success("keygen --ca-only --ca-file exported.pem");
    for name in ["db.example", "10.0.0.1", "localhost", "127.0.0.1", "node.coppice.internal"] {
        for ca_file in ["cluster.ca.pem", "exported.pem"] {
            assert!(fetch_metrics(&sandbox, 0, ca_file, name).unwrap().starts_with("HTTP/1.1 200"));
        }
    }
    assert!(fetch_metrics(&sandbox, 0, "cluster.ca.pem", "other.example").is_err());

    // So the clients of a replacement never use a node of the cluster that it has replaced.
    sandbox.expect_success("keygen --credentials-file other-credentials --cluster-key-file other.key");
    let url = format_url(&sandbox, 0);
    for command in ["status", "bench purlane"] {
        for flags in ["", "--ca-file other.ca.pem"] {
            sandbox.expect_failure(
                &format!("{command} --endpoint {url} --credentials-file credentials {flags}"),
                "--ca-file",
            );
        }
    }
    sandbox.expect_failure(&format!("status --endpoint {} {CLIENT_ARGUMENTS}", sandbox.get_url(0)), "https://");
}

#[test]
fn test_replayed_connection_applies_no_write() {
    let sandbox = Sandbox::new();
    let _node = start_one_node_cluster(&sandbox, "--tls");
    let call_operation = |operation, body: &Value| {
        send_request(&sandbox, 0, "cluster.ca.pem", "localhost", &format_signed_request(&sandbox, operation, body))
            .unwrap()
    };
    call_operation("CreateTable", &crate::client::build_table_definition("accounts"));
    let update = json!({
        "TableName": "accounts",
        "Key": {"id": {"N": "1"}},
        "UpdateExpression": "ADD gold :one",
        "ExpressionAttributeValues": {":one": {"N": "1"}},
        "ReturnValues": "UPDATED_NEW",
    });
    let (response, captured_bytes) = call_operation("UpdateItem", &update);
    assert!(response.contains(r#""gold":{"N":"1"}"#), "response={response}");
    assert!(!String::from_utf8_lossy(&captured_bytes).contains("Signature="));

    let mut socket = TcpStream::connect(("127.0.0.1", sandbox.first_port)).unwrap();
    socket.write_all(&captured_bytes).unwrap();
    // The node can reset the connection.
    socket.shutdown(Shutdown::Write).and_then(|()| socket.read_to_end(&mut Vec::new())).ok();
    let (response, _) = call_operation("UpdateItem", &update);
    assert!(response.contains(r#""gold":{"N":"2"}"#), "response={response}");
}

#[test]
fn test_sighup_reloads_the_certificate_and_keeps_it_if_the_files_are_invalid() {
    let sandbox = Sandbox::new();
    sandbox.write_certificate();
    let node = sandbox.spawn_node(0, "--tls-cert-file certificate.pem --tls-key-file key.pem");
    let is_trusted = |ca_file| fetch_metrics(&sandbox, 0, ca_file, "localhost").is_ok();
    wait_until("the node listens", || is_trusted("certificate.pem"));

    let key = rcgen::KeyPair::generate().unwrap();
    let mut parameters = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2100, 1, 1);
    let certificate_text = parameters.self_signed(&key).unwrap().pem();
    fs::rename(sandbox.get_path("certificate.pem"), sandbox.get_path("previous.pem")).unwrap();
    fs::write(sandbox.get_path("certificate.pem"), certificate_text).unwrap();
    node.send_signal(Signal::HUP);
    wait_until("the mismatch of certificate and key is logged", || {
        fs::read_to_string(sandbox.get_path("commands.log")).unwrap().contains("keeps its previous certificate")
    });
    assert!(is_trusted("previous.pem") && !is_trusted("certificate.pem"));

    fs::write(sandbox.get_path("key.pem"), key.serialize_pem()).unwrap();
    node.send_signal(Signal::HUP);
    wait_until("the node serves the new certificate", || is_trusted("certificate.pem"));
    let metrics = fetch_metrics(&sandbox, 0, "certificate.pem", "localhost").unwrap();
    assert_eq!(find_metric(&metrics, "coppice_tls_certificate_expiry_time_seconds"), 4_102_444_800.0);
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_entry = |path: PathBuf| {
        if path.is_dir() { read_files(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    paths.flat_map(read_entry).collect()
}

#[test]
fn test_upgrade_without_a_tls_setting_is_refused_before_any_change() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    // A node that passes the check stops at this port conflict, and so never listens beyond loopback.
    let port = sandbox.first_port + 1;
    let _listener = std::net::TcpListener::bind(("127.0.0.1", port)).unwrap();
    let addresses = format!("--listen 0.0.0.0:{port} --peer-listen 127.0.0.1:{}", port + PEER_PORT_OFFSET);
    let command = format!("node --data-dir node-0 {addresses} {KEY_ARGUMENTS}");
    sandbox.expect_failure(&command, "cannot listen");
    for version in [3, 4, 8] {
        let directory = sandbox.get_path("node-0");
        fs::remove_dir_all(&directory).ok();
        let archive_path = format!("{}/tests/data/coppice-0.1.0-format-{version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let mut extraction = std::process::Command::new("tar");
        assert!(extraction.args(["-xzf", &archive_path]).current_dir(sandbox.get_path("")).status().unwrap().success());
        let expected_files = read_files(&directory);
        sandbox.expect_failure(&command, "Pass --allow-plain-http");
        assert!(read_files(&directory) == expected_files, "the directory of version={version} has changed");
        for flag in ["--allow-plain-http", "--tls", "--tls-name db.example"] {
            sandbox.expect_failure(&format!("{command} {flag}"), "cannot listen");
        }
    }
    let node = sandbox.spawn_node(0, &format!("{KEY_ARGUMENTS} --tls {}", sandbox.find_moved_from_flag(0)));
    wait_until("the node listens", || fetch_metrics(&sandbox, 0, "cluster.ca.pem", "localhost").is_ok());
    drop(node);
    sandbox.expect_failure(&command, "cannot listen");
}

#[test]
fn test_purlane_verifies_over_tls_on_five_nodes_under_faults() {
    const FAULT_DURATION: Duration = Duration::from_secs(3);
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let join_list = [0, 1, 2].map(|index| format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index));
    let start_node = |index| {
        let node = sandbox
            .spawn_node(index, &format!("{KEY_ARGUMENTS} --tls --split-size 1MB --join {}", join_list.join(",")));
        wait_until("the node listens", || fetch_metrics(&sandbox, index, "cluster.ca.pem", "localhost").is_ok());
        node
    };
    let run_command = |command| {
        sandbox.expect_success(&format!("{command} --endpoint {} {CLIENT_ARGUMENTS}", format_url(&sandbox, 4)))
    };
    let count_trades = || {
        let metrics = fetch_metrics(&sandbox, 4, "cluster.ca.pem", "localhost").unwrap();
        let name = r#"coppice_request_duration_seconds_count{operation="TransactWriteItems"}"#;
        if metrics.contains(name) { find_metric(&metrics, name) } else { 0.0 }
    };
    let wait_for_trades = || {
        let trade_count = count_trades();
        wait_until("the workload sends trades", || count_trades() > trade_count);
    };
    let mut nodes = [0, 1, 2, 3, 4].map(start_node);
    run_command("init");

    let endpoints = [0, 1, 2, 3, 4].map(|index| format_url(&sandbox, index)).join(",");
    let arguments = format!(
        "bench purlane --endpoints {endpoints} {CLIENT_ARGUMENTS} --players 100 --write-rate 400 --duration 20"
    );
    let mut retry_count = 0;
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for (index, signal) in [(0, Signal::KILL), (1, Signal::STOP), (2, Signal::TERM), (3, Signal::KILL)] {
                wait_for_trades();
                nodes[index].send_signal(signal);
                thread::sleep(FAULT_DURATION);
                if signal == Signal::STOP {
                    nodes[index].send_signal(Signal::CONT);
                } else {
                    nodes[index].signal_and_wait(signal);
                    nodes[index] = start_node(index as u16);
                }
            }
            wait_for_trades();
        });
        // A slow machine needs further runs, so that every fault meets the workload.
        while !faults.is_finished() {
            let summary: Value =
                serde_json::from_str(sandbox.expect_success(&arguments).lines().last().unwrap()).unwrap();
            assert_eq!((&summary["verified"], &summary["violation_count"]), (&json!(true), &json!(0)));
            retry_count += summary["errors"]["retry_count"].as_u64().unwrap();
        }
    });
    assert!(retry_count > 0, "no fault has affected a request");
    run_command("status --wait-healthy --wait-timeout 120");
    run_command("admin check-replicas");
}
