//! Key order, key validation and key conditions.

use coppicedb_model::{Condition, Key, KeyAttribute, KeyFormat, KeySchema, KeyType, TableId, get_hash_prefix};
use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::generators::{encode_base64, generate_number_text, parse_item};
use crate::numbers::parse_exact;

const TABLE_ID: TableId = TableId(7);

fn create_schema(sort_key_type: KeyType) -> KeySchema {
    KeySchema {
        hash_key: KeyAttribute { name: "pk".into(), key_type: KeyType::String },
        sort_key: Some(KeyAttribute { name: "sk".into(), key_type: sort_key_type }),
    }
}

fn build_key(key_type: KeyType, text: &str) -> Key {
    let key_attributes = parse_item(&json!({"pk": {"S": "a"}, "sk": {key_type.get_type_name(): text}}));
    create_schema(key_type).build_lookup_key(TABLE_ID, &key_attributes).unwrap()
}

fn generate_boundary_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(prop::sample::select(&[0, 1, 254, 255][..]), 1..4)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn test_number_keys_sort_by_value(left in generate_number_text(), right in generate_number_text()) {
        let ordering = build_key(KeyType::Number, &left).cmp(&build_key(KeyType::Number, &right));
        prop_assert_eq!(ordering, parse_exact(&left).cmp(&parse_exact(&right)));
    }

    #[test]
    fn test_string_keys_sort_by_utf8(left in ".{1,3}", right in ".{1,3}") {
        prop_assert_eq!(build_key(KeyType::String, &left).cmp(&build_key(KeyType::String, &right)), left.cmp(&right));
    }

    #[test]
    fn test_key_range_matches_condition(
        [sort_key, first, second] in [(); 3].map(|()| generate_boundary_bytes()),
        hash_key in "aa?",
    ) {
        let to_value = |bytes: &[u8]| json!({"B": encode_base64(bytes)});
        let low = to_value((&first).min(&second));
        let high = to_value((&first).max(&second));
        let values = json!({":p": {"S": "a"}, ":a": low, ":b": high}).to_string();
        let schema = create_schema(KeyType::Binary);
        let item = parse_item(&json!({"pk": {"S": hash_key}, "sk": to_value(&sort_key)}));
        let key = schema.build_item_key(TABLE_ID, &item).unwrap();
        let comparisons = ["=", "<", "<=", ">", ">="].into_iter().flat_map(|operator| {
            [format!("pk = :p AND sk {operator} :a"), format!("(:a {operator} sk) AND (:p = pk)")]
        });
        let others = ["pk = :p", "pk = :p AND sk BETWEEN :a AND :b", "begins_with(sk, :a) AND pk = :p"];
        for text in comparisons.chain(others.map(String::from)) {
            let condition = Condition::parse(&text, &values).unwrap();
            let range = schema.build_key_range(TABLE_ID, &condition).unwrap();
            prop_assert_eq!(range.contains(&key), condition.evaluate(Some(&item)), "text={}", text);
        }
    }
}

#[test]
fn test_invalid_keys_are_rejected() {
    let schema = create_schema(KeyType::String);
    let create_key = |hash_key: Value, length| parse_item(&json!({"pk": hash_key, "sk": {"S": "x".repeat(length)}}));
    assert!(schema.build_lookup_key(TABLE_ID, &create_key(json!({"S": "x".repeat(2048)}), 1024)).is_ok());
    let cases = [
        (create_key(json!({"S": "x".repeat(2049)}), 1), "limit of 2048"),
        (create_key(json!({"S": "x"}), 1025), "limit of 1024"),
        (create_key(json!({"S": "x"}), 0), "empty value. Key: sk"),
        (create_key(json!({"N": "1"}), 1), "Type mismatch for key pk expected: S actual: N"),
        (parse_item(&json!({"pk": {"S": "x"}})), "Missing the key sk"),
    ];
    for (item, expected) in cases {
        let error = schema.build_item_key(TABLE_ID, &item).unwrap_err();
        assert!(error.get_message().contains(expected), "error={error}");
        assert!(schema.build_lookup_key(TABLE_ID, &item).is_err());
    }
    let item = parse_item(&json!({"pk": {"S": "a"}, "sk": {"S": "b"}, "other": {"S": "c"}}));
    assert!(schema.build_lookup_key(TABLE_ID, &item).unwrap_err().get_message().contains("does not match"));
    assert_eq!(schema.build_lookup_key(TABLE_ID, &schema.extract_key(&item)), schema.build_item_key(TABLE_ID, &item));
}

#[test]
fn test_invalid_key_conditions_are_rejected() {
    let schema = create_schema(KeyType::Number);
    let parse_condition = |text| Condition::parse(text, r#"{":s":{"S":"a"},":n":{"N":"1"}}"#).unwrap();
    let cases = [
        ("sk = :n", "missed key schema element: pk"),
        ("pk = :s AND gold = :n", "gold is not a key attribute"),
        ("pk > :s", "not supported"),
        ("pk = :n", "Type mismatch"),
        ("pk = :s AND begins_with(sk, :s)", "Type mismatch"),
        ("pk = :s OR sk = :n", "KeyConditionExpression: OR"),
        ("pk = :s AND sk <> :n", "KeyConditionExpression: <>"),
        ("pk = :s AND sk > :n AND sk < :n", "one condition per key"),
        ("pk = sk", "top-level attribute"),
        ("pk.a = :s", "top-level attribute"),
        ("pk = :s AND size(sk) = :n", "top-level attribute"),
    ];
    for (text, expected) in cases {
        let error = schema.build_key_range(TABLE_ID, &parse_condition(text)).unwrap_err();
        assert!(error.get_message().contains(expected), "text={text}, error={error}");
    }
    assert!(schema.validate_query_filter(&parse_condition("a.sk = :n")).is_ok());
    assert!(schema.validate_query_filter(&parse_condition("a = :n OR NOT size(sk) = :n")).is_err());
}

#[test]
fn test_keys_are_formatted() {
    let schema = create_schema(KeyType::Number);
    let key = build_key(KeyType::Number, "-1.50");
    assert_eq!(schema.format_hash_key(&key).as_deref(), Some("a"));
    assert_eq!(schema.format_sort_key(&key).as_deref(), Some("-1.5"));
    assert_eq!(schema.format_sort_key(get_hash_prefix(&key)), None);
    assert_eq!(schema.format_hash_key(&TABLE_ID.get_range().start), None);
}
