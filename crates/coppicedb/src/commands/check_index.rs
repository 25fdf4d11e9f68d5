//! `coppice admin check-index`, which has the cluster compare one page after another.

use crate::admin_client::{AdminClient, ClientOptions};
use crate::report::format_count;
use crate::runtime::feeds::{IndexCheckReport, IndexCheckRequest};
use anyhow::{Result, ensure};
use std::io::{Write, stdout};
use std::time::Duration;

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// The check stops after the page with which it has found this many differences.
const MAX_DIFFERENCE_COUNT: usize = 1_000;

fn format_report(report: &IndexCheckReport) -> String {
    let lines = report.differences.iter().map(|difference| format!("{} entry: {}\n", difference.kind, difference.key));
    let summary = format!(
        "Compared {} and {}: {}, {} skipped as changing{}",
        format_count(report.item_count, "item", "items"),
        format_count(report.entry_count, "entry", "entries"),
        format_count(report.differences.len(), "difference", "differences"),
        report.skipped_count,
        if report.cursor.is_some() { "; the check has stopped early" } else { "" },
    );
    lines.chain([summary]).collect()
}

pub fn check_index(options: &ClientOptions, table: String, index: String) -> Result<()> {
    let client = AdminClient::from_options(options)?;
    let mut total = IndexCheckReport::default();
    loop {
        let request = IndexCheckRequest { table: table.clone(), index: index.clone(), cursor: total.cursor };
        let step: IndexCheckReport = client.fetch_with_retries(&request, RETRY_TIMEOUT)?;
        total.item_count += step.item_count;
        total.entry_count += step.entry_count;
        total.skipped_count += step.skipped_count;
        total.differences.extend(step.differences);
        total.cursor = step.cursor;
        if total.cursor.is_none() || total.differences.len() >= MAX_DIFFERENCE_COUNT {
            break;
        }
    }
    writeln!(stdout(), "{}", if options.json { serde_json::to_string(&total)? } else { format_report(&total) })?;
    ensure!(
        total.differences.is_empty(),
        "the index differs from its table; run `coppice admin rebuild-index {table} {index}`"
    );
    Ok(())
}
