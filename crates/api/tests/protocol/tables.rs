//! Table operations, and requests through a node whose cluster map is stale.

use crate::client::{Fixture, TABLE, build_key, build_table_definition, merge_objects, run_test};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    ClientError, ClientRequest, ClusterMap, INDEXED_TABLE_TAG, TableRecord, format_feed_table_name,
};
use serde_json::json;
use std::time::Duration;
use tokio::time::Instant;

#[test]
fn test_description_shows_every_change() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.put_item(build_key("a", 1), json!({})).await;
        let throughput = json!({ "ReadCapacityUnits": 3, "WriteCapacityUnits": 4 });
        let changes = json!({
            "BillingMode": "PROVISIONED", "ProvisionedThroughput": throughput, "DeletionProtectionEnabled": true,
        });
        assert_eq!(fixture.call_table("UpdateTable", changes).await.status, 200);
        let table = fixture.call_table("DescribeTable", json!({})).await.body["Table"].take();
        let expected_members = json!({
            "TableStatus": "ACTIVE", "ItemCount": 1, "DeletionProtectionEnabled": true,
            "KeySchema": build_table_definition(TABLE)["KeySchema"],
            "AttributeDefinitions": build_table_definition(TABLE)["AttributeDefinitions"],
            "BillingModeSummary": { "BillingMode": "PROVISIONED" },
            "ProvisionedThroughput": merge_objects(throughput, json!({ "NumberOfDecreasesToday": 0 })),
        });
        assert_eq!(merge_objects(table.clone(), expected_members), table);

        let arn = &table["TableArn"];
        let tags = json!([{ "Key": "a", "Value": "" }, { "Key": "b", "Value": "2" }]);
        fixture.call_successfully("TagResource", json!({ "ResourceArn": arn, "Tags": tags })).await;
        fixture.call_successfully("UntagResource", json!({ "ResourceArn": arn, "TagKeys": ["a"] })).await;
        let body = fixture.call_successfully("ListTagsOfResource", json!({ "ResourceArn": arn })).await;
        assert_eq!(body, json!({ "Tags": [tags[1]] }));
    });
}

#[test]
fn test_throughput_without_a_billing_mode_changes_only_a_provisioned_table() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let build_change = |units: u64| json!({ "ProvisionedThroughput": { "ReadCapacityUnits": units, "WriteCapacityUnits": units } });
        let describe_table = async || fixture.call_table("DescribeTable", json!({})).await.body["Table"].take();
        let original_table = describe_table().await;
        let changes = merge_objects(build_change(3), json!({ "DeletionProtectionEnabled": true }));
        fixture.call_table("UpdateTable", changes).await.assert_error("ValidationException", "PAY_PER_REQUEST");
        assert_eq!(describe_table().await, original_table);

        for changes in [merge_objects(build_change(3), json!({ "BillingMode": "PROVISIONED" })), build_change(4)] {
            assert_eq!(fixture.call_table("UpdateTable", changes).await.status, 200);
        }
        assert_eq!(describe_table().await["ProvisionedThroughput"]["ReadCapacityUnits"], 4);
    });
}

#[test]
fn test_table_names_are_paged() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.call_successfully("CreateTable", build_table_definition("guilds")).await;
        let body = fixture.call_successfully("ListTables", json!({ "Limit": 1 })).await;
        assert_eq!(body, json!({ "TableNames": ["guilds"], "LastEvaluatedTableName": "guilds" }));
        let body =
            fixture.call_successfully("ListTables", json!({ "Limit": 1, "ExclusiveStartTableName": "guilds" })).await;
        assert_eq!(body, json!({ "TableNames": [TABLE] }));
    });
}

