//! Item encoding, sizes, limits and request parsing.

use std::collections::BTreeMap;

use coppicedb_model::{Item, MAX_ITEM_BYTES, MAX_NESTING_LEVELS, OwnedValue, parse_json, write_json_string};
use proptest::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::generators::{convert_to_tree, generate_attributes, parse_item};

/// Writes equivalent JSON with whitespace, `\u` escapes, and objects and sets in random order.
fn write_shuffled(value: &Value, is_set: bool, rng: &mut fastrand::Rng) -> String {
    let escape_text = |text: &str, rng: &mut fastrand::Rng| match rng.u8(..4) {
        0 => format!("\"{}\"", text.encode_utf16().map(|unit| format!("\\u{unit:04X}")).collect::<String>()),
        _ => json!(text).to_string(),
    };
    let space = ["", "", " ", "\r\n\t"][rng.usize(..4)];
    match value {
        Value::Object(entries) => {
            let mut members = Vec::from_iter(entries.iter().map(|(name, child)| {
                let child = write_shuffled(child, matches!(name.as_str(), "SS" | "NS" | "BS"), rng);
                format!("{space}{}{space}:{space}{child}{space}", escape_text(name, rng))
            }));
            rng.shuffle(&mut members);
            format!("{{{}}}", members.join(","))
        }
        Value::Array(elements) => {
            let mut elements = Vec::from_iter(elements.iter().map(|element| write_shuffled(element, false, rng)));
            if is_set {
                rng.shuffle(&mut elements);
            }
            format!("[{space}{}{space}]", elements.join(&format!("{space},{space}")))
        }
        Value::String(text) => escape_text(text, rng),
        _ => value.to_string(),
    }
}

proptest! {
    #[test]
    fn test_json_round_trip_is_canonical(attributes in generate_attributes(), seed: u64) {
        let item = parse_item(&attributes);
        prop_assert_eq!(&convert_to_tree(&item), &attributes);
        let shuffled = write_shuffled(&attributes, false, &mut fastrand::Rng::with_seed(seed));
        prop_assert_eq!(&Item::from_json(&shuffled).unwrap(), &item);
        prop_assert_eq!(&Item::from_attributes(item.iterate_attributes()), &item);
        prop_assert_eq!(postcard::from_bytes::<Item>(&postcard::to_stdvec(&item).unwrap()).unwrap(), item);
    }

    #[test]
    fn test_mutated_json_is_rejected_or_valid(attributes in generate_attributes(), seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..20 {
            let mut text = attributes.to_string().into_bytes();
            let index = rng.usize(..text.len());
            let byte = *rng.choice(b"\"\\{}[],:u0S \n\xff").unwrap();
            match rng.u8(..4) {
                0 => text[index] = byte,
                1 => text.insert(index, byte),
                2 => drop(text.remove(index)),
                _ => text.truncate(index),
            }
            let expected_tree = serde_json::from_slice::<Value>(&text).ok();
            prop_assert_eq!(&parse_json::<Value>(&text).ok(), &expected_tree);
            if let Ok(item) = parse_json::<Item>(&text) {
                prop_assert_eq!(parse_item(&expected_tree.unwrap()), item);
            }
        }
    }

    #[test]
    fn test_truncated_encoding_produces_json(attributes in generate_attributes(), length: prop::sample::Index) {
        let encoded = parse_item(&attributes).into_bytes();
        prop_assert!(convert_to_tree(&Item::from_encoded(encoded.slice(..length.index(encoded.len())))).is_object());
    }

    #[test]
    fn test_string_escaping_round_trip(characters: Vec<char>) {
        let text = String::from_iter(characters);
        let mut output = Vec::new();
        write_json_string(&text, &mut output);
        prop_assert_eq!(serde_json::from_slice::<String>(&output).unwrap(), text);
    }
}

#[test]
fn test_size_follows_dynamodb_rule() {
    let cases = [
        (json!({"S": "aé"}), 3),
        (json!({"B": "AAEC"}), 3),
        (json!({"N": "0"}), 1),
        (json!({"N": "1200"}), 2),
        (json!({"N": "123.45"}), 4),
        (json!({"N": "-1"}), 3),
        (json!({"BOOL": false}), 1),
        (json!({"NULL": true}), 1),
        (json!({"SS": ["", "abc"]}), 3),
        (json!({"NS": ["1", "123"]}), 5),
        (json!({"L": []}), 3),
        (json!({"L": [{"S": "ab"}, {"NULL": true}]}), 8),
        (json!({"M": {"key": {"S": "ab"}}}), 9),
    ];
    for (value, expected_size) in cases {
        assert_eq!(parse_item(&json!({"name": value})).get_size_bytes(), 4 + expected_size, "value={value}");
    }
}

