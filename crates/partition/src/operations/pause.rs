//! A short pause of a group's writes. While all groups are paused, a backup takes a timestamp that separates the writes
//! in real time.
//!
//! Invariant: a pause is confirmed only if its leader has issued no timestamp to a write or a prepare since its start.
//! No sender can make it last beyond `MAX_WRITE_PAUSE`, start more than one in `MIN_PAUSE_INTERVAL`, or pause a leader
//! for over 0.8% of any 60 s.

use crate::queue::Queues;
use coppicedb_protocol::{ArchiveResponse, LeaderContext, MAX_WRITE_PAUSE, MonotonicTime, RequestId};
use std::time::Duration;

const MIN_PAUSE_INTERVAL: Duration = Duration::from_millis(500);
/// The budget is a token bucket, which regains the duration of a pause in this multiple of it: 360 ms in 60 s.
const REFILL_FACTOR: u32 = 167;
/// An empty bucket is full after this time, so it holds 66 ms. With the refill and one overdraft of [`MAX_WRITE_PAUSE`],
/// that is below 480 ms in 60 s.
const REFILL_PERIOD: Duration = Duration::from_secs(11);

#[derive(Default)]
pub(crate) struct WritePause {
    /// The id and the start of the current pause.
    current: Option<(u64, MonotonicTime)>,
    next_start: MonotonicTime,
    /// When the budget is full again.
    refilled_at: MonotonicTime,
    pub request_ids: Vec<RequestId>,
}

impl WritePause {
    pub fn get_timeout(&self) -> Option<MonotonicTime> {
        self.current.map(|(_, started_at)| started_at + MAX_WRITE_PAUSE)
    }

    pub fn has_budget(&self, now: MonotonicTime) -> bool {
        self.refilled_at <= now + REFILL_PERIOD
    }

    /// Ends the current pause, and subtracts its duration from the budget.
    fn charge_pause(&mut self, now: MonotonicTime) {
        if let Some((_, started_at)) = self.current.take() {
            // A stalled process delays its writes with or without a pause.
            self.refilled_at = self.refilled_at.max(now) + (now - started_at).min(MAX_WRITE_PAUSE) * REFILL_FACTOR;
        }
    }

    pub(super) fn has_id(&self, pause_id: u64) -> bool {
        self.current.is_some_and(|(id, _)| id == pause_id)
    }

    pub(super) fn pause_writes(&mut self, context: &mut LeaderContext<'_>, pause_id: u64) -> ArchiveResponse {
        if context.now >= self.next_start && self.has_budget(context.now) {
            self.current = Some((pause_id, context.now));
            self.next_start = context.now + MIN_PAUSE_INTERVAL;
        }
        match self.has_id(pause_id) {
            true => ArchiveResponse::Paused(context.clock.get_latest()),
            false => ArchiveResponse::Outdated,
        }
    }

    pub(crate) fn expire_pause(&mut self, queues: &mut Queues, now: MonotonicTime) {
        if self.get_timeout().is_some_and(|timeout| now >= timeout) {
            self.end_pause(queues, now);
        }
    }

    pub(super) fn end_pause(&mut self, queues: &mut Queues, now: MonotonicTime) {
        self.charge_pause(now);
        queues.deferred_writes.extend(self.request_ids.drain(..));
    }
}