#[test]
fn test_invalid_table_definitions_are_refused() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let build_element = |name, role| json!({ "AttributeName": name, "KeyType": role });
        for (parameters, expected_text) in [
            (json!({ "KeySchema": [] }), "length of KeySchema=0"),
            (json!({ "KeySchema": [build_element("pk", "HASH")] }), "exactly the attributes"),
            (json!({ "KeySchema": [build_element("sk", "RANGE"), build_element("pk", "HASH")] }), "one HASH key"),
            (json!({ "KeySchema": [build_element("pk", "HASH"), build_element("pk", "RANGE")] }), "repeats"),
            (json!({ "KeySchema": [build_element("pk", "HASH"), build_element("id", "RANGE")] }), "\"id\" is missing"),
            (json!({ "BillingMode": "PROVISIONED" }), "ProvisionedThroughput is required"),
            (json!({ "GlobalSecondaryIndexes": [{ "IndexName": "by_owner" }] }), "KeySchema"),
            (json!({ "StreamSpecification": { "StreamEnabled": true } }), "StreamViewType"),
            (json!({ "SSESpecification": { "SSEType": "KMS" } }), "encryption at rest"),
            (json!({ "Tags": [{ "Key": "", "Value": "" }] }), "a tag key=0"),
        ] {
            let input = merge_objects(build_table_definition("guilds"), parameters);
            fixture.call_operation("CreateTable", input).await.assert_error("ValidationException", expected_text);
        }
        let response = fixture.call_operation("CreateTable", build_table_definition(TABLE)).await;
        response.assert_error("ResourceInUseException", TABLE);
        let disabled_features = json!({ "StreamSpecification": { "StreamEnabled": false }, "TableClass": "STANDARD",
                                        "SSESpecification": { "Enabled": false }, "LocalSecondaryIndexes": [] });
        fixture
            .call_successfully("CreateTable", merge_objects(build_table_definition("guilds"), disabled_features))
            .await;
    });
}

#[test]
fn test_stale_map_follows_deletion_and_recreation() {
    for is_schema_changed in [false, true] {
        run_test(async {
            let fixture = Fixture::start_with_table().await;
            fixture.put_item(build_key("old", 1), json!({})).await;
            fixture.freeze_map();
            fixture.call_table("DeleteTable", json!({})).await;
            let response = fixture.call_table("GetItem", json!({ "Key": build_key("old", 1) })).await;
            response.assert_error("ResourceNotFoundException", TABLE);

            let mut definition = build_table_definition(TABLE);
            let mut key = build_key("new", 1);
            if is_schema_changed {
                definition["AttributeDefinitions"][1]["AttributeType"] = json!("S");
                key["sk"] = json!({ "S": "1" });
            }
            fixture.call_successfully("CreateTable", definition).await;
            fixture.put_item(key.clone(), json!({})).await;
            fixture.requests.take();
            assert_eq!(fixture.call_table("Scan", json!({})).await.body["Items"], json!([key]));
            assert_eq!(fixture.requests.take().len(), 1, "the new table must be cached");
        });
    }
}

#[test]
fn test_catalog_is_needed_only_for_a_table_missing_from_the_map() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.freeze_map();
        fixture.call_successfully("CreateTable", build_table_definition("guilds")).await;
        let input = json!({ "TableName": "guilds", "Item": build_key("a", 1) });
        fixture.latency.set(Duration::from_secs(6));
        fixture.call_operation("PutItem", input.clone()).await.assert_error("ThrottlingException", "timeout=5s");
        fixture.latency.take();
        assert!(fixture.items.borrow().is_empty());

        fixture.set_interceptor(|_, request| {
            matches!(request, ClientRequest::Catalog(_)).then_some(ClientError::Refused("no quorum".into()))
        });
        fixture.call_successfully("PutItem", input).await;
        fixture.put_item(build_key("a", 1), json!({})).await;
    });
}

#[test]
fn test_invalid_index_name_reaches_no_catalog() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let name = "\u{7f}".repeat(100_000);
        let key_schema = json!([{ "AttributeName": "price", "KeyType": "HASH" }]);
        let throughput = json!({ "ReadCapacityUnits": 1, "WriteCapacityUnits": 1 });
        fixture.requests.take();
        for update in [
            json!({ "Create": { "IndexName": name, "KeySchema": key_schema, "Projection": { "ProjectionType": "ALL" } } }),
            json!({ "Update": { "IndexName": name, "ProvisionedThroughput": throughput } }),
            json!({ "Delete": { "IndexName": name } }),
        ] {
            let definitions = json!([{ "AttributeName": "price", "AttributeType": "N" }]);
            let input = json!({ "AttributeDefinitions": definitions, "GlobalSecondaryIndexUpdates": [update] });
            fixture.call_table("UpdateTable", input).await.assert_error("ValidationException", "IndexName must be");
        }
        assert!(fixture.requests.borrow().is_empty());
    });
}

