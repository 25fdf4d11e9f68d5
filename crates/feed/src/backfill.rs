//! Fills the indexes that were added to tables with items. The items stay at their owners, which queue their entries.
//!
//! Invariant: a backfill ends only after the entries of all its pages are applied. Any saved progress is valid, because
//! a queued record is durable, so several nodes can run one backfill at once.

use crate::client::call_group;
use crate::host::{FeedHost, IDLE_INTERVAL};
use crate::reads::IndexAddress;
use crate::tasks::{POLL_INTERVAL, run_feed_tasks};
use coppicedb_model::KeyRange;
use coppicedb_protocol::{CatalogRequest, ClientRequest, FeedRecord, FeedRequest, FeedResponse};
use futures_util::future::{join, join_all, select};
use std::cell::{Cell, RefCell};
use std::{pin::pin, time::Duration};

const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// The first page waits for at most 15 s until the index is spread.
const MAX_SPREAD_POLL_COUNT: u32 = 300;

/// Runs every unfinished backfill while `is_coordinator` holds.
pub(crate) async fn run_backfills(host: &impl FeedHost, is_coordinator: &Cell<bool>) {
    let is_due = |feed: &FeedRecord| !feed.unfilled_ranges.is_empty() && feed.start.sequence.is_some();
    run_feed_tasks(host, is_coordinator, is_due, async |feed| {
        let address = IndexAddress { feed_id: feed.id, root_group_id: feed.source_group_id };
        let ranges = feed.unfilled_ranges.iter().cloned().map(RefCell::new).collect();
        Backfill { host, address, ranges }.fill_index().await;
    })
    .await;
}

struct Backfill<'a, H> {
    host: &'a H,
    address: IndexAddress,
    /// The keys whose entries are not queued yet.
    ranges: Vec<RefCell<KeyRange>>,
}

