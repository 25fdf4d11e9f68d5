//! Refuses requests while the backend is overloaded, before anything but their head is parsed.
//!
//! Invariant: a prompt refusal allocates nothing, and costs one read and one write. That is still a quarter of a
//! request, so at four times its capacity a thread would do nothing else. Refusals that keep outnumbering admissions
//! are therefore delayed: a client sends nothing on a connection that waits for a response (journal/230-overload.md).

use crate::connection::UNCOUNTED_BUFFER_BYTES;
use crate::error::{ApiError, ErrorKind};
use crate::message::{Request, ResponseBuffer};
use crate::{Backend, Operation, Server};
use std::cell::Cell;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

pub(crate) const OVERLOAD_MESSAGE: &str = "the node is overloaded";
/// Delays start after more than four refusals for three admissions. A backlog whose refused calls are admitted at their
/// retry, as after a failover, stays below that.
const REFUSAL_WEIGHT: u64 = 3;
const ADMISSION_WEIGHT: u64 = 4;
/// That ratio must last for this long.
const EXCESS_DURATION: Duration = Duration::from_secs(1);
/// A delay is random up to this, so that connections do not return all at once. It is below the request deadline,
/// for which clients wait anyway.
const MAX_DELAY: Duration = Duration::from_secs(4);
/// All delays end once no request has been refused for this long.
const RECOVERY_DURATION: Duration = Duration::from_millis(300);

/// What the refusals of one thread share.
pub(crate) struct RefusalState {
    /// For any other request, and for a retried mutation.
    errors: [ApiError; 2],
    /// It stays in the CPU's cache, unlike the buffers of thousands of connections.
    response: Cell<ResponseBuffer>,
    /// The weight of the refusals minus that of the admissions since `excess_started_at`, when it was last zero.
    excess_weight: Cell<u64>,
    excess_started_at: Cell<Instant>,
    latest_refusal_at: Cell<Instant>,
    is_delaying: Cell<bool>,
    /// Ends all delays.
    pub release: Notify,
}

impl RefusalState {
    pub fn new() -> Self {
        let error = ApiError::new(ErrorKind::NotSubmitted, OVERLOAD_MESSAGE);
        Self {
            errors: [false, true].map(|is_retried_mutation| error.clone().account_for_retry(is_retried_mutation)),
            response: Cell::default(),
            excess_weight: Cell::new(0),
            excess_started_at: Cell::new(Instant::now()),
            latest_refusal_at: Cell::new(Instant::now()),
            is_delaying: Cell::new(false),
            release: Notify::new(),
        }
    }

    /// Returns whether a refusal at `now` is to be delayed.
    fn count_refusal(&self, now: Instant) -> bool {
        if now >= self.latest_refusal_at.replace(now) + RECOVERY_DURATION {
            self.excess_weight.set(0);
            self.is_delaying.set(false);
        }
        if self.excess_weight.replace(self.excess_weight.get() + REFUSAL_WEIGHT) == 0 {
            self.excess_started_at.set(now);
        }
        self.is_delaying.update(|is_delaying| is_delaying || now >= self.excess_started_at.get() + EXCESS_DURATION);
        self.is_delaying.get()
    }
}

/// A request that will not be executed.
pub(crate) struct Refusal<'a> {
    operation: Operation,
    error: &'a ApiError,
    received_at: Instant,
    is_delayed: bool,
}

impl<B: Backend> Server<B> {
    /// Returns the refusal of `request` if it is a DynamoDB operation and the backend is overloaded.
    pub(crate) fn find_refusal(&self, request: &Request<'_>, received_at: Instant) -> Option<Refusal<'_>> {
        let try_number = request.get_try_number();
        if !request.is_operation() || !self.backend.is_overloaded(try_number) {
            self.refusals.excess_weight.update(|weight| weight.saturating_sub(ADMISSION_WEIGHT));
            return None;
        }
        let operation = Operation::from_target(request.target).ok()?;
        let error = &self.refusals.errors[usize::from(try_number > 1 && operation.is_mutation())];
        // A large request would hold its share of the memory limit during the delay.
        let may_delay = self.config.delays_refusals && request.size_bytes <= UNCOUNTED_BUFFER_BYTES;
        Some(Refusal {
            operation,
            error,
            received_at,
            is_delayed: self.refusals.count_refusal(received_at) && may_delay,
        })
    }

    /// Passes the response for `refusal` to `write_response`, whose output it returns.
    pub(crate) async fn send_refusal<T>(
        &self,
        refusal: Refusal<'_>,
        write_response: impl AsyncFnOnce(&mut ResponseBuffer) -> T,
    ) -> T {
        let Refusal { operation, error, received_at, is_delayed } = refusal;
        if is_delayed && !self.is_shutting_down() {
            // Boxed, because the size of this future is part of every connection.
            Box::pin(self.delay_refusal()).await;
        }
        self.backend.record_request(operation, Some(error.kind.get_name()), received_at.elapsed());
        let mut response = self.refusals.response.take();
        self.write_error(error, &mut response);
        let output = write_response(&mut response).await;
        self.refusals.response.set(response);
        output
    }

    /// The first delay that expires after the overload ends the others, so admitted requests need not check for them.
    async fn delay_refusal(&self) {
        let RefusalState { latest_refusal_at, release, .. } = &self.refusals;
        // Long delays save the most work, and the few short ones keep requests arriving, by which the end is detected.
        let uniform_fraction = f64::from(self.generate_unique_id() as u32) / f64::from(u32::MAX);
        let delay = MAX_DELAY.mul_f64(1.0 - uniform_fraction.powi(4));
        let has_expired = timeout(delay, release.notified()).await.is_err();
        if has_expired && latest_refusal_at.get().elapsed() >= RECOVERY_DURATION {
            release.notify_waiters();
        }
    }
}
