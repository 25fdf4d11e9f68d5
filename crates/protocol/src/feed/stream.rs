//! The settings of a stream, and the keys and values of its hidden tables.

use crate::{ChangeOrigin, FeedValue, GroupId, StreamBlock, Timestamp, decode_stored, encode};
use coppicedb_model::{Item, Key, KeyRange, KeySchema, TableId, build_key, get_hash_prefix, get_next_key};
use serde::{Deserialize, Serialize};

/// The most shards of one generation.
pub const MAX_STREAM_SHARD_COUNT: u16 = 1_024;
const DAY_SECONDS: u64 = 24 * 3_600;
const MAX_RETENTION_SECONDS: u64 = 35 * DAY_SECONDS;

/// The images that the records of a stream have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
#[allow(missing_docs)]
pub enum StreamViewType {
    KeysOnly,
    NewImage,
    OldImage,
    NewAndOldImages,
}

impl StreamViewType {
    /// Returns whether a record has the item before the change.
    pub fn has_old_image(self) -> bool {
        matches!(self, Self::OldImage | Self::NewAndOldImages)
    }

    /// Returns whether a record has the item after the change.
    pub fn has_new_image(self) -> bool {
        matches!(self, Self::NewImage | Self::NewAndOldImages)
    }
}

/// The stream of a table. The controller derives the feeds from these settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSettings {
    /// `None` while no stream is enabled.
    pub view_type: Option<StreamViewType>,
    /// The [`StreamSchema::created_unix_ms`] of the latest stream. Clearing it asks the controller for a new stream.
    pub latest_unix_ms: Option<u64>,
    /// How long the table's streams keep a record.
    pub retention_seconds: u64,
    /// The enabled stream is resharded until it has this many shards.
    pub min_shard_count: u16,
    /// See [`StreamSchema::is_sharded_by_hash_key`].
    pub is_sharded_by_hash_key: bool,
}

impl Default for StreamSettings {
    fn default() -> Self {
        Self {
            view_type: None,
            latest_unix_ms: None,
            retention_seconds: DAY_SECONDS,
            min_shard_count: 1,
            is_sharded_by_hash_key: false,
        }
    }
}

/// The [`StreamSettings`] that an operator changes. One that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct StreamOptions {
    pub retention_seconds: Option<u64>,
    pub min_shard_count: Option<u16>,
    pub is_sharded_by_hash_key: Option<bool>,
}

/// One change to [`StreamSettings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamChange {
    /// Starts a new stream.
    Enable(StreamViewType),
    /// Ends the enabled stream.
    Disable,
    /// Ends the enabled stream, if there is one, and starts another with its view type.
    Replace,
    /// Changes the given options.
    SetOptions(StreamOptions),
}

impl StreamSettings {
    /// Returns whether the controller has yet to create the enabled stream.
    pub fn needs_feed(&self) -> bool {
        self.view_type.is_some() && self.latest_unix_ms.is_none()
    }

    /// The error is a message for the client.
    pub fn apply_change(&mut self, change: StreamChange) -> Result<(), String> {
        match (change, self.view_type) {
            (StreamChange::Enable(_), Some(_)) => return Err("Table already has an enabled stream".into()),
            (StreamChange::Disable, None) => return Err("Table has no stream to disable".into()),
            (StreamChange::Enable(view_type), None) | (StreamChange::Replace, Some(view_type)) => {
                (self.view_type, self.latest_unix_ms) = (Some(view_type), None);
            }
            (StreamChange::Disable | StreamChange::Replace, _) => self.view_type = None,
            (StreamChange::SetOptions(options), _) => return self.set_options(options),
        }
        Ok(())
    }

    fn set_options(&mut self, options: StreamOptions) -> Result<(), String> {
        let retention_seconds = options.retention_seconds.unwrap_or(self.retention_seconds);
        if !(1..=MAX_RETENTION_SECONDS).contains(&retention_seconds) {
            return Err(format!("retention_seconds={retention_seconds} is not between 1 second and 35 days"));
        }
        let min_shard_count = options.min_shard_count.unwrap_or(self.min_shard_count);
        if !min_shard_count.is_power_of_two() || min_shard_count > MAX_STREAM_SHARD_COUNT {
            return Err(format!("shard_count={min_shard_count} is not a power of two up to {MAX_STREAM_SHARD_COUNT}"));
        }
        let is_sharded_by_hash_key = options.is_sharded_by_hash_key.unwrap_or(self.is_sharded_by_hash_key);
        if self.view_type.is_some() && is_sharded_by_hash_key != self.is_sharded_by_hash_key {
            return Err("the key that selects a shard cannot change while the stream is enabled".into());
        }
        *self = Self { retention_seconds, min_shard_count, is_sharded_by_hash_key, ..*self };
        Ok(())
    }
}

/// The definition of one *generation* of a stream: the shards that start and end together. It outlives its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSchema {
    /// The name of the source table.
    pub table_name: String,
    /// The primary key of the source table.
    pub key_schema: KeySchema,
    /// With `table_name`, it identifies the stream. All generations share it.
    pub created_unix_ms: u64,
    /// Identifies the generation within its stream, and is above that of its parent.
    pub generation_unix_ms: u64,
    /// The `generation_unix_ms` of the parent, which has half as many shards.
    pub parent_unix_ms: Option<u64>,
    /// The images of each record.
    pub view_type: StreamViewType,
    /// A power of two.
    pub shard_count: u16,
    /// Only the hash key selects the shard, so that the records of all its items are in one order.
    pub is_sharded_by_hash_key: bool,
}

