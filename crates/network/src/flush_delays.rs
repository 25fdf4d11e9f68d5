//! The delays of the frames for peers that have reported themselves as saturated; see [`crate::batching`].

use coppicedb_protocol::{MonotonicTime, NodeId};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A saturated peer reports its queueing delay in each of its own frames, but can take seconds for one turn.
const FLUSH_DELAY_LIFETIME: Duration = Duration::from_secs(10);
/// A flush delay ends this long after a frame without such a report.
const SHORT_FLUSH_DELAY_LIFETIME: Duration = Duration::from_millis(250);

/// For each saturated peer, how long its frames are delayed, and until when that applies.
#[derive(Default)]
pub(crate) struct FlushDelays(FxHashMap<NodeId, (Duration, MonotonicTime)>);

impl FlushDelays {
    /// Returns how long a frame for `node_id` waits for more messages, because that node is saturated.
    pub fn get_delay(&self, node_id: NodeId, now: MonotonicTime) -> Duration {
        self.0.get(&node_id).filter(|(_, end)| now < *end).map_or(Duration::ZERO, |(flush_delay, _)| *flush_delay)
    }

    /// Precedes the messages of each direct frame, of which the last may renew the flush delay.
    pub fn shorten_delay(&mut self, node_id: NodeId, now: MonotonicTime) {
        if let Some((_, end)) = self.0.get_mut(&node_id) {
            *end = (*end).min(now + SHORT_FLUSH_DELAY_LIFETIME);
        }
    }

    pub fn set_delay(&mut self, node_id: NodeId, flush_delay: Duration, now: MonotonicTime) {
        self.0.insert(node_id, (flush_delay, now + FLUSH_DELAY_LIFETIME));
    }
}
