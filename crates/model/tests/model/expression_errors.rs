//! Syntax, placeholders and limits of expressions.

use coppicedb_model::{
    Condition, ExpressionBinder, ExpressionNames, ExpressionValues, Item, Projection, Update, ValidationError,
    parse_json,
};
use proptest::prelude::*;
use serde_json::json;

const KEY: &str = r#"{"pk":{"S":"a"}}"#;
const VALUES: &str = r#"{":n":{"N":"1"},":m":{"N":"2"},":s":{"S":"a"},":l":{"L":[]},":ss":{"SS":["a"]}}"#;

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, ValidationError>, expected: &str) {
    let error = result.expect_err(expected);
    assert!(error.get_message().contains(expected), "error={error}, expected={expected}");
}

#[test]
fn test_invalid_conditions() {
    let cases = [
        (" ", "Invalid ConditionExpression: The expression can not be empty"),
        ("a", "token: \"<EOF>\""),
        ("a = :n b", "token: \"b\", near: \":n b\""),
        ("a = 1", "token: \"1\""),
        ("é = :n", "token: \"é\""),
        ("a[-1] = :n", "token: \"-\""),
        ("a[99999999999] = :n", "Syntax error"),
        ("a + :n = :m", "Syntax error"),
        ("Status = :n", "reserved keyword: Status"),
        ("a.zone = :n", "reserved keyword: zone"),
        ("#a = :n", "not defined; attribute name: #a"),
        ("a = :x", "not defined; attribute value: :x"),
        ("((a = :n))", "redundant parentheses"),
        ("a = ((:n))", "redundant parentheses"),
        ("a.b = a.b", "must be distinct"),
        ("Contains(a, :n)", "Invalid function name; function: Contains"),
        ("contains(a)", "number of operands: 1"),
        ("size(a)", "Syntax error"),
        ("a = attribute_exists(b)", "not allowed to be used this way"),
        ("if_not_exists(a, :n) = :n", "not allowed to be used this way"),
        ("attribute_exists(:n)", "requires a document path"),
        ("attribute_type(a, :s)", "Invalid attribute type name found; type: a"),
        ("attribute_type(:n, :n)", "operand type: N"),
        ("attribute_type(size(a), :s)", "requires a document path"),
        ("begins_with(a, :n)", "operand type: N"),
        ("a < :l", "operand type: L"),
        ("a BETWEEN :m AND :n", "lower bound operand: {N:2}"),
        ("a BETWEEN :n AND :s", "same data type"),
    ];
    for (text, expected) in cases {
        assert_error(Condition::parse(text, VALUES), expected);
    }
}

#[test]
fn test_invalid_updates_and_projections() {
    let cases = [
        ("a = :n", "Invalid UpdateExpression: Syntax error"),
        ("SET a = :n,", "Syntax error"),
        ("SET a = a + :n + :n", "Syntax error"),
        ("ADD a b", "Syntax error"),
        ("SET a = :n set b = :n", "\"SET\" section can only be used once"),
        ("SET a.b = :n REMOVE c, a", "overlap with each other"),
        ("REMOVE a.b, a[0]", "path one: [a, b], path two: [a, [0]]"),
        ("REMOVE pk", "Cannot update attribute pk"),
        ("SET a = size(b)", "not allowed to be used this way"),
        ("SET a = if_not_exists(:n, :n)", "requires a document path"),
        ("SET a = a + :s", "operand type: S"),
        ("SET a = list_append(a, :n)", "operand type: N"),
        ("ADD a :l", "operand type: L"),
        ("DELETE a :n", "operand type: N"),
    ];
    for (text, expected) in cases {
        assert_error(Update::parse(text, KEY, VALUES), expected);
    }
    assert_error(Projection::parse("a, b, a"), "overlap");
    assert_error(Projection::parse("a, :n"), "Invalid ProjectionExpression: Syntax error");
}

