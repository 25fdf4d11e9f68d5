//! The canonical, order-preserving encoding of numbers, and its conversion from and to text.
//!
//! Zero is one byte. Any other number is `sign | exponent | digit pairs`, where the exponent is that of the first
//! digit and each pair is one byte from 0 to 99, without trailing zero pairs. A negative number inverts the exponent
//! and the pairs and ends with a terminator. Encoded numbers therefore compare as byte strings.

pub(crate) mod short;

use crate::error::{Result, ValidationError, format_excerpt};

pub(crate) const MAX_DIGITS: usize = 38;
/// The largest result of `get_number_size`.
pub(crate) const MAX_NUMBER_SIZE_BYTES: usize = MAX_DIGITS / 2 + 2;
const MIN_EXPONENT: i64 = -130;
const MAX_EXPONENT: i64 = 125;

const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
/// Greater than every inverted pair, so that -1 sorts after -1.01.
const NEGATIVE_TERMINATOR: u8 = 100;

/// The parts of an encoded number that is not zero.
pub(crate) struct NumberParts<'a> {
    pub is_negative: bool,
    /// The power of ten of the first digit.
    pub exponent: i32,
    pairs: &'a [u8],
}

impl<'a> NumberParts<'a> {
    /// Returns `None` for zero.
    #[inline]
    pub fn from_encoded(encoded: &'a [u8]) -> Option<Self> {
        let (is_negative, exponent, pairs) = match encoded {
            [POSITIVE, exponent, pairs @ ..] => (false, *exponent, pairs),
            [NEGATIVE, exponent, pairs @ .., _] => (true, !*exponent, pairs),
            _ => return None,
        };
        let pairs = &pairs[..pairs.len().min(MAX_DIGITS / 2)];
        Some(Self { is_negative, exponent: i32::from(exponent) + MIN_EXPONENT as i32, pairs })
    }

    /// Iterates over the digit pairs. The last one can end in a zero digit.
    #[inline]
    pub fn iterate_pairs(&self) -> impl ExactSizeIterator<Item = u8> {
        self.pairs.iter().map(|&pair| if self.is_negative { 99 - pair.min(99) } else { pair.min(99) })
    }
}

/// Returns the size of an encoded number under DynamoDB's rule: 1 byte, plus 1 per digit pair, plus 1 if negative.
#[inline]
pub(crate) fn get_number_size(encoded_length: usize) -> usize {
    encoded_length.max(2) - 1
}

/// Checks the precision and range of a nonzero number whose first digit has the power of ten `exponent`.
pub(crate) fn validate_magnitude(digit_count: usize, exponent: i64) -> Result<()> {
    if digit_count > MAX_DIGITS {
        return Err(create_precision_error());
    }
    let (event, comparison) = match exponent {
        ..MIN_EXPONENT => ("underflow", "smaller"),
        MIN_EXPONENT..=MAX_EXPONENT => return Ok(()),
        _ => ("overflow", "larger"),
    };
    Err(ValidationError::new(format!(
        "Number {event}. Attempting to store a number with magnitude {comparison} than supported range: \
         exponent={exponent}"
    )))
}

pub(crate) fn create_precision_error() -> ValidationError {
    ValidationError::new(format!("Attempting to store more than {MAX_DIGITS} significant digits in a Number"))
}

/// Appends the encoding of validated ASCII `digits`, which have no leading zero. No digits means zero.
#[inline]
pub(crate) fn encode_digits(is_negative: bool, mut digits: &[u8], exponent: i64, output: &mut Vec<u8>) {
    while let [rest @ .., b'0'] = digits {
        digits = rest;
    }
    if digits.is_empty() {
        return output.push(ZERO);
    }
    let exponent = (exponent - MIN_EXPONENT) as u8;
    let pairs = digits.chunks(2).map(|pair| (pair[0] - b'0') * 10 + pair.get(1).map_or(0, |digit| digit - b'0'));
    if is_negative {
        output.extend_from_slice(&[NEGATIVE, !exponent]);
        output.extend(pairs.map(|pair| 99 - pair));
        output.push(NEGATIVE_TERMINATOR);
    } else {
        output.extend_from_slice(&[POSITIVE, exponent]);
        output.extend(pairs);
    }
}

