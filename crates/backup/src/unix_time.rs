//! The text forms of a point in time.

use time::{OffsetDateTime, format_description::well_known::Rfc3339};

/// Returns the RFC 3339 form in UTC, or the number if it has none.
pub fn format_unix_time(unix_seconds: u64) -> String {
    let time = i64::try_from(unix_seconds).ok().and_then(|seconds| OffsetDateTime::from_unix_timestamp(seconds).ok());
    time.and_then(|time| time.format(&Rfc3339).ok()).unwrap_or_else(|| unix_seconds.to_string())
}

/// Like [`format_unix_time`], with three digits of the fraction.
pub fn format_unix_ms(unix_ms: u64) -> String {
    format_unix_time(unix_ms / 1_000).replace('Z', &format!(".{:03}Z", unix_ms % 1_000))
}

/// Parses Unix seconds or RFC 3339, and rounds down to a second.
pub fn parse_unix_time(text: &str) -> Result<u64, &'static str> {
    let number = text.parse::<f64>().ok().filter(|seconds| *seconds >= 0.0).map(|seconds| seconds as u64);
    let parse_date = || OffsetDateTime::parse(text, &Rfc3339).ok()?.unix_timestamp().try_into().ok();
    number.or_else(parse_date).ok_or("expected Unix seconds, or a time with its zone such as 2027-01-08T12:00:00Z")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_time_needs_a_zone_and_is_rounded_down() {
        for text in ["86400", "86400.9", "1970-01-02T01:00:00.5+01:00", &format_unix_time(86_400)] {
            assert_eq!(parse_unix_time(text), Ok(86_400), "text={text}");
        }
        assert!(["1970-01-02T00:00:00", "-1", "yesterday"].iter().all(|text| parse_unix_time(text).is_err()));
    }
}
