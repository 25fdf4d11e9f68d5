//! Condition and projection semantics.

use coppicedb_model::{Condition, Item, Projection};
use serde_json::json;

use crate::generators::{convert_to_tree, parse_item};

fn create_item() -> Item {
    parse_item(&json!({
        "n": {"N": "10"}, "s": {"S": "héllo"}, "b": {"B": "AAEC"}, "t": {"BOOL": true}, "z": {"NULL": true},
        "ss": {"SS": ["x", "he"]}, "ns": {"NS": ["2", "10"]},
        "l": {"L": [{"N": "2"}, {"M": {"k": {"S": "x"}, "j": {"N": "1"}}}, {"S": "x"}]},
        "m": {"M": {"k": {"S": "x"}, "j": {"N": "1"}}},
    }))
}

fn evaluate_condition(text: &str, item: Option<&Item>) -> bool {
    let values = json!({
        ":2": {"N": "2"}, ":3": {"N": "3"}, ":5": {"N": "5"}, ":10": {"N": "1e1"}, ":x": {"S": "x"}, ":h": {"S": "hé"},
        ":ll": {"S": "ll"}, ":b": {"B": "AAE="}, ":t": {"BOOL": true}, ":ss": {"SS": ["he", "x"]},
        ":type": {"S": "NULL"}, ":null": {"NULL": true},
    });
    Condition::parse(text, &values.to_string()).unwrap().evaluate(item)
}

#[test]
fn test_true_conditions() {
    let cases = [
        "n = :10 AND n <> :2 AND n > :2 AND n >= :10 AND :2 < n AND n <= :10",
        "n between :2 and :10 AND s BETWEEN :h AND :x AND n IN (:x, :2, :10)",
        "absent <> :2 AND s <> :2 AND NOT absent = :2",
        "t = :t AND ss = :ss AND l[1] = m AND l[1].k = :x AND m.j < l[0]",
        "attribute_exists(z) AND attribute_not_exists(l[3]) AND attribute_not_exists(n.a) AND attribute_type(z, :type)",
        "begins_with(s, :h) AND begins_with(b, :b) AND contains(s, :ll) AND contains(b, :b)",
        "contains(ss, :x) AND contains(ns, :10) AND contains(l, :2) AND contains(l, m) AND contains(ns, size(m))",
        "size(s) = :5 AND size(b) = :3 AND size(l) > size(m) AND :3 > size(ss) AND size(ns) IN (:2)",
        "n = :10 OR n = :2 AND n = :3",
        "attribute_type(:null, :type) AND NOT attribute_type(:2, :type)",
        "NOT n = :10 OR n = :10",
        "NOT NOT (n) = (:10)",
        "((n = :10) AND (t = :t))",
    ];
    for text in cases {
        assert!(evaluate_condition(text, Some(&create_item())), "text={text}");
    }
}

#[test]
fn test_false_conditions() {
    let cases = [
        "absent = missed OR absent < :2 OR absent >= :2 OR absent IN (:2) OR absent BETWEEN :2 AND :3",
        "s > :2 OR s < :2 OR l[1] <= m OR n < :10 OR n > :10 OR n BETWEEN :2 AND :5",
        "begins_with(b, :x) OR begins_with(ss, :x) OR contains(ss, :2) OR contains(m, :x) OR contains(ss, :ss)",
        "size(n) >= :2 OR size(absent) < :2 OR attribute_type(n, :type) OR attribute_exists(m[0])",
        "(n = :10 OR n = :2) AND n = :3",
        "NOT n = :2 AND n = :3",
    ];
    for text in cases {
        assert!(!evaluate_condition(text, Some(&create_item())), "text={text}");
    }
}

#[test]
fn test_missing_item_has_no_attributes() {
    assert!(evaluate_condition("attribute_not_exists(n) AND n <> :2", None));
    assert!(!evaluate_condition("attribute_exists(n) OR n = :2", None));
}

#[test]
fn test_projection_keeps_ancestors_and_list_order() {
    let projection = Projection::parse("t, l[2], m.absent, l[1].k, l[7], absent, n.a, s[0]").unwrap();
    let expected = json!({"t": {"BOOL": true}, "l": {"L": [{"M": {"k": {"S": "x"}}}, {"S": "x"}]}});
    assert_eq!(projection.apply(&create_item()), parse_item(&expected));
    let projection = Projection::parse("z, n, absent").unwrap();
    assert_eq!(convert_to_tree(&projection.apply(&create_item())), json!({"n": {"N": "10"}, "z": {"NULL": true}}));
}
