//! Access keys, the cluster key and TLS.

mod init_token;
mod table_permissions;
mod tls;

use crate::client::{Client, send_get};
use crate::harness::{Cluster, PEER_PORT_OFFSET, Sandbox, wait_until};
use coppicedb_api::{AccessKey, Credentials, Role};
use serde_json::json;
use std::{fs, os::unix::fs::PermissionsExt};

const KEY_ARGUMENTS: &str = "--credentials-file credentials --cluster-key-file cluster.key";

fn list_tables(cluster: &Cluster, access_key: Option<AccessKey>) -> Result<(), String> {
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.access_key = access_key;
    client.call_operation("ListTables", &json!({})).map(drop)
}

#[test]
fn test_keygen_writes_private_files_once() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    for name in ["credentials", "cluster.key", "cluster.init-token"] {
        assert_eq!(fs::metadata(sandbox.get_path(name)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    sandbox.expect_failure("keygen", "never overwritten");
    sandbox.expect_success("keygen --access-key-only --role admin --credentials-file new-credentials");
    Credentials::load(&sandbox.get_path("new-credentials")).unwrap();
}

#[test]
fn test_keygen_names_the_profile_of_an_added_key() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen --access-key-only --role read-write --profile game");
    let text = fs::read_to_string(sandbox.get_path("credentials")).unwrap();
    assert!(text.contains("[game]") && !text.contains("[default]"), "the profile has another name");
    Credentials::load(&sandbox.get_path("credentials")).unwrap();
}

#[test]
fn test_keygen_makes_no_admin_key_unless_asked() {
    let sandbox = Sandbox::new();
    sandbox.expect_failure("keygen --access-key-only", "requires --role");
    sandbox.expect_success("keygen --access-key-only --role read-only --tables chat");
    let path = sandbox.get_path("credentials");
    let text = fs::read_to_string(&path).unwrap();
    for length in 0..=text.len() {
        fs::write(&path, &text[..length]).unwrap();
        match Credentials::load(&path) {
            Ok(credentials) => {
                let (_, permissions) = credentials.find_key(&credentials.get_default_key().id).unwrap();
                assert_eq!((permissions.role, permissions.tables.is_some()), (Role::ReadOnly, true), "length={length}");
            }
            Err(error) => assert!(length < text.len(), "error={error}"),
        }
    }
}

#[test]
fn test_node_refuses_public_address_without_both_keys() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let port = sandbox.first_port;
    for arguments in ["", "--credentials-file credentials", "--cluster-key-file cluster.key"] {
        let command =
            format!("node --data-dir data --listen 0.0.0.0:{port} --advertise 127.0.0.1:{} {arguments}", port + 1);
        sandbox.expect_failure(&command, "coppice keygen");
    }
    assert!(!sandbox.get_path("data").exists());
}

#[test]
fn test_node_with_credentials_requires_cluster_key() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    // A node that passed the check would fail on this directory instead of running.
    let port = sandbox.first_port;
    let command = format!("node --data-dir credentials/data --listen 127.0.0.1:{port} --credentials-file credentials");
    sandbox.expect_failure(&command, "--credentials-file requires --cluster-key-file");
}

#[test]
fn test_node_without_credentials_cannot_join_cluster_with_credentials() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen --access-key-only --role admin");
    let mut cluster = Cluster::start_in(sandbox, "--credentials-file credentials");
    let sandbox = &cluster.sandbox;
    let join = format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET);
    let is_ready = || matches!(send_get(&sandbox.get_url(3), "/health"), Some((200, _)));
    for (arguments, expected_text) in [
        ("", "only one side has a --cluster-key-file"),
        ("--cluster-key-file cluster.key", "only one side has a --credentials-file"),
    ] {
        let _node = sandbox.spawn_node(3, &format!("{join} {arguments}"));
        wait_until("the refusal is logged", || {
            assert!(!is_ready(), "a node with arguments={arguments:?} has joined");
            fs::read_to_string(sandbox.get_path("commands.log")).unwrap().contains(expected_text)
        });
    }
    assert_eq!(cluster.query_json(0, "status --credentials-file credentials")["nodes"].as_array().unwrap().len(), 3);

    let key_path = sandbox.get_path("cluster.key");
    assert_eq!(fs::metadata(&key_path).unwrap().permissions().mode() & 0o777, 0o600);
    let expected_key = fs::read(&key_path).unwrap();
    cluster.stop_supervisor();
    cluster.start_supervisor(4);
    assert_eq!(fs::read(&key_path).unwrap(), expected_key);
}

