//! The background tasks of feeds: the delivery of queued changes, the rounds that compute watermarks, backfills, and
//! the retention and the archive of streams. Also the reads of indexes and streams.
//!
//! Nothing here is durable, and every request is idempotent, so a task can stop at any time or run twice. Everything
//! reaches the cluster and the clock through [`FeedHost`], so the simulator runs this code. See `docs/internals/feeds.md`.

mod archive;
mod backfill;
mod check;
mod client;
mod coordinator;
mod delivery_windows;
mod dispatcher;
#[cfg(test)]
mod dispatcher_tests;
mod host;
#[cfg(test)]
mod isolation_tests;
mod queue_progress;
mod reads;
mod retention;
#[cfg(test)]
mod round_tests;
mod shard_reader;
mod spread_limiter;
mod stream_table;
#[cfg(test)]
mod stream_tests;
mod table_owners;
mod tasks;
#[cfg(test)]
mod virtual_clock;
mod watermarks;

pub use archive::objects::{ObjectClient, format_marker, format_marker_name};
pub use check::{CheckedPage, DifferenceKind, IndexCheck};
pub use client::fetch_watermarks;
pub use host::{FeedClient, FeedConfig, FeedHost};
pub use reads::{IndexAddress, fetch_highest_version};
pub use shard_reader::{PageSource, ShardCursor, ShardPage, ShardReader, ShardStart, StartTime};
pub use stream_table::StreamError;
pub use table_owners::{confirm_table_feeds, fetch_map_version};

/// Runs the tasks of one node, and never returns. While the cluster has no feed, they send no request.
pub async fn run_node(host: &(impl FeedHost + ObjectClient), config: FeedConfig) {
    let is_coordinator = std::cell::Cell::new(false);
    futures_util::future::join5(
        dispatcher::dispatch_queues(host, config),
        coordinator::run_rounds(host, config, &is_coordinator),
        backfill::run_backfills(host, &is_coordinator),
        retention::run_retention(host, config, &is_coordinator),
        archive::run_archive(host, config),
    )
    .await;
}
