//! The part of a backup that a restore reads: all tables, some of them, or some of their hash keys.

use crate::{BackupError, Result};
use coppicedb_model::{Item, KeyRange, KeySchema, TableId};
use coppicedb_protocol::TableRecord;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The scope is part of the job's state, which is one item.
const MAX_VALUE_COUNT: usize = 1_000;
const MAX_HASH_KEY_BYTES: usize = 64 << 10;

/// The operator's choice. The default selects everything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RestoreScope {
    /// The names of the tables in the backup. Empty for all tables.
    pub tables: BTreeSet<String>,
    /// The hash keys to restore of each of `tables`, as text, numbers or Base64, by each table's key type. Empty for all.
    pub hash_keys: BTreeSet<String>,
}

impl RestoreScope {
    pub(crate) fn has_all_tables(&self) -> bool {
        self.tables.is_empty()
    }

    pub(crate) fn contains_table(&self, table: &TableRecord) -> bool {
        self.has_all_tables() || self.tables.contains(&table.name)
    }

    /// Fails unless the scope is valid for `tables`, which are those of the backup at `time`.
    pub(crate) fn check_tables(&self, tables: &[&TableRecord], time: &str) -> Result<()> {
        let refuse = |message: String| Err(BackupError::Permanent(message));
        if self.has_all_tables() && !self.hash_keys.is_empty() {
            return refuse("--hash-key requires --table".into());
        }
        if self.tables.len() * self.hash_keys.len().max(1) > MAX_VALUE_COUNT
            || self.hash_keys.iter().map(String::len).sum::<usize>() > MAX_HASH_KEY_BYTES
        {
            return refuse(format!(
                "a restore selects at most {MAX_VALUE_COUNT} tables or pairs of a table and a hash key, and hash keys of \
                 {MAX_HASH_KEY_BYTES} bytes; restore them in parts, or restore the whole table"
            ));
        }
        if let Some(name) = self.tables.iter().find(|&name| tables.iter().all(|table| table.name != *name)) {
            return refuse(format!("the backup has no table {name:?} at {time}; choose a --time at which it existed"));
        }
        self.list_ranges(tables).map(drop)
    }

    /// Returns the selected ranges of `tables`, which are disjoint and ascend.
    pub(crate) fn list_ranges(&self, tables: &[&TableRecord]) -> Result<Vec<KeyRange>> {
        let mut ranges = Vec::new();
        for table in tables.iter().filter(|table| self.contains_table(table)) {
            if self.hash_keys.is_empty() {
                ranges.push(table.id.get_range());
            }
            for text in &self.hash_keys {
                ranges.push(build_hash_key_range(table.id, &table.key_schema, text).map_err(|error| {
                    BackupError::Permanent(format!("--hash-key {text:?} does not fit table={}: {error}", table.name))
                })?);
            }
        }
        ranges.sort_unstable_by(|left, right| left.start.cmp(&right.start));
        // Two texts can be one number.
        ranges.dedup();
        Ok(ranges)
    }
}

fn build_hash_key_range(table_id: TableId, key_schema: &KeySchema, text: &str) -> Result<KeyRange, String> {
    let hash_key = key_schema.hash_key.clone();
    let attributes = serde_json::json!({ &hash_key.name: { hash_key.key_type.get_type_name(): text } });
    let attributes = Item::from_json(&attributes.to_string()).map_err(|error| error.to_string())?;
    let prefix = KeySchema { hash_key, sort_key: None }.build_item_key(table_id, &attributes);
    Ok(KeyRange::from_prefix(&prefix.map_err(|error| error.to_string())?))
}
