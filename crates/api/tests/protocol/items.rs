//! Operations on one item, call identities and the mapping of errors.

use crate::client::{Fixture, TABLE, build_key, encode_request, format_sdk_headers, merge_objects, run_test};
use coppicedb_api::Operation;
use coppicedb_protocol::{ClientError, ClientRequest, UNIQUE_ID_NONCE, UNKNOWN_TRY_NUMBER};
use serde_json::{Value, json};

#[test]
fn test_writes_return_the_selected_values() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let key = build_key("a", 1);
        let build_item =
            |gold: &str| merge_objects(key.clone(), json!({ "gold": { "N": gold }, "name": { "S": "\"é\"" } }));
        for (return_values, expected_attributes) in [
            ("NONE", Value::Null),
            ("ALL_OLD", build_item("5")),
            ("ALL_NEW", build_item("7")),
            ("UPDATED_OLD", json!({ "gold": { "N": "5" } })),
            ("UPDATED_NEW", json!({ "gold": { "N": "7" } })),
        ] {
            fixture.put_item(build_item("5"), json!({})).await;
            let input = json!({ "Key": key, "UpdateExpression": "ADD gold :n", "ReturnValues": return_values,
                                "ExpressionAttributeValues": { ":n": { "N": "2" } } });
            assert_eq!(fixture.call_table("UpdateItem", input).await.body["Attributes"], expected_attributes);
        }
        let projected = fixture.call_table("GetItem", json!({ "Key": key, "ProjectionExpression": "gold" })).await;
        assert_eq!(projected.body, json!({ "Item": { "gold": { "N": "7" } } }));
        for expected_body in [json!({ "Attributes": build_item("7") }), json!({})] {
            let response = fixture.call_table("DeleteItem", json!({ "Key": key, "ReturnValues": "ALL_OLD" })).await;
            assert_eq!(response.body, expected_body);
        }
        assert_eq!(fixture.call_table("GetItem", json!({ "Key": key })).await.body, json!({}));
    });
}

#[test]
fn test_failed_condition_can_return_the_item() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let item = fixture.put_item(build_key("a", 1), json!({ "gold": { "N": "5" } })).await;
        for (mode, expected_item) in [("NONE", Value::Null), ("ALL_OLD", item)] {
            let input = json!({ "Item": build_key("a", 1), "ConditionExpression": "attribute_not_exists(pk)",
                                "ReturnValuesOnConditionCheckFailure": mode });
            let response = fixture.call_table("PutItem", input).await;
            response.assert_error("ConditionalCheckFailedException", "conditional request failed");
            assert_eq!(response.body["Item"], expected_item);
        }
        let expected_completion = (Operation::PutItem, Some("ConditionalCheckFailedException"));
        assert_eq!(fixture.completions.borrow().last(), Some(&expected_completion));
    });
}

#[test]
fn test_consumed_capacity_follows_the_item_size() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let key = build_key("a", 1);
        let item = merge_objects(key.clone(), json!({ "text": { "S": "x".repeat(5_000) } }));
        for (operation, input, expected_units) in [
            ("GetItem", json!({ "Key": key }), 0.5),
            ("PutItem", json!({ "Item": item }), 5.0),
            ("GetItem", json!({ "Key": key, "ProjectionExpression": "pk" }), 1.0),
            ("GetItem", json!({ "Key": key, "ConsistentRead": true }), 2.0),
            ("Scan", json!({ "Select": "COUNT" }), 1.0),
        ] {
            let input = merge_objects(input, json!({ "ReturnConsumedCapacity": "TOTAL" }));
            let expected_capacity = json!({ "TableName": TABLE, "CapacityUnits": expected_units });
            assert_eq!(fixture.call_table(operation, input).await.body["ConsumedCapacity"], expected_capacity);
        }
    });
}

