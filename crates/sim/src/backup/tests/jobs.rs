//! Restores beside other changes of the catalog and of the archive.

use super::*;
use coppicedb_backup::Response;
use coppicedb_model::{Item, Value, WriteAction, WriteKind, build_key};
use coppicedb_protocol::{BACKUP_TABLE_NAME, ItemWrite, JOB_TABLE_NAME, ReturnedItems};
use futures::future::try_join_all;
use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, rc::Rc};

impl BackupCheck {
    async fn check_job_objects_deleted(&self) -> Result<()> {
        self.sleep_seconds(10).await;
        let objects = self.host.archive.objects.borrow();
        let remaining_name = objects.keys().find(|name| name.starts_with("temporary") || name.starts_with("leases"));
        ensure!(remaining_name.is_none(), "the restore has left remaining_name={remaining_name:?}");
        Ok(())
    }

    fn check_leases_deleted(&self) -> Result<()> {
        let objects = self.host.archive.objects.borrow();
        ensure!(!objects.keys().any(|name| name.starts_with("leases")), "a lease exists after the end of its job");
        Ok(())
    }

    pub(super) fn delay_data_reads(&self, seconds: u64) {
        let is_data_read = |method: &str, name: &str| method == "GET" && name.starts_with("data");
        self.intercept_requests(move |method, name| {
            Ok(Duration::from_secs(if is_data_read(method, name) { seconds } else { 0 }))
        });
    }
}

#[test]
fn test_loaded_table_is_restorable_from_its_first_second_although_it_is_deleted() {
    run_test(async |check| {
        check.put_item(1).await?;
        let source_time = check.wait_until_archived().await?.latest_restorable_time;
        check.intercept_requests(|method, name| match method == "PUT" && name.starts_with("manifests") {
            true => Err(BackupError::Transient("the test's outage".into())),
            false => Ok(Duration::ZERO),
        });
        let started_unix_ms = check.host.get_true_unix_seconds() * 1_000;
        let copy = check.check_restored_items(source_time, &[1]).await?;
        ensure!(copy.created_unix_ms >= started_unix_ms);
        let time = check.pass_second().await;
        check.delete_table(&copy.name).await?;
        check.check_restored_items(None, &[1]).await?;
        check.end_interception();
        check.wait_until_archived().await?;
        check.check_restored_items(Some(time), &[1]).await?;
        check.check_items(&format!("{}-{time}", copy.name), &[1]).await
    });
}

#[test]
fn test_table_that_is_loaded_during_the_start_of_a_backup_is_restorable() {
    run_test(async |check| {
        check.put_item(1).await?;
        let source_time = check.wait_until_archived().await?.latest_restorable_time;
        check.execute_request(Request::BackupStop).await?;
        check.delay_data_reads(10);
        check.start_restore(source_time, "-copy").await?;
        check.sleep_seconds(2).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_for_job().await?;
        check.end_interception();
        let time = check.pass_second().await;
        check.wait_until_archived().await?;
        check.check_restored_items(Some(time), &[1]).await?;
        check.check_items(&format!("{TABLE_NAME}-copy-{time}"), &[1]).await
    });
}

#[test]
fn test_restore_names_no_table_if_a_client_takes_one_name() {
    run_test(async |check| {
        check.simulation.create_table("second").await?;
        check.wait_until_archived().await?;
        check.delay_data_reads(5);
        check.start_restore(None, "-copy").await?;
        check.simulation.create_table("second-copy").await?;
        let error = check.wait_for_job().await.err().context("the restore has succeeded")?;
        ensure!(error.to_string().contains("the table second-copy exists"), "error={error}");
        ensure!(check.find_table(&format!("{TABLE_NAME}-copy")).await?.is_none(), "a table has its name");
        Ok(())
    });
}

#[test]
fn test_retention_keeps_the_objects_of_a_running_restore() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.delay_data_reads(60);
        check.start_restore(time, "-copy").await?;
        check.start_backup(10).await?;
        check.wait_for_backup(|status| status.earliest_restorable_time > time).await?;
        check.wait_for_job().await?;
        check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await?;

        check.sleep_seconds(20).await;
        ensure!(check.start_restore(time, "-expired").await.is_err(), "the objects outlast the restore");
        Ok(())
    });
}

