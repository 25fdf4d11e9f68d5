//! Restores of some tables or hash keys.

use super::*;
use coppicedb_backup::{Response, RestoreScope};
use std::cell::Cell;
use std::rc::Rc;

pub(super) fn build_partial_restore(tables: &[&str], hash_keys: &[&str], table_suffix: &str) -> Request {
    let collect_names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    let scope = RestoreScope { tables: collect_names(tables), hash_keys: collect_names(hash_keys) };
    let (source, table_suffix) = (build_location(), table_suffix.into());
    Request::Restore { source, time: None, allow_uncertain: false, table_suffix, scope }
}

#[test]
fn test_restore_of_hash_keys_has_only_their_items_and_skips_the_log_of_others() {
    run_test(async |check| {
        for hash_key in 0..8 {
            check.put_item(hash_key).await?;
            check.wait_until_archived().await?;
        }
        let segment_read_count = Rc::new(Cell::new(0));
        let counter = segment_read_count.clone();
        check.intercept_requests(move |method, name| {
            counter.update(|count| count + usize::from(method == "GET" && name.contains("-log-")));
            Ok(Duration::ZERO)
        });
        check.execute_request(build_partial_restore(&[TABLE_NAME], &["2", "5", "99"], "-part")).await?;
        let job = check.wait_for_job().await?;
        ensure!((job.table_count, job.item_count) == (1, Some(2)), "job={job:?}");
        ensure!(segment_read_count.get() == 2, "segment_read_count={}", segment_read_count.get());
        check.check_items(&format!("{TABLE_NAME}-part"), &[2, 5]).await
    });
}

#[test]
fn test_invalid_scope_is_refused_and_creates_no_table() {
    run_test(async |check| {
        for (request, expected_text) in [
            (build_partial_restore(&["missing"], &[], "-part"), "has no table \"missing\""),
            (build_partial_restore(&[], &["1"], "-part"), "requires --table"),
            (build_partial_restore(&[TABLE_NAME], &["1"], ""), "requires --table-suffix"),
            (build_partial_restore(&[TABLE_NAME], &[""], "-part"), "does not fit table"),
        ] {
            let error = check.execute_request(request).await.err().context("the restore has started")?;
            ensure!(error.to_string().contains(expected_text), "error={error}");
        }
        ensure!(check.find_table(&format!("{TABLE_NAME}-part")).await?.is_none());
        Ok(())
    });
}

/// Exports and restores count their ids apart, so the end of one must not touch the other's tables.
#[test]
fn test_restore_and_export_run_side_by_side_whichever_ends_first() {
    for slow_prefix in ["AWSDynamoDB", "restore"] {
        run_test(async move |check| {
            check.put_item(1).await?;
            check.wait_until_archived().await?;
            let is_restore_started = Rc::new(Cell::new(false));
            let flag = is_restore_started.clone();
            let has_delayed_restore = Cell::new(false);
            check.intercept_requests(move |method, name| {
                let is_slow = match slow_prefix {
                    "restore" => {
                        flag.get() && name.contains("-log-") && method == "GET" && !has_delayed_restore.replace(true)
                    }
                    _ => name.starts_with(slow_prefix) && name.contains("/data/"),
                };
                Ok(Duration::from_secs(if is_slow { 20 } else { 0 }))
            });
            check.execute_request(build_partial_restore(&[TABLE_NAME], &["1"], "-part")).await?;
            is_restore_started.set(true);
            check.sleep_seconds(2).await;
            let (table, destination) = (TABLE_NAME.into(), build_location());
            let export = Request::Export { source: None, time: None, allow_uncertain: false, table, destination };
            check.execute_request(export).await?;
            let mut requests = [Request::ExportStatus, Request::JobStatus];
            if slow_prefix != "restore" {
                check.wait_for_job().await?;
                check.execute_request(build_partial_restore(&[TABLE_NAME], &[], "-whole")).await?;
                requests.reverse();
            }
            let [fast_request, slow_request] = requests;
            ensure!(check.poll_job(fast_request).await?.item_count == Some(1));
            let response = check.execute_request(slow_request.clone()).await?;
            ensure!(matches!(&response, Response::Job(job) if !job.is_finished), "response={response:?}");
            ensure!(check.poll_job(slow_request).await?.item_count == Some(1));
            check.check_items(&format!("{TABLE_NAME}-part"), &[1]).await
        });
    }
}

#[test]
fn test_table_of_hash_keys_has_no_deletion_protection() {
    run_test(async |check| {
        check.change_table(TableChange::SetDeletionProtection(true)).await?;
        check.pass_second().await;
        check.wait_until_archived().await?;
        for (hash_keys, table_suffix) in [(&["1"][..], "-part"), (&[], "-whole")] {
            check.execute_request(build_partial_restore(&[TABLE_NAME], hash_keys, table_suffix)).await?;
            check.wait_for_job().await?;
            let table = check.find_table(&format!("{TABLE_NAME}{table_suffix}")).await?.context("no table")?;
            ensure!(table.settings.is_deletion_protected == hash_keys.is_empty(), "table={table:?}");
        }
        Ok(())
    });
}
