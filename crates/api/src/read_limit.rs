//! Bounds the memory of multi-item reads before their size is known.
//!
//! A read reserves the largest result that it could have, and waits in arrival order for that much capacity. Its
//! response is counted from when it is encoded. A read that is slow gives its reservation back, so that an unavailable
//! group does not block the reads of the others.

use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::{Backend, Server};
use coppicedb_model::MAX_ITEM_BYTES;
use std::{pin::pin, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(500);
/// The reservations share this fraction of [`crate::ServerConfig::max_buffered_bytes`]. A result exists in several
/// copies on its way from the leader.
const CAPACITY_DIVISOR: usize = 4;

impl<B: Backend> Server<B> {
    /// Runs `read`, whose result has at most `item_count` items and about `max_size_bytes`, and returns when the caller
    /// may encode that result. `measure_result` returns its actual size.
    pub(crate) async fn run_large_read<T>(
        &self,
        item_count: usize,
        max_size_bytes: usize,
        read: impl Future<Output = T>,
        measure_result: impl FnOnce(&T) -> usize,
    ) -> ApiResult<T> {
        let capacity_bytes = (self.config.max_buffered_bytes / CAPACITY_DIVISOR).min(u32::MAX as usize);
        let size_bytes = item_count.saturating_mul(MAX_ITEM_BYTES).min(max_size_bytes).min(capacity_bytes) as u32;
        let semaphore = self.config.read_capacity.get_or_init(|| Semaphore::new(capacity_bytes));
        let reservation = timeout(WAIT_TIMEOUT, semaphore.acquire_many(size_bytes)).await;
        // Responses can have accumulated during the wait.
        if reservation.is_err() || self.is_buffer_limit_exceeded(1) {
            let message = format!("the node is overloaded: multi-item reads exceed limit_bytes={capacity_bytes}");
            return Err(ApiError::new(ErrorKind::NotSubmitted, message));
        }
        let mut read = pin!(read);
        let result = match timeout(RESERVATION_TIMEOUT, &mut read).await {
            Ok(result) => result,
            Err(_) => {
                drop(reservation);
                read.await
            }
        };
        self.wait_for_large_step(measure_result(&result)).await;
        Ok(result)
    }
}
