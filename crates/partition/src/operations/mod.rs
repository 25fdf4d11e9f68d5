//! Requests that address keys. Each is tried on arrival, and again whenever what blocked it has changed.
//!
//! Invariant: a try checks the deadline and the ownership of every key, and then has all of its effects or none. Only a
//! commit and the delivery to a feed, which are idempotent, can stop between two keys.

mod archive;
mod delegation;
mod evaluation;
mod feed;
mod feed_waits;
mod hash_key_order;
mod pause;
mod prepare;
mod read;
mod resolve;
mod scheduler;
mod write;

pub(crate) use scheduler::Scheduler;

use crate::group::{Purpose, read_item};
use crate::retention::RetainedRecords;
use coppicedb_protocol::{
    Barrier, FeedRequest, GroupError, GroupRequest, GroupResponse, GroupStore, Keys, LeaderContext, MonotonicTime,
    RequestId,
};
use delegation::Delegation;
use evaluation::SavedResults;
use feed_waits::FeedWait;
use hash_key_order::HashKeyWait;
use read::ScanProgress;

pub(crate) struct Operation {
    pub(crate) request: GroupRequest,
    pub(crate) deadline: MonotonicTime,
    scan_progress: ScanProgress,
    feed_wait: Option<Box<FeedWait>>,
    hash_key_wait: Option<Box<HashKeyWait>>,
    saved_results: SavedResults,
    has_prefetched_records: bool,
    has_asked_votes: bool,
    /// The only data keys of a prepare's attempt that were not prepared, once its coordinator has named them.
    last_keys: Option<Keys>,
    /// The coordinator of a prepare has sent it while the prepare waited.
    delegation: Option<Box<Delegation>>,
}

impl Operation {
    pub(crate) fn new(
        request: GroupRequest,
        deadline: MonotonicTime,
        now: MonotonicTime,
        arrival_ordinal: u64,
    ) -> Self {
        Self {
            request,
            deadline,
            scan_progress: ScanProgress::new(now, arrival_ordinal),
            feed_wait: None,
            hash_key_wait: None,
            saved_results: SavedResults::new(),
            has_prefetched_records: false,
            has_asked_votes: false,
            last_keys: None,
            delegation: None,
        }
    }

    /// Returns whether the request waits for pages of `records`. It waits at most once, since the cache can drop a
    /// page.
    fn prefetch_records_once(
        &mut self,
        store: &mut dyn GroupStore,
        records: &RetainedRecords,
        request_id: RequestId,
    ) -> bool {
        !std::mem::replace(&mut self.has_prefetched_records, true)
            && records.prefetch_record_pages(store, &self.request, request_id)
    }
}

/// Why a try did not produce a response.
pub(crate) enum BlockReason {
    /// These items have an intent, a read lock or an older waiter.
    Items(Keys),
    /// A key's migration is sealed or its requests are suspended, and its destination is about to take over.
    Migration,
    /// A migration limits the writes to a key, so that its copy converges.
    Throttle,
    /// A scan has read enough for one turn.
    StepLimit,
    /// A scan has passed enough deleted keys for one turn. Its prefetch has ended near the same key.
    WorkLimit,
    /// The request writes, and the open batch has no room.
    FullBatch,
    /// The request is expensive to evaluate, and so were earlier ones of this turn.
    FullTurn,
    /// The request would get a commit timestamp or a vote, and a backup has paused those.
    Pause,
    /// The request waits for a watermark of a feed, or for records to leave its queue.
    Feed,
    /// The request waits for other owners of its hash keys. These calls to them, each with its id, are yet to be sent.
    OtherOwners(Vec<(u64, FeedRequest)>),
    /// The request is refused, and was not executed.
    Refusal(GroupError),
}

type TryResult = Result<(GroupResponse, Barrier), BlockReason>;

/// Returns the barrier of a response that depends on every write so far.
fn get_durable_barrier(context: &LeaderContext<'_>) -> Barrier {
    Barrier::confirm_after(context.store.get_write_index())
}
