//! The secondary indexes of a table, as its settings store them.

use crate::{ClusterMap, TableKind, TableRecord, TableSettings, is_valid_table_name};
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, TableId};
use serde::{Deserialize, Serialize};

/// DynamoDB's limit on the global indexes of a table.
pub const MAX_GLOBAL_INDEX_COUNT: usize = 20;
/// DynamoDB's limit on the local indexes of a table.
pub const MAX_LOCAL_INDEX_COUNT: usize = 5;
/// DynamoDB's limit on the hash attributes of an index, and on its sort attributes.
pub const MAX_INDEX_KEY_ATTRIBUTE_COUNT: usize = 4;
/// DynamoDB's limit on the `NonKeyAttributes` of all indexes of a table.
const MAX_INCLUDED_ATTRIBUTE_COUNT: usize = 100;
/// An error quotes at most this much of an invalid name.
const MAX_QUOTED_BYTES: usize = 256;

/// The error is a message for the client.
pub fn validate_index_name(name: &str) -> Result<(), String> {
    if is_valid_table_name(name) {
        return Ok(());
    }
    let name = &name[..name.floor_char_boundary(MAX_QUOTED_BYTES)];
    Err(format!("IndexName must be 3 to 255 characters of [a-zA-Z0-9_.-]: {name:?}"))
}

/// One secondary index. The controller gives it a feed, which holds its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRecord {
    /// Unique within its table.
    pub name: String,
    /// The key and the projection.
    pub schema: IndexSchema,
    /// It has the hash key of its table, and exists for as long as the table does.
    pub is_local: bool,
    /// Provisioned read and write capacity units. They are reported back and never enforced.
    pub provisioned_throughput: Option<(u64, u64)>,
    /// The hidden table of the entries. It is [`Self::NO_FEED`] only in a request.
    pub feed_id: TableId,
    /// The feed can lack the entries of items that were written before it existed, so it must not be read.
    pub is_backfilling: bool,
}

/// The tag of a deleted index's hidden table, with the id of the indexed table. Its feed no longer has a record.
pub const INDEXED_TABLE_TAG: &str = "coppice:indexed-table";

impl ClusterMap {
    /// Returns whether some group may check writes against other indexes than those of `table`, which can be from a later map.
    pub fn has_pending_index_change(&self, table: &TableRecord) -> bool {
        let (indexes, table_id) = (&table.settings.indexes, table.id.0.to_string());
        let has_started = |feed_id| self.feeds.get_feed(feed_id).is_some_and(|feed| feed.start.sequence.is_some());
        let is_listed = |feed_id| indexes.iter().any(|index| index.feed_id == feed_id);
        let is_deleted_index = |hidden_table: &TableRecord| {
            hidden_table.get_kind() == TableKind::Feed
                && hidden_table.settings.tags.get(INDEXED_TABLE_TAG) == Some(&table_id)
        };
        indexes.iter().any(|index| index.is_backfilling && !has_started(index.feed_id))
            || self.feeds.iterate_table_feeds(table.id).any(|feed| feed.get_stream().is_none() && !is_listed(feed.id))
            // A hidden table stays in the map until every group has logged its deletion.
            || self.tables.values().any(|other| other.is_deleting && is_deleted_index(other))
    }
}

impl IndexRecord {
    /// The `feed_id` of an index that needs a new feed.
    pub const NO_FEED: TableId = TableId::LEDGER;

    /// Returns an index for a request.
    pub fn new(name: String, schema: IndexSchema, is_local: bool) -> Self {
        Self { name, schema, is_local, provisioned_throughput: None, feed_id: Self::NO_FEED, is_backfilling: false }
    }

    fn validate_keys(&self, table: &TableRecord) -> Result<(), String> {
        let (name, IndexSchema { hash_attributes, sort_attributes, .. }) = (&self.name, &self.schema);
        let max_count = if self.is_local { 1 } else { MAX_INDEX_KEY_ATTRIBUTE_COUNT };
        let attributes: Vec<_> = self.schema.iterate_attributes().collect();
        let is_repeated =
            |&(index, key): &(usize, &&KeyAttribute)| attributes[..index].iter().any(|other| other.name == key.name);
        validate_index_name(name)?;
        Err(if !(1..=max_count).contains(&hash_attributes.len()) || sort_attributes.len() > max_count {
            format!("the KeySchema of index {name} needs a HASH key, and can have {max_count} of each key type")
        } else if let Some((_, key)) = attributes.iter().enumerate().find(is_repeated) {
            format!("the KeySchema of index {name} repeats the attribute {:?}", key.name)
        } else if !self.is_local {
            return Ok(());
        } else if table.key_schema.sort_key.is_none() {
            "Table KeySchema does not have a range key, which is required when specifying a LocalSecondaryIndex".into()
        } else if sort_attributes.is_empty() {
            format!("Index KeySchema does not have a range key for index: {name}")
        } else if hash_attributes[0] != table.key_schema.hash_key {
            format!("Index KeySchema does not have the same leading hash key as table KeySchema for index: {name}")
        } else {
            return Ok(());
        })
    }
}

impl TableSettings {
    /// Returns the index called `name`.
    pub fn find_index(&self, name: &str) -> Option<&IndexRecord> {
        self.indexes.iter().find(|index| index.name == name)
    }
}

impl TableRecord {
    /// Returns the key attributes of the table and of its indexes. An attribute can occur several times.
    pub fn iterate_key_attributes(&self) -> impl Iterator<Item = &KeyAttribute> {
        let index_attributes = self.settings.indexes.iter().flat_map(|index| index.schema.iterate_attributes());
        self.key_schema.iterate_attributes().chain(index_attributes)
    }

    /// Checks the indexes against the table, each other and the limits. The error is a message for the client.
    pub fn validate_indexes(&self) -> Result<(), String> {
        let indexes = &self.settings.indexes;
        let local_count = indexes.iter().filter(|index| index.is_local).count();
        if local_count > MAX_LOCAL_INDEX_COUNT {
            return Err(format!("Number of LocalSecondaryIndexes exceeds per-table limit of {MAX_LOCAL_INDEX_COUNT}"));
        } else if indexes.len() - local_count > MAX_GLOBAL_INDEX_COUNT {
            return Err(format!("GlobalSecondaryIndex count exceeds the per-table limit of {MAX_GLOBAL_INDEX_COUNT}"));
        }
        let mut included_count = 0;
        for (position, index) in indexes.iter().enumerate() {
            index.validate_keys(self)?;
            if indexes[..position].iter().any(|earlier| earlier.name == index.name) {
                return Err(format!("Duplicate index name: {}", index.name));
            }
            if let IndexProjection::Include(names) = &index.schema.projection {
                included_count += names.len();
            }
        }
        if included_count > MAX_INCLUDED_ATTRIBUTE_COUNT {
            return Err(format!(
                "the indexes have {included_count} NonKeyAttributes, above the limit of {MAX_INCLUDED_ATTRIBUTE_COUNT}"
            ));
        }
        let has_other_type = |key: &&KeyAttribute| {
            self.iterate_key_attributes().any(|other| other.name == key.name && other.key_type != key.key_type)
        };
        self.iterate_key_attributes().find(has_other_type).map_or(Ok(()), |key| {
            Err(format!("the key attribute {:?} already has AttributeType={}", key.name, key.key_type.get_type_name()))
        })
    }
}