#[test]
fn test_job_status_creates_no_table() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.delete_table(JOB_TABLE_NAME).await?;
        check.sleep_seconds(2).await;
        check.execute_request(Request::JobStatus).await?;
        ensure!(check.find_table(JOB_TABLE_NAME).await?.is_none());
        Ok(())
    });
}

#[test]
fn test_restore_reads_ahead_only_few_large_manifests() {
    run_test(async |check| {
        for index in 0..30 {
            let name = format!("tagged{index}");
            check.simulation.create_table(&name).await?;
            let tags = (0..50).map(|key| (key.to_string(), "x".repeat(250))).collect();
            let (changes, call) = (vec![TableChange::AddTags(tags)], check.simulation.create_call());
            check.simulation.execute_catalog_call(CatalogRequest::Update { name, changes, call }).await?;
        }
        check.sleep_seconds(330).await;
        check.execute_request(Request::BackupStop).await?;
        check.sleep_seconds(1).await;

        // All reads that start within their common delay are in flight together.
        let (simulation, archive) = (check.simulation.clone(), check.host.archive.objects.clone());
        let bytes_by_second = Rc::new(RefCell::new(BTreeMap::<u64, usize>::new()));
        let read_bytes = Rc::clone(&bytes_by_second);
        check.intercept_requests(move |method, name| {
            if method == "GET" && name.starts_with("manifests") {
                *read_bytes.borrow_mut().entry(simulation.get_time().as_secs()).or_default() +=
                    archive.borrow()[name].len();
            }
            Ok(Duration::from_secs(2))
        });
        check.check_restored_items(None, &[]).await?;
        let max_bytes = bytes_by_second.borrow().values().copied().max();
        ensure!(max_bytes <= Some(4 * BackupConfig::default().object_bytes), "max_bytes={max_bytes:?}");
        Ok(())
    });
}

impl BackupCheck {
    async fn store_state_of_earlier_release(&self) -> Result<()> {
        self.remove_state_flag("has_logged_all_loads").await
    }

