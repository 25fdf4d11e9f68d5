//! The background tasks of feeds: the delivery of queued changes, and the rounds that compute watermarks.
//!
//! Nothing here is durable, and every request is idempotent, so a task can stop at any time or run twice. Everything
//! reaches the cluster and the clock through [`FeedHost`], so the simulator runs this code. See `docs/internals/feeds.md`.

mod client;
mod coordinator;
mod dispatcher;
mod host;
mod watermarks;

pub use client::{backfill_page, fetch_watermarks};
pub use host::{FeedConfig, FeedHost};

/// Runs the tasks of one node, and never returns. While the cluster has no feed, they send no request.
pub async fn run_node(host: &impl FeedHost, config: FeedConfig) {
    futures_util::future::join(dispatcher::dispatch_queues(host, config), coordinator::run_rounds(host, config)).await;
}
