//! Incremental exports that are applied to a table in use.

use super::*;
use coppicedb_model::{IndexProjection, IndexSchema, Item, KeyAttribute, KeyType};
use coppicedb_protocol::IndexRecord;
use std::cell::Cell;
use std::rc::Rc;

impl BackupCheck {
    /// Stores an incremental export that deletes the item of `hash_key`, and makes [`TABLE_NAME`] its predecessor.
    async fn prepare_deletion(&self, hash_key: u64) -> Result<Request> {
        let table = self.find_table(TABLE_NAME).await?.context("no table")?;
        let items = self.simulation.scan_items(table.id.get_range()).await?.context("the scan failed")?;
        let is_deleted = |item: &&coppicedb_model::Item| {
            item.get_attribute("pk").and_then(|value| value.as_str()) == Some(&hash_key.to_string())
        };
        let keys = table.key_schema.extract_key(items.iter().find(is_deleted).context("no item")?).to_json();
        self.prepare_change(format!(r#"{{"Keys":{keys}}}"#)).await
    }

    /// Stores an incremental export with one `record`, and makes [`TABLE_NAME`] its predecessor.
    async fn prepare_change(&self, record: String) -> Result<Request> {
        let time = "2027-01-08T12:00:00Z";
        let summary = format!(
            r#"{{"tableId":"t","itemCount":1,"outputFormat":"DYNAMODB_JSON","exportType":"INCREMENTAL_EXPORT",
            "exportFromTime":"{time}","exportToTime":"2027-01-08T13:00:00Z"}}"#
        );
        for (name, content) in [
            ("e/manifest-summary.json", summary),
            ("e/manifest-files.json", r#"{"itemCount":1,"dataFileS3Key":"data/changes.json"}"#.into()),
            ("data/changes.json", record),
        ] {
            self.host.archive.objects.borrow_mut().insert(name.into(), content.into());
        }
        let tags = [("coppice:import-source", "t"), ("coppice:import-time", time)];
        self.change_table(TableChange::AddTags(tags.map(|(key, value)| (key.into(), value.into())).into())).await?;
        let source = coppicedb_backup::Location { url: "memory/e".into(), s3_access: None };
        Ok(Request::IncrementalImport { source, table: TABLE_NAME.into() })
    }
}

#[test]
fn test_task_that_outlasts_its_import_undoes_no_later_write() {
    run_long_test(Duration::from_secs(600), async |check| {
        check.put_item(1).await?;
        let request = check.prepare_deletion(1).await?;
        let read_count = Rc::new(Cell::new(0));
        let counter = read_count.clone();
        // The second reading of the file is the one that applies it.
        check.intercept_requests(move |_, name| {
            counter.update(|count| count + u64::from(name == "data/changes.json"));
            Ok(Duration::from_secs(if name == "data/changes.json" && counter.get() == 2 { 120 } else { 0 }))
        });
        check.execute_request(request).await?;
        while read_count.get() < 2 {
            check.sleep_seconds(1).await;
        }
        // The next coordinator starts the task again, while the first one keeps waiting.
        let coordinator = check.find_coordinator()?;
        check.simulation.get_world().stop_process(coordinator, Termination::PowerLoss);
        check.simulation.get_world().start_process(coordinator);
        check.simulation.wait_until_replicated(None).await;
        check.wait_for_job().await?;
        check.check_items(TABLE_NAME, &[]).await?;
        check.put_item(1).await?;
        check.sleep_seconds(130).await;
        check.check_items(TABLE_NAME, &[1]).await
    });
}

#[test]
fn test_change_applies_if_it_keeps_an_invalid_index_key_and_is_named_if_it_sets_one() {
    for (revision, is_accepted) in [(0, true), (1, false)] {
        run_test(async move |check| {
            check.put_item(1).await?;
            let hash_attributes = vec![KeyAttribute { name: "revision".into(), key_type: KeyType::String }];
            let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
            check.change_table(TableChange::CreateIndex(IndexRecord::new("by-text".into(), schema, false))).await?;
            check.sleep_seconds(5).await;
            let table = check.find_table(TABLE_NAME).await?.context("no table")?;
            let scan_table =
                async || check.simulation.scan_items(table.id.get_range()).await?.context("the scan failed");
            let keys = table.key_schema.extract_key(&scan_table().await?[0]).to_json();
            let image =
                format!(r#"{},"revision":{{"N":"{revision}"}},"new.name":{{"S":"a"}}}}"#, &keys[..keys.len() - 1]);
            let request = check.prepare_change(format!(r#"{{"Keys":{keys},"NewImage":{image}}}"#)).await?;
            check.execute_request(request).await?;
            match check.wait_for_job().await {
                Ok(_) => ensure!(is_accepted && scan_table().await? == [Item::from_json(&image)?], "the item differs"),
                Err(error) => ensure!(!is_accepted && error.to_string().contains(&keys), "error={error}"),
            }
            Ok(())
        });
    }
}

/// A coordinator that is paused before an update of the tags sends it when it resumes.
#[test]
fn test_late_update_of_a_deposed_coordinator_does_not_set_the_import_time_back() {
    run_test(async |check| {
        check.put_item(1).await?;
        let request = check.prepare_deletion(1).await?;
        check.host.table_updates.take();
        check.execute_request(request.clone()).await?;
        check.wait_for_job().await?;
        let late_updates = check.host.table_updates.take();
        ensure!(late_updates.len() >= 2, "late_updates={late_updates:?}");
        if let Some(summary) = check.host.archive.objects.borrow_mut().get_mut("e/manifest-summary.json") {
            *summary = String::from_utf8_lossy(summary).replace("T13", "T14").replace("T12", "T13").into();
        }
        check.execute_request(request).await?;
        check.wait_for_job().await?;
        for changes in late_updates {
            let request =
                CatalogRequest::Update { name: TABLE_NAME.into(), changes, call: check.simulation.create_call() };
            check.simulation.execute_catalog_call(request).await?;
        }
        let tags = &check.find_table(TABLE_NAME).await?.context("no table")?.settings.tags;
        let times = ["coppice:import-time", "coppice:import-started-time"].map(|name| &*tags[name]);
        ensure!(times == ["2027-01-08T14:00:00Z"; 2], "times={times:?}");
        Ok(())
    });
}