    /// Removes a field that an earlier release lacks from the backup's state. The coordinator then starts again.
    async fn remove_state_flag(&self, name: &str) -> Result<()> {
        self.replace_state_text(&format!(r#""{name}":true,"#), "").await
    }

    pub(super) async fn replace_state_text(&self, text: &str, replacement: &str) -> Result<()> {
        let key = build_key(self.get_table_id(JOB_TABLE_NAME).await?, b"backup", &[]);
        let item = self.simulation.read_items([key]).await.and_then(|mut items| items.pop()?);
        let content = item.as_ref().and_then(|item| item.get_attribute("content")?.as_str()).context("no state")?;
        self.store_state(JOB_TABLE_NAME, "backup", &content.replace(text, replacement)).await
    }

    async fn store_state(&self, table_name: &str, name: &str, content: &str) -> Result<()> {
        let key = build_key(self.get_table_id(table_name).await?, name.as_bytes(), &[]);
        let attributes = [("id", name), ("content", content), ("revision", "earlier")];
        let item = Item::from_attributes(attributes.map(|(name, text)| (name, Value::from_string(text))));
        let action = WriteAction { kind: WriteKind::Put(item), condition: None };
        self.simulation.write_item(ItemWrite { key, action, returned_items: ReturnedItems::default() }).await.map(drop)
    }
}

#[test]
fn test_table_that_an_earlier_release_loaded_is_omitted_although_the_groups_have_forgotten_it() {
    run_test(async |check| {
        let source_time = check.wait_until_archived().await?.latest_restorable_time;
        let copy = check.check_restored_items(source_time, &[]).await?;
        // No round completes until the second job has ended.
        check.intercept_requests(|_, name| match name.starts_with("backups") {
            true => Err(BackupError::Transient("the test's outage".into())),
            false => Ok(Duration::ZERO),
        });
        check.put_item(1).await?;
        check.store_state_of_earlier_release().await?;
        // The coordinator finds the changed state at the end of its next round.
        check.sleep_seconds(10).await;
        let time = check.pass_second().await;
        check.delete_table(&copy.name).await?;
        check.start_restore(source_time, "-other").await?;
        check.wait_for_job().await?;
        check.end_interception();
        check.wait_until_archived().await?;
        check.start_restore(Some(time), "-last").await?;
        let job = check.wait_for_job().await?;
        ensure!(job.omitted_tables == [copy.name.clone()], "job={job:?}");
        Ok(())
    });
}

/// Returns the tables that a restore omits from the last second of a table that is deleted `delay_seconds` after the
/// upgrade.
async fn list_omitted_tables_after_upgrade(check: &BackupCheck, delay_seconds: u64) -> Result<Vec<String>> {
    check.simulation.create_table("orders").await?;
    check.store_state_of_earlier_release().await?;
    check.sleep_seconds(delay_seconds).await;
    check.start_outage();
    let time = check.pass_second().await;
    check.delete_table("orders").await?;
    check.sleep_seconds(10).await;
    check.end_interception();
    check.wait_until_archived().await?;
    check.start_restore(Some(time), "-copy").await?;
    let job = check.wait_for_job().await?;
    ensure!(job.table_count + job.omitted_table_count == 2, "job={job:?}");
    Ok(job.omitted_tables)
}

#[test]
fn test_table_of_an_earlier_release_is_restorable_until_its_deletion() {
    run_test(async |check| {
        let omitted_tables = list_omitted_tables_after_upgrade(check, 30).await?;
        ensure!(omitted_tables.is_empty(), "omitted_tables={omitted_tables:?}");
        Ok(())
    });
}

#[test]
fn test_table_of_an_earlier_release_is_restorable_if_it_is_deleted_before_the_next_scan() {
    run_test(async |check| {
        let omitted_tables = list_omitted_tables_after_upgrade(check, 0).await?;
        ensure!(omitted_tables.is_empty(), "omitted_tables={omitted_tables:?}");
        Ok(())
    });
}

#[test]
fn test_restore_omits_more_tables_than_its_state_can_name() {
    const TABLE_COUNT: u64 = 1_700;
    run_test(async |check| {
        let simulation = &check.simulation;
        let names: Vec<_> = (0..TABLE_COUNT).map(|index| format!("{index:x<250}")).collect();
        check.start_outage();
        let mut table_ids = Vec::new();
        for names in names.chunks(100) {
            let new_ids = try_join_all(names.iter().map(|name| simulation.create_table(name))).await?;
            table_ids.extend(new_ids.iter().map(|id| id.0));
        }
        let time = check.pass_second().await;
        for names in names.chunks(100) {
            try_join_all(names.iter().map(|name| check.delete_table(name))).await?;
        }
        // That release has loaded these tables, which it did without change records.
        check.store_state(BACKUP_TABLE_NAME, "unlogged-tables", &format!("{table_ids:?}")).await?;
        check.store_state_of_earlier_release().await?;
        check.sleep_seconds(15).await;
        check.end_interception();
        check.wait_until_archived().await?;
        check.start_restore(Some(time), "-c").await?;
        let job = check.wait_for_job().await?;
        ensure!((job.table_count, job.omitted_table_count) == (1, TABLE_COUNT), "job={job:?}");
        Ok(())
    });
}

#[test]
fn test_task_takes_the_memory_for_its_blocks_from_the_cache() {
    const LOG_BYTES: u64 = 2_000_000;
    run_test(async |check| {
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..LOG_BYTES / 100_000 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 100_000, None)).await?;
        }
        check.wait_until_archived().await?;
        // The sort's task holds the whole log while it writes its run.
        let is_writing_run = Rc::new(Cell::new(false));
        let has_started = Rc::clone(&is_writing_run);
        check.intercept_requests(move |method, name| {
            has_started.set(has_started.get() || (method == "PUT" && name.starts_with("temporary")));
            Ok(Duration::from_secs(if name.starts_with("temporary") { 10 } else { 0 }))
        });
        check.start_restore(None, "-copy").await?;
        while !is_writing_run.get() {
            check.sleep_seconds(1).await;
        }
        let world = check.simulation.get_world();
        let reserved_bytes =
            world.iterate_shards().map(|(_, node)| node.get_metrics().storage.reserved_cache_bytes).max();
        ensure!(reserved_bytes >= Some(LOG_BYTES), "reserved_bytes={reserved_bytes:?}");
        Ok(())
    });
}

