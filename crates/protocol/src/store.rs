//! The replicated key-value store of one group, as its leader sees it.
//!
//! All replicated state is key-value pairs. Only the leader runs logic: it reads its committed state overlaid with its
//! own uncommitted writes, and logs effects, which followers apply without interpreting them.

use crate::{LogIndex, MonotonicTime, RequestId, ScanRequest, Term};
use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use serde::{Deserialize, Serialize};

/// One of the separate key spaces of a group. Values are below [`Column::COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Column(pub u8);

impl Column {
    /// The number of columns.
    pub const COUNT: u8 = 11;
}

/// A change to a group's store. With `&[u8]` for `K` and `V`, it borrows its keys and value from a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Effect<K = Key, V = Bytes> {
    /// Sets a value.
    Put { column: Column, key: K, value: V },
    /// Sets the value of a key that was never written before. Deleting it before a checkpoint needs no tombstone.
    Insert { column: Column, key: K, value: V },
    /// Removes a key.
    Delete { column: Column, key: K },
    /// Removes a range of keys.
    DeleteRange { column: Column, range: KeyRange },
    /// Sets `key` to the value of the existing `source_key`, so that a value that is already logged is not sent again.
    /// The source is removed.
    Move { source_column: Column, source_key: K, column: Column, key: K },
}

/// The column of a data group's items.
pub const ITEM_COLUMN: Column = Column(1);
/// From this format version on, a group serves its other items after every replica has lost some.
pub const LOST_ITEM_FORMAT_VERSION: u32 = 10;

/// A group's store on its leader.
///
/// Writes are visible to reads at once. They collect in the open batch, which becomes one log entry at the end of a
/// turn, so the writes of one handler call are atomic. If leadership is lost, uncommitted writes may be discarded.
pub trait GroupStore {
    /// Returns a value.
    fn get(&mut self, column: Column, key: &[u8]) -> Option<Bytes>;

    /// Calls `visitor` with each key and value of `range` until it returns false. It passes every deleted key in one
    /// turn, so it is not for items, of which clients can delete any number.
    fn scan(
        &mut self,
        column: Column,
        range: &KeyRange,
        direction: Direction,
        visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    );

