//! Checks that log entries and messages stay within the bounds that follow from the run's small limits.

use anyhow::{Result, ensure};

use super::World;

/// The effects of the largest request of any workload, or of one split or merge.
const MAX_CHANGE_BYTES: usize = 12_000;
/// A migration's chunk grows to this multiple of `chunk_size_bytes`.
const MAX_CHUNK_GROWTH: usize = 32;
/// The largest reply to a client's request, apart from the lists below.
const MAX_REPLY_BYTES: usize = 30_000;
/// The largest size limit of a page that a client requests. The page's last item can exceed it.
const MAX_PAGE_LIMIT_BYTES: usize = 200 << 7;
/// What the encoding adds to an item's size by DynamoDB's rule.
const MAX_ITEM_OVERHEAD_BYTES: usize = 32;
/// One leaf or forwarder of an inspection, with two keys of the workloads and its parents.
const MAX_PARTITION_VIEW_BYTES: usize = 200;

impl World {
    /// Fails if a running node has proposed an entry, or sent a message, that exceeds its bound.
    pub fn check_sizes(&self) -> Result<()> {
        let partition = &self.profile.partition;
        let replica = &self.profile.replica;
        // A seal also logs a deletion and a forwarder for each leaf of its handoff.
        let max_seal_bytes = MAX_CHUNK_GROWTH * partition.chunk_size_bytes + 3 * partition.max_handoff_bytes;
        let max_entry_bytes = replica.max_batch_bytes + max_seal_bytes + MAX_CHANGE_BYTES;
        // An effect counts more in memory than in its entry.
        let max_unapplied_bytes = replica.max_uncommitted_bytes + replica.max_batch_bytes + 2 * max_entry_bytes;
        // A small store can end with a sealed record, and its encoding is larger than its keys and values.
        let max_snapshot_bytes = 2 * replica.snapshot_chunk_bytes + max_seal_bytes;
        let max_message_bytes = max_entry_bytes.max(max_snapshot_bytes).max(MAX_REPLY_BYTES);
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        for node in processes.flat_map(|process| process.iterate_nodes()) {
            let metrics = node.get_metrics();
            let entry_bytes = metrics.replica.largest_entry_bytes;
            let message_bytes = metrics.peers.largest_message_bytes;
            ensure!(entry_bytes <= max_entry_bytes, "entry_bytes={entry_bytes} exceeds {max_entry_bytes}");
            let unapplied_bytes = metrics.replica.largest_unapplied_bytes;
            ensure!(
                unapplied_bytes <= max_unapplied_bytes,
                "unapplied_bytes={unapplied_bytes} exceeds {max_unapplied_bytes}"
            );
            ensure!(message_bytes <= max_message_bytes, "message_bytes={message_bytes} exceeds {max_message_bytes}");
            let (inspection_bytes, partition_count) = metrics.peers.largest_inspection;
            ensure!(
                inspection_bytes <= max_message_bytes.max(partition_count * MAX_PARTITION_VIEW_BYTES),
                "inspection_bytes={inspection_bytes} exceeds the bound for partition_count={partition_count}"
            );
            let (page_bytes, item_count) = metrics.peers.largest_page;
            ensure!(
                page_bytes <= MAX_PAGE_LIMIT_BYTES + (item_count + 8) * MAX_ITEM_OVERHEAD_BYTES,
                "page_bytes={page_bytes}, without the last item, exceeds the bound for item_count={item_count}"
            );
        }
        Ok(())
    }
}
