//! Error responses. The type tells an SDK whether to retry, and the caller whether anything was applied.

use coppicedb_model::{TableId, ValidationError};
use coppicedb_protocol::{AMBIGUOUS_CALL_REASON, ClientError, FailureCause};

/// A longer message is truncated, since it can quote client input.
const MAX_MESSAGE_BYTES: usize = 2_048;
const DYNAMODB_NAMESPACE: &str = "com.amazonaws.dynamodb.v20120810";
const SERVICE_NAMESPACE: &str = "com.amazon.coral.service";

pub(crate) type ApiResult<T = ()> = Result<T, ApiError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ErrorKind {
    Validation,
    /// Invalid for a key schema that may be stale. The request runs again, as after `TableDropped`.
    SchemaMismatch,
    /// The form of `SchemaMismatch` for the keys of a transaction, which it cancels.
    TransactionSchemaMismatch,
    /// The request has a parameter that predates expressions. It runs again after its translation.
    LegacyParameter,
    Serialization,
    UnknownOperation,
    MissingAuthenticationToken,
    IncompleteSignature,
    UnrecognizedClient,
    InvalidSignature,
    AccessDenied,
    ResourceNotFound,
    /// A table id was deleted. The request runs again after its table names are resolved through the catalog.
    TableDropped,
    /// The form of `ResourceNotFound` in the operations on backups.
    TableNotFound,
    ResourceInUse,
    TrimmedDataAccess,
    ConditionalCheckFailed,
    TransactionCanceled,
    IdempotentParameterMismatch,
    /// No try of the call was applied.
    Refused,
    /// This try was not submitted. Nothing is known about earlier tries; see [`ApiError::account_for_retry`].
    NotSubmitted,
    /// The outcome is unknown.
    Unknown,
    /// The form of `Unknown` for a call of one plain write whose record shows that no request of it can still apply.
    AmbiguousWrite,
    /// A violation of HTTP or of a limit of the connection, with its status code.
    Http(u16),
}

impl ErrorKind {
    /// Returns whether the client's key is missing or wrong, or lacks a permission.
    pub fn is_denial(self) -> bool {
        matches!(
            self,
            Self::MissingAuthenticationToken
                | Self::IncompleteSignature
                | Self::UnrecognizedClient
                | Self::InvalidSignature
                | Self::AccessDenied
        )
    }

    /// Returns the HTTP status code, the namespace and the name of the error type.
    fn get_wire_type(self) -> (u16, &'static str, &'static str) {
        match self {
            Self::Validation | Self::SchemaMismatch | Self::LegacyParameter => {
                (400, "com.amazon.coral.validate", "ValidationException")
            }
            Self::Serialization => (400, SERVICE_NAMESPACE, "SerializationException"),
            Self::UnknownOperation => (400, SERVICE_NAMESPACE, "UnknownOperationException"),
            Self::MissingAuthenticationToken => (400, SERVICE_NAMESPACE, "MissingAuthenticationTokenException"),
            Self::IncompleteSignature => (400, SERVICE_NAMESPACE, "IncompleteSignatureException"),
            Self::UnrecognizedClient => (400, SERVICE_NAMESPACE, "UnrecognizedClientException"),
            Self::InvalidSignature => (400, SERVICE_NAMESPACE, "InvalidSignatureException"),
            Self::AccessDenied => (403, SERVICE_NAMESPACE, "AccessDeniedException"),
            Self::ResourceNotFound | Self::TableDropped => (400, DYNAMODB_NAMESPACE, "ResourceNotFoundException"),
            Self::TableNotFound => (400, DYNAMODB_NAMESPACE, "TableNotFoundException"),
            Self::ResourceInUse => (400, DYNAMODB_NAMESPACE, "ResourceInUseException"),
            Self::TrimmedDataAccess => (400, DYNAMODB_NAMESPACE, "TrimmedDataAccessException"),
            Self::ConditionalCheckFailed => (400, DYNAMODB_NAMESPACE, "ConditionalCheckFailedException"),
            Self::TransactionCanceled | Self::TransactionSchemaMismatch => {
                (400, DYNAMODB_NAMESPACE, "TransactionCanceledException")
            }
            Self::IdempotentParameterMismatch => (400, DYNAMODB_NAMESPACE, "IdempotentParameterMismatchException"),
            // SDKs retry throttling for seconds, and a 503 only for milliseconds.
            Self::Refused | Self::NotSubmitted => (400, DYNAMODB_NAMESPACE, "ThrottlingException"),
            Self::Unknown | Self::AmbiguousWrite => (500, DYNAMODB_NAMESPACE, "InternalServerError"),
            Self::Http(408) => (408, SERVICE_NAMESPACE, "RequestTimeoutException"),
            Self::Http(status @ (413 | 431)) => (status, SERVICE_NAMESPACE, "RequestEntityTooLargeException"),
            Self::Http(status) => (status, SERVICE_NAMESPACE, "MalformedHttpRequestException"),
        }
    }

