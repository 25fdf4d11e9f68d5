//! Objects that other programs have left in a destination or a source.

use super::*;

impl BackupCheck {
    /// Adds the metadata files, directory markers and copies that other programs make of each object and directory.
    /// Returns their names.
    fn add_foreign_objects(&self) -> Vec<String> {
        let mut objects = self.host.archive.objects.borrow_mut();
        let mut foreign_objects = Vec::new();
        for (name, content) in objects.iter() {
            let (directory, file_name) = name.rsplit_once('/').expect("an object has a directory");
            let foreign_names = [
                directory.into(),
                format!("{directory}_$folder$"),
                format!("{directory}_old/{file_name}"),
                format!("{directory}/.DS_Store"),
                format!("{directory}/Thumbs.db"),
                format!("{directory}/1-notes.txt"),
                format!("{directory}/._{file_name}"),
                format!("{directory}/.snapshot/{file_name}"),
                format!("{name}.bak"),
                format!("{}/.DS_Store", directory.replace("manifests", "leases")),
            ];
            foreign_objects.extend(foreign_names.map(|name| (name, content.clone())));
        }
        objects.extend(foreign_objects.clone());
        foreign_objects.into_iter().map(|(name, _)| name).collect()
    }

    fn check_objects_exist(&self, names: &[String]) -> Result<()> {
        let objects = self.host.archive.objects.borrow();
        let deleted_names: Vec<_> = names.iter().filter(|name| !objects.contains_key(*name)).collect();
        ensure!(deleted_names.is_empty(), "deleted_names={deleted_names:?}");
        Ok(())
    }
}

#[test]
fn test_foreign_objects_do_not_pause_a_running_backup() {
    run_test(async |check| {
        check.add_foreign_objects();
        check.sleep_seconds(60).await;
        let status = check.wait_for_backup(|_| true).await?;
        ensure!(status.last_error.is_none(), "status={status:?}");
        check.restart_cluster(|| ()).await;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed);
        Ok(())
    });
}

#[test]
fn test_backup_starts_in_a_destination_that_has_only_foreign_objects() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.sleep_seconds(10).await;
        let foreign_names = check.add_foreign_objects();
        check.host.archive.objects.borrow_mut().retain(|name, _| foreign_names.contains(name));
        check.put_item(1).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed);
        check.check_restored_items(None, &[1]).await.map(drop)
    });
}

#[test]
fn test_restore_of_the_latest_time_ignores_copies_of_earlier_manifests() {
    run_test(async |check| {
        check.add_foreign_objects();
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.check_restored_items(None, &[1]).await.map(drop)
    });
}

#[test]
fn test_retention_deletes_no_foreign_object() {
    run_test(async |check| {
        check.start_backup(10).await?;
        let own_names: Vec<_> = check.host.archive.objects.borrow().keys().cloned().collect();
        let foreign_names = check.add_foreign_objects();
        check.sleep_seconds(90).await;
        check.check_objects_exist(&foreign_names)?;
        let objects = check.host.archive.objects.borrow();
        let kept_names: Vec<_> = own_names.iter().filter(|name| objects.contains_key(*name)).collect();
        ensure!(matches!(kept_names[..], [name] if name.starts_with("backups/")), "kept_names={kept_names:?}");
        Ok(())
    });
}

#[test]
fn test_cleanup_of_a_restore_deletes_no_foreign_object() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.execute_request(Request::BackupStop).await?;
        check.intercept_requests(|_, _| Ok(Duration::from_secs(2)));
        check.start_restore(None, "-copy").await?;
        let list_names = |prefix: &str| -> Vec<String> {
            check.host.archive.objects.borrow().keys().filter(|name| name.starts_with(prefix)).cloned().collect()
        };
        while list_names("temporary/").is_empty() {
            check.sleep_seconds(1).await;
        }
        let foreign_names = check.add_foreign_objects();
        check.end_interception();
        check.wait_for_job().await?;
        check.sleep_seconds(10).await;
        let mut own_names = [list_names("temporary/"), list_names("leases/")].concat();
        own_names.retain(|name| !foreign_names.contains(name));
        ensure!(own_names.is_empty(), "the cleanup has left own_names={own_names:?}");
        check.check_objects_exist(&foreign_names)
    });
}

/// The volume is unmounted during one upload, which thus succeeds below the mount point.
#[test]
fn test_upload_that_misses_the_volume_is_repeated() {
    for name_part in ["-log-", "manifests/"] {
        run_test(async move |check| {
            let (objects, hidden_name) = (check.host.archive.objects.clone(), std::cell::OnceCell::<String>::new());
            check.intercept_requests(move |method, name| {
                if let Some(hidden_name) = hidden_name.get() {
                    objects.borrow_mut().remove(hidden_name);
                } else if method == "PUT" && name.contains(name_part) {
                    hidden_name.get_or_init(|| name.into());
                }
                Ok(Duration::ZERO)
            });
            check.put_item(1).await?;
            check.sleep_seconds(30).await;
            check.wait_until_archived().await?;
            check.check_restored_items(None, &[1]).await.map(drop)
        });
    }
}
