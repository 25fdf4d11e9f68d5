//! Clusters whose disks were rolled back or copied while a backup ran.

use super::*;
use futures::{FutureExt, future::select};

/// Ends the name of each manifest of the other cluster.
const OTHER_MANIFEST_ID: &str = "ffffffffffffffff";

impl BackupCheck {
    pub(super) fn list_manifests(&self) -> Vec<String> {
        self.host.archive.objects.borrow().keys().filter(|name| name.starts_with("manifests")).cloned().collect()
    }

    /// Adds a manifest in each round, as another cluster with the same state would, for ever.
    pub(super) async fn extend_chain(&self) {
        let name = self.list_manifests().pop().expect("the backup is restorable");
        let (directory, file_name) = name.rsplit_once('/').expect("a manifest has a directory");
        for number in file_name[..12].parse::<u64>().expect("a manifest has a number") + 1.. {
            self.host
                .archive
                .objects
                .borrow_mut()
                .insert(format!("{directory}/{number:012}-none-{OTHER_MANIFEST_ID}"), "".into());
            self.sleep_seconds(5).await;
        }
    }

    pub(super) async fn check_paused(&self, message: &str) -> Result<()> {
        self.wait_for_error(message).await?;
        let count_own = || self.list_manifests().iter().filter(|name| !name.ends_with(OTHER_MANIFEST_ID)).count();
        let expected_count = count_own();
        self.sleep_seconds(60).await;
        ensure!(count_own() == expected_count, "a paused backup has written a manifest");
        Ok(())
    }
}

#[test]
fn test_latest_time_after_a_rollback_has_the_new_history() {
    run_test(async |check| {
        check.put_item(1).await?;
        let mut images = Vec::new();
        let copy_disks = || images.extend(check.simulation.get_world().machines.iter().map(|m| m.disk.create_image()));
        check.restart_cluster(copy_disks).await;
        check.put_item(2).await?;
        let abandoned_time = check.pass_second().await;
        check.sleep_seconds(90).await;
        let roll_back = || {
            let world = check.simulation.get_world();
            world.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
        };
        check.restart_cluster(roll_back).await;
        check.put_item(3).await?;
        check.wait_until_archived().await?;
        check.check_restored_items(None, &[1, 3]).await?;
        check.check_restored_items(Some(abandoned_time), &[1, 2]).await.map(drop)
    });
}

#[test]
fn test_restore_of_the_latest_time_warns_until_the_history_after_a_rollback_is_restorable() {
    run_test(async |check| {
        let mut images = Vec::new();
        let copy_disks = || images.extend(check.simulation.get_world().machines.iter().map(|m| m.disk.create_image()));
        check.restart_cluster(copy_disks).await;
        check.put_item(1).await?;
        check.sleep_seconds(30).await;
        let abandoned_time = check.wait_until_archived().await?.latest_restorable_time;
        let check_warning = async |time, table_suffix: &str, expected_count: usize| {
            let choice = TimeChoice { time, allow_unordered: true, ..TimeChoice::default() };
            let warnings = check.restore_choice(choice, table_suffix).await?.diagnostics.warnings;
            let count = warnings.iter().filter(|warning| warning.contains("rollback has undone")).count();
            ensure!(count == expected_count, "table_suffix={table_suffix} has warnings={warnings:?}");
            Ok(())
        };
        check_warning(None, "-before", 0).await?;
        let roll_back = || {
            let world = check.simulation.get_world();
            world.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
            check.refuse_manifests();
        };
        check.restart_cluster(roll_back).await;
        check_warning(None, "-old-chain", 1).await?;
        check.sleep_seconds(60).await;
        check_warning(None, "-new-chain", 1).await?;
        check_warning(abandoned_time, "-chosen", 0).await?;
        check.end_interception();
        check.wait_until_archived().await?;
        check_warning(None, "-after", 0).await
    });
}

#[test]
fn test_trailing_slash_names_the_same_destination() {
    run_test(async |check| {
        let mut destination = build_location();
        destination.url.push('/');
        for _ in 0..2 {
            let request = Request::BackupStart { destination: destination.clone(), retention_seconds: None };
            check.execute_request(request).await?;
            let retention_seconds = check.wait_until_archived().await?.retention_seconds;
            ensure!(retention_seconds == Some(LONG_RETENTION_SECONDS), "retention_seconds={retention_seconds:?}");
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            check.execute_request(Request::BackupStop).await?;
        }
        Ok(())
    });
}