impl<H: FeedHost> Backfill<'_, H> {
    /// Never returns, because it repeats its last request until the node's map shows the result.
    async fn fill_index(&self) {
        // An empty range migrates at once, and one that receives a backfill hardly at all.
        let is_spreading =
            || self.host.get_map().tables.get(&self.address.feed_id).is_some_and(|table| table.is_spreading());
        for _ in (0..MAX_SPREAD_POLL_COUNT).take_while(|_| is_spreading()) {
            self.host.sleep_for(POLL_INTERVAL).await;
        }
        let save_progress = async {
            loop {
                self.host.sleep_for(SAVE_INTERVAL).await;
                if let Some(unfilled_ranges) = Some(self.list_unfilled_ranges()).filter(|ranges| !ranges.is_empty()) {
                    self.save_ranges(unfilled_ranges).await;
                }
            }
        };
        select(join_all(self.ranges.iter().map(|range| self.fill_range(range))), pin!(save_progress)).await;
        while self.address.wait_for_backlog(self.host).await.is_err() {
            self.host.sleep_for(POLL_INTERVAL).await;
        }
        loop {
            self.save_ranges(Vec::new()).await;
            self.host.sleep_for(IDLE_INTERVAL).await;
        }
    }

    fn list_unfilled_ranges(&self) -> Vec<KeyRange> {
        self.ranges.iter().map(|range| range.borrow().clone()).filter(|range| !range.is_empty()).collect()
    }

    /// A later call makes up for a failure.
    async fn save_ranges(&self, unfilled_ranges: Vec<KeyRange>) {
        let request = CatalogRequest::SaveBackfill { feed_id: self.address.feed_id, unfilled_ranges };
        let _ = self.host.execute_request(ClientRequest::Catalog(request)).await;
    }

    /// Returns the bytes per second of one range. Each process reads as much as one migration copies.
    fn compute_range_rate(&self) -> f64 {
        let map = self.host.get_map();
        let process_count =
            map.nodes.values().filter(|node| node.can_receive_replicas() && node.shard_index == 0).count();
        let range_count = self.ranges.iter().filter(|range| !range.borrow().is_empty()).count();
        map.settings.migration_rate as f64 * (process_count.max(1) as f64 / range_count.max(1) as f64).min(1.0)
    }

    /// The pause for a page runs beside the next request, so that the time of a request does not lower the rate.
    async fn fill_range(&self, range: &RefCell<KeyRange>) {
        let mut pause = Duration::ZERO;
        while !range.borrow().is_empty() {
            let request = FeedRequest::Backfill { feed_id: self.address.feed_id, range: range.borrow().clone() };
            let (result, ()) = join(call_group(self.host, None, request), self.host.sleep_for(pause)).await;
            pause = match result {
                Ok(FeedResponse::Backfilled { next_key, size_bytes }) => {
                    range.borrow_mut().start = next_key;
                    Duration::from_secs_f64(size_bytes as f64 / self.compute_range_rate())
                }
                _ => {
                    self.host.sleep_for(POLL_INTERVAL).await;
                    Duration::ZERO
                }
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FeedClient;
    use coppicedb_model::TableId;
    use coppicedb_protocol::{
        ClientResponse, ClientResult, ClusterMap, GroupId, GroupRequest, GroupResponse, JobRequest, JobResponse,
        NodeId, Timestamp, Watermarks,
    };
    use futures_util::{FutureExt, future::pending};
    use std::sync::Arc;

    /// Answers at once, except that the first wait times out and that saving never ends.
    #[derive(Default)]
    struct RecordingHost {
        steps: RefCell<Vec<&'static str>>,
        /// The first request gets no answer.
        is_first_owner_slow: bool,
    }

    impl FeedClient for RecordingHost {
        async fn execute_request(&self, request: ClientRequest) -> ClientResult {
            let ClientRequest::Job(job) = request else {
                self.steps.borrow_mut().push("save");
                return pending().await;
            };
            let JobRequest::Call { request: GroupRequest::Feed(request), .. } = *job else { unreachable!() };
            let (step, response) = match *request {
                FeedRequest::Backfill { range, .. } => {
                    ("page", FeedResponse::Backfilled { next_key: range.end, size_bytes: 1 })
                }
                FeedRequest::AwaitVisibility { ticket, .. } => {
                    let watermarks = Watermarks { visible: ticket.unwrap_or_default(), ..Watermarks::default() };
                    ("wait", FeedResponse::Visibility { ticket: Timestamp(1), watermarks })
                }
                request => panic!("request={request:?}"),
            };
            self.steps.borrow_mut().push(step);
            if self.is_first_owner_slow && self.steps.borrow().len() == 1 {
                return pending().await;
            }
            Ok(ClientResponse::Job(JobResponse::Call(Ok(GroupResponse::Feed(Box::new(response))))))
        }
    }

    impl FeedHost for RecordingHost {
        fn get_node_id(&self) -> NodeId {
            NodeId(1)
        }

        fn get_map(&self) -> Arc<ClusterMap> {
            Arc::default()
        }

        async fn sleep_for(&self, _: Duration) {}
    }

    #[test]
    fn test_backfill_ends_only_after_its_entries_are_visible() {
        let address = IndexAddress { feed_id: TableId(2), root_group_id: GroupId(1) };
        let host = &RecordingHost::default();
        let backfill = Backfill { host, address, ranges: vec![RefCell::new(TableId(1).get_range())] };
        assert_eq!(backfill.fill_index().now_or_never(), None);
        assert_eq!(*host.steps.borrow(), ["page", "wait", "wait", "save"]);
    }

    /// A range has one page in flight, and is never divided among the groups that own it.
    #[test]
    #[should_panic(expected = "known issue 667")]
    fn test_slow_owner_of_one_page_does_not_stop_the_rest_of_its_range() {
        let address = IndexAddress { feed_id: TableId(2), root_group_id: GroupId(1) };
        let host = &RecordingHost { is_first_owner_slow: true, ..RecordingHost::default() };
        let backfill = Backfill { host, address, ranges: vec![RefCell::new(TableId(1).get_range())] };
        assert_eq!(backfill.fill_index().now_or_never(), None);
        let page_count = host.steps.borrow().iter().filter(|&&step| step == "page").count();
        assert_ne!(page_count, 0);
        assert!(page_count > 1, "known issue 667: page_count={page_count}");
    }
}
