//! Asks each group for a timestamp once a second, which relates its hybrid clock to real time.
//!
//! A leader answers after its durable barrier, and a later leader starts above the answer. A write that the group
//! acknowledged before the request was sent thus has no higher timestamp, and one that began after the answer arrived has
//! a higher one. A commit timestamp is the highest vote, so the answers of all groups prove the same for transactions.

use crate::Host;
use crate::archiving::points::bounds::ClockExchange;
use crate::archiving::points::clock::{AgreedClock, compute_delay};
use crate::cluster::fanout::stagger_call;
use crate::cluster::requests::{call_archive, list_data_groups};
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupId, Timestamp};
use futures_util::{StreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::RefCell, ops::RangeInclusive, time::Duration};

/// The requests are sent midway between two restore points.
const REQUEST_OFFSET: Duration = Duration::from_millis(500);
/// A younger answer is from the pause of the same second, which replaces the request.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(750);

/// One reading of the monotonic clock and of the agreed wall clock.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    monotonic_time: Duration,
    unix_time: Duration,
}

impl ClockReading {
    pub fn from_clock(host: &impl Host, clock: &AgreedClock) -> Option<Self> {
        let monotonic_time = host.read_monotonic_clock();
        Some(Self { monotonic_time, unix_time: clock.get_adjustment()?.origin + monotonic_time })
    }

    fn combine_with(self, other: Self, choose_time: fn(Duration, Duration) -> Duration) -> Self {
        Self {
            monotonic_time: choose_time(self.monotonic_time, other.monotonic_time),
            unix_time: choose_time(self.unix_time, other.unix_time),
        }
    }
}

/// The extremes of one answer from each of some groups.
#[derive(Clone, Copy)]
struct AnswerRange {
    sent_at: ClockReading,
    received_at: ClockReading,
    min_timestamp: Timestamp,
    max_timestamp: Timestamp,
}

impl AnswerRange {
    fn merge_with(self, other: Self) -> Self {
        Self {
            sent_at: self.sent_at.combine_with(other.sent_at, Ord::min),
            received_at: self.received_at.combine_with(other.received_at, Ord::max),
            min_timestamp: self.min_timestamp.min(other.min_timestamp),
            max_timestamp: self.max_timestamp.max(other.max_timestamp),
        }
    }
}

/// The latest answers of the groups that the node knew at one moment.
pub(crate) struct GroupAnswers {
    group_ids: Vec<GroupId>,
    range: AnswerRange,
}

impl GroupAnswers {
    /// Returns `None` unless the answers cover `current_group_ids`, which the controller has listed after their arrival.
    ///
    /// `origins` contains the confirmed Unix time of the monotonic clock's zero. If a step or a suspension has changed it since
    /// the readings, the wider interval applies.
    pub fn build_exchange(
        &self,
        current_group_ids: &[GroupId],
        origins: RangeInclusive<Duration>,
    ) -> Option<ClockExchange> {
        let AnswerRange { sent_at, received_at, min_timestamp, max_timestamp } = self.range;
        let sent_time = sent_at.unix_time.min(*origins.start() + sent_at.monotonic_time);
        let received_time = received_at.unix_time.max(*origins.end() + received_at.monotonic_time);
        let covers_all_groups = self.group_ids == current_group_ids;
        covers_all_groups.then(|| ClockExchange {
            sent_ms: sent_time.as_millis() as u64,
            received_ms: received_time.as_nanos().div_ceil(1_000_000) as u64,
            min_timestamp,
            max_timestamp,
        })
    }
}

/// The latest answer of each group.
#[derive(Default)]
pub(crate) struct GroupClocks {
    answers: RefCell<BTreeMap<GroupId, AnswerRange>>,
}

impl GroupClocks {
    fn record_answer(&self, group_id: GroupId, sent_at: ClockReading, timestamp: Timestamp, received_at: ClockReading) {
        let answer = AnswerRange { sent_at, received_at, min_timestamp: timestamp, max_timestamp: timestamp };
        self.answers.borrow_mut().insert(group_id, answer);
    }