#[test]
fn test_backup_pauses_while_another_cluster_extends_it() {
    for is_restarted in [false, true] {
        run_test(async move |check| {
            let pause = async {
                if is_restarted {
                    check.start_outage();
                    check.sleep_seconds(15).await;
                    check.restart_cluster(|| check.end_interception()).await;
                }
                check.check_paused("another cluster writes").await
            };
            match select(std::pin::pin!(pause), std::pin::pin!(check.extend_chain())).await {
                futures::future::Either::Left((result, _)) => result?,
                futures::future::Either::Right(_) => unreachable!("the other cluster never stops"),
            }
            check.check_paused("another cluster writes").await?;
            check.put_item(1).await?;
            let paused_time = check.pass_second().await;
            check.sleep_seconds(5).await;
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            check.wait_until_archived().await?;
            check.check_restored_items(Some(paused_time), &[1]).await?;
            check.check_restored_items(None, &[1]).await.map(drop)
        });
    }
}

#[test]
fn test_cluster_at_new_addresses_continues_only_after_a_confirmation() {
    run_test(async |check| {
        check.restart_cluster(|| check.host.address_suffix.set("-copy")).await;
        check.put_item(1).await?;
        check.sleep_seconds(3).await;
        let time = check.pass_second().await;
        check.check_paused("may be a copy").await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        check.check_restored_items(Some(time), &[1]).await.map(drop)
    });
}

#[test]
fn test_copy_at_the_same_addresses_neither_deletes_nor_silently_replaces_the_original_history() {
    check_copy_at_the_same_addresses(|check, id| check.host.directory_id.set(id));
}

#[test]
fn test_block_level_copy_on_other_machines_does_not_continue_the_backup() {
    check_copy_at_the_same_addresses(|check, id| check.host.machine_id.set(Some(id)));
}

/// `set_identity` gets 0 for the original and 1 for the copy.
fn check_copy_at_the_same_addresses(set_identity: fn(&BackupCheck, u64)) {
    run_test(async move |check| {
        let count_warnings = async |table_suffix| {
            anyhow::Ok(check.restore_tables(None, table_suffix).await?.context("a gap")?.diagnostics.warnings.len())
        };
        check.put_item(1).await?;
        let original_time = check.wait_until_archived().await?.latest_restorable_time;
        check.start_backup(30).await?;
        check.sleep_seconds(6).await;
        let mut images = Vec::new();
        let start_copy = || {
            images.extend(check.simulation.get_world().machines.iter().map(|machine| machine.disk.create_image()));
            set_identity(check, 1);
        };
        check.restart_cluster(start_copy).await;
        check.put_item(2).await?;
        // The copy's retention period passes the original's times.
        check.wait_for_backup(|status| status.earliest_restorable_time > original_time).await?;
        check.sleep_seconds(60).await;
        check.check_restored_items(original_time, &[1]).await?;
        ensure!(check.wait_until_archived().await?.is_unconfirmed && count_warnings("-copy").await? == 1);

        let start_original = || {
            let world = check.simulation.get_world();
            world.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
            set_identity(check, 0);
        };
        check.restart_cluster(start_original).await;
        check.put_item(3).await?;
        check.sleep_seconds(3).await;
        let returned_time = check.pass_second().await;
        check.wait_until_archived().await?;
        check.check_restored_items(Some(returned_time), &[1, 3]).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.sleep_seconds(10).await;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed && count_warnings("-original").await? == 0);
        check.check_items(&format!("{TABLE_NAME}-original"), &[1, 3]).await
    });
}

#[test]
fn test_restart_of_the_same_directories_starts_no_new_history() {
    run_test(async |check| {
        // The state of an earlier release has no machine ids.
        for machine_id in [Some(0), None, Some(1)] {
            check.restart_cluster(|| check.host.machine_id.set(machine_id)).await;
            ensure!(!check.wait_until_archived().await?.is_unconfirmed, "machine_id={machine_id:?}");
        }
        Ok(())
    });
}

#[test]
fn test_start_does_not_take_the_backup_from_a_cluster_that_is_writing_it() {
    run_test(async |check| {
        let start_copy = async {
            check.restart_cluster(|| check.host.address_suffix.set("-copy")).await;
            check.check_paused("may be a copy").await?;
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            check.check_paused("another cluster writes").await
        };
        select(std::pin::pin!(start_copy), std::pin::pin!(check.extend_chain().map(Ok))).await.factor_first().0
    });
}

