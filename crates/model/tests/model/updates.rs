//! Update semantics. Comparing with a parsed item also checks the size header and the canonical order.

use coppicedb_model::{
    Change, Condition, ExpressionBinder, Item, MAX_ITEM_BYTES, Update, WriteAction, WriteFailure, WriteKind,
};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::generators::{generate_value, parse_item};

const KEY: &str = r#"{"pk":{"S":"a"}}"#;

fn create_list(numbers: &[i32]) -> Value {
    json!({"L": Vec::from_iter(numbers.iter().map(|number| json!({"N": number.to_string()})))})
}

fn create_attributes() -> Value {
    json!({
        "pk": {"S": "a"}, "n": {"N": "10"}, "s": {"S": "x"}, "ss": {"SS": ["a", "c"]}, "l": create_list(&[1, 2, 3]),
        "m": {"M": {"k": {"N": "1"}}},
    })
}

fn parse_update(text: &str) -> Update {
    let values = json!({
        ":n": {"N": "0.5"}, ":7": {"N": "7"}, ":big": {"N": "1e50"}, ":l": create_list(&[9]),
        ":bc": {"SS": ["b", "c"]}, ":abc": {"SS": ["a", "b", "c"]}, ":long": {"S": "x".repeat(MAX_ITEM_BYTES / 2)},
        ":deep": (1..32).fold(json!({"NULL": true}), |inner, _| json!({"L": [inner]})),
    });
    Update::parse(text, KEY, &values.to_string()).unwrap()
}

#[test]
fn test_updates_change_only_their_targets() {
    let cases = [
        ("SET n = n + :n, a = :n - n", json!({"n": {"N": "10.5"}, "a": {"N": "-9.5"}})),
        ("set n = (n - :7), a = (n) + n", json!({"n": {"N": "3"}, "a": {"N": "20"}})),
        ("SET n = s, s = n", json!({"n": {"S": "x"}, "s": {"N": "10"}})),
        ("SET n = if_not_exists(n, absent), z = if_not_exists(z, :7) + :7", json!({"z": {"N": "14"}})),
        ("SET l = list_append(:l, list_append(l, if_not_exists(z, :l)))", json!({"l": create_list(&[9, 1, 2, 3, 9])})),
        ("SET l[300] = n, l[5] = :7, l[1] = l[0]", json!({"l": create_list(&[1, 1, 3, 7, 10])})),
        ("REMOVE l[0], l[2], l[9], absent, m.absent SET l[1] = :7", json!({"l": create_list(&[7])})),
        ("REMOVE s, m.k SET m.a = :7", json!({"s": null, "m": {"M": {"a": {"N": "7"}}}})),
        ("ADD n :7, m.k :7, z :n", json!({"n": {"N": "17"}, "m": {"M": {"k": {"N": "8"}}}, "z": {"N": "0.5"}})),
        ("ADD ss :bc, z :bc", json!({"ss": {"SS": ["a", "b", "c"]}, "z": {"SS": ["b", "c"]}})),
        ("DELETE ss :bc, absent :bc", json!({"ss": {"SS": ["a"]}})),
        ("DELETE ss :abc", json!({"ss": null})),
    ];
    for (text, changes) in cases {
        let mut expected = create_attributes().as_object().unwrap().clone();
        expected.extend(changes.as_object().unwrap().clone());
        expected.retain(|_, value| !value.is_null());
        let actual = parse_update(text).apply(Some(&parse_item(&create_attributes())));
        assert_eq!(actual, Ok(parse_item(&expected.into())), "text={text}");
    }
}

#[test]
fn test_data_dependent_errors() {
    let cases = [("ADD n :big", "38 significant digits"), ("SET m.a = :deep", "Nesting")];
    let item = parse_item(&create_attributes());
    for (text, expected) in cases {
        let error = parse_update(text).apply(Some(&item)).unwrap_err();
        assert!(error.get_message().contains(expected), "text={text}, error={error}");
    }
    assert!(parse_update("SET a = :deep").apply(Some(&item)).is_ok());
}

