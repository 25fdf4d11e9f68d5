//! What a salvage tells the operator about its result.

use crate::report::format_count;
use coppicedb_model::{Key, TableId};
use coppicedb_node::Salvage;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize)]
pub struct SalvageReport {
    pub item_counts: BTreeMap<String, u64>,
    pub incomplete_tables: Vec<String>,
    pub missing_groups: Vec<u32>,
    groups_without_quorum: Vec<u32>,
    undecided_transactions: Vec<TransactionReport>,
}

#[derive(Serialize)]
struct TransactionReport {
    applied_keys: Vec<KeyReport>,
    unapplied_keys: Vec<KeyReport>,
    has_unknown_keys: bool,
}

#[derive(Serialize)]
struct KeyReport {
    table: String,
    hash_key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sort_key: Option<String>,
}

/// Leaves out the keys of deleted tables.
fn describe_keys(salvage: &Salvage, keys: &[Key]) -> Vec<KeyReport> {
    let describe_key = |key: &Key| {
        let table = salvage.iterate_tables().find(|table| table.id == TableId::from_key(key))?;
        let hash_key = table.key_schema.format_hash_key(key);
        let sort_key = table.key_schema.format_sort_key(key);
        Some(KeyReport { table: table.name.clone(), hash_key, sort_key })
    };
    keys.iter().filter_map(describe_key).collect()
}

impl SalvageReport {
    /// The caller fills in `item_counts`.
    pub fn new(salvage: &Salvage) -> Self {
        let incomplete_tables = salvage.iterate_tables().filter(|table| !salvage.is_table_complete(table));
        let transactions = salvage.get_undecided_transactions().iter().map(|transaction| TransactionReport {
            applied_keys: describe_keys(salvage, &transaction.applied_keys),
            unapplied_keys: describe_keys(salvage, &transaction.unapplied_keys),
            has_unknown_keys: transaction.has_unknown_keys,
        });
        Self {
            item_counts: BTreeMap::new(),
            incomplete_tables: incomplete_tables.map(|table| table.name.clone()).collect(),
            missing_groups: salvage.list_missing_groups().iter().map(|group_id| group_id.0).collect(),
            groups_without_quorum: salvage.list_groups_without_quorum().iter().map(|group_id| group_id.0).collect(),
            undecided_transactions: transactions.collect(),
        }
    }

    pub fn print_text(&self) {
        for (name, item_count) in &self.item_counts {
            let remark = if self.incomplete_tables.contains(name) { "; SOME KEY RANGES ARE MISSING" } else { "" };
            println!("Copied {name}: {}{remark}", format_count(*item_count, "item", "items"));
        }
        for transaction in &self.undecided_transactions {
            println!("Undecided transaction: {}", serde_json::json!(transaction));
        }
        if !self.groups_without_quorum.is_empty() {
            println!(
                "WARNING: the directories have no majority of the replicas of groups={:?}, whose last writes can be \
                 missing.",
                self.groups_without_quorum
            );
        } else if self.incomplete_tables.is_empty() && self.missing_groups.is_empty() {
            println!("The directories have a majority of each group's replicas, so every transaction is whole.");
        }
    }
}