#[test]
fn test_tasks_are_small_on_a_small_cache_and_return_their_memory() {
    run_test(async |check| {
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..120 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 100_000, None)).await?;
        }
        check.wait_until_archived().await?;
        check.delay_data_reads(1);
        check.start_restore(None, "-copy").await?;
        let measure_tasks = || {
            let world = check.simulation.get_world();
            world.iterate_shards().map(|(_, node)| node.get_metrics().storage.task_bytes).max().unwrap_or(0)
        };
        let mut max_bytes = 0;
        while check.find_table(&format!("{TABLE_NAME}-copy")).await?.is_none() {
            max_bytes = max_bytes.max(measure_tasks());
            check.simulation.sleep_for(POLL_INTERVAL).await;
        }
        // The smallest task has one segment, and the whole log of 12 MB would fit one task of the largest size.
        let segment_bytes = BackupConfig::default().object_bytes as u64;
        ensure!((1..=8 * segment_bytes).contains(&max_bytes), "max_bytes={max_bytes}");
        ensure!(measure_tasks() == 0, "an ended task has kept its memory");
        Ok(())
    });
}

#[test]
fn test_restore_completes_although_all_nodes_are_killed_in_each_of_its_phases() {
    run_test(async |check| {
        let keys: Vec<u64> = (0..20).collect();
        for &hash_key in &keys {
            check.put_item(hash_key).await?;
        }
        check.wait_until_archived().await?;
        check.execute_request(Request::BackupStop).await?;
        check.delete_table(TABLE_NAME).await?;
        check.intercept_requests(|method, _| Ok(Duration::from_secs(if method == "GET" { 2 } else { 0 })));
        check.start_restore(None, "").await?;
        for phase in ["starting", "sorting the changes", "writing the items", "loading the tokens"] {
            while !matches!(check.execute_request(Request::JobStatus).await?, Response::Job(job) if job.phase == phase)
            {
            }
            check.restart_cluster(|| ()).await;
            ensure!(check.find_table(TABLE_NAME).await?.is_none(), "the table has its name in phase={phase:?}");
        }
        check.wait_for_job().await?;
        check.check_items(TABLE_NAME, &keys).await?;
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_restore_reads_the_changes_of_a_hot_item_in_steps() {
    run_test(async |check| {
        check.start_outage();
        check.put_item(1).await?;
        let time = check.pass_second().await;
        // The manifest of that second has these puts, and none of them supersedes a change for it.
        let address = ItemAddress::new(check.get_table_id(TABLE_NAME).await?, 1, 0);
        for _ in 0..60 {
            check.simulation.write_item(address.build_put(0, 100_000, None)).await?;
        }
        check.end_interception();
        check.wait_until_archived().await?;
        check.check_restored_items(Some(time), &[1]).await?;
        // A run has one segment, and a step on this small cache half as much.
        let (read_bytes, run_bytes) =
            (check.host.archive.max_run_read_bytes.get(), BackupConfig::default().object_bytes);
        ensure!((1..run_bytes as u64 * 3 / 4).contains(&read_bytes), "read_bytes={read_bytes}");
        Ok(())
    });
}

#[test]
fn test_objects_of_a_restore_are_deleted_after_an_outage_at_its_end() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.intercept_requests(|method, _| match method {
            "DELETE" => Err(BackupError::Transient("the test's outage".into())),
            _ => Ok(Duration::ZERO),
        });
        check.check_restored_items(None, &[1]).await?;
        check.restart_cluster(|| ()).await;
        check.sleep_seconds(10).await;
        check.end_interception();
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_restore_beside_a_backup_does_not_wait_a_round_interval_for_each_backlog() {
    let limit_log = |profile: &mut Profile| profile.partition.max_change_log_bytes = 800_000;
    run_test_with_profile(TEST_TIMEOUT, limit_log, async |check| {
        check.execute_request(Request::BackupStop).await?;
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..80 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 50_000, None)).await?;
        }
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        let started_at = check.simulation.get_time();
        check.check_restored_items(None, &Vec::from_iter(0..80)).await?;
        // The items fill a job's share of the log about 14 times.
        let interval_count =
            (check.simulation.get_time() - started_at).div_duration_f64(BackupConfig::default().round_interval);
        ensure!(interval_count < 7.0, "interval_count={interval_count}");
        Ok(())
    });
}

