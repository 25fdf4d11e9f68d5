//! What a salvage tells the operator about its result.

use crate::report::format_count;
use coppicedb_backup::format_unix_time;
use coppicedb_model::{Key, KeyFormat, TableId};
use coppicedb_node::Salvage;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Serialize)]
pub struct SalvageReport {
    pub item_counts: BTreeMap<String, u64>,
    pub has_all_tokens: bool,
    incomplete_tables: Vec<String>,
    missing_groups: Vec<u32>,
    /// Tables with items, whose names and key schemas no directory has.
    unknown_table_ids: Vec<u64>,
    is_catalog_current: bool,
    /// The tables that can lack their part of unlisted transactions, each with the time before which it has all.
    unverified_tables: BTreeMap<String, String>,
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
    /// The caller fills in `item_counts` and `has_all_tokens`.
    pub fn new(salvage: &Salvage) -> Self {
        let incomplete_tables = salvage.iterate_tables().filter(|table| !salvage.is_table_complete(table));
        let transactions = salvage.get_undecided_transactions().iter().map(|transaction| TransactionReport {
            applied_keys: describe_keys(salvage, &transaction.applied_keys),
            unapplied_keys: describe_keys(salvage, &transaction.unapplied_keys),
            has_unknown_keys: transaction.has_unknown_keys,
        });
        let unverified_tables = salvage.iterate_tables().filter_map(|table| {
            let time = Duration::from_nanos(salvage.find_unverified_time(table)?.0);
            Some((table.name.clone(), format_unix_time(time.as_secs())))
        });
        Self {
            unknown_table_ids: salvage.list_unknown_tables().iter().map(|table_id| table_id.0.into()).collect(),
            is_catalog_current: salvage.is_catalog_current(),
            unverified_tables: unverified_tables.collect(),
            item_counts: BTreeMap::new(),
            has_all_tokens: false,
            incomplete_tables: incomplete_tables.map(|table| table.name.clone()).collect(),
            missing_groups: salvage.list_missing_groups().iter().map(|group_id| group_id.0).collect(),
            groups_without_quorum: salvage.list_groups_without_quorum().iter().map(|group_id| group_id.0).collect(),
            undecided_transactions: transactions.collect(),
        }
    }

    /// Returns `None` if the directories have every key range, and the definition of every table.
    pub fn describe_missing_data(&self) -> Option<String> {
        let Self { incomplete_tables, missing_groups, unknown_table_ids, .. } = self;
        let parts = [
            (incomplete_tables.len(), format!("key ranges of tables={incomplete_tables:?}")),
            (missing_groups.len(), format!("an intact replica of groups={missing_groups:?}")),
            (
                unknown_table_ids.len(),
                format!("the definitions of the new tables with table_ids={unknown_table_ids:?}"),
            ),
        ];
        let parts: Vec<_> = parts.into_iter().filter(|(count, _)| *count > 0).map(|(_, text)| text).collect();
        (!parts.is_empty()).then(|| format!("the directories lack {}", parts.join(", and ")))
    }

    /// Returns `None` if every transaction that can be partial is listed.
    pub fn describe_unverified_tables(&self) -> Option<String> {
        (!self.unverified_tables.is_empty()).then(|| {
            format!(
                "these tables have no majority of their replicas and no transaction after the given times, so they \
                 were idle or lack their part of transactions that cannot be listed: {:?}",
                self.unverified_tables
            )
        })
    }

    pub fn print_text(&self) {
        for (name, item_count) in &self.item_counts {
            let remark = if self.incomplete_tables.contains(name) { "; SOME KEY RANGES ARE MISSING" } else { "" };
            println!("Copied {name}: {}{remark}", format_count(*item_count, "item", "items"));
        }
        for transaction in &self.undecided_transactions {
            println!("Undecided transaction: {}", serde_json::json!(transaction));
        }
        let groups = &self.groups_without_quorum;
        let warnings = [
            self.describe_missing_data(),
            (!groups.is_empty()).then(|| {
                format!(
                    "the directories have no majority of the replicas of groups={groups:?}, whose last writes can be \
                     missing"
                )
            }),
            self.describe_unverified_tables(),
            (!self.has_all_tokens).then(|| {
                "only the tokens of transactions that are known to be whole are copied, so a repeat of another \
                 transaction applies again"
                    .to_owned()
            }),
            (!self.is_catalog_current).then(|| {
                "the directories have no intact majority of the controller's replicas, so the last changes of tables \
                 and their settings can be missing"
                    .to_owned()
            }),
        ];
        warnings.iter().flatten().for_each(|warning| println!("WARNING: {warning}."));
        if warnings.iter().all(Option::is_none) {
            println!("The directories have a majority of each group's replicas, so every transaction is whole.");
        }
    }
}
