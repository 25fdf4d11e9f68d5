//! The log of who changed a table, ran an admin command, or was denied.
//!
//! Invariant: denials have a limit of their own, so a client without a key cannot keep a change out of the log.

use crate::log_limit::LogLimit;
use std::time::{Duration, Instant};

/// Of a key id that a client has chosen.
const MAX_KEY_ID_BYTES: usize = 128;
const MAX_SUBJECT_BYTES: usize = 2_048;
const MAX_REASON_BYTES: usize = 512;

/// Writes the lines that start with `audit:`. All threads of a process share one.
#[derive(Debug)]
pub struct AuditLog {
    change_limit: LogLimit,
    denial_limit: LogLimit,
}

impl Default for AuditLog {
    fn default() -> Self {
        Self {
            change_limit: LogLimit::new(10_000, Duration::from_millis(1)),
            denial_limit: LogLimit::new(100, Duration::from_millis(100)),
        }
    }
}

impl AuditLog {
    /// Precedes the execution of `operation` on `subject`, so that no crash or disconnect can omit the line.
    pub fn log_change(&self, key_id: &str, operation: &str, subject: &str, request_id: u64) {
        if let Some(omitted_count) = self.change_limit.admit_line(Instant::now()) {
            let subject = truncate_text(subject, MAX_SUBJECT_BYTES);
            tracing::info!(key_id, operation, subject, request_id, omitted_count, "audit: change requested");
        }
    }

    /// Follows [`Self::log_change`] if the client got an error. The change can still apply if its outcome is unknown.
    pub fn log_failure(&self, request_id: u64, reason: &str) {
        if let Some(omitted_count) = self.change_limit.admit_line(Instant::now()) {
            let reason = truncate_text(reason, MAX_REASON_BYTES);
            tracing::info!(request_id, reason, omitted_count, "audit: change failed");
        }
    }

    /// `key_id` is the one that the request names, whether or not its signature is valid.
    pub fn log_denial(&self, key_id: &str, operation: &str, reason: &str) {
        if let Some(omitted_count) = self.denial_limit.admit_line(Instant::now()) {
            let [key_id, operation] = [key_id, operation].map(|text| truncate_text(text, MAX_KEY_ID_BYTES));
            let reason = truncate_text(reason, MAX_REASON_BYTES);
            tracing::warn!(key_id, operation, reason, omitted_count, "audit: request denied");
        }
    }
}

fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}