#[test]
fn test_upgrade_archives_the_earlier_tokens_before_its_first_second() {
    run_test(async |check| {
        check.send_trade(1, 1).await?;
        let [has_read_tokens, has_scanned_base] = [(); 2].map(|()| Rc::new(Cell::new(false)));
        let delay_base = {
            let (has_read_tokens, has_scanned_base) = (Rc::clone(&has_read_tokens), Rc::clone(&has_scanned_base));
            move |method: &str, name: &str| {
                has_read_tokens.update(|has_read| has_read || (method == "GET" && name.contains("-tokens-")));
                let is_index_upload = method == "PUT" && name.contains("-index-");
                has_scanned_base.update(|has_scanned| has_scanned || is_index_upload);
                Ok(if is_index_upload { TEST_TIMEOUT } else { Duration::ZERO })
            }
        };
        check.intercept_requests(|_, name| match name.contains("-tokens-") {
            true => Err(BackupError::Transient("the test's outage".into())),
            false => Ok(Duration::ZERO),
        });
        check.remove_state_flag("has_scanned_tokens").await?;
        check.sleep_seconds(10).await;
        let outage_time = check.pass_second().await;
        check.sleep_seconds(15).await;
        check.intercept_requests(delay_base);
        check.sleep_seconds(20).await;
        ensure!(has_scanned_base.get(), "the upgrade has started no scan of a new base");
        // Only a second before the scan can lack a token, namely one that expired between the two.
        for (time, expected_count) in [(check.pass_second().await, 0), (outage_time, 1)] {
            check.wait_until_archived().await?;
            check.delete_table(TABLE_NAME).await?;
            let job = check.restore_tables(Some(time), "").await?.context("the time is in a gap")?;
            ensure!(has_read_tokens.take(), "the restore of time={time} has read no scanned tokens");
            let warning_count = job.diagnostics.warnings.iter().filter(|text| text.contains("tokens")).count();
            ensure!(warning_count == expected_count, "time={time}: {job:?}");
        }
        Ok(())
    });
}

#[test]
fn test_export_that_continues_on_larger_caches_writes_each_item_once() {
    run_test(async |check| {
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..120 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 100_000, None)).await?;
        }
        check.wait_until_archived().await?;
        let list_files = || {
            let objects = check.host.archive.objects.borrow();
            objects.keys().filter(|name| name.ends_with(".json.gz")).cloned().collect::<Vec<_>>()
        };
        check.intercept_requests(|_, name| Ok(Duration::from_secs(if name.starts_with("temporary") { 2 } else { 0 })));
        let (table, destination) = (TABLE_NAME.into(), build_location());
        check
            .execute_request(Request::Export { source: None, time: None, allow_uncertain: false, table, destination })
            .await?;
        while list_files().is_empty() {
            check.simulation.sleep_for(POLL_INTERVAL).await;
        }
        check.restart_cluster(|| check.host.cache_limit_bytes.set(Some(1 << 30))).await;
        check.poll_job(Request::ExportStatus).await?;
        let objects = check.host.archive.objects.borrow();
        let (_, file_list) =
            objects.iter().find(|(name, _)| name.ends_with("manifest-files.json")).context("no list")?;
        let file_list = String::from_utf8_lossy(file_list);
        ensure!(list_files().iter().all(|name| file_list.contains(name)), "files={:?}", list_files());
        Ok(())
    });
}

