//! The CPU time and the traffic of a machine.
//!
//! Invariant: `host_time` is measured on the real clock and only reported, so a run stays a function of its seed.

use std::time::{Duration, Instant};

use coppicedb_node::Output;

use super::Input;
use crate::profile::Hardware;

/// A larger frame holds bulk data, whose bytes cost far less than those of requests.
const MAX_CHARGED_BYTES: usize = 8 << 10;

/// Totals since the last reset.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// Sent and received.
    pub frame_count: u64,
    pub sent_bytes: u64,
    /// Attempts of other machines to connect to this one.
    pub dial_count: u64,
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
    received_count: u32,
    charged_bytes: u32,
    request_count: u32,
}

impl Usage {
    /// Returns the totals, and resets them.
    pub fn take_totals(&mut self) -> Self {
        std::mem::replace(self, Self { busy_until: self.busy_until, ..Self::default() })
    }

    pub(super) fn begin_turn(&mut self, inputs: &[Input]) {
        let received_count = inputs.iter().filter(|input| matches!(input, Input::Frame(..))).count() as u32;
        let request_count = inputs.iter().filter(|input| matches!(input, Input::Request { .. })).count() as u32;
        let get_size =
            |input: &Input| if let Input::Frame(_, bytes) = input { bytes.len().min(MAX_CHARGED_BYTES) } else { 0 };
        let charged_bytes = inputs.iter().map(get_size).sum::<usize>() as u32;
        self.turn = Some(Turn { started_at: Instant::now(), charged_bytes, received_count, request_count });
    }

    /// Returns the modelled duration of the turn.
    pub(super) fn finish_turn(
        &mut self,
        now: Duration,
        output: &Output,
        hardware: &Hardware,
        slowdown: u32,
    ) -> Duration {
        let Turn { started_at, charged_bytes, received_count, request_count } =
            self.turn.take().expect("the turn has begun");
        let host_time = started_at.elapsed();
        self.host_time += host_time;
        self.max_host_turn_time = self.max_host_turn_time.max(host_time);
        self.frame_count += u64::from(received_count) + output.frames.len() as u64;
        self.sent_bytes += output.frames.iter().map(|(_, frame)| frame.len() as u64).sum::<u64>();
        let frame_time = hardware.frame_cost * (received_count + output.frames.len() as u32);
        let duration =
            (frame_time + hardware.byte_cost * charged_bytes + hardware.request_cost * request_count) * slowdown;
        self.busy_time += duration;
        self.busy_until = now + duration;
        duration
    }
}
