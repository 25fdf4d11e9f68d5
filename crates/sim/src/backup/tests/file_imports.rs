//! Imports of files without a manifest.

use super::*;
use coppicedb_backup::{CsvOptions, ImportFormat};
use std::{cell::Cell, rc::Rc};

impl BackupCheck {
    fn put_file(&self, name: &str, content: &'static str) {
        self.host.archive.objects.borrow_mut().insert(name.into(), content.into());
    }

    /// Starts an import of the CSV file `file_name` into the table `players`.
    pub(super) async fn start_file_import(&self, file_name: &str) -> Result<()> {
        let csv = Some(CsvOptions { delimiter: b',', header: None });
        let format = ImportFormat::Files { file_name: Some(file_name.into()), csv };
        let key_schema = crate::workloads::build_schema();
        let request = Request::Import { source: build_location(), table: "players".into(), key_schema, format };
        self.execute_request(request).await?;
        Ok(())
    }

    async fn check_import_failure(&self, expected_text: &str) -> Result<()> {
        let error = self.wait_for_job().await.err().context("the import has succeeded")?;
        ensure!(error.to_string().contains(expected_text), "error={error}");
        ensure!(self.find_table("players").await?.is_none(), "the failed import has left its table");
        Ok(())
    }
}

#[test]
fn test_import_of_one_file_lists_nothing() {
    run_test(async |check| {
        check.put_file("players.csv", "pk,sk\n1,0\n2,0\n");
        check.intercept_requests(|method, name| match (method, name) {
            ("LIST", "") => Err(BackupError::Permanent("the test refuses a listing of the source".into())),
            _ => Ok(Duration::ZERO),
        });
        check.start_file_import("players.csv").await?;
        check.wait_for_job().await?;
        check.check_items("players", &[1, 2]).await
    });
}

#[test]
fn test_empty_file_fails_an_import_only_if_it_is_compressed() {
    run_test(async |check| {
        for name in ["players.csv.gz", "players.csv.zst"] {
            check.put_file(name, "");
            check.start_file_import(name).await?;
            check.check_import_failure("is truncated").await?;
        }
        check.put_file("players.csv", "");
        check.start_file_import("players.csv").await?;
        check.wait_for_job().await?;
        check.check_items("players", &[]).await
    });
}

#[test]
fn test_file_that_is_replaced_during_its_import_fails_it() {
    for (new_content, restarts_job) in
        [("pk,sk\n3,0\n4,0\n", false), ("pk,sk\n3,0\n4,0\n5,0\n", false), ("pk,sk\n3,0\n4,0\n5,0\n", true)]
    {
        run_test(async move |check| {
            check.put_file("players.csv", "pk,sk\n1,0\n2,0\n");
            let read_count = Rc::new(Cell::new(0));
            let counter = read_count.clone();
            check.intercept_requests(move |method, name| {
                let is_read = (method, name) == ("GET", "players.csv");
                counter.update(|count| count + u32::from(is_read));
                Ok(Duration::from_secs(if is_read { 5 } else { 0 }))
            });
            check.start_file_import("players.csv").await?;
            while read_count.get() == 0 {
                check.simulation.sleep_for(POLL_INTERVAL).await;
            }
            check.put_file("players.csv", new_content);
            if restarts_job {
                check.restart_cluster(|| ()).await;
            }
            check.check_import_failure("changed during the import").await
        });
    }
}

#[test]
fn test_repeated_task_fails_only_if_its_file_has_other_content_of_the_same_size() {
    const CONTENT: &str = "pk,sk\n1,0\n2,0\n";
    for new_content in [CONTENT, "pk,sk\n3,0\n4,0\n"] {
        run_test(async move |check| {
            check.put_file("players.csv", CONTENT);
            // The task has stored its rows when it describes the file after its read.
            let (has_read, has_stored) = (Cell::new(false), Rc::new(Cell::new(false)));
            let flag = has_stored.clone();
            check.intercept_requests(move |method, name| {
                let is_last_request = name == "players.csv" && has_read.replace(method == "GET");
                Ok(Duration::from_secs(if is_last_request && !flag.replace(true) { 60 } else { 0 }))
            });
            check.start_file_import("players.csv").await?;
            while !has_stored.get() {
                check.simulation.sleep_for(POLL_INTERVAL).await;
            }
            check.restart_cluster(|| check.put_file("players.csv", new_content)).await;
            if new_content == CONTENT {
                check.wait_for_job().await?;
                check.check_items("players", &[1, 2]).await?;
            } else {
                check.check_import_failure("changed during the import").await?;
            }
            check.sleep_seconds(10).await;
            ensure!(!check.has_hidden_tables(), "the import has left a hidden table");
            Ok(())
        });
    }
}

#[test]
fn test_file_that_is_replaced_and_put_back_across_two_interruptions_mixes_no_rows() {
    run_test(async |check| {
        // The blank lines give the file a second part.
        let put_version = |first_key: u64| {
            let content = format!("pk,sk\n{first_key},0\n{}2,0\n", "\n".repeat(BackupConfig::default().object_bytes));
            check.host.archive.objects.borrow_mut().insert("players.csv".into(), content.into());
        };
        // Each task stalls at its `stalled_number`th request for the file, counted from its first read.
        let (request_count, stalled_number) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(3)));
        let (counter, number) = (request_count.clone(), stalled_number.clone());
        check.intercept_requests(move |method, name| {
            let is_counted = name == "players.csv" && (method == "GET" || counter.get() > 0);
            counter.update(|count| count + u32::from(is_counted));
            Ok(Duration::from_secs(if is_counted && counter.get() == number.get() { 60 } else { 0 }))
        });
        put_version(1);
        check.start_file_import("players.csv").await?;
        // The first task reads both parts, the second reads one part of the other version, and the third never stalls.
        for (first_key, next_stalled_number) in [(3, 2), (1, 0)] {
            while request_count.get() < stalled_number.get() {
                check.simulation.sleep_for(POLL_INTERVAL).await;
            }
            let replace_file = || {
                put_version(first_key);
                request_count.set(0);
                stalled_number.set(next_stalled_number);
            };
            check.restart_cluster(replace_file).await;
        }
        check.wait_for_job().await?;
        check.check_items("players", &[1, 2]).await
    });
}
