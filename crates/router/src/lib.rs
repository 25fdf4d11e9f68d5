//! Route cache, retries, transaction coordinator and recovery. Performs no I/O and reads no clock.
//!
//! The crate has two layers. A *call* delivers one [`coppicedb_protocol::GroupRequest`] to whichever leaders own its
//! keys: it follows redirects, splits the request by group, finds leaders and retries. An *operation* is the state
//! machine of a read transaction, a scan, a write transaction or a recovery, and sees only the final results of calls.

mod addressing;
mod attempt_checks;
mod calls;
mod cancellation;
mod coordinator;
mod deliveries;
mod flow;
mod gossip;
mod interface;
mod leaders;
mod operation;
mod outages;
mod page_round_trips;
mod query_timeouts;
mod read;
mod recovery_queue;
mod resolution;
mod revocation;
mod round_trips;
mod route_cache;
mod router;
mod scan;
mod slow_calls;

pub use deliveries::RESERVATION_FORMAT_VERSION;
pub use interface::*;
pub use route_cache::RouteCache;
pub use router::Router;
pub use slow_calls::SlowCall;