#[test]
fn test_invalid_and_unsupported_parameters_apply_nothing() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let key = build_key("a", 1);
        let oversized_item = merge_objects(key.clone(), json!({ "text": { "S": "x".repeat(409_600) } }));
        for (operation, input, expected_text) in [
            ("PutItem", json!({}), "Item is required"),
            ("PutItem", json!({ "Item": { "pk": { "S": "a" } } }), "Missing the key sk"),
            ("PutItem", json!({ "Item": oversized_item }), "maximum allowed size"),
            ("PutItem", json!({ "Item": key, "ReturnValues": "ALL_NEW" }), "ALL_OLD or NONE"),
            ("PutItem", json!({ "Item": key, "ReturnValues": "all_old" }), "enum value set"),
            ("PutItem", json!({ "Item": key, "UpdateExpression": "REMOVE a" }), "UpdateExpression: CoppiceDB"),
            ("PutItem", json!({ "Item": key, "ScanFilter": {} }), "PutItem has no parameter ScanFilter"),
            ("PutItem", json!({ "Item": key, "Misspelled": 1 }), "Misspelled: CoppiceDB"),
            ("PutItem", json!({ "Item": key, "ExpressionAttributeNames": { "#a": "a" } }), "when using expressions"),
            ("PutItem", json!({ "Item": key, "TableName": "a b" }), "TableName must be"),
            ("UpdateItem", json!({ "Key": key, "UpdateExpression": "REMOVE pk" }), "part of the key"),
            ("UpdateItem", json!({ "Key": key, "UpdateExpression": "SET a = b" }), ""),
            ("GetItem", json!({ "Key": { "pk": { "N": "1" } } }), "does not match the schema"),
            ("Scan", json!({ "IndexName": "by_owner" }), "does not have the specified index"),
        ] {
            fixture.call_table(operation, input).await.assert_error("ValidationException", expected_text);
        }
        fixture.call_table("GetItem", json!({ "Key": 1 })).await.assert_error("SerializationException", "");
        for (operation, feature) in
            [("ExecuteStatement", "PartiQL"), ("CreateBackup", "coppice backup"), ("", "operation")]
        {
            fixture.call_table(operation, json!({})).await.assert_error("UnknownOperationException", feature);
        }
        assert!(fixture.items.borrow().is_empty());
    });
}

#[test]
fn test_only_tries_of_one_call_share_an_identity() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        for (operation, headers, sort_key) in [
            ("DeleteItem", format_sdk_headers("first", 1), 1),
            ("DeleteItem", format_sdk_headers("first", 3), 1),
            ("DeleteItem", format_sdk_headers("first", 1), 2),
            ("UpdateItem", format_sdk_headers("first", 1), 1),
            ("DeleteItem", format_sdk_headers("second", 1), 1),
            ("DeleteItem", String::new(), 1),
            ("DeleteItem", String::new(), 1),
            ("DeleteItem", format_sdk_headers("first", 1), 1),
            ("DeleteItem", "amz-sdk-invocation-id: first\r\n".into(), 1),
            ("DeleteItem", format_sdk_headers("first", 1) + "User-Agent: aws-sdk-ruby3/3.190.0 ua/2.0\r\n", 1),
            ("DeleteItem", format_sdk_headers("first", 1) + "User-Agent: aws-sdk-php/3.300.0\r\n", 1),
            ("DeleteItem", format_sdk_headers("first", 1) + "User-Agent: aws-sdk-dotnet-coreclr/4.0.9\r\n", 1),
            ("DeleteItem", format_sdk_headers("first", 1) + "User-Agent: aws-sdk-cpp/1.11.500\r\n", 1),
            ("DeleteItem", format_sdk_headers("first", 1) + "User-Agent: Boto3/1.45.13\r\n", 1),
        ] {
            let body = json!({ "TableName": TABLE, "Key": build_key("a", sort_key) }).to_string();
            fixture.send_request(encode_request(operation, &headers, body)).await;
        }
        let identities = fixture.requests.take().into_iter().map(|request| match request {
            ClientRequest::Write(_, identity) => identity,
            other => panic!("unexpected request={other:?}"),
        });
        let identities: Vec<_> = identities.collect();
        assert_eq!(
            identities.iter().map(|identity| identity.try_number).collect::<Vec<_>>(),
            [
                1,
                3,
                1,
                1,
                1,
                1,
                1,
                1,
                UNKNOWN_TRY_NUMBER,
                UNKNOWN_TRY_NUMBER,
                UNKNOWN_TRY_NUMBER,
                UNKNOWN_TRY_NUMBER,
                2,
                1
            ]
        );
        let unique_indices = (0..identities.len()).filter(|&index| identities[index].nonce == UNIQUE_ID_NONCE);
        assert_eq!(unique_indices.collect::<Vec<_>>(), [5, 6, 9, 10, 11, 13]);
        assert_eq!(identities[0].id, identities[1].id);
        assert_ne!(identities[0].nonce, identities[7].nonce);
        assert_eq!(identities.iter().map(|identity| identity.id).collect::<std::collections::BTreeSet<_>>().len(), 6);
    });
}