#[test]
fn test_limits_are_exact() {
    let parse_value = |value: Value| Item::from_json(&json!({"a": value}).to_string());
    assert!(parse_value(json!({"S": "x".repeat(MAX_ITEM_BYTES - 1)})).is_ok());
    for length in [MAX_ITEM_BYTES, 10 * MAX_ITEM_BYTES] {
        assert!(parse_value(json!({"S": "x".repeat(length)})).unwrap_err().get_message().contains("Item size"));
    }
    let nest_value = |level_count| (1..level_count).fold(json!({"S": ""}), |inner, _| json!({"L": [inner]}));
    assert!(parse_value(nest_value(MAX_NESTING_LEVELS)).is_ok());
    assert!(parse_value(nest_value(MAX_NESTING_LEVELS + 1)).unwrap_err().get_message().contains("Nesting"));
    assert!(parse_json::<Value>("[".repeat(100_000).as_bytes()).unwrap_err().get_message().contains("nesting"));
}

#[test]
fn test_invalid_values_name_the_cause() {
    let cases = [
        ("{}", "is empty", false),
        (r#"{"S":null}"#, "is empty", false),
        (r#"{"S":"a","N":"1"}"#, "more than one", false),
        (r#"{"X":"a"}"#, "unknown datatype X", false),
        (r#"{"NULL":false}"#, "value of true", false),
        (r#"{"SS":[]}"#, "may not be empty", false),
        (r#"{"NS":["1","2","1.0"]}"#, "duplicates: 1", false),
        (r#"{"N":"1,5"}"#, "numeric value: 1,5", false),
        (r#"{"M":{"":{"S":""}}}"#, "length=0", false),
        (r#"{"M":{"a":{"S":""},"a":{"S":""}}}"#, "Duplicate attribute name: a", false),
        (r#"{"N":1}"#, "expected '\"'", true),
        (r#"{"B":"a"}"#, "base64", true),
        (r#"{"S":"\ud800"}"#, "escape", true),
        (r#"{"S":"a"} x"#, "end of the input", true),
    ];
    for (text, expected_message, is_malformed_json) in cases {
        let error = OwnedValue::from_json(text).unwrap_err();
        assert!(error.get_message().contains(expected_message), "text={text}, error={error}");
        assert_eq!(error.is_malformed_json(), is_malformed_json, "text={text}");
    }
}

#[test]
fn test_null_descriptors_are_ignored() {
    let expected = OwnedValue::from_json(r#"{"N":"1"}"#).unwrap();
    for text in [r#"{"S":null,"N":"1"}"#, r#"{"N":"1","S":null}"#, r#"{"L":null,"N":"1","M":null}"#] {
        assert_eq!(OwnedValue::from_json(text).unwrap(), expected, "text={text}");
    }
}

#[test]
fn test_items_are_parsed_inside_requests() {
    #[derive(Debug, Deserialize, PartialEq)]
    enum Mode {
        All,
    }
    #[derive(Debug, Deserialize)]
    struct Request<'a> {
        table: &'a str,
        items: BTreeMap<String, Vec<Item>>,
        start: Option<Item>,
        limit: i64,
        mode: Mode,
    }
    let text = "\u{feff}{\"unknown\": [1.5, {\"a\": null}], \"table\": \"t\", \"start\": null, \"limit\": -3, \
        \"mode\": \"All\", \"items\": {\"t\": [{\"m\": {\"M\": {\"l\": {\"L\": [{\"N\": \"7\"}]}}}}]}}";
    let request: Request<'_> = parse_json(text.as_bytes()).unwrap();
    assert_eq!((request.table, request.start, request.limit, request.mode), ("t", None, -3, Mode::All));
    let list = request.items["t"][0].get_attribute("m").unwrap().get_attribute("l").unwrap();
    assert_eq!(list.get_element(0).unwrap().as_i64(), Some(7));
    assert!(!parse_json::<Request<'_>>(b"{}").unwrap_err().is_malformed_json());
    assert!(parse_json::<Item>(br#""raw bytes""#).is_err());
    assert!(serde_json::from_str::<Item>(r#""raw bytes""#).is_err());
}