#[test]
fn test_requests_need_current_access_key() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let credentials_path = sandbox.get_path("credentials");
    let key = Credentials::load(&credentials_path).unwrap().get_default_key().clone();
    let cluster = Cluster::start_in(sandbox, KEY_ARGUMENTS);
    let url = &cluster.nodes[0].api_url;

    assert_eq!(list_tables(&cluster, Some(key.clone())), Ok(()));
    assert!(list_tables(&cluster, None).unwrap_err().starts_with("MissingAuthenticationToken"));
    let wrong_key = AccessKey { id: key.id.clone(), secret: "wrong".into() };
    assert_eq!(list_tables(&cluster, Some(wrong_key)), Err("InvalidSignatureException".into()));
    cluster.sandbox.expect_failure(&format!("status --endpoint {url}"), "--credentials-file");
    cluster.sandbox.expect_success(&format!("status --endpoint {url} --credentials-file credentials"));
    assert_eq!(["/health", "/metrics", "/admin/status"].map(|path| send_get(url, path).unwrap().0), [200, 200, 403]);

    fs::write(credentials_path, "[default]\r\naws_access_key_id = next\r\naws_secret_access_key = secret\r\n").unwrap();
    let next_key = AccessKey { id: "next".into(), secret: "secret".into() };
    wait_until("the new key is accepted", || list_tables(&cluster, Some(next_key.clone())).is_ok());
    assert_eq!(list_tables(&cluster, Some(key)), Err("UnrecognizedClientException".into()));
}

#[test]
fn test_node_with_other_cluster_key_cannot_join() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    sandbox.expect_success("keygen --credentials-file other-credentials --cluster-key-file other.key");
    let cluster = Cluster::start_in(sandbox, "--cluster-key-file cluster.key");
    let sandbox = &cluster.sandbox;
    let join = format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET);
    let _refused_node = sandbox.spawn_node(3, &format!("{join} --cluster-key-file other.key"));
    wait_until("the refusal is logged", || {
        fs::read_to_string(sandbox.get_path("commands.log")).unwrap().contains("different --cluster-key-file")
    });
    let _accepted_node = sandbox.spawn_node(4, &format!("{join} --cluster-key-file cluster.key"));
    wait_until("the node with the key joins", || matches!(send_get(&sandbox.get_url(4), "/health"), Some((200, _))));
    assert_eq!(send_get(&sandbox.get_url(3), "/health").unwrap().0, 503);
}

#[test]
fn test_api_port_serves_tls() {
    let sandbox = Sandbox::new();
    sandbox.write_certificate();
    let _node = sandbox.spawn_node(0, "--tls-cert-file certificate.pem --tls-key-file key.pem");
    let endpoint = format!("--endpoint https://localhost:{}", sandbox.first_port);
    sandbox.expect_success(&format!("init {endpoint} --ca-file certificate.pem"));
    sandbox.expect_failure(&format!("status {endpoint}"), "certificate");
    // The timeout exceeds that of the test, so a retried request would fail it.
    let bench = "bench purlane --setup-timeout 3600";
    sandbox.expect_failure(&format!("{bench} {endpoint}"), "the TLS handshake failed");
    sandbox.expect_failure(&format!("{bench} --endpoint {}", sandbox.get_url(0)), "the server uses TLS");
    assert_eq!(send_get(&sandbox.get_url(0), "/health"), None);
}

#[test]
fn test_roles_limit_what_a_key_may_do() {
    let sandbox = Sandbox::new();
    let roles = ["admin", "read-write", "read-only"];
    let profiles = roles.map(|role| {
        sandbox.expect_success(&format!("keygen --access-key-only --role {role} --credentials-file {role}"));
        fs::read_to_string(sandbox.get_path(role)).unwrap()
    });
    fs::write(sandbox.get_path("credentials"), profiles.concat()).unwrap();
    let cluster = Cluster::start_in(sandbox, "--credentials-file credentials");
    let mut clients = roles.map(|role| {
        let mut client = cluster.create_client();
        client.access_key = Some(Credentials::load(&cluster.sandbox.get_path(role)).unwrap().get_default_key().clone());
        client
    });
    clients[0].create_table("items");
    let table = json!({ "TableName": "items" });
    let key = json!({ "id": { "N": "1" } });
    for (operation, input, permitted_count) in [
        ("Scan", table.clone(), 3),
        ("PutItem", json!({ "TableName": "items", "Item": key }), 2),
        ("DeleteTable", table, 1),
    ] {
        for (index, client) in clients.iter_mut().enumerate().rev() {
            let expected_result = if index < permitted_count { Ok(()) } else { Err("AccessDeniedException".into()) };
            assert_eq!(client.call_operation(operation, &input).map(drop), expected_result, "{operation}, {index}");
        }
    }
    // The role is checked before the body is parsed.
    for operation in ["salvage_step", "salvage-step", "drain_node"] {
        let statuses = clients.each_ref().map(|client| client.send_admin_request(operation, r#"{"step":[{"":0}]}"#));
        assert_eq!(statuses, [400, 403, 403], "operation={operation}");
    }
    let options = format!("--endpoint {} --credentials-file", cluster.nodes[0].api_url);
    cluster.sandbox.expect_success(&format!("status {options} read-only"));
    cluster.sandbox.expect_failure(&format!("admin remove-node 1 {options} read-write"), "requires role=admin");
}