#[test]
fn test_export_to_an_unwritable_destination_starts_no_job() {
    run_test(async |check| {
        check.intercept_requests(|method, name| match method == "PUT" && name.starts_with("AWSDynamoDB") {
            true => Err(BackupError::Transient("not a directory".into())),
            false => Ok(Duration::ZERO),
        });
        let (table, destination) = (TABLE_NAME.into(), build_location());
        let request = Request::Export { source: None, time: None, allow_uncertain: false, table, destination };
        let host = check.host.choose_node().context("a node is down")?;
        let result = host.run_in_process(coppicedb_backup::execute_request(&host, request)).await;
        ensure!(matches!(&result, Some(Err(error)) if error.to_string() == "not a directory"), "result={result:?}");
        check.check_restored_items(None, &[]).await.map(drop)
    });
}

#[test]
fn test_import_verifies_the_checksums_of_its_manifests() {
    run_test(async |check| {
        let (table, destination) = (TABLE_NAME.into(), build_location());
        check
            .execute_request(Request::Export { source: None, time: None, allow_uncertain: false, table, destination })
            .await?;
        let directory =
            check.poll_job(Request::ExportStatus).await?.directory.context("the export has no directory")?;
        let key_schema = check.find_table(TABLE_NAME).await?.context("no table")?.key_schema.clone();
        let exported_objects = check.host.archive.objects.borrow().clone();
        // The list of an empty table's files is empty.
        let (empty_hex_digest, empty_base64_digest) =
            ("D41D8CD98F00B204E9800998ECF8427E\n", "1B2M2Y8AsgTpgAmY7PhCfg==");
        let cases = [
            ("manifest-summary.checksum", empty_hex_digest, false),
            ("manifest-summary.md5", empty_base64_digest, false),
            ("manifest-files.json", "\n", false),
            ("manifest-files.checksum", empty_hex_digest, true),
            ("manifest-files.md5", empty_base64_digest, true),
        ];
        for (index, (file_name, content, is_valid)) in cases.into_iter().enumerate() {
            let name = format!("{directory}/{file_name}");
            check.host.archive.objects.borrow_mut().insert(name.clone(), content.into());
            let (table, key_schema) = (format!("copy{index}"), key_schema.clone());
            match check
                .execute_request(Request::Import {
                    source: build_location(),
                    table,
                    key_schema,
                    format: Default::default(),
                })
                .await
            {
                Ok(_) if is_valid => drop(check.wait_for_job().await?),
                Err(error) if !is_valid && error.to_string().contains("MD5 digest") => {}
                result => anyhow::bail!("file_name={file_name} gave result={result:?}"),
            }
            let mut objects = check.host.archive.objects.borrow_mut();
            objects.remove(&name);
            objects.extend(exported_objects.get(&name).map(|content| (name, content.clone())));
        }
        Ok(())
    });
}

#[test]
fn test_fast_clock_does_not_expire_the_lease_of_a_running_restore() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.delay_data_reads(60);
        check.start_restore(time, "-copy").await?;
        check.sleep_seconds(5).await;
        check.host.set_clock_errors(2 * 86_400, 2 * 86_400);
        check.host.agreed_lead_seconds.set(2 * 86_400);
        check.start_backup(10).await?;
        check.wait_for_backup(|status| status.earliest_restorable_time > time).await?;
        check.wait_for_job().await?;
        check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await
    });
}

#[test]
fn test_object_that_a_task_writes_after_the_failure_of_its_job_is_deleted() {
    run_test(async |check| {
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..120 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 100_000, None)).await?;
        }
        check.wait_until_archived().await?;
        let has_upload = Cell::new(false);
        check.intercept_requests(move |method, name| match method == "PUT" && name.starts_with("temporary") {
            true if has_upload.replace(true) => Err(BackupError::Permanent("the test's refusal".into())),
            true => Ok(Duration::from_secs(40)),
            false => Ok(Duration::ZERO),
        });
        check.start_restore(None, "-copy").await?;
        ensure!(check.wait_for_job().await.is_err(), "the restore has succeeded");
        check.sleep_seconds(40).await;
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_restore_reports_its_end_only_after_the_deletion_of_its_lease() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.intercept_requests(|method, _| Ok(Duration::from_millis(if method == "DELETE" { 1_000 } else { 0 })));
        check.start_restore(None, "-copy").await?;
        check.wait_for_job().await?;
        check.check_leases_deleted()
    });
}