impl StreamSchema {
    /// Returns the shard of the item `key`. With twice as many shards, shard N becomes shards 2N and 2N + 1.
    pub fn compute_shard_index(&self, key: &[u8]) -> u16 {
        let key = if self.is_sharded_by_hash_key { get_hash_prefix(key) } else { key };
        let hash = xxhash_rust::xxh3::xxh3_64(&key[size_of::<TableId>()..]);
        ((u128::from(hash) * u128::from(self.shard_count)) >> u64::BITS) as u16
    }
}

/// The effect of a change on the existence of its item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
#[allow(missing_docs)]
pub enum StreamEvent {
    Insert,
    Modify,
    Remove,
}

/// One change in a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRecord {
    /// Where and when the change was made.
    pub origin: ChangeOrigin,
    /// Whether the item existed before and after the change.
    pub event: StreamEvent,
    /// The key attributes of the item.
    pub keys: Item,
    /// The item before the change, if it existed and the stream has old images.
    pub old_image: Option<Item>,
    /// The item after the change, if it exists and the stream has new images.
    pub new_image: Option<Item>,
}

/// The order of a shard's records: a sequence, followed by the 32 bits of the group that has issued it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamPosition(pub u128);

impl StreamPosition {
    const BYTES: usize = 12;
    /// The highest position.
    pub const MAX: Self = Self::from_sequence_end(Timestamp(u64::MAX));

    /// Returns the position of the record that `group_id` has given `sequence`.
    pub const fn new(sequence: Timestamp, group_id: GroupId) -> Self {
        Self((sequence.0 as u128) << u32::BITS | group_id.0 as u128)
    }

    /// Returns the highest position with `sequence`.
    pub const fn from_sequence_end(sequence: Timestamp) -> Self {
        Self::new(sequence, GroupId(u32::MAX))
    }

    /// Returns the first part of the position.
    pub fn get_sequence(self) -> Timestamp {
        Timestamp((self.0 >> u32::BITS) as u64)
    }
}

impl ChangeOrigin {
    /// Returns the position of the change's record.
    pub fn get_position(&self) -> StreamPosition {
        StreamPosition::new(self.sequence, self.group_id)
    }
}

/// The watermarks of a generation at one age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSample {
    /// If two samples differ by D in this value, the later was stored at least D after `delivered` of the earlier held.
    pub age_ms: u64,
    /// See [`crate::Watermarks::delivered`].
    pub delivered: Timestamp,
    /// See [`crate::Watermarks::resolved`].
    pub resolved: Timestamp,
}

/// The payload of a key of a stream's hidden table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamEntry {
    /// The value of a position of a shard.
    Record(StreamRecord),
    /// The *header* of a shard, at position 0: the last record that may have been deleted from the cluster.
    Header(StreamPosition),
    /// An element of either series of samples.
    Sample(StreamSample),
    /// The *horizon*, at position 0 of [`StreamSeries::SamplesByAge`]: the records up to this sequence have expired.
    Horizon(Timestamp),
    /// An element of [`StreamSeries::Blocks`].
    Block(StreamBlock),
    /// A header with the [`ChangeOrigin::unix_ms`] of its record. Since format version 10.
    #[allow(missing_docs)]
    DatedHeader { position: StreamPosition, unix_ms: u64 },
}

impl StreamEntry {
    /// Decodes an item of a stream's hidden table.
    ///
    /// # Panics
    /// If `item` is not from a stream.
    pub fn from_item(item: &Item) -> Self {
        decode_stored(&FeedValue::from_item(item).payload.expect("a stream has no tombstone"))
    }

    /// Returns the entry with its version, so that headers and horizons only ascend.
    pub fn to_value(&self) -> FeedValue {
        let version = match self {
            Self::Record(record) => record.origin.sequence,
            Self::Header(position) | Self::DatedHeader { position, .. } => position.get_sequence(),
            Self::Sample(_) | Self::Block(_) => Timestamp::default(),
            Self::Horizon(sequence) => *sequence,
        };
        FeedValue { version, payload: Some(encode(self)) }
    }
}

/// One hash key of a stream's hidden table. Its sort keys are positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamSeries {
    /// The header and the records of the shard with this index.
    Shard(u16),
    /// The horizon, and each sample at the `age_ms` of the previous one plus the interval of the samples. That is its own
    /// `age_ms`, unless it follows a longer pause and has the same `delivered`.
    SamplesByAge,
    /// Each sample at the end of its `delivered`.
    SamplesByDelivery,
    /// The blocks of the shard with this index in the stream archive, each at the position of its last record.
    Blocks(u16),
}

impl StreamSeries {
    /// Returns the key of `position` in the hidden table `feed_id`.
    pub fn build_key(self, feed_id: TableId, position: StreamPosition) -> Key {
        let hash_key = match self {
            Self::Shard(index) => index,
            Self::SamplesByAge => u16::MAX,
            Self::SamplesByDelivery => u16::MAX - 1,
            Self::Blocks(index) => MAX_STREAM_SHARD_COUNT + index,
        };
        let sort_key = &position.0.to_be_bytes()[size_of::<u128>() - StreamPosition::BYTES..];
        build_key(feed_id, &hash_key.to_be_bytes(), sort_key)
    }

    /// Returns the keys of the positions above `after` and up to `through`.
    pub fn build_range(self, feed_id: TableId, after: StreamPosition, through: StreamPosition) -> KeyRange {
        let [start, end] = [after, through].map(|position| get_next_key(&self.build_key(feed_id, position)));
        KeyRange { start, end }
    }
}