#[test]
fn test_messages_that_applications_compare_are_exact() {
    let type_errors = ["SET a = s + :n", "SET a = list_append(l, m)", "ADD s :n", "DELETE n :bc"];
    let path_errors = ["SET absent.a = :n", "SET l.a = :n", "REMOVE m[0]"];
    let cases: [(&[&str], &str); 4] = [
        (&["SET a = absent"], "The provided expression refers to an attribute that does not exist in the item"),
        (&type_errors, "An operand in the update expression has an incorrect data type"),
        (&path_errors, "The document path provided in the update expression is invalid for update"),
        (&["SET a = :long, b = :long"], "Item size to update has exceeded the maximum allowed size"),
    ];
    let item = parse_item(&create_attributes());
    for (texts, expected_message) in cases {
        for text in texts {
            assert_eq!(parse_update(text).apply(Some(&item)).unwrap_err().get_message(), expected_message);
        }
    }
}

#[test]
fn test_missing_item_is_created_from_key() {
    assert_eq!(parse_update("ADD n :7").apply(None), Ok(parse_item(&json!({"pk": {"S": "a"}, "n": {"N": "7"}}))));
    let key = Item::from_json(KEY).unwrap();
    assert_eq!(ExpressionBinder::new(None, None).bind_update(None, &key).unwrap().apply(None), Ok(key));
}

#[test]
fn test_target_paths_select_updated_values() {
    let paths = parse_update("SET l[1] = n REMOVE absent ADD m.k :7").get_target_paths();
    let expected = json!({"l": create_list(&[2]), "m": {"M": {"k": {"N": "1"}}}});
    assert_eq!(paths.apply(&parse_item(&create_attributes())), parse_item(&expected));
}

#[test]
fn test_write_actions() {
    let item = Item::from_json(KEY).unwrap();
    let evaluate_action = |kind, condition: Option<&str>, current| {
        let action = WriteAction { kind, condition: condition.map(|text| Condition::parse(text, "").unwrap()) };
        postcard::from_bytes::<WriteAction>(&postcard::to_stdvec(&action).unwrap()).unwrap().evaluate(current)
    };
    let put = WriteKind::Put(item.clone());
    let is_absent = Some("attribute_not_exists(pk)");
    assert_eq!(evaluate_action(put.clone(), is_absent, None), Ok(Change::Put(item.clone())));
    assert_eq!(evaluate_action(put, is_absent, Some(&item)), Err(WriteFailure::ConditionFailed));
    assert_eq!(evaluate_action(WriteKind::Delete, None, Some(&item)), Ok(Change::Delete));
    assert_eq!(evaluate_action(WriteKind::Delete, None, None), Ok(Change::Keep));
    assert_eq!(evaluate_action(WriteKind::Check, is_absent, None), Ok(Change::Keep));
    let update = WriteKind::Update(parse_update("SET a = absent"));
    assert!(matches!(evaluate_action(update, None, None), Err(WriteFailure::Invalid(_))));
}

proptest! {
    /// Each slot is a path with an optional old value and an optional action, which is `SET` or `REMOVE`.
    #[test]
    fn test_splicing_matches_tree_edit(
        slots in prop::collection::vec(
            (prop::option::of(generate_value()), prop::option::of(prop::option::of(generate_value()))),
            9,
        ),
    ) {
        let mut before = json!({"pk": {"S": "a"}, "m": {"M": {"l": {"L": [{"M": {}}]}}}});
        let mut after = before.clone();
        let mut assignments = vec!["y = pk".to_owned()];
        let mut removals = vec!["z".to_owned()];
        let mut values = json!({});
        after["y"] = json!({"S": "a"});
        for (index, (old_value, action)) in slots.into_iter().enumerate() {
            let (prefix, pointer) = [("", ""), ("m.", "/m/M"), ("m.l[0].", "/m/M/l/L/0/M")][index % 3];
            let name = ["a", "x", "xy"][index / 3];
            for (tree, value) in [(&mut before, &old_value), (&mut after, action.as_ref().unwrap_or(&old_value))] {
                if let Some(value) = value {
                    tree.pointer_mut(pointer).unwrap()[name] = value.clone();
                }
            }
            match action {
                Some(Some(value)) => {
                    assignments.push(format!("{prefix}{name} = :v{index}"));
                    values[format!(":v{index}")] = value;
                }
                Some(None) => removals.push(format!("{prefix}{name}")),
                None => {}
            }
        }
        let text = format!("REMOVE {} SET {}", removals.join(", "), assignments.join(", "));
        let update = Update::parse(&text, KEY, &values.to_string()).unwrap();
        prop_assert_eq!(update.apply(Some(&parse_item(&before))), Ok(parse_item(&after)));
    }
}