#[test]
fn test_next_coordinator_deletes_the_lease_before_it_reports_the_end() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        let is_deleting = std::rc::Rc::new(Cell::new(false));
        let has_deletion_started = is_deleting.clone();
        check.intercept_requests(move |method, name| {
            let is_deletion = method == "DELETE" && name.starts_with("leases");
            is_deleting.set(is_deleting.get() || is_deletion);
            Ok(Duration::from_secs(if is_deletion { 15 } else { 0 }))
        });
        check.start_restore(None, "-copy").await?;
        while !has_deletion_started.get() {
            check.sleep_seconds(1).await;
        }
        check.restart_cluster(|| {}).await;
        check.wait_for_job().await?;
        check.check_leases_deleted()
    });
}

#[test]
fn test_restore_that_loses_to_a_concurrent_one_leaves_no_lease() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.intercept_requests(|method, name| {
            Ok(Duration::from_secs((method == "PUT" && name.starts_with("leases")).into()))
        });
        futures::future::try_join(check.start_restore(None, "-first"), check.start_restore(None, "-second")).await?;
        check.wait_for_job().await?;
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_objects_of_another_clusters_job_are_deleted_once_it_stops_renewing_its_lease() {
    run_test(async |check| {
        let objects = &check.host.archive.objects;
        let marker_name = objects.borrow().keys().find(|name| name.starts_with("backups")).cloned();
        let directory = marker_name.context("the backup has no marker")?.replace("backups", "leases");
        let temporary_name = format!("temporary/{:016x}/{:016x}", 7, 1);
        objects.borrow_mut().insert(temporary_name.clone(), "".into());
        // A process that is killed during an upload to a directory leaves such a file.
        objects.borrow_mut().insert(format!("{temporary_name}#1"), "".into());
        check.start_backup(10).await?;
        for lease_id in 0..2 {
            // The other cluster's clock is slow, so its leases have the expiry time 1.
            let name = format!("{directory}/{:012}-1-{lease_id:016x}-temporary-{:016x}", 1_000_000, 7);
            objects.borrow_mut().insert(name, "".into());
            check.sleep_seconds(120).await;
            ensure!(objects.borrow().contains_key(&temporary_name), "the object of lease_id={lease_id} is deleted");
            // The lease has one minute left.
            check.replace_state_text(r#""unrenewed_ms":"#, r#""unrenewed_ms":86340000,"ignored":"#).await?;
        }
        check.sleep_seconds(120).await;
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_copy_at_new_addresses_keeps_the_objects_of_the_originals_job() {
    check_job_on_copy(|check, id| check.host.address_suffix.set(if id == 0 { "" } else { "-copy" }));
}

#[test]
fn test_copy_at_the_same_addresses_keeps_the_objects_of_the_originals_job() {
    check_job_on_copy(|check, id| check.host.directory_id.set(id));
    check_job_on_copy(|check, id| check.host.machine_id.set(Some(id)));
}

/// `set_identity` gets 0 for the original and 1 for the copy, which is also what a cluster is after a move of all nodes.
fn check_job_on_copy(set_identity: fn(&BackupCheck, u64)) {
    run_test(async move |check| {
        let list_job_objects = || {
            let objects = check.host.archive.objects.borrow();
            let names = objects.keys().filter(|name| name.starts_with("temporary") || name.starts_with("leases"));
            names.cloned().collect::<Vec<_>>()
        };
        let complete_restore = async || {
            check.wait_for_job().await?;
            check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await
        };
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.execute_request(Request::BackupStop).await?;
        check.intercept_requests(|method, _| Ok(Duration::from_secs(if method == "GET" { 2 } else { 0 })));
        check.start_restore(None, "-copy").await?;
        while !list_job_objects().iter().any(|name| name.starts_with("temporary")) {
            check.simulation.sleep_for(POLL_INTERVAL).await;
        }
        let expected_names = list_job_objects();
        let mut images = Vec::new();
        let start_copy = || {
            images.extend(check.simulation.get_world().machines.iter().map(|machine| machine.disk.create_image()));
            set_identity(check, 1);
        };
        check.restart_cluster(start_copy).await;
        complete_restore().await?;
        check.sleep_seconds(10).await;
        let names = list_job_objects();
        ensure!(names == expected_names, "the copy has left names={names:?}, expected_names={expected_names:?}");

        let start_original = || {
            let world = check.simulation.get_world();
            world.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
            set_identity(check, 0);
        };
        check.restart_cluster(start_original).await;
        complete_restore().await?;
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_restore_that_loses_its_coordinator_deletes_the_objects_of_both_runs() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.intercept_requests(|method, _| Ok(Duration::from_secs(if method == "GET" { 2 } else { 0 })));
        check.start_restore(None, "-copy").await?;
        while !check.host.archive.objects.borrow().keys().any(|name| name.starts_with("temporary")) {
            check.simulation.sleep_for(POLL_INTERVAL).await;
        }
        let coordinator_index = check.find_coordinator()?;
        check.simulation.get_world().stop_process(coordinator_index, Termination::PowerLoss);
        check.wait_for_job().await?;
        check.check_job_objects_deleted().await
    });
}

#[test]
fn test_interrupted_backup_start_leaves_no_change_log_without_a_backup() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.sleep_seconds(30).await;
        let request = Request::BackupStart { destination: build_location(), retention_seconds: None };
        let host = check.host.choose_node().context("a node is down")?;
        let start_backup = host.run_in_process(coppicedb_backup::execute_request(&host, request));
        let interrupt_start = async {
            let is_backup_table = |table: &Arc<TableRecord>| table.name == BACKUP_TABLE_NAME;
            while !check.simulation.get_map().is_some_and(|map| map.tables.values().any(is_backup_table)) {
                check.simulation.sleep_for(Duration::from_micros(100)).await;
            }
            check.restart_cluster(|| ()).await;
        };
        futures::future::join(start_backup, interrupt_start).await;
        check.sleep_seconds(300).await;
        let is_running = check.wait_for_backup(|_| true).await?.is_running;
        // The groups log their changes while this table exists.
        let is_logging = check.find_table(BACKUP_TABLE_NAME).await?.is_some();

        check.put_item(1).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        check.check_restored_items(None, &[1]).await?;
        ensure!(is_running || !is_logging, "the groups log their changes, and no backup runs");
        Ok(())
    });
}

#[test]
fn test_restore_outlasts_two_minutes_in_which_its_source_refuses_requests() {
    run_long_test(Duration::from_secs(600), async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.start_restore(None, "-copy").await?;
        check.start_outage();
        check.sleep_seconds(120).await;
        check.end_interception();
        check.wait_for_job().await?;
        check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await
    });
}

#[test]
fn test_restored_index_has_its_own_warm_throughput() {
    use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType};
    run_test(async |check| {
        let hash_attributes = vec![KeyAttribute { name: "revision".into(), key_type: KeyType::Number }];
        let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
        let name = String::from("by_revision");
        let index = coppicedb_protocol::IndexRecord::new(name.clone(), schema, false);
        check.change_table(TableChange::CreateIndex(index)).await?;
        let (read_rate, write_rate) = (Some(50_000), Some(20_000));
        check.change_table(TableChange::SetIndexWarmThroughput { name: name.clone(), read_rate, write_rate }).await?;
        check.sleep_seconds(10).await;
        check.wait_until_archived().await?;
        // Nothing maintains indexes here, so the table keeps its hidden name.
        check.start_restore(None, "-copy").await?;
        check.sleep_seconds(10).await;
        let map = check.simulation.get_map().context("a node is down")?;
        let table = map.tables.values().find(|table| table.get_job_id().is_some()).context("the job has no table")?;
        let rates = table.settings.index_warm_rates.clone();
        ensure!(rates == [(name, (50_000, 20_000))].into(), "index_warm_rates={rates:?}");
        Ok(())
    });
}
