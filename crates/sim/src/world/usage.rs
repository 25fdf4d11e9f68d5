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
    received_bytes: u32,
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
        let sizes = inputs.iter().map(|input| if let Input::Frame(_, bytes) = input { bytes.len() } else { 0 });
        let received_bytes = sizes.clone().sum::<usize>() as u32;
        let charged_bytes = sizes.map(|size_bytes| size_bytes.min(MAX_CHARGED_BYTES)).sum::<usize>() as u32;
        self.turn =
            Some(Turn { started_at: Instant::now(), received_bytes, charged_bytes, received_count, request_count });
    }

    /// Returns the modelled duration of the turn.
    pub(super) fn finish_turn(
        &mut self,
        now: Duration,
        output: &Output,
        hardware: &Hardware,
        slowdown: u32,
    ) -> Duration {
        let Turn { started_at, received_bytes, charged_bytes, received_count, request_count } =
            self.turn.take().expect("the turn has begun");
        let host_time = started_at.elapsed();
        self.host_time += host_time;
        self.max_host_turn_time = self.max_host_turn_time.max(host_time);
        self.frame_count += u64::from(received_count) + output.frames.len() as u64;
        let sent_bytes = output.frames.iter().map(|(_, frame)| frame.len() as u32).sum::<u32>();
        self.sent_bytes += u64::from(sent_bytes);
        let frame_time = hardware.frame_cost * (received_count + output.frames.len() as u32);
        let byte_time =
            hardware.byte_cost * charged_bytes + hardware.transfer_byte_cost * (received_bytes + sent_bytes);
        let duration = (frame_time + byte_time + hardware.request_cost * request_count) * slowdown;
        self.busy_time += duration;
        self.busy_until = now + duration;
        duration
    }
}
