//! The CPU time and the traffic of a machine.
//!
//! Invariant: `host_time` is measured on the real clock and only reported, so a run stays a function of its seed.

use std::time::{Duration, Instant};

use coppicedb_node::Output;
use rustc_hash::FxHashSet;

use super::Input;
use crate::profile::Hardware;

/// Totals since the last reset.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// Sent and received.
    pub frame_count: u64,
    pub sent_bytes: u64,
    /// The modelled CPU time.
    pub busy_time: Duration,
    /// The time that the node's code took on the simulator's host, and that of its longest turn.
    pub host_time: Duration,
    pub max_host_turn_time: Duration,
    /// The end of the latest turn, at which its frames leave.
    pub(super) busy_until: Duration,
    turn: Option<Turn>,
}

#[derive(Clone, Copy)]
struct Turn {
    started_at: Instant,
    sender_count: u32,
    request_count: u32,
}

impl Usage {
    /// Returns the totals, and resets them.
    pub fn take_totals(&mut self) -> Self {
        std::mem::replace(self, Self { busy_until: self.busy_until, ..Self::default() })
    }

    pub(super) fn begin_turn(&mut self, inputs: &[Input]) {
        let (mut senders, mut request_count) = (FxHashSet::default(), 0);
        for input in inputs {
            if let Input::Frame(address, _) = input {
                senders.insert(address);
                self.frame_count += 1;
            }
            request_count += u32::from(matches!(input, Input::Request { .. }));
        }
        self.turn = Some(Turn { started_at: Instant::now(), sender_count: senders.len() as u32, request_count });
    }

    /// Returns the modelled duration of the turn.
    pub(super) fn finish_turn(
        &mut self,
        now: Duration,
        output: &Output,
        hardware: &Hardware,
        slowdown: u32,
    ) -> Duration {
        let Turn { started_at, sender_count, request_count } = self.turn.take().expect("the turn has begun");
        let host_time = started_at.elapsed();
        self.host_time += host_time;
        self.max_host_turn_time = self.max_host_turn_time.max(host_time);
        self.frame_count += output.frames.len() as u64;
        self.sent_bytes += output.frames.iter().map(|(_, frame)| frame.len() as u64).sum::<u64>();
        let frame_time = hardware.frame_cost * (sender_count + output.frames.len() as u32);
        let duration = (frame_time + hardware.request_cost * request_count) * slowdown;
        self.busy_time += duration;
        self.busy_until = now + duration;
        duration
    }
}
