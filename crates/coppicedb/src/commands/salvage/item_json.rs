//! The JSON of an item, in a form that fits a request.

use coppicedb_model::Item;
use serde_json::Value;

/// An item of 400 KB exceeds this mostly through the zeros of its numbers, which can bring it to over 20 MB.
const MAX_PLAIN_BYTES: usize = 1 << 20;

/// Returns `item` as DynamoDB JSON. The numbers of a long text have exponents.
pub fn format_item(item: &Item) -> String {
    let text = item.to_json();
    if text.len() <= MAX_PLAIN_BYTES {
        return text;
    }
    let mut attributes: Value = serde_json::from_str(&text).expect("an item is valid JSON of a limited depth");
    shorten_collection(&mut attributes);
    attributes.to_string()
}

/// Shortens the numbers in `collection`, which is a map or a list of attribute values.
fn shorten_collection(collection: &mut Value) {
    let values: Vec<_> = match collection {
        Value::Object(map) => map.values_mut().collect(),
        list => list.as_array_mut().into_iter().flatten().collect(),
    };
    for (type_name, contents) in values.into_iter().filter_map(Value::as_object_mut).flatten() {
        match type_name.as_str() {
            "N" => shorten_number(contents),
            "NS" => contents.as_array_mut().into_iter().flatten().for_each(shorten_number),
            "M" | "L" => shorten_collection(contents),
            _ => {}
        }
    }
}

/// Replaces the leading and trailing zeros of `number`, which has no exponent, with one.
fn shorten_number(number: &mut Value) {
    let Value::String(text) = number else { return };
    let (sign, magnitude) = text.split_at(usize::from(text.starts_with('-')));
    let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let digits = format!("{integer}{fraction}");
    let coefficient = digits.trim_end_matches('0');
    if !coefficient.is_empty() {
        let exponent = integer.len() as i64 - coefficient.len() as i64;
        *text = format!("{sign}{}e{exponent}", coefficient.trim_start_matches('0'));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn test_item_with_many_long_numbers_keeps_its_values_and_fits_a_request() {
        let numbers = ["0", "-1", "10", "0.5", "-120.034", "1e120", "-7.5e-129"];
        let long_numbers = vec![json!({"N": "1e125"}); 130_000];
        let nested_value = json!({"M": {"N": {"S": "100"}, "L": {"L": numbers.map(|number| json!({"N": number}))}}});
        let attributes = json!({"N": nested_value, "set": {"NS": numbers}, "list": {"L": long_numbers}});
        let item: Item = coppicedb_model::parse_json(attributes.to_string().as_bytes()).unwrap();
        let text = format_item(&item);
        assert!(item.to_json().len() > 16 << 20 && text.len() < 3 << 20, "size_bytes={}", text.len());
        assert!(coppicedb_model::parse_json::<Item>(text.as_bytes()).unwrap() == item);
    }
}
