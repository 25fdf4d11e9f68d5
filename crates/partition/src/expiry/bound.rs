//! The earliest expiry among the items of one leaf, which lets a pass skip that leaf.
//!
//! Invariant: a complete bound is not after the expiry of any item of its leaf. A scan takes it from the items that it
//! keeps, and every write lowers it from the start of that scan on. It is only in the leader's memory, so a new leader or a
//! new leaf has none, and is scanned.

use coppicedb_model::Item;

/// An older value is assumed not to be a time, as in DynamoDB.
const MAX_AGE_SECONDS: u64 = 5 * 365 * 24 * 60 * 60;
/// The agreed time of two queries can differ by this much without a wrong clock.
const MAX_TIME_REGRESSION_SECONDS: u64 = 60 * 60;

/// Returns the expiry of `item` in Unix seconds, rounded up, unless it has none or one that is too old at `unix_seconds`.
pub(super) fn read_expiry(item: &Item, attribute: &str, unix_seconds: u64) -> Option<u64> {
    let expiry_seconds = item.get_attribute(attribute)?.as_decimal()?.round_up_to_u64()?;
    (expiry_seconds > unix_seconds.saturating_sub(MAX_AGE_SECONDS)).then_some(expiry_seconds)
}

pub(crate) struct ExpiryBound {
    /// It stays valid while time to live is disabled, and means nothing for another attribute.
    attribute: Box<str>,
    /// The time of the scan, which decides whether a value is too old.
    scan_unix_seconds: u64,
    earliest_seconds: u64,
    is_complete: bool,
}

impl ExpiryBound {
    /// Returns the bound at the start of a scan.
    pub(super) fn new(attribute: &str, scan_unix_seconds: u64) -> Self {
        Self { attribute: attribute.into(), scan_unix_seconds, earliest_seconds: u64::MAX, is_complete: false }
    }

    /// Returns whether the leaf can have an item whose `attribute` is before `unix_seconds`.
    pub(super) fn is_due(&self, attribute: &str, unix_seconds: u64) -> bool {
        !self.is_complete
            || *self.attribute != *attribute
            || self.earliest_seconds < unix_seconds
            || self.scan_unix_seconds > unix_seconds + MAX_TIME_REGRESSION_SECONDS
    }

    /// `earliest_seconds` is the earliest expiry among the items that a step of the scan has kept.
    pub(super) fn record_step(&mut self, earliest_seconds: Option<u64>, is_last_step: bool) {
        self.earliest_seconds = self.earliest_seconds.min(earliest_seconds.unwrap_or(u64::MAX));
        self.is_complete = is_last_step;
    }

    pub(crate) fn record_write(&mut self, item: Option<&Item>) {
        let expiry_seconds = item.and_then(|item| read_expiry(item, &self.attribute, self.scan_unix_seconds));
        self.earliest_seconds = self.earliest_seconds.min(expiry_seconds.unwrap_or(u64::MAX));
    }
}
