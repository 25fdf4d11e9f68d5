//! Classifies failed calls by what they prove about the write.

use serde::Deserialize;

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    /// Nothing was applied, because the condition of the action at this index was false.
    #[error("the condition of action_index={0} failed")]
    ConditionFailed(usize),
    /// Nothing was applied, because of load, contention or unreachable endpoints.
    #[error("every try was refused; last error: {0}")]
    Refused(String),
    /// The server considers the request invalid. A retry fails with the same error.
    #[error("{name}: {message}")]
    Rejected { name: String, message: String },
    /// The outcome is unknown, and the server reported that for every try that may have applied.
    #[error("the server timed out; last error: {0}")]
    TimedOut(String),
    /// The outcome is unknown, and some try has no response.
    #[error("a try has no response; last error: {0}")]
    Unanswered(String),
}

/// What one failed try proves. Ordered by increasing uncertainty.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Certainty {
    NotApplied,
    TimedOut,
    Unanswered,
}

/// One failed try.
pub(super) struct TryError {
    /// The error type, under which it is counted.
    pub name: String,
    pub message: String,
    pub status: Option<u16>,
    pub certainty: Certainty,
    failed_condition_index: Option<usize>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ErrorBody {
    #[serde(rename = "__type")]
    error_type: String,
    #[serde(alias = "Message")]
    message: String,
    #[serde(rename = "CancellationReasons")]
    reasons: Vec<CancellationReason>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct CancellationReason {
    code: String,
}

impl TryError {
    pub fn from_connection_error(name: &str, message: String, was_sent: bool) -> Self {
        let certainty = if was_sent { Certainty::Unanswered } else { Certainty::NotApplied };
        Self { name: name.to_owned(), message, status: None, certainty, failed_condition_index: None }
    }

    pub fn from_response(status: u16, body: &[u8]) -> Self {
        let ErrorBody { error_type, message, reasons } = serde_json::from_slice(body).unwrap_or_default();
        let find_reason = |code| reasons.iter().position(|reason| reason.code == code);
        let name = match error_type.rsplit('#').next().unwrap_or_default() {
            "" => format!("Http{status}"),
            _ if find_reason("ValidationError").is_some() => "ValidationException".to_owned(),
            name => name.to_owned(),
        };
        let certainty = match status {
            500 => Certainty::TimedOut,
            501..=502 | 504.. => Certainty::Unanswered,
            _ => Certainty::NotApplied,
        };
        let is_single_condition = name == "ConditionalCheckFailedException";
        let failed_condition_index = if is_single_condition { Some(0) } else { find_reason("ConditionalCheckFailed") };
        Self { name, message, status: Some(status), certainty, failed_condition_index }
    }

    pub fn is_failed_condition(&self) -> bool {
        self.failed_condition_index.is_some()
    }

    pub fn is_throttling(&self) -> bool {
        matches!(
            self.name.as_str(),
            "ThrottlingException"
                | "ProvisionedThroughputExceededException"
                | "RequestLimitExceeded"
                | "LimitExceededException"
                | "TransactionInProgressException"
        )
    }

    /// Returns whether the AWS SDKs retry this error.
    pub fn is_retryable(&self) -> bool {
        self.status.is_none_or(|status| status >= 500) || self.is_throttling()
    }

    /// Converts the last try's error. `certainty` is the least certain result of all tries.
    pub fn into_call_error(self, certainty: Certainty) -> CallError {
        let is_conflict = matches!(self.name.as_str(), "TransactionCanceledException" | "TransactionConflictException");
        let description = format!("{}: {}", self.name, self.message);
        match (certainty, self.failed_condition_index) {
            (Certainty::Unanswered, _) => CallError::Unanswered(description),
            (Certainty::TimedOut, _) => CallError::TimedOut(description),
            (Certainty::NotApplied, Some(index)) => CallError::ConditionFailed(index),
            (Certainty::NotApplied, None) if is_conflict || self.is_retryable() => CallError::Refused(description),
            (Certainty::NotApplied, None) => CallError::Rejected { name: self.name, message: self.message },
        }
    }
}
