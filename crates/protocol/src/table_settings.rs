//! The settings of a table, which the catalog and the manifests of backups store.

use crate::{IndexRecord, SplitLimits, StreamChange, StreamSettings};
use coppicedb_model::TableId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;

/// DynamoDB's limit on the tags of one table.
pub const MAX_TAG_COUNT: usize = 50;
/// The first format version that has [`TableSettings::index_warm_rates`].
pub const INDEX_WARM_THROUGHPUT_FORMAT_VERSION: u32 = 10;

/// The properties of a table that its owner can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", default)]
pub struct TableSettings {
    /// Refuse `DeleteTable`.
    pub is_deletion_protected: bool,
    /// The attribute that holds an item's expiry time.
    pub time_to_live_attribute: Option<String>,
    /// Resource tags.
    pub tags: BTreeMap<String, String>,
    /// Provisioned read and write capacity units. They are reported back and never enforced.
    pub provisioned_throughput: Option<(u64, u64)>,
    /// Replaces the cluster's default limits.
    pub split_limits: Option<SplitLimits>,
    /// The secondary indexes, in the order of their creation.
    pub indexes: Vec<IndexRecord>,
    /// The traffic for which the table is spread in advance.
    pub warm_throughput: Option<WarmThroughput>,
    /// The stream of the table's changes.
    pub stream: StreamSettings,
    /// The read and write rates of the global indexes that have a warm throughput of their own, by name. It is empty
    /// before [`INDEX_WARM_THROUGHPUT_FORMAT_VERSION`], and only the binary encoding has it.
    #[serde(skip)]
    pub index_warm_rates: BTreeMap<String, (u64, u64)>,
}

/// Item reads and writes per second that a table is prepared for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct WarmThroughput {
    pub read_rate: u64,
    pub write_rate: u64,
    /// The groups are still moving leaves for these rates.
    pub is_spreading: bool,
}

impl Default for WarmThroughput {
    /// Returns what DynamoDB reports for a new on-demand table.
    fn default() -> Self {
        Self { read_rate: 12_000, write_rate: 4_000, is_spreading: false }
    }
}

/// The binary encoding of [`TableSettings`]. Up to version 8 it began with `is_deletion_protected`, whose two values are
/// the first two tags. A release that adds a field must keep decoding the last variant, and append another.
#[derive(Serialize, Deserialize)]
enum StoredSettings {
    Version8Unprotected(Version8Settings),
    Version8Protected(Version8Settings),
    Version9(#[serde(with = "TableSettings")] TableSettings),
    /// Only for a table with `index_warm_rates`.
    Version10(#[serde(with = "TableSettings")] TableSettings, BTreeMap<String, (u64, u64)>),
}

#[derive(Serialize, Deserialize)]
struct Version8Settings {
    time_to_live_attribute: Option<String>,
    tags: BTreeMap<String, String>,
    provisioned_throughput: Option<(u64, u64)>,
    split_limits: Option<SplitLimits>,
}

impl Serialize for TableSettings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        if self.index_warm_rates.is_empty() {
            return StoredSettings::Version9(self.clone()).serialize(serializer);
        }
        StoredSettings::Version10(self.clone(), self.index_warm_rates.clone()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TableSettings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (is_deletion_protected, settings) = match StoredSettings::deserialize(deserializer)? {
            StoredSettings::Version8Unprotected(settings) => (false, settings),
            StoredSettings::Version8Protected(settings) => (true, settings),
            StoredSettings::Version9(settings) => return Ok(settings),
            StoredSettings::Version10(settings, index_warm_rates) => return Ok(Self { index_warm_rates, ..settings }),
        };
        let Version8Settings { time_to_live_attribute, tags, provisioned_throughput, split_limits } = settings;
        Ok(Self {
            is_deletion_protected,
            time_to_live_attribute,
            tags,
            provisioned_throughput,
            split_limits,
            ..Self::default()
        })
    }
}

impl TableSettings {
    /// Returns the warm throughput of the index `name`, which is its own or else the table's.
    pub fn get_index_warm_throughput(&self, name: &str) -> Option<WarmThroughput> {
        let own_rates = self.index_warm_rates.get(name);
        own_rates
            .map(|&(read_rate, write_rate)| WarmThroughput { read_rate, write_rate, is_spreading: false })
            .or(self.warm_throughput)
    }