    /// Records that all of `group_ids` were paused at `paused_at`, and have resumed above their highest clock `timestamp`.
    pub fn record_pause(&self, group_ids: &[GroupId], paused_at: ClockReading, timestamp: Timestamp) {
        group_ids.iter().for_each(|&group_id| self.record_answer(group_id, paused_at, timestamp, paused_at));
    }

    /// Returns `None` if one of `group_ids` has never answered.
    pub fn collect_answers(&self, group_ids: Vec<GroupId>) -> Option<GroupAnswers> {
        let answers: Option<Vec<_>> = group_ids.iter().map(|id| self.answers.borrow().get(id).copied()).collect();
        Some(GroupAnswers { range: answers?.into_iter().reduce(AnswerRange::merge_with)?, group_ids })
    }

    async fn request_timestamp(&self, host: &impl Host, clock: &AgreedClock, group_id: GroupId) {
        if let Some(sent_at) = ClockReading::from_clock(host, clock)
            && let Ok(Some(ArchiveResponse::Issued(timestamp))) =
                call_archive(host, Some(group_id), ArchiveRequest::IssueTimestamp).await
            && let Some(received_at) = ClockReading::from_clock(host, clock)
        {
            self.record_answer(group_id, sent_at, timestamp, received_at);
        }
    }

    /// Sends the requests in each second in which `is_needed` holds. Each group has at most one in flight.
    pub async fn follow_groups(&self, host: &impl Host, clock: &AgreedClock, is_needed: impl Fn() -> bool) {
        let requested_ids = RefCell::new(BTreeSet::new());
        let wait_for_due_groups = async |()| {
            host.sleep(compute_delay(clock.read_time(host).unwrap_or_default(), REQUEST_OFFSET)).await;
            let now = host.read_monotonic_clock();
            let is_outdated = |answer: &AnswerRange| now >= answer.sent_at.monotonic_time + MIN_REQUEST_INTERVAL;
            let mut group_ids = if is_needed() { list_data_groups(&host.get_map()) } else { Vec::new() };
            group_ids.retain(|id| self.answers.borrow().get(id).is_none_or(is_outdated));
            group_ids.retain(|&id| requested_ids.borrow_mut().insert(id));
            stream::iter(group_ids).enumerate()
        };
        let query_group = async |(index, group_id)| {
            stagger_call(host, index, self.request_timestamp(host, clock, group_id)).await;
            requested_ids.borrow_mut().remove(&group_id);
        };
        stream::repeat(()).then(wait_for_due_groups).flatten().for_each_concurrent(None, query_group).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP_IDS: [GroupId; 3] = [GroupId(1), GroupId(2), GroupId(3)];

    /// Returns the answers of the first two groups, on a clock whose origin is 100 s.
    fn build_clocks() -> GroupClocks {
        let build_reading = |seconds| ClockReading {
            monotonic_time: Duration::from_secs(seconds),
            unix_time: Duration::from_secs(100 + seconds),
        };
        let clocks = GroupClocks::default();
        clocks.record_answer(GROUP_IDS[0], build_reading(1), Timestamp(9), build_reading(2));
        clocks.record_answer(GROUP_IDS[1], build_reading(3), Timestamp(7), build_reading(4));
        clocks
    }

    #[test]
    fn test_answers_that_lack_a_group_prove_nothing() {
        assert!(build_clocks().collect_answers(GROUP_IDS.into()).is_none());
        let answers = build_clocks().collect_answers(GROUP_IDS[..2].into()).unwrap();
        assert_eq!(answers.build_exchange(&GROUP_IDS, Duration::ZERO..=Duration::ZERO), None);
    }

    #[test]
    fn test_step_of_the_wall_clock_only_widens_an_exchange() {
        let answers = build_clocks().collect_answers(GROUP_IDS[..2].into()).unwrap();
        for (origin_seconds, sent_ms, received_ms) in
            [(100, 101_000, 104_000), (130, 101_000, 134_000), (70, 71_000, 104_000)]
        {
            let expected =
                ClockExchange { sent_ms, received_ms, min_timestamp: Timestamp(7), max_timestamp: Timestamp(9) };
            let origin = Duration::from_secs(origin_seconds);
            assert_eq!(answers.build_exchange(&GROUP_IDS[..2], origin..=origin), Some(expected));
        }
    }
}
