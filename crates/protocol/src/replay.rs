//! Keeps a captured request or a late retry from applying again after the record of its call or its token has expired.

use crate::RequestDate;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A retry is recognized for this long after its retry record or token has expired.
const LATE_RETRY_PERIOD: Duration = Duration::from_secs(900);

/// For how long a gateway can accept the signature of a request that has an invocation id or a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayWindow {
    /// The signed date, which every replay has too.
    pub date: RequestDate,
    /// From the request's arrival. It is 0 if the request was encrypted, and so cannot be captured, or if a replay
    /// could pass for another call anyway.
    pub duration_seconds: u16,
    /// The request is no declared retry, and its SDK can repeat an invocation id.
    pub can_be_new_call: bool,
}

impl ReplayWindow {
    /// Returns for how long the call must be recognized. That includes its retries that are signed up to
    /// `retry_period` later, which can be captured without ever reaching a node.
    pub fn get_record_lifetime(self, retry_period: Duration) -> Duration {
        let duration = Duration::from_secs(self.duration_seconds.into()).max(LATE_RETRY_PERIOD);
        duration + retry_period + crate::call::LIFETIME_MARGIN
    }
}