#[test]
fn test_refusal_is_reported_only_if_no_try_was_applied() {
    run_test(async {
        let mut config = coppicedb_api::ServerConfig::new(None);
        config.max_buffered_bytes = 40_000;
        let fixture = Fixture::new(config);
        fixture.call_successfully("CreateTable", crate::client::build_table_definition(TABLE)).await;
        for index in 0..30 {
            fixture.put_item(build_key("a", index), json!({ "text": { "S": "x".repeat(10_000) } })).await;
        }
        let call_operation = async |operation, table_name, attempt| {
            let body = json!({ "TableName": table_name, "Key": build_key("a", 1) }).to_string();
            let response =
                fixture.send_request(encode_request(operation, &format_sdk_headers("id", attempt), body)).await;
            (response.status, response.get_error_name().to_owned())
        };
        let refused = (400, "ThrottlingException".to_owned());
        let unknown = (500, "InternalServerError".to_owned());
        fixture.set_interceptor(|_, _| Some(ClientError::Unknown("deadline".into())));
        assert_eq!(call_operation("DeleteItem", TABLE, 1).await, unknown);
        fixture.set_interceptor(|_, _| Some(ClientError::Refused("no quorum".into())));
        assert_eq!(call_operation("DeleteItem", TABLE, 2).await, refused);
        assert_eq!(call_operation("DeleteItem", "uncached", 1).await, refused);
        assert_eq!(call_operation("DeleteItem", "uncached", 2).await, unknown);

        // An unread page fills the memory, so that the API refuses without the backend.
        fixture.set_interceptor(|_, _| None);
        let mut connection = fixture.open_connection();
        connection.send_bytes(encode_request("Scan", "", json!({ "TableName": TABLE }).to_string())).await;
        assert_eq!(connection.read_head().await.unwrap().0, 200);
        fixture.requests.take();
        assert_eq!(call_operation("DeleteItem", TABLE, 1).await, refused);
        assert_eq!(call_operation("DeleteItem", TABLE, 2).await, unknown);
        assert_eq!(call_operation("GetItem", TABLE, 2).await, refused);
        let unnumbered_try = encode_request("DeleteItem", "amz-sdk-invocation-id: id\r\n", "{}");
        assert_eq!(fixture.send_request(unnumbered_try).await.status, unknown.0);
        assert_eq!(fixture.requests.take(), []);
    });
}

#[test]
fn test_null_members_are_absent() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let item = fixture.put_item(build_key("a", 1), json!({})).await;
        let input = json!({ "IndexName": null, "ScanFilter": null, "Limit": null, "FutureParameter": null });
        assert_eq!(fixture.call_table("Scan", input).await.body["Items"], json!([item]));
        let response = fixture.call_table("GetItem", json!({ "Key": null })).await;
        response.assert_error("ValidationException", "must not be null");
    });
}

#[test]
fn test_invalid_request_for_absent_table_is_a_validation_error() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let address = json!({ "TableName": "absent", "Key": build_key("a", 1) });
        let update = merge_objects(address.clone(), json!({ "UpdateExpression": "SET gold = = :n" }));
        let get = merge_objects(address.clone(), json!({ "ProjectionExpression": "a b" }));
        let keys = json!({ "Keys": [build_key("a", 1)], "ProjectionExpression": "a b" });
        for (operation, input) in [
            ("TransactWriteItems", json!({ "TransactItems": [{ "Delete": address }, { "Update": update }] })),
            ("TransactGetItems", json!({ "TransactItems": [{ "Get": address }, { "Get": get }] })),
            ("BatchGetItem", json!({ "RequestItems": { "absent": { "Keys": [build_key("a", 1)] }, "other": keys } })),
            ("Scan", json!({ "TableName": "absent", "Limit": 0 })),
            ("UpdateItem", update),
            ("GetItem", get),
        ] {
            fixture.call_operation(operation, input).await.assert_error("ValidationException", "");
        }
        let response = fixture.call_operation("DescribeContinuousBackups", json!({ "TableName": "absent" })).await;
        response.assert_error("TableNotFoundException", "absent");
    });
}

