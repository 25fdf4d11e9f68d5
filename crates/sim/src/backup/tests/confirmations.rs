//! A repeated `backup start` that the coordinator has not yet checked.

use super::*;
use coppicedb_backup::Host;
use futures::future::select;
use std::pin::pin;

impl BackupCheck {
    /// Repeats `backup start`, which stays unchecked until the interception ends.
    async fn store_pending_confirmation(&self) -> Result<()> {
        self.start_outage();
        self.start_backup(LONG_RETENTION_SECONDS).await
    }

    /// Executes `backup start` on the machine `index`, and crashes its process at once.
    async fn confirm_and_crash(&self, index: MachineIndex) -> Result<()> {
        let host = loop {
            let host = self.host.choose_node().context("no node runs")?;
            let node_id = host.get_node_id();
            if self.simulation.get_world().find_machine(node_id) == Some(index) {
                break host;
            }
        };
        let request = Request::BackupStart { destination: build_location(), retention_seconds: None };
        coppicedb_backup::execute_request(&host, request).await?;
        self.simulation.get_world().stop_process(index, Termination::Crash);
        Ok(())
    }
}

#[test]
fn test_copy_at_new_addresses_inherits_no_confirmation() {
    run_test(async |check| {
        check.store_pending_confirmation().await?;
        // The second copy inherits the confirmation of the first.
        for suffix in ["-copy", "-second-copy"] {
            check.restart_cluster(|| check.host.address_suffix.set(suffix)).await;
            check.end_interception();
            check.check_paused("may be a copy").await?;
            check.store_pending_confirmation().await?;
        }
        check.restart_cluster(|| check.end_interception()).await;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed);
        Ok(())
    });
}

#[test]
fn test_copy_at_the_same_addresses_inherits_no_confirmation() {
    for (directory_id, machine_id) in [(1, 0), (0, 1)] {
        run_test(async move |check| {
            check.store_pending_confirmation().await?;
            let start_copy = || {
                check.host.directory_id.set(directory_id);
                check.host.machine_id.set(Some(machine_id));
                check.end_interception();
            };
            check.restart_cluster(start_copy).await;
            ensure!(check.wait_until_archived().await?.is_unconfirmed);
            Ok(())
        });
    }
}

#[test]
fn test_copy_of_a_paused_cluster_inherits_no_confirmation() {
    run_test(async |check| {
        select(pin!(check.wait_for_error("another cluster writes")), pin!(check.extend_chain())).await;
        check.store_pending_confirmation().await?;
        check.restart_cluster(|| check.host.directory_id.set(1)).await;
        check.end_interception();
        check.check_paused("another cluster writes").await
    });
}

#[test]
fn test_confirmation_outlives_the_node_that_executed_it() {
    // One of these machines is the coordinator, and one is gateway-only.
    for index in 0..=MACHINE_COUNT {
        run_test_with_profile(
            TEST_TIMEOUT,
            |profile| profile.gateway_only_count = 1,
            async move |check| {
                check.simulation.get_world().add_machine();
                while !check.simulation.get_map().is_some_and(|map| map.nodes.values().any(|node| node.is_gateway_only))
                {
                    check.sleep_seconds(1).await;
                }
                check.simulation.get_world().stop_process(MACHINE_COUNT, Termination::PowerLoss);
                let move_nodes = || {
                    check.host.address_suffix.set("-moved");
                    check.simulation.get_world().start_process(MACHINE_COUNT);
                };
                check.restart_cluster(move_nodes).await;
                check.check_paused("may be a copy").await?;
                check.confirm_and_crash(index).await?;
                ensure!(!check.wait_until_archived().await?.is_unconfirmed, "index={index}");
                Ok(())
            },
        );
    }
}

impl BackupCheck {
    /// Lets the backup advance, and then rolls all disks back to their current state.
    async fn advance_and_roll_back(&self) {
        let mut images = Vec::new();
        let copy_disks = || images.extend(self.simulation.get_world().machines.iter().map(|m| m.disk.create_image()));
        self.restart_cluster(copy_disks).await;
        self.end_interception();
        self.sleep_seconds(90).await;
        let roll_back = || {
            let world = self.simulation.get_world();
            world.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
        };
        self.restart_cluster(roll_back).await;
    }
}

#[test]
fn test_rollback_in_the_same_directories_inherits_no_confirmation() {
    run_test(async |check| {
        check.store_pending_confirmation().await?;
        check.advance_and_roll_back().await;
        ensure!(check.wait_until_archived().await?.is_unconfirmed, "the new history has no warning");
        Ok(())
    });
}

#[test]
fn test_rollback_of_a_paused_cluster_inherits_no_confirmation() {
    run_test(async |check| {
        select(pin!(check.wait_for_error("another cluster writes")), pin!(check.extend_chain())).await;
        select(pin!(check.sleep_seconds(15)), pin!(check.extend_chain())).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.advance_and_roll_back().await;
        check.check_paused("another cluster writes").await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        ensure!(!check.wait_until_archived().await?.is_unconfirmed, "the second confirmation is discarded");
        Ok(())
    });
}

#[test]
fn test_rollback_to_the_start_of_a_backup_in_a_used_destination_is_unconfirmed() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        // Every URL names the same objects, but the cluster has no state of a backup to this one.
        let destination = coppicedb_backup::Location { url: "other".into(), s3_access: None };
        check.execute_request(Request::BackupStart { destination, retention_seconds: None }).await?;
        check.advance_and_roll_back().await;
        ensure!(check.wait_until_archived().await?.is_unconfirmed, "the new history has no warning");
        Ok(())
    });
}

#[test]
fn test_backup_keeps_its_kms_key_when_its_access_key_changes() {
    run_test(async |check| {
        for (access_key_id, kms_key_id) in [("first", Some("alias/game".into())), ("second", None)] {
            let access =
                coppicedb_backup::S3Access { access_key_id: access_key_id.into(), kms_key_id, ..Default::default() };
            let destination = coppicedb_backup::Location { s3_access: Some(access.into()), ..build_location() };
            check.execute_request(Request::BackupStart { destination, retention_seconds: None }).await?;
        }
        check.wait_until_archived().await?;
        check.wait_until_archived().await?;
        let access = check.host.last_location.take().s3_access.context("the location has no key")?;
        ensure!((&*access.access_key_id, access.kms_key_id.as_deref()) == ("second", Some("alias/game")));
        Ok(())
    });
}
