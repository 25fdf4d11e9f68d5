//! The receiver-driven alternative to the windows that gateways size themselves.
//!
//! A node sizes one pool of credits against the target delay, and divides it equally among its recent senders.

use coppicedb_protocol::{GroupId, MonotonicTime, NodeId};
use coppicedb_router::FlowConfig;
use rustc_hash::FxHashMap;
use std::time::Duration;

const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A sender keeps its share for the longest pause of a window.
const SENDER_LIFETIME: Duration = Duration::from_secs(1);
const MAX_POOL_SIZE: f64 = 4_096.0;

pub(crate) struct CreditPool {
    config: FlowConfig,
    size: f64,
    last_reply_times: FxHashMap<(NodeId, GroupId), MonotonicTime>,
    next_adjustment_at: MonotonicTime,
}

impl CreditPool {
    pub fn new(config: FlowConfig) -> Self {
        let size = config.initial_credit_count.into();
        Self { config, size, last_reply_times: FxHashMap::default(), next_adjustment_at: MonotonicTime::default() }
    }

    /// Returns the window of `sender`, which is a gateway and a group.
    pub fn grant_credits(&mut self, sender: (NodeId, GroupId), queueing_delay: Duration, now: MonotonicTime) -> f32 {
        if now >= self.next_adjustment_at {
            self.next_adjustment_at = now + ADJUSTMENT_INTERVAL + queueing_delay;
            let load = queueing_delay.div_duration_f64(self.config.target_delay);
            let factor = if load > 1.0 { 1.0 / load } else { 2.0 - load };
            self.size = (self.size * factor).clamp(self.config.min_credit_count.into(), MAX_POOL_SIZE);
            self.last_reply_times.retain(|_, time| now - *time < SENDER_LIFETIME);
        }
        self.last_reply_times.insert(sender, now);
        (self.size / self.last_reply_times.len() as f64) as f32
    }
}
