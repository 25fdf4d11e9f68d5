//! Keys that may use only some tables, and the audit log.

use crate::client::{Client, build_table_definition};
use crate::harness::{Cluster, Sandbox};
use coppicedb_api::{AccessKey, Credentials, Operation};
use serde_json::{Value, json};
use std::fs;

/// Returns a cluster with the tables `chat-rooms` and `game`, a client for all tables, and an admin's for `chat-*`.
fn start_cluster() -> (Cluster, Client, Client) {
    let sandbox = Sandbox::new();
    let profiles = [("all", ""), ("chat", "--tables chat-*")].map(|(name, flags)| {
        sandbox.expect_success(&format!("keygen --access-key-only --role admin --credentials-file {name} {flags}"));
        fs::read_to_string(sandbox.get_path(name)).unwrap()
    });
    fs::write(sandbox.get_path("credentials"), profiles.concat()).unwrap();
    let cluster = Cluster::start_in(sandbox, "--credentials-file credentials");
    let [mut admin_client, mut chat_client] = ["all", "chat"].map(|name| {
        let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
        client.access_key = Some(Credentials::load(&cluster.sandbox.get_path(name)).unwrap().get_default_key().clone());
        client
    });
    admin_client.create_table("game");
    chat_client.create_table("chat-rooms");
    (cluster, admin_client, chat_client)
}

/// Returns a valid request about the table `name`, unless `operation` names no table. Batches and transactions first
/// name a table that the key may use.
fn build_input(operation: Operation, name: &str) -> Option<Value> {
    let arn = format!("arn:aws:dynamodb:us-east-1:000000000000:table/{name}");
    let [key, other_key] = ["1", "2"].map(|id| json!({ "id": { "N": id } }));
    let build_actions = |action: &str, member: &str| {
        json!({ "TransactItems": [
            { action: { "TableName": "chat-rooms", member: other_key } },
            { action: { "TableName": name, member: key } },
        ] })
    };
    let build_batch = |requests: Value| json!({ "RequestItems": { "chat-rooms": requests, name: requests } });
    Some(match operation.get_name() {
        "ListTables" | "DescribeEndpoints" | "DescribeLimits" => return None,
        // These need a stream, and have a test of their own.
        "DescribeStream" | "GetShardIterator" | "GetRecords" => return None,
        "GetItem" | "UpdateItem" | "DeleteItem" => json!({ "TableName": arn, "Key": key }),
        "PutItem" => json!({ "TableName": name, "Item": key }),
        "TransactWriteItems" => build_actions("Put", "Item"),
        "TransactGetItems" => build_actions("Get", "Key"),
        "Query" => json!({ "TableName": name, "KeyConditions": {
            "id": { "ComparisonOperator": "EQ", "AttributeValueList": [key["id"]] },
        } }),
        "BatchGetItem" => build_batch(json!({ "Keys": [key] })),
        "BatchWriteItem" => build_batch(json!([{ "PutRequest": { "Item": key } }])),
        "CreateTable" => build_table_definition(name),
        "UpdateTable" => json!({ "TableName": name, "DeletionProtectionEnabled": false }),
        "TagResource" => json!({ "ResourceArn": arn, "Tags": [{ "Key": "team", "Value": "chat" }] }),
        "UntagResource" => json!({ "ResourceArn": arn, "TagKeys": ["team"] }),
        "ListTagsOfResource" => json!({ "ResourceArn": arn }),
        "UpdateTimeToLive" => {
            json!({ "TableName": name, "TimeToLiveSpecification": { "Enabled": true, "AttributeName": "expiry" } })
        }
        _ => json!({ "TableName": name }),
    })
}

#[test]
fn test_key_with_tables_can_use_only_their_streams() {
    let (cluster, mut admin_client, mut chat_client) = start_cluster();
    for (name, expected_error) in [("game", Some("AccessDeniedException".to_owned())), ("chat-rooms", None)] {
        let arn = admin_client.enable_stream(name);
        let description = admin_client.call_operation("DescribeStream", &json!({ "StreamArn": arn })).unwrap();
        let shard_id = &description["StreamDescription"]["Shards"][0]["ShardId"];
        let shard = json!({ "StreamArn": arn, "ShardId": shard_id, "ShardIteratorType": "TRIM_HORIZON" });
        let iterator = admin_client.call_operation("GetShardIterator", &shard).unwrap();
        for (operation, input) in
            [("DescribeStream", json!({ "StreamArn": arn })), ("GetShardIterator", shard), ("GetRecords", iterator)]
        {
            assert_eq!(chat_client.call_operation(operation, &input).err(), expected_error, "operation={operation}");
        }
    }
    let streams = chat_client.call_operation("ListStreams", &json!({})).unwrap()["Streams"].take();
    assert!(
        matches!(streams.as_array().map(Vec::as_slice), Some([stream]) if stream["TableName"] == "chat-rooms"),
        "streams={streams}"
    );
    let options = format!("--endpoint {} --credentials-file chat", cluster.nodes[0].api_url);
    cluster.sandbox.expect_failure(&format!("admin set-stream game --retention 1s {options}"), "may not use table");
    cluster.sandbox.expect_failure(&format!("admin delete-streams game {options}"), "may not use table");
    let specification = json!({ "TableName": "chat-rooms", "StreamSpecification": { "StreamEnabled": false } });
    chat_client.call_operation("UpdateTable", &specification).unwrap();
    chat_client.wait_for_stream("chat-rooms");
    cluster.sandbox.expect_success(&format!("admin delete-streams chat-rooms {options}"));
}

