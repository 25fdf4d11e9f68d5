//! Deletes the objects that no time within the retention period needs.
//!
//! Invariant: no wall clock shortens the period. One wrong clock can name a point's second, and on one machine it gives
//! the agreed time too, so the period must also have passed on the coordinators' monotonic clocks.

use crate::archiving::backup_state::Backup;
use crate::archiving::lease_expiry::LeaseCounts;
use crate::format::listing::delete_objects_before;
use crate::{Host, Result};
use coppicedb_protocol::Timestamp;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Objects are deleted at most twice this many times in a retention period. That bounds the list of bases, which is part of one item.
const DELETIONS_PER_PERIOD: u64 = 64;

/// No point from `first_unix_seconds` on needs a manifest or an object before `first_manifest_number`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RetainedBase {
    pub first_manifest_number: u64,
    pub first_unix_seconds: u64,
    /// The timestamp of that point. It is zero in the state of an earlier release.
    #[serde(default)]
    pub first_timestamp: Timestamp,
    /// A lower bound of the time since that point: it omits the time without a coordinator. `None` until the end of the
    /// round that records the base, and in the state of an earlier release.
    pub age_ms: Option<u64>,
}

/// Makes `base` the last of `bases`. It replaces the last one if both closely follow the one before, with which the
/// replaced one is then deleted.
pub(crate) fn record_base(bases: &mut Vec<RetainedBase>, base: RetainedBase, retention_seconds: u64) {
    if bases.last().is_some_and(|last| last.first_manifest_number == base.first_manifest_number) {
        return;
    }
    if let [.., previous, _] = &bases[..]
        && previous.first_unix_seconds.abs_diff(base.first_unix_seconds) < retention_seconds / DELETIONS_PER_PERIOD
    {
        bases.pop();
    }
    bases.push(base);
}

impl Backup {
    /// Adds the monotonic time `elapsed` since the previous call to the ages of the bases that existed at that call.
    pub(crate) fn advance_base_ages(&mut self, elapsed: Duration) {
        for base in &mut self.bases {
            base.age_ms = Some(base.age_ms.map_or(0, |age_ms| age_ms + elapsed.as_millis() as u64));
        }
    }

    /// Forgets the bases that only times before the retention period need.
    pub(crate) async fn expire_bases(&mut self, host: &impl Host) {
        if self.bases.len() < 2 {
            return;
        }
        let Some(unix_seconds) = host.fetch_agreed_unix_seconds().await else { return };
        let period_start = unix_seconds.saturating_sub(self.retention_seconds);
        let precedes_period = |base: &RetainedBase| {
            base.first_unix_seconds <= period_start && base.age_ms.unwrap_or(0) / 1_000 >= self.retention_seconds
        };
        let kept_index = self.bases.iter().rposition(precedes_period).unwrap_or(0);
        self.bases.drain(..kept_index);
    }

    fn get_first_retained_number(&self) -> u64 {
        self.bases.first().map_or(0, |base| base.first_manifest_number)
    }

    pub(crate) fn has_expired_objects(&self) -> bool {
        self.first_stored_number < self.get_first_retained_number()
    }

    /// Deletes what precedes the first base and every lease, objects that no manifest names included. Returns the next
    /// value of `first_stored_number`, and the remaining leases.
    pub(crate) async fn delete_expired_objects(self, host: &impl Host) -> Result<(u64, LeaseCounts)> {
        let archive = host.open_archive(&self.destination)?;
        let (leased_number, lease_counts) = self.find_leased_number(&archive).await?;
        let first_number = self.get_first_retained_number().min(leased_number.unwrap_or(u64::MAX));
        if first_number <= self.first_stored_number {
            return Ok((self.first_stored_number, lease_counts));
        }
        for directory in self.get_names(first_number).list_directories() {
            delete_objects_before(&archive, &directory, first_number).await?;
        }
        Ok((first_number, lease_counts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_base(first_unix_seconds: u64) -> RetainedBase {
        RetainedBase {
            first_manifest_number: first_unix_seconds / 60,
            first_unix_seconds,
            first_timestamp: Timestamp::default(),
            age_ms: None,
        }
    }

    #[test]
    fn test_distant_base_replaces_no_earlier_one() {
        let mut bases = Vec::new();
        [0, 60, 3_000].into_iter().for_each(|seconds| record_base(&mut bases, build_base(seconds), 6_400));
        assert_eq!(bases.len(), 3);
    }

    #[test]
    fn test_list_of_bases_stays_short_when_each_minute_has_a_new_base() {
        const RETENTION_SECONDS: u64 = 7 * 24 * 3_600;
        let mut bases = Vec::new();
        for first_unix_seconds in (0..RETENTION_SECONDS).step_by(5) {
            record_base(&mut bases, build_base(first_unix_seconds), RETENTION_SECONDS);
        }
        assert_eq!(bases.pop().map(|base| base.first_unix_seconds), Some(RETENTION_SECONDS - 60));
        // Each kept base is the last one within an interval of its predecessor, so they are slightly closer than that.
        assert_eq!(bases.len() as u64, DELETIONS_PER_PERIOD + 1);
    }

    #[test]
    fn test_age_of_a_base_of_an_earlier_release_starts_at_zero() {
        let content = r#"{"bases":[{"first_manifest_number":2,"first_unix_seconds":9}]}"#;
        let mut backup: Backup = serde_json::from_str(content).unwrap();
        for expected_age_ms in [0, 5_000] {
            backup.advance_base_ages(Duration::from_secs(5));
            assert_eq!(backup.bases[0].age_ms, Some(expected_age_ms));
        }
    }
}
