//! Outputs of one leadership that wait for their barriers.
//!
//! Each queue is ordered so that its barriers pass from the front. The cost of a turn is therefore proportional to the
//! outputs that leave, and not to those that wait.

use coppicedb_protocol::LogIndex;
use coppicedb_replica::BarrierToken;
use std::collections::VecDeque;
use std::ops::Range;

/// What an output waits for. Each kind has its own queue, so that it is not delayed by the others.
#[derive(Clone, Copy)]
pub(crate) enum WaitKind {
    /// A confirmation of the leadership alone.
    Confirmation,
    /// The commit of an entry.
    Commit,
    /// The commit of an entry that a read has seen, and usually a confirmation after it.
    ReadDependency,
}

pub(crate) struct BarrierQueues<T> {
    queues: [VecDeque<(LogIndex, BarrierToken, T)>; 3],
}

impl<T> BarrierQueues<T> {
    pub fn new() -> Self {
        Self { queues: Default::default() }
    }

    pub fn push_output(&mut self, kind: WaitKind, index: LogIndex, token: BarrierToken, output: T) {
        let index = if matches!(kind, WaitKind::Confirmation) { 0 } else { index };
        let queue = &mut self.queues[kind as usize];
        if queue.back().is_none_or(|last| last.0 <= index) {
            queue.push_back((index, token, output));
        } else {
            queue.insert(queue.partition_point(|entry| entry.0 <= index), (index, token, output));
        }
    }

    pub fn pop_passed_output(&mut self, is_passed: impl Fn(BarrierToken) -> bool) -> Option<T> {
        self.queues.iter_mut().find_map(|queue| queue.pop_front_if(|entry| is_passed(entry.1))).map(|entry| entry.2)
    }

    /// Returns the outputs of [`WaitKind::Commit`] whose entries are in `indexes`.
    pub fn iterate_commits(
        &mut self,
        indexes: Range<LogIndex>,
    ) -> impl Iterator<Item = &mut (LogIndex, BarrierToken, T)> {
        let queue = &mut self.queues[WaitKind::Commit as usize];
        let position = queue.partition_point(|entry| entry.0 < indexes.start);
        queue.range_mut(position..).take_while(move |entry| entry.0 < indexes.end)
    }

    pub fn into_outputs(self) -> impl Iterator<Item = (BarrierToken, T)> {
        self.queues.into_iter().flatten().map(|(_, token, output)| (token, output))
    }
}
