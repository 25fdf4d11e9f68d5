//! The error for client input that can never succeed.

use std::borrow::Cow;
use std::fmt::Display;

use serde::de::{Expected, Unexpected};
use serde::{Deserialize, Serialize};

pub(crate) type Result<T, E = ValidationError> = std::result::Result<T, E>;

/// The request is invalid. Nothing was applied, and a retry fails with the same error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}", .0.message)]
pub struct ValidationError(Box<Details>);

/// Boxed, so that a `Result` on the hot path fits in registers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Details {
    message: String,
    is_malformed_json: bool,
    unknown_field: Option<String>,
}

impl ValidationError {
    /// Creates the error for well-formed input with an invalid value.
    #[cold]
    pub fn new(message: impl Into<String>) -> Self {
        Self(Box::new(Details { message: message.into(), is_malformed_json: false, unknown_field: None }))
    }

    #[cold]
    pub(crate) fn from_malformed_json(message: impl Display) -> Self {
        Self(Box::new(Details { message: message.to_string(), is_malformed_json: true, unknown_field: None }))
    }

    #[cold]
    pub(crate) fn from_invalid_parameter(reason: impl Display) -> Self {
        Self::new(format!("One or more parameter values were invalid: {reason}"))
    }

    /// Returns the message for the client.
    pub fn get_message(&self) -> &str {
        &self.0.message
    }

    /// Returns true where DynamoDB reports `SerializationException`, and false for `ValidationException`.
    pub fn is_malformed_json(&self) -> bool {
        self.0.is_malformed_json
    }

    /// Returns the JSON member that the target type does not accept, if that caused the error.
    pub fn get_unknown_field(&self) -> Option<&str> {
        self.0.unknown_field.as_deref()
    }
}

impl serde::de::Error for ValidationError {
    fn custom<T: Display>(message: T) -> Self {
        Self::from_malformed_json(message)
    }

    fn invalid_type(unexpected: Unexpected<'_>, expected: &dyn Expected) -> Self {
        let excerpt = if let Unexpected::Str(text) = unexpected { Some(format_excerpt(text.as_bytes())) } else { None };
        let unexpected = excerpt.as_deref().map_or(unexpected, Unexpected::Str);
        Self::from_malformed_json(format_args!("invalid type: {unexpected}, expected {expected}"))
    }

    fn missing_field(field: &'static str) -> Self {
        Self::new(format!(
            "1 validation error detected: Value null at '{field}' failed to satisfy constraint: Member must not be null"
        ))
    }

    fn unknown_field(field: &str, _: &'static [&'static str]) -> Self {
        let field = format_excerpt(field.as_bytes());
        let mut error = Self::new(format!("The parameter {field} is not supported"));
        error.0.unknown_field = Some(field.into_owned());
        error
    }

    fn unknown_variant(variant: &str, expected: &'static [&'static str]) -> Self {
        Self::new(format!(
            "1 validation error detected: Value '{}' failed to satisfy constraint: \
             Member must satisfy enum value set: [{}]",
            format_excerpt(variant.as_bytes()),
            expected.join(", ")
        ))
    }
}

/// Returns client text for an error message, truncated so that a large input cannot produce a large response.
pub(crate) fn format_excerpt(text: &[u8]) -> Cow<'_, str> {
    const MAX_EXCERPT_BYTES: usize = 100;
    if text.len() <= MAX_EXCERPT_BYTES {
        return String::from_utf8_lossy(text);
    }
    format!("{}...", String::from_utf8_lossy(&text[..MAX_EXCERPT_BYTES])).into()
}