#[test]
fn test_index_deletion_returns_once_every_group_has_it() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let definitions = json!([{ "AttributeName": "price", "AttributeType": "N" }]);
        let key_schema = json!([{ "AttributeName": "price", "KeyType": "HASH" }]);
        let creation = json!({ "Create": { "IndexName": "offers", "KeySchema": key_schema, "Projection": { "ProjectionType": "ALL" } } });
        let input = json!({ "AttributeDefinitions": definitions, "GlobalSecondaryIndexUpdates": [creation] });
        assert_eq!(fixture.call_table("UpdateTable", input).await.status, 200);

        // The hidden table of an index stays in the map until every group has logged its deletion.
        fixture.freeze_map();
        let feed_id = TableId(1_000);
        let change_map = |change: &dyn Fn(&mut ClusterMap)| change(fixture.stale_map.borrow_mut().as_mut().unwrap());
        change_map(&|map| {
            let table = (**map.tables.values().next().unwrap()).clone();
            let hidden_table =
                TableRecord { id: feed_id, name: format_feed_table_name(feed_id), is_deleting: true, ..table };
            map.tables.insert(feed_id, hidden_table.into());
        });
        let started_at = Instant::now();
        let input = json!({ "GlobalSecondaryIndexUpdates": [{ "Delete": { "IndexName": "offers" } }] });
        let delete_index =
            async { (fixture.call_table("UpdateTable", input).await.status, started_at.elapsed().as_millis()) };
        let finish_deletion = async {
            tokio::time::sleep(Duration::from_millis(700)).await;
            change_map(&|map| drop(map.tables.remove(&feed_id)));
        };
        fixture.advance_stale_map();
        let (result, ()) = tokio::join!(delete_index, finish_deletion);
        assert!(matches!(result, (200, 700..800)), "result={result:?}");
    });
}

#[test]
fn test_table_is_updating_while_a_group_may_check_writes_against_a_deleted_index() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.freeze_map();
        let feed_id = TableId(1_000);
        let change_map = |change: &dyn Fn(&mut ClusterMap)| change(fixture.stale_map.borrow_mut().as_mut().unwrap());
        change_map(&|map| {
            let mut table = (**map.tables.values().find(|table| table.name == TABLE).unwrap()).clone();
            table.settings.tags.insert(INDEXED_TABLE_TAG.into(), table.id.0.to_string());
            let hidden_table =
                TableRecord { id: feed_id, name: format_feed_table_name(feed_id), is_deleting: true, ..table };
            map.tables.insert(feed_id, hidden_table.into());
        });
        let describe_table = async || fixture.call_table("DescribeTable", json!({})).await.body;
        assert_eq!(describe_table().await["Table"]["TableStatus"], "UPDATING");
        change_map(&|map| drop(map.tables.remove(&feed_id)));
        assert_eq!(describe_table().await["Table"]["TableStatus"], "ACTIVE");
    });
}

#[test]
fn test_index_change_succeeds_only_if_every_owner_of_the_table_confirms_it() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        // The node's map never shows that all groups have a change.
        fixture.freeze_map();
        let definitions = json!([{ "AttributeName": "price", "AttributeType": "N" }]);
        let key_schema = json!([{ "AttributeName": "price", "KeyType": "HASH" }]);
        let creation = json!({ "Create": { "IndexName": "offers", "KeySchema": key_schema, "Projection": { "ProjectionType": "ALL" } } });
        for is_unavailable in [false, true] {
            fixture.is_second_owner_unavailable.set(is_unavailable);
            for update in [creation.clone(), json!({ "Delete": { "IndexName": "offers" } })] {
                let input = json!({ "AttributeDefinitions": definitions, "GlobalSecondaryIndexUpdates": [update] });
                let response = fixture.call_table("UpdateTable", input).await;
                if is_unavailable {
                    response.assert_error("InternalServerError", "is stored, but a group has not confirmed it");
                } else {
                    assert_eq!(response.status, 200);
                }
            }
        }
    });
}

/// Format version 9 has no message by which an owner confirms a change.
#[test]
#[should_panic(expected = "known issue 703")]
fn test_index_change_fails_without_an_owner_of_the_table_before_an_upgrade_is_finalized() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        fixture.format_version.set(Some(9));
        fixture.freeze_map();
        fixture.is_second_owner_unavailable.set(true);
        let definitions = json!([{ "AttributeName": "price", "AttributeType": "N" }]);
        let key_schema = json!([{ "AttributeName": "price", "KeyType": "HASH" }]);
        let creation = json!({ "Create": { "IndexName": "offers", "KeySchema": key_schema, "Projection": { "ProjectionType": "ALL" } } });
        let input = json!({ "AttributeDefinitions": definitions, "GlobalSecondaryIndexUpdates": [creation] });
        let response = fixture.call_table("UpdateTable", input).await;
        assert_ne!(response.status, 200, "known issue 703");
        response.assert_error("InternalServerError", "is stored, but a group has not confirmed it");
    });
}
