//! Stores a large item once for all index queues that would each hold a copy of it.
//!
//! Such a queue record has a *reference* as its payload, and a read of the queue projects the shared item again. The
//! *holders* of a shared item are the feeds whose queues still have that record.
//!
//! Invariant: a shared item is stored exactly as long as it has a holder, apart from the holders whose queues were deleted
//! and that the sweep has not reached.

use crate::layout::FEED_QUEUES;
use crate::operations::BlockReason;
use bytes::Bytes;
use coppicedb_model::{Direction, IndexSchema, Item, Key, KeyRange, KeySchema, TableId, get_next_key};
use coppicedb_protocol::{
    Effect, FeedSchema, FeedWrites, GroupError, GroupStore, LeaderContext, QueueBatch, Timestamp, decode_stored, encode,
};

/// The first format version that has shared items.
pub(crate) const MIN_SHARING_FORMAT_VERSION: u32 = 10;
/// A smaller payload stays in its record, so that a batch of a queue needs few point reads.
pub(crate) const MIN_SHARED_BYTES: usize = 16 << 10;
/// A reference is this prefix and the size of its payload. No encoded item and no stream entry starts with it.
const REFERENCE_PREFIX: [u8; 4] = [0xFF; 4];
/// One step of the sweep visits at most this many shared items.
const MAX_SWEPT_ITEM_COUNT: usize = 1_024;

/// The byte after the id of the ledger, which has no feed and therefore no queue.
#[derive(Clone, Copy)]
enum KeyKind {
    Holders = 0,
    Item = 1,
}

impl KeyKind {
    fn build_prefix(self) -> Key {
        Key::from_parts(&[&TableId::LEDGER.0.to_be_bytes(), &[self as u8]])
    }

    fn build_key(self, sequence: Timestamp) -> Key {
        Key::from_parts(&[&self.build_prefix(), &sequence.0.to_be_bytes()])
    }
}

fn parse_sequence(key: &[u8]) -> Timestamp {
    Timestamp(u64::from_be_bytes(*key.last_chunk().expect("the key ends with a sequence")))
}

/// Returns the size of the payload that `writes` refers to, or 0 if it has no reference.
pub(crate) fn get_referenced_bytes(writes: &FeedWrites) -> usize {
    let encoded_size = writes.last().and_then(|(_, payload)| payload.as_ref()?.strip_prefix(&REFERENCE_PREFIX));
    encoded_size.and_then(|bytes| bytes.try_into().ok()).map_or(0, |bytes| u32::from_le_bytes(bytes) as usize)
}

/// Replaces the new entry of an index's `writes` with a reference, if it is large.
pub(crate) fn insert_reference(writes: &mut FeedWrites) {
    if let Some((_, Some(payload))) = writes.last_mut()
        && payload.len() >= MIN_SHARED_BYTES
    {
        *payload = Bytes::from([REFERENCE_PREFIX, (payload.len() as u32).to_le_bytes()].concat());
    }
}

/// The inverse of [`insert_reference`], for `writes` that have a reference to `item`.
pub(crate) fn resolve_reference(writes: &mut FeedWrites, index: &IndexSchema, table_schema: &KeySchema, item: &Item) {
    let (_, payload) = writes.last_mut().expect("the writes have a reference");
    *payload = Some(index.project_item(table_schema, item).into_bytes());
}

pub(crate) fn store_shared_item(store: &mut dyn GroupStore, sequence: Timestamp, item: &Item, holder_ids: &[TableId]) {
    let key = KeyKind::Item.build_key(sequence);
    store.write(Effect::Insert { column: FEED_QUEUES, key, value: item.as_bytes().clone() });
    save_holders(store, sequence, holder_ids);
}

/// Replaces the references of `batch`, which was read from the queue of `feed_id`, with their entries.
pub(crate) fn resolve_references(
    context: &mut LeaderContext<'_>,
    feed_id: TableId,
    mut batch: QueueBatch,
) -> Result<QueueBatch, BlockReason> {
    let map = context.map;
    let find_schemas = || {
        let definition = &map.feeds.get_feed(feed_id)?.definition;
        let FeedSchema::Index(index) = &definition.schema else { return None };
        Some((index, &map.tables.get(&definition.table_id)?.key_schema))
    };
    for (sequence, writes) in batch.records.iter_mut().filter(|(_, writes)| get_referenced_bytes(writes) > 0) {
        // The feed is in deletion, and its queue follows.
        let (index, table_schema) = find_schemas().ok_or(BlockReason::Refusal(GroupError::NotReady))?;
        match context.store.get(FEED_QUEUES, &KeyKind::Item.build_key(*sequence)) {
            Some(value) => resolve_reference(writes, index, table_schema, &Item::from_encoded(value)),
            // It was damaged on every replica, and the recovery of the group rebuilds the index.
            None => drop(writes.pop()),
        }
    }
    Ok(batch)
}

/// Removes `feed_id` from the holders of the shared item `sequence`, if there is one.
pub(super) fn release_shared_item(store: &mut dyn GroupStore, sequence: Timestamp, feed_id: TableId) {
    if let Some(value) = store.get(FEED_QUEUES, &KeyKind::Holders.build_key(sequence)) {
        retain_holders(store, sequence, decode_stored(&value), |holder_id| holder_id != feed_id);
    }
}

fn retain_holders(
    store: &mut dyn GroupStore,
    sequence: Timestamp,
    mut holder_ids: Vec<TableId>,
    is_holder: impl Fn(TableId) -> bool,
) {
    let previous_count = holder_ids.len();
    holder_ids.retain(|&holder_id| is_holder(holder_id));
    if holder_ids.len() < previous_count {
        save_holders(store, sequence, &holder_ids);
    }
}

fn save_holders(store: &mut dyn GroupStore, sequence: Timestamp, holder_ids: &[TableId]) {
    let key = KeyKind::Holders.build_key(sequence);
    if holder_ids.is_empty() {
        store.write(Effect::Delete { column: FEED_QUEUES, key });
        store.write(Effect::Delete { column: FEED_QUEUES, key: KeyKind::Item.build_key(sequence) });
    } else {
        store.write(Effect::Put { column: FEED_QUEUES, key, value: encode(&holder_ids) });
    }
}

/// One pass over all shared items, which removes the holders without a queue. It follows each deletion of a queue, and
/// each change of the leader, whose predecessor may not have finished its pass.
pub(super) struct HolderSweep {
    unvisited_range: KeyRange,
}

impl HolderSweep {
    pub(super) fn new() -> Self {
        Self { unvisited_range: KeyRange::from_prefix(&KeyKind::Holders.build_prefix()) }
    }

    pub(super) fn run_step(&mut self, store: &mut dyn GroupStore, has_queue: impl Fn(TableId) -> bool) {
        if self.unvisited_range.is_empty() {
            return;
        }
        let mut records: Vec<(Timestamp, Vec<TableId>)> = Vec::new();
        let mut next_key = None;
        let pause_key = store.scan_step(FEED_QUEUES, &self.unvisited_range, Direction::Forward, &mut |key, value| {
            records.push((parse_sequence(key), decode_stored(value)));
            next_key = (records.len() == MAX_SWEPT_ITEM_COUNT).then(|| get_next_key(key));
            next_key.is_none()
        });
        self.unvisited_range.start = next_key.or(pause_key).unwrap_or_else(|| self.unvisited_range.end.clone());
        for (sequence, holder_ids) in records {
            retain_holders(store, sequence, holder_ids, &has_queue);
        }
    }
}
