//! Suspends the requests for the leaves that an overloaded leader is giving away.
//!
//! Even the least windows of many gateways keep such a leader saturated. Each step of a migration then takes seconds, and
//! ends with as many changes as it has sent. A suspended request keeps its gateway's credit, so the leader has only
//! the copy to do. See `journal/decisions/640-spreading-a-viral-range.md`.

use super::MigrationSource;
use super::Migrations;
use crate::inspection::measure_leaves;
use coppicedb_protocol::{LeaderContext, Limit, MonotonicTime, Overload};
use std::time::Duration;

/// The default rate limit copies the most that a group migrates at once in this time.
const MAX_DURATION: Duration = Duration::from_secs(5);
/// The suspended requests are refused at this interval, before their tries time out. Gateways send them again.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Suspension {
    /// The group's load above which one starts. It is absent unless the controller has asked to move load.
    pub(super) min_load: Option<f64>,
    ends_at: Option<MonotonicTime>,
    next_refusal_at: MonotonicTime,
}

impl Suspension {
    pub(super) fn is_active(&self) -> bool {
        self.ends_at.is_some()
    }
}

/// What a suspension requires of the waiting requests.
pub(crate) enum SuspensionEvent {
    /// The suspension has ended, so all of them are tried again.
    RetryWaiters,
    RefuseWaiters(Overload),
}

impl Migrations {
    pub(crate) fn get_suspension_end(&self) -> Option<MonotonicTime> {
        self.suspension.ends_at
    }

    pub(crate) fn is_suspended(&self, key: &[u8]) -> bool {
        self.suspension.is_active() && self.find_outgoing(key).is_some()
    }
}

impl MigrationSource<'_> {
    /// The measured load falls during a suspension, so the next one starts only after requests have been served.
    pub(crate) fn update_suspension(&mut self, context: &mut LeaderContext<'_>) -> Option<SuspensionEvent> {
        let Migrations { suspension, outgoing, .. } = &mut self.migrations;
        suspension.min_load.take_if(|_| outgoing.is_empty());
        if suspension.ends_at.take_if(|time| *time <= context.now || outgoing.is_empty()).is_some() {
            return Some(SuspensionEvent::RetryWaiters);
        } else if suspension.is_active() {
            if context.now >= suspension.next_refusal_at {
                suspension.next_refusal_at = context.now + REFUSAL_INTERVAL;
                let wait_ms = REFUSAL_INTERVAL.as_millis() as u64;
                let overload = Overload::new(Limit::MigrationWait, Some(self.group_id), wait_ms, wait_ms);
                return Some(SuspensionEvent::RefuseWaiters(overload));
            }
        } else if context.queueing_delay >= self.config.suspension_queueing_delay
            && suspension
                .min_load
                .is_some_and(|min_load| measure_leaves(self.tree, self.migrations).get_load() > min_load)
        {
            self.migrations.suspension.ends_at = Some(context.now + MAX_DURATION);
            self.migrations.suspension.next_refusal_at = context.now + REFUSAL_INTERVAL;
            self.migrations.pacer.is_slowed = false;
            self.migrations.pacer.is_urgent = true;
            context.counters.suspension_count += 1;
        }
        None
    }
}
