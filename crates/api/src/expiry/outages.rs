//! Keeps a group that does not answer from stopping the scan of other keys.
//!
//! A page can span several groups, and its error does not name one. A failed page is therefore repeated for its first
//! group alone. A group that fails such a page is skipped until it answers a probe, which takes none of the scan's time.

use crate::Backend;
use crate::error::ApiResult;
use crate::operations::{MAX_PAGE_BYTES, read_page};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{ClientRequest, GroupId, Page, REQUEST_TIMEOUT, ScanRequest};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// The time from a group's failure to its next probe.
const PROBE_DELAY: Duration = Duration::from_secs(30);
/// Pages stay limited to one group for this long after a failure, since the group that failed need not be the first.
const LIMIT_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Outage {
    group_id: GroupId,
    /// The keys of the page that failed.
    range: KeyRange,
    failed_at: Instant,
}

#[derive(Default)]
pub(super) struct GroupOutages {
    /// When a page of several groups last failed.
    last_failed_at: Cell<Option<Instant>>,
    /// The skipped groups, in the order of their last failures.
    outages: RefCell<VecDeque<Outage>>,
}

async fn read_range(
    backend: &impl Backend,
    range: KeyRange,
    direction: Direction,
    max_item_count: u32,
) -> ApiResult<Page> {
    let request = ScanRequest { range, direction, max_item_count, max_size_bytes: MAX_PAGE_BYTES };
    read_page(backend, ClientRequest::Scan, request, 1, Instant::now() + REQUEST_TIMEOUT).await
}

impl GroupOutages {
    /// Reads the first page in `direction` of `range`, or of a prefix of it. The key is the end of that prefix.
    pub async fn read_available_page(
        &self,
        backend: &impl Backend,
        range: KeyRange,
        direction: Direction,
        max_item_count: u32,
    ) -> ApiResult<(Page, Option<Key>)> {
        let has_failed = self.last_failed_at.get().is_some_and(|time| time.elapsed() < LIMIT_DURATION);
        if !has_failed && self.outages.borrow().is_empty() {
            match read_range(backend, range.clone(), direction, max_item_count).await {
                Ok(page) => return Ok((page, None)),
                Err(_) => self.last_failed_at.set(Some(Instant::now())),
            }
        }
        let owner = if range.is_empty() { None } else { backend.find_first_owner(&range).await };
        let Some((group_id, owner_end)) = owner else {
            return Ok((read_range(backend, range, direction, max_item_count).await?, None));
        };
        let prefix_end = Some(owner_end.clone()).filter(|end| *end < range.end);
        if self.outages.borrow().iter().any(|outage| outage.group_id == group_id) {
            return Ok((Page::default(), prefix_end));
        }
        let range = KeyRange { end: owner_end, ..range };
        let result = read_range(backend, range.clone(), direction, max_item_count).await;
        if result.is_err() {
            self.record_failure(backend, group_id, range).await;
        }
        Ok((result?, prefix_end))
    }

    /// Probes the skipped groups in turn, indefinitely.
    pub async fn probe_groups(&self, backend: &impl Backend) {
        loop {
            let Some(Outage { group_id, range, failed_at }) = self.outages.borrow().front().cloned() else {
                sleep(PROBE_DELAY).await;
                continue;
            };
            sleep_until(failed_at + PROBE_DELAY).await;
            if read_range(backend, range.clone(), Direction::Forward, 1).await.is_err() {
                self.record_failure(backend, group_id, range).await;
            }
            self.outages.borrow_mut().pop_front();
        }
    }

    /// Skips `group_id`, unless the failed read has learned that another group has a part of `range`, or its table is gone.
    async fn record_failure(&self, backend: &impl Backend, group_id: GroupId, range: KeyRange) {
        if backend.find_first_owner(&range).await.is_some_and(|(id, end)| id == group_id && end == range.end) {
            self.outages.borrow_mut().push_back(Outage { group_id, range, failed_at: Instant::now() });
        }
    }
}