#[test]
fn test_key_with_tables_is_denied_every_operation_on_another_table() {
    let (cluster, mut admin_client, mut chat_client) = start_cluster();
    for &operation in Operation::ALL {
        // The answer must not show whether the table exists.
        for input in ["game", "missing"].into_iter().filter_map(|name| build_input(operation, name)) {
            let result = chat_client.call_operation(operation.get_name(), &input);
            assert_eq!(result, Err("AccessDeniedException".into()), "operation={operation:?}, input={input}");
        }
    }
    for name in ["game", "chat-rooms"] {
        assert_eq!(admin_client.call_operation("Scan", &json!({ "TableName": name })).unwrap()["Count"], 0);
    }

    chat_client.create_table("chat-users");
    for &operation in Operation::ALL.iter().filter(|operation| !operation.get_name().ends_with("eTable")) {
        let Some(input) = build_input(operation, "chat-users") else { continue };
        let result = chat_client.call_operation(operation.get_name(), &input);
        assert!(result.is_ok(), "operation={operation:?}, result={result:?}");
    }
    admin_client.create_table("bank");
    for (input, expected_page) in [
        (json!({ "Limit": 1 }), json!({ "TableNames": ["chat-rooms"], "LastEvaluatedTableName": "chat-rooms" })),
        (json!({ "Limit": 1, "ExclusiveStartTableName": "chat-rooms" }), json!({ "TableNames": ["chat-users"] })),
    ] {
        assert_eq!(chat_client.call_operation("ListTables", &input), Ok(expected_page));
    }

    let options = format!("--endpoint {} --credentials-file chat", cluster.nodes[0].api_url);
    for command in ["tree", "hot-keys", "admin set-limits"] {
        cluster.sandbox.expect_success(&format!("{command} chat-rooms {options}"));
        cluster.sandbox.expect_failure(&format!("{command} game {options}"), "may not use table");
    }
    for command in ["status", "admin check-replicas", "backup stop", "restore --source file:///missing"] {
        cluster.sandbox.expect_failure(&format!("{command} {options}"), "concerns the whole cluster");
    }
}

#[test]
fn test_audit_log_names_the_key_of_each_change_despite_a_flood_of_denials() {
    let (cluster, admin_client, mut chat_client) = start_cluster();
    let [admin_id, chat_id] = [&admin_client, &chat_client].map(|client| client.access_key.clone().unwrap().id);
    chat_client.call_operation("DeleteTable", &json!({ "TableName": "game" })).unwrap_err();
    let mut unknown_client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    unknown_client.access_key = Some(AccessKey { id: "UNKNOWN\"".into(), secret: "secret".into() });
    let (started_at, denial_count) = (std::time::Instant::now(), 1_000);
    (0..denial_count).for_each(|_| drop(unknown_client.call_operation("ListTables", &json!({})).unwrap_err()));
    let max_line_count = 101 + started_at.elapsed().as_millis() as usize / 100;
    chat_client.call_operation("DeleteTable", &json!({ "TableName": "chat-rooms" })).unwrap();
    let options = format!("--endpoint {} --credentials-file all", cluster.nodes[0].api_url);
    cluster.sandbox.expect_failure(&format!("admin drain-node 7 {options}"), "7");
    cluster.sandbox.expect_failure(&format!("admin check-index game missing {options}"), "missing");
    let destination = format!("file://{}", cluster.sandbox.get_path("backup").display());
    cluster.sandbox.expect_success(&format!("backup start --destination {destination} {options}"));

    let log = fs::read_to_string(cluster.sandbox.get_path("node-0.log")).unwrap();
    for expected_text in [
        format!(r#"audit: change requested key_id="{admin_id}" operation="CreateTable" subject="game""#),
        format!(r#"audit: request denied key_id="{chat_id}" operation="DeleteTable" reason="the access key may not"#),
        format!(r#"audit: change requested key_id="{chat_id}" operation="DeleteTable" subject="chat-rooms""#),
        format!(r#"audit: change requested key_id="{admin_id}" operation="drain_node" subject="DrainNode"#),
        r#"operation="check_index" subject="game/missing""#.into(),
        format!(r#"operation="backup_start" subject="{destination}""#),
        "audit: change failed".into(),
    ] {
        assert!(log.contains(&expected_text), "expected_text={expected_text}");
    }
    let line_count = log.matches(r#"audit: request denied key_id="UNKNOWN\"""#).count();
    assert!((99..=max_line_count).contains(&line_count), "line_count={line_count}");
}

#[test]
fn test_large_admin_body_of_a_key_with_tables_is_not_parsed() {
    let (_cluster, admin_client, chat_client) = start_cluster();
    let body = format!(r#"{{"step":[{}{{}}]}}"#, r#"{"":0},"#.repeat(20_000));
    assert_eq!([admin_client, chat_client].map(|client| client.send_admin_request("salvage_step", &body)), [400, 403]);
}
