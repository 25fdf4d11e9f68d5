//! Has other threads read what a lookup of records will need, while the store's reads wait for the disk.

use super::record::{Record, RecordId, encode_sequence};
use super::{RecordBatch, RetainedRecords, RetentionLog};
use crate::layout::RETENTION_INDEX;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{GroupRequest, GroupStore, Prepare, RequestId, ScanRequest};
use std::cell::LazyCell;
use std::collections::BTreeSet;

/// Bounds the prefetch for one import. It covers a chunk whose range has a hundredth of the log's records.
const MAX_PREFETCH_BYTES: u32 = 8 << 20;

/// Returns whether `request_id` will be resumed. `list_keys` runs only if the store prefetches at present.
fn prefetch_pages(
    store: &mut dyn GroupStore,
    list_keys: impl FnOnce() -> BTreeSet<Key>,
    request_id: RequestId,
) -> bool {
    let keys = LazyCell::new(list_keys);
    store.prefetch_values(RETENTION_INDEX, &mut std::iter::once(&keys).flat_map(|keys| keys.iter()), request_id)
}

impl RetentionLog {
    fn iterate_page_keys(&self, id: RecordId) -> impl Iterator<Item = Key> {
        self.index.iterate_page_keys(id.compute_hash())
    }

    /// The first prefetch for [`Self::import_records`]. Returns whether `request_id` will be resumed.
    fn prefetch_import_pages(&self, store: &mut dyn GroupStore, records: &[Record], request_id: RequestId) -> bool {
        prefetch_pages(
            store,
            || records.iter().flat_map(|(header, _)| self.iterate_page_keys(header.id)).collect(),
            request_id,
        )
    }

    /// The second prefetch for [`Self::import_records`], of the copies that the log already has.
    fn prefetch_import_copies(&self, store: &mut dyn GroupStore, records: &[Record], request_id: RequestId) -> bool {
        let mut find_sequence =
            |record: Option<&Record>| self.index.find_sequence(store, record?.0.id.compute_hash(), u64::MAX);
        // Both logs have the records in the same order.
        let Some(first_sequence) = find_sequence(records.first()) else { return false };
        let end_sequence = find_sequence(records.last())
            .map_or(self.index.get_end_sequence(), |sequence| sequence.max(first_sequence) + 1);
        let request = ScanRequest {
            range: KeyRange { start: encode_sequence(first_sequence), end: encode_sequence(end_sequence) },
            direction: Direction::Forward,
            max_item_count: u32::MAX,
            max_size_bytes: MAX_PREFETCH_BYTES,
        };
        store.prefetch_range(self.column, &request, <[u8]>::len, request_id)
    }
}

impl RetainedRecords {
    /// Runs the prefetches for an import of `batch` that follow the first `prefetch_count`, and counts them. Returns
    /// true at the first that will resume `request_id`.
    pub(crate) fn prefetch_batch(
        &self,
        store: &mut dyn GroupStore,
        batch: &RecordBatch,
        prefetch_count: &mut usize,
        request_id: RequestId,
    ) -> bool {
        let imports = [(&self.retries, &batch.retries), (&self.tokens, &batch.tokens), (&self.replays, &batch.replays)];
        let prefetches = [RetentionLog::prefetch_import_pages, RetentionLog::prefetch_import_copies];
        while let Some(prefetch) = prefetches.get(*prefetch_count / imports.len()) {
            let (log, records) = imports[*prefetch_count % imports.len()];
            *prefetch_count += 1;
            if prefetch(log, store, records, request_id) {
                return true;
            }
        }
        false
    }

    fn iterate_replay_pages(&self, ids: impl IntoIterator<Item = RecordId>) -> impl Iterator<Item = Key> {
        ids.into_iter().flat_map(|id| self.replays.iterate_page_keys(id))
    }

    /// Returns whether `request` waits for pages of the record indexes to be read from the disk.
    pub(crate) fn prefetch_record_pages(
        &self,
        store: &mut dyn GroupStore,
        request: &GroupRequest,
        request_id: RequestId,
    ) -> bool {
        match request {
            GroupRequest::Write { call, .. } => {
                let id = RecordId::from_write_call(call.id);
                let list_keys = || {
                    self.retries
                        .iterate_page_keys(id)
                        .chain(self.iterate_replay_pages(call.replay_window.map(|_| id)))
                        .collect()
                };
                prefetch_pages(store, list_keys, request_id)
            }
            GroupRequest::Prepare(Prepare { ledger_key, ledger_write: Some(write), .. }) => {
                let list_keys = || {
                    let try_pages = self.retries.iterate_page_keys(RecordId::from_transaction_call(write.call.id));
                    let token_pages = self.tokens.iterate_page_keys(RecordId::from_ledger_key(ledger_key));
                    let fence_pages = self.retries.iterate_page_keys(RecordId::from_token_fence(ledger_key));
                    let replay_ids = write.call.replay_window.into_iter().flat_map(|window| {
                        [
                            RecordId::from_signed_transaction(ledger_key, window.date),
                            RecordId::from_requested_token(ledger_key),
                            RecordId::from_committed_token(ledger_key),
                        ]
                    });
                    try_pages
                        .chain(token_pages)
                        .chain(fence_pages)
                        .chain(self.iterate_replay_pages(replay_ids))
                        .collect()
                };
                prefetch_pages(store, list_keys, request_id)
            }
            _ => false,
        }
    }
}