    /// Applies `change` without checking any limit. The error is a message for the client.
    pub fn apply_change(&mut self, change: TableChange) -> Result<(), String> {
        match change {
            TableChange::SetDeletionProtection(is_protected) => self.is_deletion_protected = is_protected,
            TableChange::SetTimeToLive { attribute_name, is_enabled } => {
                if let Some(current) = self.time_to_live_attribute.as_ref().filter(|name| **name != attribute_name) {
                    return Err(format!(
                        "TimeToLive is active on a different AttributeName={current:?}; disable that first"
                    ));
                }
                self.time_to_live_attribute = is_enabled.then_some(attribute_name);
            }
            TableChange::AddTags(tags) => self.tags.extend(tags),
            TableChange::RemoveTags(keys) => self.tags.retain(|key, _| !keys.contains(key)),
            TableChange::SetProvisionedThroughput(throughput) => {
                self.provisioned_throughput = throughput;
                if throughput.is_none() {
                    self.indexes.iter_mut().for_each(|index| index.provisioned_throughput = None);
                }
            }
            TableChange::CreateIndex(index) if self.find_index(&index.name).is_some() => {
                return Err(format!("Attempting to create an index which already exists: {}", index.name));
            }
            TableChange::CreateIndex(index) => {
                self.indexes.push(IndexRecord { feed_id: IndexRecord::NO_FEED, ..index })
            }
            TableChange::DeleteIndex(name) => {
                self.indexes.retain(|index| index.name != name);
                self.index_warm_rates.remove(&name);
            }
            TableChange::SetIndexWarmThroughput { name, read_rate, write_rate } => {
                let current = self.get_index_warm_throughput(&name).unwrap_or_default();
                let rates = (read_rate.unwrap_or(current.read_rate), write_rate.unwrap_or(current.write_rate));
                self.index_warm_rates.insert(name, rates);
            }
            TableChange::SetIndexThroughput(name, throughput) => {
                let index = self.indexes.iter_mut().find(|index| index.name == name);
                index.into_iter().for_each(|index| index.provisioned_throughput = Some(throughput));
            }
            TableChange::RebuildIndexes(name) => {
                let indexes =
                    self.indexes.iter_mut().filter(|index| name.as_ref().is_none_or(|name| index.name == *name));
                indexes.for_each(|index| index.feed_id = IndexRecord::NO_FEED);
            }
            TableChange::ChangeStream(change) => self.stream.apply_change(change)?,
            TableChange::SetSplitLimits(limits) => self.split_limits = limits,
            TableChange::SetWarmThroughput { read_rate, write_rate } => {
                let current = self.warm_throughput.unwrap_or_default();
                self.warm_throughput = Some(WarmThroughput {
                    read_rate: read_rate.unwrap_or(current.read_rate),
                    write_rate: write_rate.unwrap_or(current.write_rate),
                    is_spreading: true,
                });
            }
            TableChange::RequireTags(..) => {}
            TableChange::RequireProvisionedMode if self.provisioned_throughput.is_some() => {}
            TableChange::RequireProvisionedMode => {
                return Err("ProvisionedThroughput for a PAY_PER_REQUEST table needs BillingMode=PROVISIONED".into());
            }
        }
        Ok(())
    }
}

/// One change to [`TableSettings`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableChange {
    /// Sets `is_deletion_protected`.
    SetDeletionProtection(bool),
    /// Sets or clears `time_to_live_attribute`, unless it names another attribute.
    #[allow(missing_docs)]
    SetTimeToLive { attribute_name: String, is_enabled: bool },
    /// Adds or replaces tags.
    AddTags(BTreeMap<String, String>),
    /// Removes tags by key.
    RemoveTags(Vec<String>),
    /// Sets `provisioned_throughput`.
    SetProvisionedThroughput(Option<(u64, u64)>),
    /// Sets `split_limits`.
    SetSplitLimits(Option<SplitLimits>),
    /// Fails the whole update unless `provisioned_throughput` is set.
    RequireProvisionedMode,
    /// Sets the given rates of `warm_throughput`, and spreads the table again.
    #[allow(missing_docs)]
    SetWarmThroughput { read_rate: Option<u64>, write_rate: Option<u64> },
    /// Adds an index, which is then backfilled.
    CreateIndex(IndexRecord),
    /// Removes the global index with this name.
    DeleteIndex(String),
    /// Sets the `provisioned_throughput` of the global index with this name.
    SetIndexThroughput(String, (u64, u64)),
    /// Discards the entries of the index with this name, or of all indexes, and backfills them.
    RebuildIndexes(Option<String>),
    /// Changes `stream`.
    ChangeStream(StreamChange),
    /// Makes the whole update find no table, unless it has this id and these values of tags. `None` is an absent tag.
    /// Since format version 10.
    RequireTags(TableId, BTreeMap<String, Option<String>>),
    /// Like `SetWarmThroughput`, for the global index `name`. It can follow that index's `CreateIndex`. Since format
    /// version 10.
    #[allow(missing_docs)]
    SetIndexWarmThroughput { name: String, read_rate: Option<u64>, write_rate: Option<u64> },
}

impl TableChange {
    /// Returns false if the change is a condition that the table `table_id` with `settings` does not meet.
    pub fn matches_table(&self, table_id: TableId, settings: &TableSettings) -> bool {
        let Self::RequireTags(expected_id, tags) = self else { return true };
        *expected_id == table_id && tags.iter().all(|(key, value)| settings.tags.get(key) == value.as_ref())
    }

    /// Returns the index that the change needs, unless `settings` has it.
    pub fn find_missing_index(&self, settings: &TableSettings) -> Option<&str> {
        let (name, can_be_local) = match self {
            Self::DeleteIndex(name) | Self::SetIndexThroughput(name, _) | Self::SetIndexWarmThroughput { name, .. } => {
                (name, false)
            }
            Self::RebuildIndexes(Some(name)) => (name, true),
            _ => return None,
        };
        settings.find_index(name).is_none_or(|index| index.is_local && !can_be_local).then_some(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn test_settings_of_format_version_8_are_decoded() {
        for is_deletion_protected in [false, true] {
            let tags = BTreeMap::from([("realm".to_owned(), "north".to_owned())]);
            let fields = (is_deletion_protected, Some("expiry"), &tags, Some((1_u64, 2_u64)), None::<SplitLimits>);
            let (settings, next_field): (TableSettings, u8) = decode(&encode(&(fields, 7_u8))).unwrap();
            assert_eq!((settings.is_deletion_protected, &settings.tags, next_field), (is_deletion_protected, &tags, 7));
            assert_eq!(decode(&encode(&settings)), Ok(settings));
        }
    }
}
