//! Whether a worker can be given a job.

use crate::StorageError;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WorkerState {
    pub is_busy: bool,
    /// The last write found no free space.
    pub is_out_of_space: bool,
    /// The retry of a failed job waits for the next tick.
    pub is_paused: bool,
}

impl WorkerState {
    /// Returns the state after a job with `result`.
    pub fn from_result<T>(result: &Result<T, StorageError>) -> Self {
        let is_out_of_space = matches!(result, Err(StorageError::NoSpace(_)));
        Self { is_busy: false, is_out_of_space, is_paused: is_out_of_space }
    }

    pub fn is_available(self) -> bool {
        !self.is_busy && !self.is_paused
    }
}
