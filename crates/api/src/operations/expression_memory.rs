//! Counts the bound expressions of one request, which can be hundreds of times larger than its body.
//!
//! Invariant: each binder is finished here before the next starts and before the request waits, so a thread has at most
//! one binder's expressions that the memory limit does not count.

use crate::Server;
use crate::connection::Reservation;
use crate::error::{ApiError, ApiResult};
use coppicedb_model::{ExpressionBinder, ExpressionNames, Projection};

/// Twice the size of a transaction's actions.
const MAX_BOUND_BYTES: usize = 8 << 20;

/// It must live as long as the expressions.
pub(super) struct ExpressionMemory<'a> {
    reservation: Reservation<'a>,
    size_bytes: usize,
    limit_bytes: usize,
}

impl<'a> ExpressionMemory<'a> {
    pub fn new<B>(server: &'a Server<B>) -> Self {
        let reservation = Reservation::new(&server.config.buffered_bytes);
        Self { reservation, size_bytes: 0, limit_bytes: server.config.max_buffered_bytes }
    }

    /// Validates the placeholders of `binder`, and counts its expressions.
    pub fn finish_binder(&mut self, binder: &ExpressionBinder<'_>) -> ApiResult {
        binder.finish()?;
        self.size_bytes += binder.get_bound_bytes();
        if self.size_bytes > MAX_BOUND_BYTES {
            return Err(ApiError::from_invalid_input(format!(
                "the expressions of the request exceed limit_bytes={MAX_BOUND_BYTES} with their placeholders replaced"
            )));
        }
        self.reservation.grow_for_input(self.size_bytes, self.limit_bytes)
    }

    /// Binds a projection that is the only expression for its `names`.
    pub fn bind_projection(
        &mut self,
        text: Option<&str>,
        names: Option<&ExpressionNames>,
    ) -> ApiResult<Option<Projection>> {
        if text.is_none() && names.is_none() {
            return Ok(None);
        }
        let mut binder = ExpressionBinder::new(names, None);
        let projection = text.map(|text| binder.bind_projection(text)).transpose()?;
        self.finish_binder(&binder)?;
        Ok(projection)
    }
}
