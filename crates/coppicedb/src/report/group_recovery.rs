//! The output of `coppice admin recover-group`.

use coppicedb_controller::{GroupRecovery, ItemKey, RecoveredGroup, UncertainRange};
use coppicedb_protocol::LEDGER_TABLE_NAME;

const NEXT_STEPS: &str = "\
The age of those writes is not known. A transaction can lack its writes to those ranges, even if it is not listed.
A running backup reports a gap, and starts a new base scan.
A recovered group can have only one replica until `coppice status --wait-healthy` passes.
";

fn format_range(range: &UncertainRange) -> String {
    let UncertainRange { table, start_fraction, end_fraction, hash_key } = range;
    match hash_key {
        _ if table == LEDGER_TABLE_NAME => String::new(),
        Some(hash_key) => format!("    table {table}, hash key {hash_key:?}\n"),
        None => format!("    table {table}, from {start_fraction:.6} to {end_fraction:.6} of its hash space\n"),
    }
}

fn format_key(ItemKey { table, hash_key, sort_key }: &ItemKey) -> String {
    format!("{table} {hash_key:?}{}", sort_key.as_ref().map(|sort_key| format!(" {sort_key:?}")).unwrap_or_default())
}

/// Returns nothing if there are no `lines`.
fn format_section(heading: &str, lines: impl Iterator<Item = String>) -> String {
    let text: String = lines.collect();
    if text.is_empty() { text } else { format!("  {heading}:\n{text}") }
}

fn format_group(group: &RecoveredGroup) -> String {
    let format_keys = |keys: &Vec<ItemKey>| match &keys[..] {
        [] => "    (no key is known)\n".into(),
        keys => format!("    {}\n", Vec::from_iter(keys.iter().map(format_key)).join(", ")),
    };
    let omission =
        (group.omitted_transaction_count > 0).then(|| format!("    and {} more\n", group.omitted_transaction_count));
    let has_tokens = group.uncertain_ranges.iter().any(|range| range.table == LEDGER_TABLE_NAME);
    [
        format!("Group {} serves again.\n", group.id),
        format_section(
            "Writes that the surviving replica had not received are lost in",
            group.uncertain_ranges.iter().map(format_range),
        ),
        format_section("Items of any age may be MISSING in", group.emptied_ranges.iter().map(format_range)),
        format_section(
            "Transactions that may be half applied",
            group.transactions.iter().map(format_keys).chain(omission),
        ),
        if has_tokens {
            "  Recent ClientRequestTokens may be lost, so a repeated transaction can apply again.\n"
        } else {
            ""
        }
        .into(),
    ]
    .concat()
}

pub fn format_group_recovery(recovery: &GroupRecovery) -> String {
    let mut text: String = recovery.groups.iter().map(format_group).collect();
    if recovery.has_controller {
        text += "The controller serves again. It has every change of a table that a running node knew of.\n";
    }
    for table in &recovery.reindexed_tables {
        text += &format!("The indexes of table {table} are being rebuilt, and cannot be read until then.\n");
    }
    for table in &recovery.replaced_stream_tables {
        text += &format!(
            "Table {table} has a new stream. Its earlier streams can lack records, and can have changes that the table has lost.\n"
        );
    }
    text + NEXT_STEPS
}
