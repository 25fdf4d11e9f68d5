//! Refuses requests before anything but their head is parsed.
//!
//! Invariant: a refusal allocates nothing, and costs one read and one write. That is still a quarter of a request, so
//! most excess requests wait instead (journal/230-overload.md).

use crate::error::{ApiError, ErrorKind};
use crate::message::{Request, ResponseBuffer};
use crate::{Backend, Operation, Server};
use std::cell::Cell;
use tokio::time::Instant;

pub(crate) const OVERLOAD_MESSAGE: &str = "the node is overloaded";

/// What the refusals of one thread share.
pub(crate) struct RefusalState {
    /// For any other request, and for a retried mutation.
    errors: [ApiError; 2],
    /// It stays in the CPU's cache, unlike the buffers of thousands of connections.
    response: Cell<ResponseBuffer>,
}

impl RefusalState {
    pub fn new() -> Self {
        let error = ApiError::new(ErrorKind::NotSubmitted, OVERLOAD_MESSAGE);
        Self {
            errors: [false, true].map(|is_retried_mutation| error.clone().account_for_retry(is_retried_mutation)),
            response: Cell::default(),
        }
    }
}

impl<B: Backend> Server<B> {
    /// Passes the refusal of `request` to `write_response`, whose output it returns.
    pub(crate) async fn send_refusal<T>(
        &self,
        request: &Request<'_>,
        received_at: Instant,
        write_response: impl AsyncFnOnce(&mut ResponseBuffer) -> T,
    ) -> T {
        let operation = Operation::from_target(request.target).ok();
        let is_retried_mutation = request.is_possible_retry() && operation.is_some_and(Operation::is_mutation);
        let error = &self.refusals.errors[usize::from(is_retried_mutation)];
        if let Some(operation) = operation {
            self.backend.record_request(operation, Some(error.kind.get_name()), received_at.elapsed());
        }
        let mut response = self.refusals.response.take();
        self.write_error(error, &mut response);
        let output = write_response(&mut response).await;
        self.refusals.response.set(response);
        output
    }
}
