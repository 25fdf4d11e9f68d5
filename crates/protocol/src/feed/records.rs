//! What a feed stores for a change of an item.

use crate::{
    AttemptId, FeedRecord, FeedSchema, GroupId, StreamEntry, StreamEvent, StreamRecord, StreamSeries, Timestamp, encode,
};
use bytes::Bytes;
use coppicedb_model::{Item, Key, KeySchema, Value};
use serde::{Deserialize, Serialize};

const VERSION_ATTRIBUTE: &str = "v";
const PAYLOAD_ATTRIBUTE: &str = "p";

/// The value of one key of a feed. Of two values for a key, the one with the higher version wins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedValue {
    /// The sequence of the change.
    pub version: Timestamp,
    /// The encoded [`Item`] of an index entry, or an encoded [`StreamEntry`]. A *tombstone* has none.
    pub payload: Option<Bytes>,
}

impl FeedValue {
    /// Returns the item that the hidden table stores.
    pub fn to_item(&self) -> Item {
        let version = self.version.0.to_be_bytes();
        let payload = self.payload.as_deref().map(|payload| (PAYLOAD_ATTRIBUTE, Value::from_binary(payload)));
        Item::from_attributes(payload.into_iter().chain([(VERSION_ATTRIBUTE, Value::from_binary(&version))]))
    }

    /// The inverse of [`Self::to_item`].
    ///
    /// # Panics
    /// If `item` is not from a feed.
    pub fn from_item(item: &Item) -> Self {
        let get_bytes = |name| item.get_attribute(name)?.as_binary();
        let version = get_bytes(VERSION_ATTRIBUTE).and_then(|bytes| bytes.try_into().ok());
        Self {
            version: Timestamp(u64::from_be_bytes(version.expect("an item of a feed has a version"))),
            payload: get_bytes(PAYLOAD_ATTRIBUTE).map(|payload| item.as_bytes().slice_ref(payload)),
        }
    }
}

/// Where and when an item was changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeOrigin {
    /// The group that owned the item.
    pub group_id: GroupId,
    /// When the change was applied. Sequences ascend for each group and for each item.
    pub sequence: Timestamp,
    /// The commit timestamp, which is at most `sequence`.
    pub timestamp: Timestamp,
    /// The transaction, unless the change was a plain write.
    pub attempt: Option<AttemptId>,
    /// The wall clock of the group's leader.
    pub unix_ms: u64,
    /// Time to live has deleted the item.
    pub is_expiry: bool,
}

/// Keys of a feed with their new payloads. `None` removes the key.
pub type FeedWrites = Vec<(Key, Option<Bytes>)>;

impl FeedRecord {
    /// Returns what the feed stores when the item `key`, whose table has the primary key `table_schema`, changes from
    /// `old_item` to `new_item`. The result is empty if the index entry or the item is unchanged.
    pub fn derive_writes(
        &self,
        table_schema: &KeySchema,
        origin: ChangeOrigin,
        key: &[u8],
        old_item: Option<&Item>,
        new_item: Option<&Item>,
    ) -> FeedWrites {
        let Some(item) = new_item.or(old_item).filter(|_| old_item != new_item) else { return Vec::new() };
        match &self.definition.schema {
            FeedSchema::Index(index) => {
                let build_entry =
                    |item| Some((index.build_entry_key(self.id, key, item)?, index.project_item(table_schema, item)));
                let (old_entry, new_entry) = (old_item.and_then(build_entry), new_item.and_then(build_entry));
                if old_entry == new_entry {
                    return Vec::new();
                }
                let new_key = new_entry.as_ref().map(|(key, _)| key);
                let removal = old_entry.filter(|(key, _)| Some(key) != new_key).map(|(key, _)| (key, None));
                removal.into_iter().chain(new_entry.map(|(key, entry)| (key, Some(entry.into_bytes())))).collect()
            }
            FeedSchema::Stream(stream) => {
                let record = StreamRecord {
                    origin,
                    event: match (old_item, new_item) {
                        (None, _) => StreamEvent::Insert,
                        (_, None) => StreamEvent::Remove,
                        _ => StreamEvent::Modify,
                    },
                    keys: table_schema.extract_key(item),
                    old_image: old_item.filter(|_| stream.view_type.has_old_image()).cloned(),
                    new_image: new_item.filter(|_| stream.view_type.has_new_image()).cloned(),
                };
                let key =
                    StreamSeries::Shard(stream.compute_shard_index(key)).build_key(self.id, origin.get_position());
                vec![(key, Some(encode(&StreamEntry::Record(record))))]
            }
        }
    }
}
