//! `coppice admin check-index`, which has the cluster compare the pages of several parts at once.

use crate::admin_client::{AdminClient, ClientOptions};
use crate::report::format_count;
use crate::runtime::feeds::{IndexCheckReport, IndexCheckRequest};
use anyhow::{Result, ensure};
use std::io::{Write, stdout};
use std::sync::mpsc;
use std::time::{Duration, Instant};

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// The check starts no further page once it has found this many differences.
const MAX_DIFFERENCE_COUNT: usize = 1_000;
/// The pages that are checked at once. Each has 32 reads in flight.
const MAX_STEP_COUNT: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

fn format_summary(report: &IndexCheckReport) -> String {
    format!(
        "Compared {} and {}: {}, {} skipped as changing{}",
        format_count(report.item_count, "item", "items"),
        format_count(report.entry_count, "entry", "entries"),
        format_count(report.differences.len(), "difference", "differences"),
        report.skipped_count,
        if report.cursor.is_some() { "; the check has stopped early" } else { "" },
    )
}

fn format_report(report: &IndexCheckReport) -> String {
    let lines = report.differences.iter().map(|difference| format!("{} entry: {}\n", difference.kind, difference.key));
    lines.chain([format_summary(report)]).collect()
}

/// Follows every cursor from the first step on. The result has a cursor if the check has stopped early.
fn run_steps(
    fetch_step: impl Fn(Option<String>) -> Result<IndexCheckReport> + Sync,
    mut report_progress: impl FnMut(&IndexCheckReport, usize, usize),
) -> Result<IndexCheckReport> {
    let (sender, receiver) = mpsc::channel();
    let (mut total, mut cursors) = (IndexCheckReport::default(), vec![None]);
    let (mut running_count, mut part_count) = (0, 1);
    std::thread::scope(|scope| {
        loop {
            while running_count < MAX_STEP_COUNT
                && total.differences.len() < MAX_DIFFERENCE_COUNT
                && let Some(cursor) = cursors.pop()
            {
                let (sender, fetch_step) = (sender.clone(), &fetch_step);
                scope.spawn(move || sender.send(fetch_step(cursor)));
                running_count += 1;
            }
            if running_count == 0 {
                return Ok(IndexCheckReport { cursor: cursors.pop().flatten(), ..total });
            }
            let step = receiver.recv()??;
            running_count -= 1;
            total.item_count += step.item_count;
            total.entry_count += step.entry_count;
            total.skipped_count += step.skipped_count;
            total.differences.extend(step.differences);
            part_count = part_count.max(step.part_cursors.len());
            cursors.extend(step.part_cursors.into_iter().rev().chain(step.cursor).map(Some));
            report_progress(&total, part_count - cursors.len() - running_count, part_count);
        }
    })
}

pub fn check_index(options: &ClientOptions, table: String, index: String) -> Result<()> {
    let client = AdminClient::from_options(options)?;
    let fetch_step = |cursor| {
        let request = IndexCheckRequest { table: table.clone(), index: index.clone(), cursor, is_parallel: true };
        client.fetch_with_retries(&request, RETRY_TIMEOUT)
    };
    let mut reported_at = Instant::now();
    let total = run_steps(fetch_step, |total, finished_count, part_count| {
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            reported_at = Instant::now();
            eprintln!("{}; {finished_count} of {part_count} parts are finished", format_summary(total));
        }
    })?;
    writeln!(stdout(), "{}", if options.json { serde_json::to_string(&total)? } else { format_report(&total) })?;
    ensure!(
        total.differences.is_empty(),
        "the index differs from its table; run `coppice admin rebuild-index {table} {index}`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::feeds::IndexDifference;
    use std::sync::{Condvar, Mutex};

    const PART_COUNT: usize = 40;

    /// Each part has the two pages `first` and `second`, each with one item and `difference_count` differences.
    fn build_step(cursor: Option<&str>, difference_count: usize) -> IndexCheckReport {
        let Some(cursor) = cursor else {
            return IndexCheckReport { part_cursors: vec!["first".into(); PART_COUNT], ..Default::default() };
        };
        let differences = (0..difference_count).map(|key| IndexDifference { kind: "missing".into(), key: key.into() });
        let cursor = (cursor == "first").then(|| "second".into());
        IndexCheckReport { item_count: 1, differences: differences.collect(), cursor, ..Default::default() }
    }

    #[test]
    fn test_parts_are_checked_concurrently_and_report_their_progress() {
        let (started_count, has_started) = (Mutex::new(0), Condvar::new());
        let fetch_step = |cursor: Option<String>| {
            if cursor.is_some() {
                let mut count = started_count.lock().unwrap();
                *count += 1;
                has_started.notify_all();
                let wait = has_started.wait_timeout_while(count, RETRY_TIMEOUT, |count| *count < MAX_STEP_COUNT);
                ensure!(!wait.unwrap().1.timed_out(), "the steps are sequential");
            }
            Ok(build_step(cursor.as_deref(), 0))
        };
        let mut finished_counts = Vec::new();
        let total = run_steps(fetch_step, |_, finished_count, _| finished_counts.push(finished_count)).unwrap();
        assert_eq!((total.item_count, total.cursor), (2 * PART_COUNT as u64, None));
        finished_counts.dedup();
        assert_eq!(finished_counts, Vec::from_iter(0..=PART_COUNT));
    }

    #[test]
    fn test_check_stops_early_after_many_differences() {
        let total = run_steps(|cursor| Ok(build_step(cursor.as_deref(), MAX_DIFFERENCE_COUNT)), |_, _, _| {}).unwrap();
        assert_eq!((total.item_count, total.cursor.is_some()), (MAX_STEP_COUNT as u64, true));
    }
}
