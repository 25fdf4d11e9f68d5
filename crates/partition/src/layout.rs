//! The columns of a data group's store, and access to the records in them.

use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupStore, decode_stored, encode};
use serde::{Serialize, de::DeserializeOwned};

/// Records that start with a `RecordKind`.
pub(crate) const METADATA: Column = Column(0);
/// Encoded items by key. It also has staged and not yet deleted ranges of migrations, which the group does not own.
pub const ITEMS: Column = coppicedb_protocol::ITEM_COLUMN;
/// Intents and outcome markers by slot, as version 1 of the format stored them. A new leader moves them to the log.
pub(crate) const SINGLE_INTENTS: Column = Column(2);
/// The items of prepared puts, by the slot of their intent.
pub const STAGED_ITEMS: Column = Column(3);
/// Bundles of retry records and fences, by the sequence number of their last record.
pub(crate) const RETRY_RECORDS: Column = Column(4);
/// Bundles of committed tokens, likewise.
pub(crate) const LEDGER_RECORDS: Column = Column(5);
/// The index blocks of the two columns above, and of [`REPLAY_RECORDS`].
pub(crate) const RETENTION_INDEX: Column = Column(6);
/// The changes of intents and outcome markers; see [`crate::intents::log`].
pub const INTENT_LOG: Column = Column(7);
/// Bundles of the records that recognize a replayed request, by the sequence number of their last record.
pub(crate) const REPLAY_RECORDS: Column = Column(8);
/// Bundles of change records, by the sequence of their last record.
pub(crate) const CHANGE_LOG: Column = Column(9);
/// The writes of each change that a feed has yet to get, by feed id and sequence.
pub(crate) const FEED_QUEUES: Column = Column(10);

/// The first byte of a key in the metadata column.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum RecordKind {
    GroupState = 0,
    Leaf = 1,
    Departure = 2,
    Forwarder = 3,
    OutgoingMigration = 4,
    IncomingMigration = 5,
    TreeCounts = 6,
    RetriedWrite = 7,
    IntentClock = 8,
    IntentClockEpoch = 9,
    ArchiveTime = 10,
    DamagedRanges = 14,
    Recovery = 15,
    ChangeLog = 16,
    WriteDate = 17,
    MigratedRanges = 24,
    FeedVersion = 25,
    FeedQueue = 26,
    FeedFloor = 27,
    FeedArrival = 28,
    FeedSource = 29,
}

impl RecordKind {
    pub(crate) fn build_key(self, suffix: &[u8]) -> Key {
        Key::from_parts(&[&[self as u8], suffix])
    }

    pub(crate) fn put_record(self, store: &mut dyn GroupStore, suffix: &[u8], record: &impl Serialize) {
        store.write(Effect::Put { column: METADATA, key: self.build_key(suffix), value: encode(record) });
    }

    pub(crate) fn delete_record(self, store: &mut dyn GroupStore, suffix: &[u8]) {
        store.write(Effect::Delete { column: METADATA, key: self.build_key(suffix) });
    }

    /// Deletes the records whose suffixes are in `range`, with one effect.
    pub(crate) fn delete_records(self, store: &mut dyn GroupStore, range: &KeyRange) {
        let range = KeyRange { start: self.build_key(&range.start), end: self.build_key(&range.end) };
        store.write(Effect::DeleteRange { column: METADATA, range });
    }

    /// Returns all records of this kind, in the order of their suffixes.
    pub(crate) fn load_records<T: DeserializeOwned>(self, store: &mut dyn GroupStore) -> Vec<T> {
        let mut records = Vec::new();
        store.scan(METADATA, &KeyRange::from_prefix(&[self as u8]), Direction::Forward, &mut |_, value| {
            records.push(decode_stored(value));
            true
        });
        records
    }
}