#[test]
fn test_new_backup_of_a_copy_is_unconfirmed() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        select(std::pin::pin!(check.sleep_seconds(15)), std::pin::pin!(check.extend_chain())).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        ensure!(check.wait_until_archived().await?.is_unconfirmed);
        Ok(())
    });
}

#[test]
fn test_new_backup_of_a_copy_pauses_while_the_original_is_writing() {
    run_test(async |check| {
        let restart_backup = async {
            for _ in 0..2 {
                check.execute_request(Request::BackupStop).await?;
                check.sleep_seconds(15).await;
                check.start_backup(LONG_RETENTION_SECONDS).await?;
                check.check_paused("another cluster writes").await?;
            }
            Ok(())
        };
        select(std::pin::pin!(restart_backup), std::pin::pin!(check.extend_chain().map(Ok))).await.factor_first().0
    });
}

#[test]
fn test_copy_that_takes_over_does_not_publish_its_paused_seconds() {
    run_test(async |check| {
        let pause_copy = async {
            check.start_outage();
            check.sleep_seconds(15).await;
            check.restart_cluster(|| check.host.address_suffix.set("-copy")).await;
            check.end_interception();
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            check.check_paused("another cluster writes").await
        };
        select(std::pin::pin!(pause_copy), std::pin::pin!(check.extend_chain().map(Ok))).await.factor_first().0?;
        let paused_time = check.pass_second().await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        // The other cluster's manifests have no points in this test.
        ensure!(check.restore_tables(Some(paused_time), "-copy").await?.is_none(), "the copy has published its second");
        Ok(())
    });
}

impl BackupCheck {
    /// Runs a copy of all disks, whose directories have `directory_id`, in place of the cluster, and then the cluster again.
    /// The copy cannot reach the destination, so the backup must have only the original's items.
    pub(super) async fn check_blocked_copy(&self, directory_id: u64) -> Result<()> {
        self.put_item(1).await?;
        let (mut images, original_directory_id) = (Vec::new(), self.host.directory_id.get());
        let start_disks = |images: &[_], directory_id| {
            let world = self.simulation.get_world();
            world.machines.iter().zip(images).for_each(|(machine, image)| machine.disk.restore_image(image));
            self.host.directory_id.set(directory_id);
        };
        let start_copy = || {
            images.extend(self.simulation.get_world().machines.iter().map(|machine| machine.disk.create_image()));
            start_disks(&images, directory_id);
            self.intercept_requests(|_, _| Err(BackupError::Permanent("access is denied".into())));
        };
        self.restart_cluster(start_copy).await;
        self.put_item(2).await?;
        self.sleep_seconds(60).await;
        let start_original = || {
            start_disks(&images, original_directory_id);
            self.end_interception();
        };
        self.restart_cluster(start_original).await;
        self.put_item(3).await?;
        ensure!(!self.wait_until_archived().await?.is_unconfirmed, "the original has started a new history");
        self.check_restored_items(None, &[1, 3]).await.map(drop)
    }
}

#[test]
fn test_block_level_copy_without_access_to_the_destination_leaves_the_backup_intact() {
    run_test(async |check| check.check_blocked_copy(check.host.directory_id.get()).await);
}

/// The copy has the disks, the key, the addresses and the machines of its original, so it starts like a rebooted cluster.
#[test]
#[should_panic(expected = "stated limit 66")]
fn test_exact_copy_does_not_continue_the_backup() {
    run_test(async |check| {
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        check.restart_cluster(|| ()).await;
        check.put_item(2).await?;
        ensure!(check.wait_until_archived().await?.is_unconfirmed, "stated limit 66");
        Ok(())
    });
}

#[test]
fn test_rolling_replacement_of_disks_starts_no_new_history_and_hides_no_copy() {
    for is_copied in [false, true] {
        run_test(async move |check| {
            check.execute_request(Request::BackupStop).await?;
            check.host.has_distinct_directories.set(true);
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            ensure!(!check.wait_until_archived().await?.is_unconfirmed);
            // Without manifests, the coordinator does not refresh the identities, however long the replacement takes.
            check.start_outage();
            let coordinator = check.find_coordinator()?;
            for distance in 1..=MACHINE_COUNT {
                check.simulation.replace_disk((coordinator + distance) % MACHINE_COUNT);
                check.simulation.wait_until_replicated(None).await;
            }
            if is_copied {
                check.restart_cluster(|| check.host.directory_id.set(1)).await;
            }
            check.end_interception();
            let status = check.wait_until_archived().await?;
            ensure!(status.is_unconfirmed == is_copied, "is_copied={is_copied} has status={status:?}");
            Ok(())
        });
    }
}