    pub fn get_status(self) -> u16 {
        self.get_wire_type().0
    }

    pub fn get_name(self) -> &'static str {
        self.get_wire_type().2
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ApiError {
    pub kind: ErrorKind,
    pub message: String,
    /// Further members of the response object as JSON text, each preceded by a comma.
    pub extra_members: Vec<u8>,
    /// The feed whose backlog has refused a write.
    pub backlogged_feed_id: Option<TableId>,
}

impl ApiError {
    pub fn from_denial(message: String) -> Self {
        Self::new(ErrorKind::AccessDenied, message)
    }

    #[cold]
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), extra_members: Vec::new(), backlogged_feed_id: None }
    }

    pub fn from_invalid_input(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Validation, message)
    }

    pub fn from_schema_error(error: ValidationError) -> Self {
        Self::new(ErrorKind::SchemaMismatch, error.get_message())
    }

    /// The backend answered with a response for another kind of request, which is a bug.
    pub fn from_unexpected_response() -> Self {
        Self::new(ErrorKind::Unknown, "the backend returned a response that does not match the request")
    }

    /// A refusal promises that no try of the call was applied. For a retried mutation only the backend can know that.
    pub fn account_for_retry(self, is_retried_mutation: bool) -> Self {
        let is_not_submitted = matches!(self.kind, ErrorKind::NotSubmitted | ErrorKind::Http(408));
        if is_not_submitted && is_retried_mutation { self.into_unknown_outcome() } else { self }
    }

    /// Returns whether the backend has found the record of an equal request, which may not have ended.
    pub fn is_ambiguous_call(&self) -> bool {
        self.kind == ErrorKind::Unknown && self.message.contains(AMBIGUOUS_CALL_REASON)
    }

    pub fn into_unknown_outcome(self) -> Self {
        Self::new(ErrorKind::Unknown, format!("{}; the outcome of earlier attempts is unknown", self.message))
    }

    /// Appends the response body.
    pub fn write_json(&self, output: &mut Vec<u8>) {
        let (_, namespace, name) = self.kind.get_wire_type();
        let is_capitalized = matches!(
            self.kind,
            ErrorKind::TransactionCanceled
                | ErrorKind::TransactionSchemaMismatch
                | ErrorKind::IdempotentParameterMismatch
        );
        let message_member = if is_capitalized { r#"","Message":"# } else { r#"","message":"# };
        for part in [r#"{"__type":""#, namespace, "#", name, message_member] {
            output.extend_from_slice(part.as_bytes());
        }
        write_value(output, &self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)]);
        output.extend_from_slice(&self.extra_members);
        output.push(b'}');
    }
}

/// Appends `value` as JSON.
pub(crate) fn write_value(output: &mut Vec<u8>, value: &(impl serde::Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("response values have string keys, and a Vec accepts every write");
}

impl From<ValidationError> for ApiError {
    fn from(error: ValidationError) -> Self {
        let kind = if error.is_malformed_json() { ErrorKind::Serialization } else { ErrorKind::Validation };
        Self::new(kind, error.get_message())
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let kind = match error {
            ClientError::Refused(_) => ErrorKind::Refused,
            ClientError::Unknown(_) => ErrorKind::Unknown,
            ClientError::TableDropped => ErrorKind::TableDropped,
        };
        let backlogged_feed_id = match error {
            ClientError::Refused(FailureCause::Overload(overload))
            | ClientError::Unknown(FailureCause::Overload(overload)) => overload.feed_id,
            _ => None,
        };
        Self { backlogged_feed_id, ..Self::new(kind, error.to_string()) }
    }
}
