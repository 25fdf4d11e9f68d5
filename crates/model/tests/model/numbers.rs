//! Decimals, checked against arbitrary-precision integers.

use coppicedb_model::{Decimal, Item, OwnedValue};
use num_bigint::BigInt;
use proptest::prelude::*;

use crate::generators::generate_number_text;

const FRACTION_DIGITS: i32 = 200;

/// Returns the number in units of `10^-FRACTION_DIGITS`.
pub fn parse_exact(text: &str) -> BigInt {
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let zero_count = FRACTION_DIGITS + exponent.parse::<i32>().unwrap() - fraction.len() as i32;
    format!("{integer}{fraction}{}", "0".repeat(zero_count as usize)).parse().unwrap()
}

fn is_representable(units: &BigInt) -> bool {
    let digits = units.magnitude().to_string();
    let exponent = digits.len() as i32 - 1 - FRACTION_DIGITS;
    digits == "0" || (digits.trim_end_matches('0').len() <= 38 && (-130..=125).contains(&exponent))
}

#[test]
fn test_text_is_normalized() {
    let cases = [
        ("0", "0"),
        ("-0.00", "0"),
        ("0e999999999999999999999", "0"),
        ("+007.500", "7.5"),
        (".5", "0.5"),
        ("5.", "5"),
        ("1200", "1200"),
        ("-1.5E+3", "-1500"),
        ("12e-4", "0.0012"),
        ("100000000000000000000000000000000000000000", "100000000000000000000000000000000000000000"),
    ];
    for (text, expected) in cases {
        assert_eq!(text.parse::<Decimal>().unwrap().to_string(), expected, "text={text}");
    }
}

#[test]
fn test_invalid_text_is_rejected() {
    for text in ["", "-", ".", "e1", "1e", "1e+", " 1", "1 ", "NaN", "Infinity", "0x10", "1.2.3", "1e1.5", "--1", "١"]
    {
        let error = text.parse::<Decimal>().unwrap_err();
        assert!(error.get_message().contains("cannot be converted"), "text={text}, error={error}");
    }
    let too_precise = "1".repeat(39);
    for (text, expected) in [("1e126", "overflow"), ("-9e-131", "underflow"), (&too_precise, "38 significant")] {
        assert!(text.parse::<Decimal>().unwrap_err().get_message().contains(expected), "text={text}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn test_text_round_trip_is_exact(text in generate_number_text()) {
        let number: Decimal = text.parse().unwrap();
        let plain_text = number.to_string();
        prop_assert_eq!(parse_exact(&plain_text), parse_exact(&text));
        prop_assert!(!(plain_text.contains('.') && plain_text.ends_with(['0', '.'])));
        prop_assert_eq!(plain_text.parse(), Ok(number));
    }

    /// The padding lets the item take the word-parallel path, which `Decimal` never takes.
    #[test]
    fn test_short_numbers_match_general_conversion(
        text in "[0-9]{0,17}|[0-9]{0,9}\\.[0-9]{0,9}|[01]{0,15}\\.[01]{0,15}|[-+0-9./:eé]{0,5}",
    ) {
        let format_item = |text: &str| format!(r#"{{"n":{{"N":"{text}"}},"padding":{{"S":"{:40}"}}}}"#, "");
        let item = Item::from_json(&format_item(&text));
        let expected = text.parse::<Decimal>().map(|number| format_item(&number.to_string()));
        prop_assert_eq!(item.clone().map(|item| item.to_json()), expected);
        if let Ok(item) = item {
            let general_value = OwnedValue::from_json(&format!(r#"{{"N":"{text}"}}"#)).unwrap();
            prop_assert_eq!(item.get_attribute("n"), Some(general_value.as_value()));
        }
    }

    #[test]
    fn test_integer_conversion_is_exact(value in any::<i64>(), shift in 0..64) {
        let value: i64 = value >> shift;
        prop_assert_eq!(Decimal::from(value).to_string(), value.to_string());
        prop_assert_eq!(value.to_string().parse::<Decimal>().unwrap().to_fixed_point(0), Some(value.into()));
    }

    #[test]
    fn test_sum_is_exact_or_rejected(left in generate_number_text(), right in generate_number_text()) {
        let expected = Some(parse_exact(&left) - parse_exact(&right)).filter(is_representable);
        let difference = left.parse::<Decimal>().unwrap().try_add(-right.parse::<Decimal>().unwrap());
        prop_assert_eq!(difference.ok().map(|number| parse_exact(&number.to_string())), expected);
    }

    #[test]
    fn test_arbitrary_text_agrees_with_float_syntax(text in "[-+0-9.eE]{0,6}") {
        let is_syntax_error = text.parse::<Decimal>().is_err_and(|error| error.get_message().contains("converted"));
        prop_assert_eq!(is_syntax_error, text.parse::<f64>().is_err());
    }
}