#[test]
fn test_block_level_copy_with_a_new_key_does_not_continue_the_backup() {
    check_copy_at_the_same_addresses(|check, id| check.host.key_fingerprint.set(id));
}

impl BackupCheck {
    /// Makes the cluster forget its backup, so that it restores like a new one.
    pub(super) async fn forget_backup(&self) -> Result<()> {
        self.execute_request(Request::BackupStop).await?;
        self.sleep_seconds(5).await;
        let mut write = self.copy_state("backup").await?;
        write.action.kind = coppicedb_model::WriteKind::Delete;
        self.simulation.write_item(write).await.map(drop)
    }

    /// Puts the hash key 1, restarts with a new cluster key, puts 2, and returns the first second that has both.
    async fn change_cluster_key(&self) -> Result<u64> {
        self.put_item(1).await?;
        self.wait_until_archived().await?;
        self.restart_cluster(|| self.host.key_fingerprint.set(1)).await;
        self.sleep_seconds(5).await;
        self.put_item(2).await?;
        let time = self.pass_second().await;
        ensure!(self.wait_until_archived().await?.is_unconfirmed, "the new key has started no history");
        Ok(time)
    }
}

#[test]
fn test_other_cluster_restores_an_unconfirmed_history_only_by_its_id() {
    run_test(async |check| {
        let time = check.change_cluster_key().await?;
        check.forget_backup().await?;
        let mut error = String::new();
        for time in [Some(time), None] {
            error = check.restore_tables(time, "-refused").await.err().context("the history is accepted")?.to_string();
            ensure!(error.contains("may be that of a copy"), "error={error}");
        }
        let ids = error.lines().skip(1).filter_map(|line| Some(String::from(line.split_whitespace().nth(1)?)));
        let ids: Vec<_> = ids.collect();
        ensure!(ids.len() == 2, "error={error}");
        for (id, expected_keys) in ids.into_iter().zip([&[1, 2][..], &[1]]) {
            check.restore_choice(TimeChoice { history: Some(id.clone()), ..TimeChoice::default() }, &id).await?;
            check.check_items(&format!("{TABLE_NAME}{id}"), expected_keys).await?;
        }
        let choice = TimeChoice { history: Some("missing".into()), ..TimeChoice::default() };
        let error = check.restore_choice(choice, "-missing").await.err().context("the id is accepted")?;
        ensure!(error.to_string().contains("has no history"), "error={error}");
        Ok(())
    });
}

#[test]
fn test_confirmation_after_a_key_rotation_covers_the_earlier_seconds_and_a_power_loss() {
    run_test(async |check| {
        let time = check.change_cluster_key().await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_for_backup(|status| !status.is_unconfirmed).await?;
        check.restart_cluster(|| ()).await;
        check.put_item(3).await?;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed, "a power loss has started a history");
        check.forget_backup().await?;
        check.check_restored_items(Some(time), &[1, 2]).await?;
        check.check_restored_items(None, &[1, 2, 3]).await.map(drop)
    });
}

/// Each coordinator waits for the standbys' points of the first outage, and is replaced before it stores its own.
#[test]
#[should_panic(expected = "known issue 910")]
fn test_seconds_of_rolling_restarts_between_two_outages_are_restorable() {
    run_test(async |check| {
        let stop_process = |index| check.simulation.get_world().stop_process(index, Termination::Crash);
        let start_process = |index| check.simulation.get_world().start_process(index);
        let interrupt_cluster = async || {
            (0..MACHINE_COUNT).for_each(stop_process);
            check.sleep_seconds(3).await;
            (0..MACHINE_COUNT).for_each(start_process);
            check.simulation.wait_until_replicated(None).await;
        };
        interrupt_cluster().await;
        let mut served_seconds = Vec::new();
        for index in (0..MACHINE_COUNT).cycle().take(12) {
            stop_process(index);
            start_process(index);
            check.sleep_seconds(1).await;
            check.put_item(1).await?;
            served_seconds.push(check.host.get_true_unix_seconds());
        }
        interrupt_cluster().await;
        let gaps = check.wait_until_archived().await?.gaps;
        served_seconds.retain(|second| gaps.iter().any(|gap| (gap.start..=gap.end).contains(second)));
        ensure!(served_seconds.len() <= 5, "known issue 910: served_seconds={served_seconds:?} are in gaps={gaps:?}");
        Ok(())
    });
}
