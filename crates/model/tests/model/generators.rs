//! Random DynamoDB JSON in canonical form, and conversions between `Item` and `serde_json` trees.

use coppicedb_model::{Decimal, Item};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;
use serde_json::{Value, json};

pub fn parse_item(attributes: &Value) -> Item {
    Item::from_json(&attributes.to_string()).unwrap()
}

pub fn convert_to_tree(item: &Item) -> Value {
    serde_json::from_str(&item.to_json()).unwrap()
}

pub fn encode_base64(bytes: &[u8]) -> String {
    base64_simd::STANDARD.encode_to_string(bytes)
}

/// Generates valid numbers in scientific notation, with runs of nines and zeros to cause carries and cancellation.
pub fn generate_number_text() -> impl Strategy<Value = String> {
    let mantissa = prop_oneof!["[1-9]\\.[0-9]{0,37}", "[19]\\.[09]{0,37}", "[1-9]\\.[0-9]{0,2}", "9\\.9{37}", "0"];
    let exponent = prop_oneof![-130..=125, -3..=40, 0..=3, 124..=125, -130..=-129];
    ("-?", mantissa, exponent).prop_map(|(sign, mantissa, exponent)| format!("{sign}{mantissa}e{exponent}"))
}

fn generate_text(minimum_length: usize) -> impl Strategy<Value = String> {
    let characters = prop_oneof![vec(any::<char>(), minimum_length..20), vec(prop::char::range('a', 'b'), 1..12)];
    prop_oneof![8 => characters.prop_map(String::from_iter), 1 => "[a-z\"]{250,260}", 1 => "[a-z]{1,70}"]
}

pub fn generate_value() -> impl Strategy<Value = Value> {
    let bytes = || prop_oneof![vec(any::<u8>(), 0..8), vec(any::<u8>(), 250..260)];
    let leaf = prop_oneof![
        generate_text(0).prop_map(|text| json!({"S": text})),
        generate_number_text().prop_map(|text| json!({"N": text.parse::<Decimal>().unwrap().to_string()})),
        any::<i32>().prop_map(|number| json!({"N": number.to_string()})),
        bytes().prop_map(|bytes| json!({"B": encode_base64(&bytes)})),
        any::<bool>().prop_map(|value| json!({"BOOL": value})),
        Just(json!({"NULL": true})),
        btree_set(generate_text(0), 1..4).prop_map(|members| json!({"SS": members})),
        btree_set(-200..200, 1..4).prop_map(|set| json!({"NS": Vec::from_iter(set.iter().map(i32::to_string))})),
        btree_set(bytes(), 1..4).prop_map(|set| json!({"BS": Vec::from_iter(set.iter().map(|b| encode_base64(b)))})),
    ];
    leaf.prop_recursive(4, 40, 6, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..6).prop_map(|elements| json!({"L": elements})),
            btree_map(generate_text(1), inner, 0..6).prop_map(|entries| json!({"M": entries})),
        ]
    })
}

pub fn generate_attributes() -> impl Strategy<Value = Value> {
    btree_map(generate_text(1), generate_value(), 0..8).prop_map(|entries| json!(entries))
}