#[test]
fn test_limits_are_exact() {
    let parse_padded = |length: usize| Condition::parse(&format!("{:length$}", "a = :n"), VALUES);
    assert!(parse_padded(4096).is_ok());
    assert_error(parse_padded(4097), "expression size: 4097");
    let parse_in = |count| Condition::parse(&format!("a IN ({})", vec![":n"; count].join(",")), VALUES);
    assert!(parse_in(100).is_ok());
    assert_error(parse_in(101), "too many operands");
    let parse_path = |count| Projection::parse(&vec!["a"; count].join("."));
    assert!(parse_path(32).is_ok());
    assert_error(parse_path(33), "nesting levels: 33");
    let parse_sums = |count| {
        let actions = Vec::from_iter((0..count).map(|index| format!("a{index}=a+:n")));
        Update::parse(&format!("SET {}", actions.join(",")), KEY, VALUES)
    };
    assert!(parse_sums(300).is_ok());
    assert_error(parse_sums(301), "too many operators");
    let large_values = json!({":n": {"S": "x".repeat(400_000)}}).to_string();
    assert_error(Condition::parse(&vec!["a = :n"; 100].join(" OR "), &large_values), "placeholders replaced");
}

#[test]
fn test_nesting_is_bounded() {
    assert!(Condition::parse(&format!("{}a <> :n", "NOT ".repeat(300)), VALUES).unwrap().evaluate(None));
    let nested = format!("{}a = :n{}", "(".repeat(300), " OR a<>:n)".repeat(300));
    assert!(Condition::parse(&nested, VALUES).unwrap().evaluate(None));
    for prefix in ["(", "NOT ", "size("] {
        assert_error(Condition::parse(&prefix.repeat(4096 / prefix.len()), VALUES), "300 nesting levels");
    }
}

#[test]
fn test_placeholders_must_be_used() {
    let bind_condition = |text: Option<&str>, names: &str, values: &str| {
        let names: Option<ExpressionNames> = parse_json(names.as_bytes())?;
        let values: Option<ExpressionValues> = parse_json(values.as_bytes())?;
        let mut binder = ExpressionBinder::new(names.as_ref(), values.as_ref());
        let condition = text.map(|text| binder.bind_condition(text)).transpose()?;
        binder.finish().map(|()| condition)
    };
    let text = Some("#a = :n");
    let values = r#"{":n":{"N":"1"}}"#;
    // The second call finds the template in the cache, and must not reuse the first call's name.
    let item = Item::from_json(r#"{"a.b":{"N":"1"}}"#).unwrap();
    assert!(bind_condition(text, r##"{"#a":"a.b"}"##, values).unwrap().unwrap().evaluate(Some(&item)));
    assert!(!bind_condition(text, r##"{"#a":"c"}"##, values).unwrap().unwrap().evaluate(Some(&item)));
    assert_error(bind_condition(text, r##"{"#a":"a","#b":"b"}"##, values), "unused in expressions: keys: {#b}");
    assert_error(bind_condition(text, r##"{"#a":"a"}"##, VALUES), "ExpressionAttributeValues unused");
    assert_error(bind_condition(text, r##"{"#a":"a","b":"b"}"##, values), "invalid key");
    assert_error(bind_condition(text, r##"{"#a":""}"##, values), "is empty");
    assert_error(bind_condition(Some("a = :n"), "{}", values), "ExpressionAttributeNames must not be empty");
    assert_error(bind_condition(None, "null", values), "only be specified when using expressions");
    let placeholder = format!(":{}", "v".repeat(255));
    let long_values = json!({&placeholder: {"N": "1"}}).to_string();
    assert_error(bind_condition(Some(&format!("a = {placeholder}")), "null", &long_values), "longer than 255");
}

const TOKENS: &str = "a b a.b a[0] #a :n :s :l :ss ( ( ) ) , , = = < <> + - . [ ] 1 AND OR NOT IN BETWEEN SET REMOVE \
    ADD DELETE size( contains( if_not_exists( list_append( attribute_exists( é";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn test_arbitrary_text_is_parsed_or_rejected(text in prop_oneof![
        prop::collection::vec(prop::sample::select(Vec::from_iter(TOKENS.split(' '))), 0..9)
            .prop_map(|tokens| tokens.join(" ")),
        ".{0,12}",
    ]) {
        let item = Item::from_json(r#"{"pk":{"S":"a"},"a":{"L":[{"N":"1"}]},"b":{"N":"2"}}"#).unwrap();
        for prefix in ["", "a = ", "SET b = "] {
            let text = format!("{prefix}{text}");
            let results = [
                Condition::parse(&text, VALUES).map(|condition| { condition.evaluate(Some(&item)); }),
                Update::parse(&text, KEY, VALUES).map(|update| drop(update.apply(Some(&item)))),
                Projection::parse(&text).map(|projection| drop(projection.apply(&item))),
            ];
            // The grammars are disjoint.
            prop_assert!(results.iter().flatten().count() <= 1);
        }
    }
}