#[test]
fn test_legacy_add_appends_to_a_list_or_creates_it() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let key = build_key("a", 1);
        fixture.put_item(key.clone(), json!({ "bag": { "L": [{ "S": "axe" }] }, "gold": { "N": "1" } })).await;
        let addition = json!({ "Action": "ADD", "Value": { "L": [{ "S": "bow" }] } });
        let input = json!({ "Key": key, "AttributeUpdates": { "bag": addition, "vault": addition }, "ReturnValues": "UPDATED_NEW" });
        let expected = json!({ "bag": { "L": [{ "S": "axe" }, { "S": "bow" }] }, "vault": { "L": [{ "S": "bow" }] } });
        assert_eq!(fixture.call_table("UpdateItem", input).await.body, json!({ "Attributes": expected }));
        let response =
            fixture.call_table("UpdateItem", json!({ "Key": key, "AttributeUpdates": { "gold": addition } })).await;
        assert_eq!(response.get_error_name(), "ValidationException");
    });
}

#[test]
fn test_legacy_deletion_keeps_the_call_id_of_its_stored_retry_record() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let members = r#""Key":{"pk":{"S":"a"},"sk":{"N":"1"}}"#;
        let legacy_body =
            format!(r#"{{{members},"TableName":"{TABLE}","AttributeUpdates":{{"bag":{{"Action":"DELETE"}}}}}}"#);
        // Data directory version 4 hashes this translation.
        let translated_body = [
            r##"{"ConditionExpression":"attribute_exists(#0)","ExpressionAttributeNames":{"#0":"pk","#1":"bag"}"##,
            members,
            r#""ReturnValuesOnConditionCheckFailure":"ALL_OLD","TableName":"inventory","UpdateExpression":"REMOVE #1"}"#,
        ];
        fixture.requests.take();
        for body in [legacy_body, translated_body.join(",")] {
            fixture.send_request(encode_request("UpdateItem", &format_sdk_headers("id", 2), body)).await;
        }
        let call_ids = fixture.requests.take().into_iter().filter_map(|request| match request {
            ClientRequest::Write(_, identity) => Some(identity.id),
            _ => None,
        });
        let call_ids: Vec<_> = call_ids.collect();
        assert!(matches!(call_ids[..], [first, second] if first == second), "call_ids={call_ids:?}");
    });
}

#[test]
fn test_legacy_deletion_succeeds_on_a_missing_item_and_returns_only_a_requested_item() {
    run_test(async {
        let fixture = Fixture::start_with_table().await;
        let key = build_key("a", 1);
        let delete_bag = async |options| {
            let updates = json!({ "bag": { "Action": "DELETE" } });
            let input = json!({ "Key": key, "AttributeUpdates": updates, "Expected": { "gold": { "Exists": false } } });
            fixture.call_table("UpdateItem", merge_objects(input, options)).await
        };
        let response = delete_bag(json!({ "ReturnValues": "ALL_NEW", "ReturnConsumedCapacity": "TOTAL" })).await;
        assert_eq!((response.status, response.body.get("Attributes")), (200, None));
        assert_eq!(response.body["ConsumedCapacity"]["CapacityUnits"].as_f64(), Some(1.0));
        assert_eq!(fixture.call_table("GetItem", json!({ "Key": key })).await.body, json!({}));
        let response = delete_bag(json!({ "ReturnValuesOnConditionCheckFailure": "ALL_NEW" })).await;
        assert_eq!(response.get_error_name(), "ValidationException");

        fixture.put_item(key.clone(), json!({ "gold": { "N": "1" } })).await;
        for mode in ["NONE", "ALL_OLD"] {
            let response = delete_bag(json!({ "ReturnValuesOnConditionCheckFailure": mode })).await;
            assert_eq!(response.get_error_name(), "ConditionalCheckFailedException");
            assert_eq!(response.body.get("Item").is_some(), mode == "ALL_OLD");
        }
    });
}