/// Validates the decimal `text` and appends its encoding.
pub(crate) fn encode_number_text(text: &[u8], output: &mut Vec<u8>) -> Result<()> {
    let create_syntax_error = || {
        let excerpt = format_excerpt(text);
        ValidationError::new(format!("The parameter cannot be converted to a numeric value: {excerpt}"))
    };
    let (is_negative, unsigned_text) = split_sign(text);
    let (integer, rest) = split_digits(unsigned_text);
    let (fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), split_digits);
    let written_exponent = match rest {
        _ if integer.is_empty() && fraction.is_empty() => return Err(create_syntax_error()),
        [] => 0,
        [b'e' | b'E', exponent_text @ ..] => parse_exponent(exponent_text).ok_or_else(create_syntax_error)?,
        _ => return Err(create_syntax_error()),
    };

    let mut digits = [b'0'; MAX_DIGITS];
    let mut leading_zero_count = 0;
    let mut digit_count = 0;
    let mut significant_count = 0;
    for &digit in integer.iter().chain(fraction) {
        if digit == b'0' && digit_count == 0 {
            leading_zero_count += 1;
            continue;
        }
        digit_count += 1;
        if digit != b'0' {
            *digits.get_mut(digit_count - 1).ok_or_else(create_precision_error)? = digit;
            significant_count = digit_count;
        }
    }
    let exponent = written_exponent + integer.len() as i64 - leading_zero_count - 1;
    if significant_count > 0 {
        validate_magnitude(significant_count, exponent)?;
    }
    encode_digits(is_negative, &digits[..significant_count], exponent, output);
    Ok(())
}

fn split_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        [sign @ (b'-' | b'+'), rest @ ..] => (*sign == b'-', rest),
        _ => (false, text),
    }
}

fn split_digits(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count())
}

/// Saturates far outside the supported range.
fn parse_exponent(text: &[u8]) -> Option<i64> {
    let (is_negative, unsigned_text) = split_sign(text);
    let (digits @ [_, ..], []) = split_digits(unsigned_text) else { return None };
    let magnitude = digits.iter().fold(0, |value: i64, digit| (value * 10 + i64::from(digit - b'0')).min(1 << 40));
    Some(if is_negative { -magnitude } else { magnitude })
}

/// Appends an encoded number as plain decimal text, without an exponent.
pub(crate) fn write_number_text(encoded: &[u8], output: &mut Vec<u8>) {
    let Some(parts) = NumberParts::from_encoded(encoded) else { return output.push(b'0') };
    let mut digits = [b'0'; MAX_DIGITS];
    for (digit_pair, pair) in digits.chunks_exact_mut(2).zip(parts.iterate_pairs()) {
        digit_pair.copy_from_slice(&[b'0' + pair / 10, b'0' + pair % 10]);
    }
    let mut digit_count = parts.pairs.len() * 2;
    digit_count -= usize::from(digits[..digit_count].last() == Some(&b'0'));
    if parts.is_negative {
        output.push(b'-');
    }
    let start = output.len();
    match usize::try_from(parts.exponent + 1) {
        Ok(integer_length) if (digit_count..=MAX_DIGITS).contains(&integer_length) => {
            // A fixed-size copy needs no `memcpy` call.
            output.extend_from_slice(&digits);
            output.truncate(start + integer_length);
        }
        Ok(integer_length) if integer_length > MAX_DIGITS => {
            output.extend_from_slice(&digits);
            output.resize(start + integer_length, b'0');
        }
        Ok(integer_length @ 1..) => {
            output.extend_from_slice(&digits[..integer_length]);
            output.push(b'.');
            output.extend_from_slice(&digits[integer_length..digit_count]);
        }
        _ => {
            output.extend_from_slice(b"0.");
            output.resize(start + 1 + parts.exponent.unsigned_abs() as usize, b'0');
            output.extend_from_slice(&digits[..digit_count]);
        }
    }
}
