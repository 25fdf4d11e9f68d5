//! Exact decimal arithmetic with DynamoDB's precision and range. A result is never rounded.

use std::fmt;
use std::ops::Neg;
use std::str::FromStr;

use crate::error::{Result, ValidationError};
use crate::number::{self, MAX_DIGITS, NumberParts};

const POWERS_OF_TEN: [u128; MAX_DIGITS + 1] = {
    let mut powers = [1; MAX_DIGITS + 1];
    let mut index = 1;
    while index <= MAX_DIGITS {
        powers[index] = powers[index - 1] * 10;
        index += 1;
    }
    powers
};

/// A number with at most 38 significant digits, and a magnitude of zero or from 1E-130 to below 1E+126.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decimal {
    is_negative: bool,
    /// Has no trailing zero digit, so that each number has one representation.
    coefficient: u128,
    exponent: i32,
}

impl Decimal {
    fn from_parts(is_negative: bool, mut coefficient: u128, mut exponent: i32) -> Self {
        if coefficient == 0 {
            return Self::default();
        }
        while let (quotient, 0) = divide_by_ten(coefficient) {
            coefficient = quotient;
            exponent += 1;
        }
        Self { is_negative, coefficient, exponent }
    }

    pub(crate) fn from_encoded(encoded: &[u8]) -> Self {
        let Some(parts) = NumberParts::from_encoded(encoded) else { return Self::default() };
        let digit_count = parts.iterate_pairs().len() as i32 * 2;
        let coefficient = parts.iterate_pairs().fold(0, |value, pair| value * 100 + u128::from(pair));
        Self::from_parts(parts.is_negative, coefficient, parts.exponent + 1 - digit_count)
    }

    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        let mut digits = [0; MAX_DIGITS];
        let mut start = MAX_DIGITS;
        let mut rest = self.coefficient;
        while rest > 0 {
            let (quotient, digit) = divide_by_ten(rest);
            start -= 1;
            rest = quotient;
            digits[start] = b'0' + digit;
        }
        let exponent = i64::from(self.exponent) + (MAX_DIGITS - start) as i64 - 1;
        number::encode_digits(self.is_negative, &digits[start..], exponent, output);
    }

    /// Returns the exact sum, or an error if it exceeds the precision or the range.
    pub fn try_add(self, other: Self) -> Result<Self> {
        if self.coefficient == 0 || other.coefficient == 0 {
            return Ok(if self.coefficient == 0 { other } else { self });
        }
        let (coarse, fine) = if self.exponent >= other.exponent { (self, other) } else { (other, self) };
        // With different exponents the sum ends in the last digit of `fine`, so an overflow implies over 38 digits.
        let aligned = coarse.scale_coefficient(fine.exponent).ok_or_else(number::create_precision_error)?;
        let coefficient = if coarse.is_negative == fine.is_negative {
            aligned.checked_add(fine.coefficient).ok_or_else(number::create_precision_error)?
        } else {
            aligned.abs_diff(fine.coefficient)
        };
        let is_negative = if aligned > fine.coefficient { coarse.is_negative } else { fine.is_negative };
        let sum = Self::from_parts(is_negative, coefficient, fine.exponent);
        let digit_count = POWERS_OF_TEN.iter().take_while(|&&power| power <= sum.coefficient).count();
        number::validate_magnitude(digit_count, i64::from(sum.exponent) + digit_count as i64 - 1)?;
        Ok(sum)
    }

    /// Returns the number times `10^fraction_digits`, if that is an integer that fits. Use 0 to read an integer.
    pub fn to_fixed_point(self, fraction_digits: u8) -> Option<i128> {
        let magnitude = i128::try_from(self.scale_coefficient(-i32::from(fraction_digits))?).ok()?;
        Some(if self.is_negative { -magnitude } else { magnitude })
    }

    /// Returns the least integer that is not below the number, unless the number is negative or that does not fit.
    pub fn round_up_to_u64(self) -> Option<u64> {
        let magnitude = match usize::try_from(-self.exponent) {
            Ok(digit_count) => POWERS_OF_TEN.get(digit_count).map_or(1, |&power| self.coefficient.div_ceil(power)),
            Err(_) => self.scale_coefficient(0)?,
        };
        u64::try_from(magnitude).ok().filter(|_| !self.is_negative)
    }

    /// Returns the magnitude in units of `10^exponent`.
    fn scale_coefficient(self, exponent: i32) -> Option<u128> {
        self.coefficient.checked_mul(*POWERS_OF_TEN.get(usize::try_from(self.exponent - exponent).ok()?)?)
    }
}

/// Avoids the slow 128-bit division for small values.
#[inline]
fn divide_by_ten(value: u128) -> (u128, u8) {
    match u64::try_from(value) {
        Ok(value) => (u128::from(value / 10), (value % 10) as u8),
        Err(_) => (value / 10, (value % 10) as u8),
    }
}

impl Neg for Decimal {
    type Output = Self;

    fn neg(self) -> Self {
        Self { is_negative: !self.is_negative && self.coefficient != 0, ..self }
    }
}

impl From<i64> for Decimal {
    fn from(value: i64) -> Self {
        Self::from_parts(value < 0, value.unsigned_abs().into(), 0)
    }
}

impl FromStr for Decimal {
    type Err = ValidationError;

    fn from_str(text: &str) -> Result<Self> {
        let mut encoded = Vec::new();
        number::encode_number_text(text.as_bytes(), &mut encoded)?;
        Ok(Self::from_encoded(&encoded))
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut encoded = Vec::new();
        let mut text = Vec::new();
        self.encode(&mut encoded);
        number::write_number_text(&encoded, &mut text);
        formatter.write_str(&String::from_utf8_lossy(&text))
    }
}