    /// Like [`Self::scan`], up to the work of one turn. Deleted keys count as work, so the limit can come before the
    /// first entry. It then returns the bound between the passed keys and the others, for [`KeyRange::split_at`].
    /// Neither part is empty.
    #[must_use]
    fn scan_step(
        &mut self,
        column: Column,
        range: &KeyRange,
        direction: Direction,
        visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Option<Key> {
        self.scan(column, range, direction, visitor);
        None
    }

    /// Returns whether a read has failed. Its result was meaningless, and the node stops without the turn's output.
    fn has_failed(&self) -> bool {
        false
    }

    /// Returns whether every replica has lost some keys of [`ITEM_COLUMN`]. A read or a scan step that includes one fails.
    fn has_lost_keys(&self) -> bool {
        false
    }

    /// Returns the first range of lost keys, in `direction`, that overlaps `range`. A key that is such a range by itself
    /// is known again once a write of it is applied.
    fn find_lost_range(&self, _column: Column, _range: &KeyRange, _direction: Direction) -> Option<KeyRange> {
        None
    }

    /// Returns whether a commit would need a full disk.
    fn is_disk_full(&self) -> bool {
        false
    }

    /// Returns whether any voter's disk is full, even if the others can commit without it.
    fn has_full_voter(&self) -> bool {
        self.is_disk_full()
    }

    /// Returns whether a commit would need a disk that has only the space for deletions left.
    fn is_disk_exhausted(&self) -> bool {
        false
    }

    /// Starts to fetch those of `keys` whose read would wait for the disk. Returns whether
    /// [`crate::GroupLeader::handle_prefetch`] will receive `request_id`. A prefetch changes only how long a read
    /// takes.
    fn prefetch_values(
        &mut self,
        _column: Column,
        _keys: &mut dyn Iterator<Item = &Key>,
        _request_id: RequestId,
    ) -> bool {
        false
    }

    /// Like [`Self::prefetch_values`], for the entries of a scan. `measure_value` returns what a value counts towards
    /// the size limit of `request`.
    fn prefetch_range(
        &mut self,
        _column: Column,
        _request: &ScanRequest,
        _measure_value: fn(&[u8]) -> usize,
        _request_id: RequestId,
    ) -> bool {
        false
    }

    /// Returns whether the next step of a long forward scan, about `step_bytes` from the start of `range`, should run
    /// now. If not, that step is being prefetched or yields to requests, and the caller asks again later.
    fn prepare_scan_step(&mut self, _column: Column, _range: &KeyRange, _step_bytes: usize) -> bool {
        true
    }

    /// Like [`Self::prepare_scan_step`], for a scan that does not yield because it makes requests cheaper, or moves them
    /// to other nodes.
    fn prepare_urgent_scan_step(&mut self, column: Column, range: &KeyRange, step_bytes: usize) -> bool {
        self.prepare_scan_step(column, range, step_bytes)
    }

    /// Adds `effect` to the open batch.
    fn write(&mut self, effect: Effect);

    /// Returns whether the open batch, or the group's unapplied entries, have reached their size limit. The logic then
    /// starts no further writes in this call, so either exceeds its limit by one indivisible change at most.
    fn is_batch_full(&self) -> bool {
        false
    }

    /// Returns when this replica logged its latest entry with a write, or else when it started. `None` means just now.
    fn get_last_entry_time(&self) -> Option<MonotonicTime> {
        None
    }

    /// Returns whether this replica has logged an entry with a write since it started.
    fn has_logged_entry(&self) -> bool {
        true
    }

    /// Writes an [`Effect::Insert`] that this leader's reads can miss. The caller keeps `value`, and later deletes the
    /// key or passes it to [`Self::move_staged_value`].
    fn stage_value(&mut self, column: Column, key: Key, value: Bytes) {
        self.write(Effect::Insert { column, key, value });
    }

    /// Writes an [`Effect::Move`] from the key `source`, which holds `value`. This leader may not read `source` again.
    fn move_staged_value(&mut self, source: (Column, Key), column: Column, key: Key, _value: Bytes) {
        self.write(Effect::Move { source_column: source.0, source_key: source.1, column, key });
    }

    /// Adds the record that `encode` appends to its argument. `key` must be above every key of `column`.
    ///
    /// Consecutive records of a column in one batch can share a *bundle*: one value that holds them all, under the key
    /// of the last. Returns whether the record has joined the previous one's bundle. A bundle that has been read or
    /// deleted takes no further record.
    fn append_record(&mut self, column: Column, key: &[u8], encode: &mut dyn FnMut(&mut Vec<u8>)) -> bool {
        let mut value = Vec::new();
        encode(&mut value);
        self.write(Effect::Insert { column, key: Key::copy_from_slice(key), value: value.into() });
        false
    }

    /// Returns the highest index among the uncommitted entries whose writes or deletes were seen by `get` or `scan`
    /// since the last call, or 0.
    fn take_read_dependency(&mut self) -> LogIndex;

    /// Returns the index of the entry that holds the latest write, which may be the open batch.
    fn get_write_index(&self) -> LogIndex;

    /// Returns the highest committed index.
    fn get_commit_index(&self) -> LogIndex;

    /// Returns the leader's term.
    fn get_term(&self) -> Term;
}

/// The condition under which an output of a leader may leave it. The default lets it leave at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Barrier {
    /// This index must be committed in the leader's current term.
    pub index: LogIndex,
    /// A quorum must confirm the leadership after the request arrived. The commit of an entry that is proposed after
    /// the arrival is such a confirmation.
    pub needs_confirmation: bool,
    /// No client waits for the output, so the open batch may wait some milliseconds for further writes.
    pub is_lazy: bool,
    /// The open batch is sent to every follower at once, and not only to a quorum.
    pub needs_broadcast: bool,
}

impl Barrier {
    /// Returns the barrier of an answer that depends on the entries up to `index` and on still being the leader.
    pub fn confirm_after(index: LogIndex) -> Self {
        Self { index, needs_confirmation: true, ..Self::default() }
    }

    /// Returns the barrier of an output that only needs the entries up to `index` to be committed.
    pub const fn commit_through(index: LogIndex) -> Self {
        Self { index, needs_confirmation: false, is_lazy: false, needs_broadcast: false }
    }
}
