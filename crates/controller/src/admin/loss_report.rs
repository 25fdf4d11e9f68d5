//! The response to [`crate::AdminRequest::RecoverGroups`].

use super::inspection::compute_fractions;
use coppicedb_model::{Key, KeyFormat, KeyRange, TableId};
use coppicedb_protocol::{ClusterMap, GroupId, LossReport};
use serde::{Deserialize, Serialize};

/// The groups that serve again, and what they may have lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupRecovery {
    /// The data groups.
    pub groups: Vec<RecoveredGroup>,
    /// The controller was recovered too. It has every change of a table that a running node knew of.
    pub has_controller: bool,
    /// The tables whose indexes this request has begun to rebuild.
    pub reindexed_tables: Vec<String>,
    /// The tables whose stream this request has disabled, and replaced by a new one.
    pub replaced_stream_tables: Vec<String>,
}

/// What one data group may have lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveredGroup {
    /// The group.
    pub id: GroupId,
    /// The keys that lack the writes which the survivor had not received, also if their transactions have applied elsewhere.
    pub uncertain_ranges: Vec<UncertainRange>,
    /// The parts of those ranges in which items of any age may be missing.
    pub emptied_ranges: Vec<UncertainRange>,
    /// The known keys of each transaction that was in progress, and may be half applied.
    pub transactions: Vec<Vec<ItemKey>>,
    /// Further such transactions.
    pub omitted_transaction_count: u64,
}

/// A part of a table's hash space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct UncertainRange {
    pub table: String,
    pub start_fraction: f64,
    pub end_fraction: f64,
    /// Set if the range is within one hash key.
    pub hash_key: Option<String>,
}

/// The primary key of an item.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ItemKey {
    pub table: String,
    pub hash_key: String,
    pub sort_key: Option<String>,
}

fn describe_range(map: &ClusterMap, range: &KeyRange) -> Option<UncertainRange> {
    let table = map.tables.get(&TableId::from_key(&range.start))?;
    let (start_fraction, end_fraction) = compute_fractions(range);
    let hash_key = table.key_schema.format_hash_key(&range.start).filter(|_| start_fraction == end_fraction);
    Some(UncertainRange { table: table.name.clone(), start_fraction, end_fraction, hash_key })
}

fn describe_key(map: &ClusterMap, key: &Key) -> Option<ItemKey> {
    let table = map.tables.get(&TableId::from_key(key))?;
    let (hash_key, sort_key) = (table.key_schema.format_hash_key(key)?, table.key_schema.format_sort_key(key));
    Some(ItemKey { table: table.name.clone(), hash_key, sort_key })
}

impl RecoveredGroup {
    /// Omits the tables that no longer exist.
    pub(crate) fn from_report(map: &ClusterMap, id: GroupId, report: &LossReport) -> Self {
        let describe_ranges =
            |ranges: &[KeyRange]| ranges.iter().filter_map(|range| describe_range(map, range)).collect();
        let describe_keys = |keys: &Vec<Key>| keys.iter().filter_map(|key| describe_key(map, key)).collect();
        Self {
            id,
            uncertain_ranges: describe_ranges(&report.owned_ranges),
            emptied_ranges: describe_ranges(&report.emptied_ranges),
            transactions: report.transactions.iter().map(describe_keys).collect(),
            omitted_transaction_count: report.omitted_transaction_count,
        }
    }
}
