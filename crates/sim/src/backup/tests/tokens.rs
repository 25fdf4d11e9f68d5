//! The `ClientRequestToken`s of a restored state.

use super::*;
use crate::client::CallHeaders;
use coppicedb_backup::Response;
use coppicedb_model::build_key;
use coppicedb_protocol::{ClientRequest, TOKEN_LIFETIME, TableState};
use futures::future::{Either, select};
use std::pin::pin;

impl BackupCheck {
    /// Sends a transaction with `token` that puts `hash_key`. The digest depends only on the token.
    pub(super) async fn send_trade(&self, token: u8, hash_key: u64) -> Result<()> {
        self.send_transaction(self.get_table_id(TABLE_NAME).await?, token, token.into(), hash_key).await
    }

    async fn send_transaction(&self, table_id: TableId, token: u8, digest: u128, hash_key: u64) -> Result<()> {
        let put = ItemAddress::new(table_id, hash_key, 0).build_put(0, 0, None);
        let mut transaction = self.simulation.build_transaction(vec![put]);
        transaction.ledger_key = build_key(TableId::LEDGER, &[token], &[]);
        transaction.digest = digest;
        let request = ClientRequest::Transaction(transaction);
        let (outcome, _) = self.simulation.send_tries(request, CallHeaders::Numbered).await?;
        ensure!(matches!(outcome, WriteOutcome::Applied { .. }), "token={token} has outcome={outcome:?}");
        Ok(())
    }

    /// Stops the backup, and leaves the cluster like a new one: without the table and without tokens.
    async fn make_cluster_forget_trades(&self) -> Result<()> {
        self.execute_request(Request::BackupStop).await?;
        self.delete_table(TABLE_NAME).await?;
        self.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
        Ok(())
    }
}

#[test]
fn test_restore_has_exactly_the_unexpired_tokens_of_its_transactions() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.send_trade(1, 1).await?;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() - 60).await;
        // The base has the second token, and the log has the third.
        check.execute_request(Request::BackupStop).await?;
        check.send_trade(2, 2).await?;
        check.sleep_seconds(1).await;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.sleep_seconds(70).await;
        check.start_outage();
        check.send_trade(3, 3).await?;
        let time = check.pass_second().await;
        check.send_trade(4, 4).await?;
        check.sleep_seconds(3).await;
        check.end_interception();
        check.wait_until_archived().await?;
        check.make_cluster_forget_trades().await?;
        check.start_restore(Some(time), "").await?;
        check.wait_for_job().await?;
        for token in 1..=4 {
            check.send_trade(token, 10 + u64::from(token)).await?;
        }
        check.check_items(TABLE_NAME, &[1, 2, 3, 11, 14]).await
    });
}

#[test]
fn test_tokens_outlast_the_start_of_a_node_with_a_fast_clock() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        // The base has the first token, and the log has the second.
        check.execute_request(Request::BackupStop).await?;
        check.send_trade(1, 1).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        check.send_trade(2, 2).await?;
        check.sleep_seconds(20).await;
        check.simulation.get_world().stop_process(0, Termination::Crash);
        check.simulation.get_world().wall_clock_lead = Duration::from_secs(3_600);
        check.simulation.get_world().start_process(0);
        check.simulation.wait_until_replicated(None).await;
        check.sleep_seconds(20).await;
        check.wait_until_archived().await?;
        check.make_cluster_forget_trades().await?;
        check.start_restore(None, "").await?;
        check.wait_for_job().await?;
        for token in 1..=3 {
            check.send_trade(token, 10 + u64::from(token)).await?;
        }
        check.check_items(TABLE_NAME, &[1, 2, 13]).await
    });
}

#[test]
fn test_tokens_outlast_a_jump_of_both_the_hybrid_clock_and_the_seconds() {
    for is_corrected in [true, false] {
        run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async move |check| {
            check.host.other_clock_count.set(0);
            check.send_trade(1, 1).await?;
            check.wait_until_archived().await?;
            let set_clocks_ahead = || {
                check.simulation.get_world().wall_clock_lead = Duration::from_secs(3_600);
                check.host.set_clock_errors(3_600, 0);
            };
            check.restart_cluster(set_clocks_ahead).await;
            check.sleep_seconds(20).await;
            if is_corrected {
                check.host.set_clock_errors(0, 0);
            }
            check.sleep_seconds(20).await;
            check.make_cluster_forget_trades().await?;
            check.start_restore(None, "").await?;
            check.wait_for_job().await?;
            for token in 1..=2 {
                check.send_trade(token, 10 + u64::from(token)).await?;
            }
            check.check_items(TABLE_NAME, &[1, 12]).await
        });
    }
}

#[test]
fn test_token_exists_as_soon_as_its_table_has_its_name() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.send_trade(1, 1).await?;
        check.wait_until_archived().await?;
        check.make_cluster_forget_trades().await?;
        check.delay_data_reads(10);
        check.start_restore(None, "").await?;
        while check.find_table(TABLE_NAME).await?.is_none() {
            check.sleep_seconds(1).await;
        }
        check.send_trade(1, 11).await?;
        let key = ItemAddress::new(check.get_table_id(TABLE_NAME).await?, 11, 0).build_key();
        let items = check.simulation.read_items([key]).await.context("the read failed")?;
        ensure!(items == [None], "a repeat before the end of the restore has applied");
        Ok(())
    });
}

#[test]
fn test_restore_has_a_token_that_was_renewed_after_the_last_scan() {
    run_long_test(TEST_TIMEOUT + 3 * TOKEN_LIFETIME, async |check| {
        check.send_trade(1, 1).await?;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() - 60).await;
        check.send_trade(1, 1).await?;
        let renewed_time = check.pass_second().await;
        check.sleep_seconds(120).await;
        check.wait_until_archived().await?;
        // The first of these seconds also has the token's earlier record, which is about to expire.
        for time in [Some(renewed_time), None] {
            check.make_cluster_forget_trades().await?;
            check.start_restore(time, "").await?;
            check.wait_for_job().await?;
            check.sleep_seconds(150).await;
            check.send_trade(1, 11).await?;
            check.check_items(TABLE_NAME, &[1]).await?;
        }
        Ok(())
    });
}

#[test]
fn test_token_that_expires_during_the_first_scan_is_not_restored() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.send_trade(1, 1).await?;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() - 100).await;
        check.send_trade(2, 2).await?;
        check.intercept_requests(|_, name| Ok(Duration::from_secs(if name.contains("-tokens-") { 200 } else { 0 })));
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        check.end_interception();
        check.make_cluster_forget_trades().await?;
        check.start_restore(None, "").await?;
        check.wait_for_job().await?;
        for token in 1..=2 {
            check.send_trade(token, 10 + u64::from(token)).await?;
        }
        check.check_items(TABLE_NAME, &[1, 2, 11]).await
    });
}

impl BackupCheck {
    /// Starts a restore of one trade, and returns once it has reserved its names.
    async fn start_restore_until_reserved(&self) -> Result<()> {
        self.send_trade(1, 1).await?;
        self.wait_until_archived().await?;
        self.make_cluster_forget_trades().await?;
        self.delay_data_reads(5);
        self.start_restore(None, "").await?;
        let is_reserving = |table: &Arc<TableRecord>| table.get_state() == TableState::Reserved;
        while !self.simulation.get_map().is_some_and(|map| map.tables.values().any(is_reserving)) {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Makes the destination fail once a restore of one trade has reserved its names, and has stored that.
    async fn start_restore_without_tokens(&self) -> Result<()> {
        self.start_restore_until_reserved().await?;
        let is_loading = |response| matches!(response, Response::Job(job) if job.phase == "loading the tokens");
        while !is_loading(self.execute_request(Request::JobStatus).await?) {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        self.start_outage();
        self.restart_cluster(|| ()).await;
        Ok(())
    }
}

#[test]
fn test_restore_keeps_its_names_reserved_until_it_has_loaded_the_tokens() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.start_restore_without_tokens().await?;
        check.sleep_seconds(120).await;
        let response = check.execute_request(Request::JobStatus).await?;
        ensure!(
            matches!(&response, Response::Job(job) if job.phase.contains("the test's outage")),
            "response={response:?}"
        );
        ensure!(check.find_table(TABLE_NAME).await?.is_none(), "the table is published without its tokens");
        let (creation, timeout) = (pin!(check.simulation.create_table(TABLE_NAME)), pin!(check.sleep_seconds(10)));
        ensure!(matches!(select(creation, timeout).await, Either::Right(_)), "a client has taken a reserved name");
        check.end_interception();
        check.wait_for_job().await?;
        check.send_trade(1, 11).await?;
        check.check_items(TABLE_NAME, &[1]).await
    });
}

#[test]
fn test_restore_publishes_its_tables_once_the_unreadable_tokens_have_expired() {
    run_long_test(TEST_TIMEOUT + 3 * TOKEN_LIFETIME, async |check| {
        check.start_restore_without_tokens().await?;
        let error = check.wait_for_job().await.err().context("the restore has succeeded")?;
        ensure!(error.to_string().contains("tokens expired unloaded"), "error={error}");
        check.check_items(TABLE_NAME, &[1]).await
    });
}

#[test]
fn test_low_migration_rate_does_not_pace_the_scan_of_tokens() {
    // At this rate, the tokens alone would take longer than the test may.
    let slow_down_scan = |profile: &mut Profile| profile.settings.migration_rate = 10;
    run_test_with_profile(TEST_TIMEOUT, slow_down_scan, async |check| {
        check.execute_request(Request::BackupStop).await?;
        for token in 0..=u8::MAX {
            check.send_trade(token, 1).await?;
        }
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await.map(drop)
    });
}

#[test]
fn test_restore_whose_tokens_meet_full_disks_ends_within_a_minute() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.start_restore_until_reserved().await?;
        check.write_ballast(check.simulation.create_table("ballast").await?).await?;
        let _disk_filler = check.fill_disks();
        check.sleep_seconds(60).await;
        let Response::Job(job) = check.execute_request(Request::JobStatus).await? else { panic!("there is no job") };
        ensure!(job.is_finished || job.phase.contains("full"), "the job waits for another reason: job={job:?}");
        ensure!(job.is_finished, "job={job:?}");
        check.wait_for_job().await?;
        check.check_items(TABLE_NAME, &[1]).await
    });
}

#[test]
fn test_table_whose_restore_waits_for_its_tokens_can_be_deleted() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.start_restore_without_tokens().await?;
        check.delete_table(TABLE_NAME).await?;
        check.simulation.create_table(TABLE_NAME).await?;
        let Response::Job(job) = check.execute_request(Request::JobStatus).await? else { panic!("there is no job") };
        ensure!(!job.is_finished, "the name was free only after the job: job={job:?}");
        check.end_interception();
        check.wait_for_job().await?;
        check.check_items(TABLE_NAME, &[]).await
    });
}

#[test]
fn test_token_of_a_group_whose_clock_lagged_keeps_its_lifetime() {
    check_tokens_around_a_partition(120);
}

/// The archive does not show whether the token's group had a leader while the coordinator was cut off from it.
/// This is known issue 905.
#[test]
#[should_panic(expected = "has keys=[1, 2], expected=[1, 2, 11]")]
fn test_partition_does_not_extend_the_lifetime_of_an_earlier_token() {
    check_tokens_around_a_partition(0);
}

/// Requires a token from the end of a partition to keep its lifetime. One from before it must have expired
/// `reuse_delay_seconds` after that check.
fn check_tokens_around_a_partition(reuse_delay_seconds: u64) {
    run_test_with_profile(
        TEST_TIMEOUT + 3 * TOKEN_LIFETIME,
        |profile| profile.machine_count = 9,
        async move |check| {
            check.send_trade(1, 1).await?;
            check.pass_second().await;
            let table_id = check.get_table_id(TABLE_NAME).await?;
            let map = check.simulation.get_map().context("a node is down")?;
            let list_machines = |group_id: GroupId| {
                let members = map.groups[&group_id].members.iter();
                Vec::from_iter(members.filter_map(|&id| check.simulation.get_world().find_machine(id)))
            };
            // These machines have the quorum of the controller, and of no group of the trade.
            let has_no_quorum = |pair: &[MachineIndex; 2]| {
                let mut groups = [table_id, TableId::LEDGER].into_iter().map(|id| map.tables[&id].root_group_id);
                groups.all(|id| !pair.iter().all(|machine| list_machines(id).contains(machine)))
            };
            let controllers = list_machines(GroupId::CONTROLLER);
            let pairs = [[0, 1], [0, 2], [1, 2]].map(|pair| pair.map(|index| controllers[index]));
            let machines = pairs.into_iter().find(has_no_quorum).context("the groups share their machines")?;
            check.isolate_with_fast_clock(&machines, 3_600, Duration::from_secs(300));
            check.sleep_seconds(270).await;
            while check.send_transaction(table_id, 2, 2, 2).await.is_err() {}
            let committed_at = check.simulation.get_time();
            check.sleep_seconds(40).await;
            let time = check.pass_second().await;
            let remaining_lifetime = TOKEN_LIFETIME - (check.simulation.get_time() - committed_at);
            check.wait_until_archived().await?;
            check.make_cluster_forget_trades().await?;
            check.start_restore(Some(time), "").await?;
            check.wait_for_job().await?;
            check.sleep_seconds(remaining_lifetime.as_secs() - 10).await;
            check.send_trade(2, 12).await?;
            check.sleep_seconds(reuse_delay_seconds).await;
            check.send_trade(1, 11).await?;
            check.check_items(TABLE_NAME, &[1, 2, 11]).await
        },
    );
}

#[test]
fn test_restore_after_a_gap_has_the_last_transaction_of_a_reused_token() {
    const TOKENS: std::ops::Range<u8> = 0..8;
    // The padding puts the two transactions of a token into different tasks.
    for padding_count in [0, 120] {
        run_long_test(TEST_TIMEOUT + 3 * TOKEN_LIFETIME, async move |check| {
            let table_id = check.get_table_id(TABLE_NAME).await?;
            check.restart_cluster(|| check.host.are_other_clocks_unreachable.set(true)).await;
            check.sleep_seconds(20).await;
            for token in TOKENS {
                check.send_transaction(table_id, token, 1, 1).await?;
            }
            for _ in 0..padding_count {
                check.simulation.write_item(ItemAddress::new(table_id, 1, 0).build_put(0, 100_000, None)).await?;
            }
            check.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
            let last_earlier_name =
                check.host.archive.objects.borrow().keys().rfind(|name| name.contains("-log-")).cloned();
            for token in TOKENS {
                check.send_transaction(table_id, token, 2, 2).await?;
            }
            check.host.are_other_clocks_unreachable.set(false);
            ensure!(!check.wait_until_archived().await?.gaps.is_empty(), "the backup has no gap");
            check.make_cluster_forget_trades().await?;
            check.intercept_requests(move |_, name| {
                Ok(Duration::from_secs((name.contains("-log-") && Some(name) > last_earlier_name.as_deref()).into()))
            });
            check.start_restore(None, "").await?;
            check.wait_for_job().await?;
            for token in TOKENS {
                check.send_transaction(check.get_table_id(TABLE_NAME).await?, token, 2, 12).await?;
            }
            check.check_items(TABLE_NAME, &[1, 2]).await
        });
    }
}

#[test]
fn test_restore_of_one_table_loads_the_tokens_except_on_their_own_cluster() {
    for (is_new_cluster, expected_keys) in [(true, &[1, 12][..]), (false, &[1, 11, 12])] {
        run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async move |check| {
            check.send_trade(1, 1).await?;
            check.wait_until_archived().await?;
            check.make_cluster_forget_trades().await?;
            if is_new_cluster {
                check.forget_backup().await?;
            }
            check.execute_request(super::partial_restores::build_partial_restore(&[TABLE_NAME], &[], "")).await?;
            check.wait_for_job().await?;
            for token in 1..=2 {
                check.send_trade(token, 10 + u64::from(token)).await?;
            }
            check.check_items(TABLE_NAME, expected_keys).await
        });
    }
}

#[test]
fn test_restore_of_one_table_revives_no_token_of_an_earlier_history_of_its_cluster() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.send_trade(1, 1).await?;
        let traded_at = check.pass_second().await;
        check.wait_until_archived().await?;
        check.make_cluster_forget_trades().await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        let mut request = super::partial_restores::build_partial_restore(&[TABLE_NAME], &[], "");
        if let Request::Restore { time, .. } = &mut request {
            *time = Some(traded_at);
        }
        check.execute_request(request).await?;
        check.wait_for_job().await?;
        check.send_trade(1, 11).await?;
        check.check_items(TABLE_NAME, &[1, 11]).await
    });
}

/// Release 0.2.0 does not record the history that a new backup replaces.
fn check_token_of_an_unrecorded_history(has_expired: bool, expected_keys: &'static [u64]) {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async move |check| {
        let traded_at = check.lose_archived_trade().await?;
        check.delete_table(TABLE_NAME).await?;
        if has_expired {
            check.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
        }
        check.forget_backup().await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        check.restore_one_table(traded_at).await?;
        check.send_trade(1, 11).await?;
        check.check_items(TABLE_NAME, expected_keys).await
    });
}

#[test]
fn test_restore_of_one_table_loads_the_unexpired_tokens_of_an_unrecorded_history() {
    check_token_of_an_unrecorded_history(false, &[1]);
}

/// A rollback also leaves an unrecorded history, which can have renewed the token. This is known issue 905.
#[test]
#[should_panic(expected = "has keys=[1], expected=[1, 11]")]
fn test_restore_of_one_table_loads_only_the_unexpired_tokens_of_an_unrecorded_history() {
    check_token_of_an_unrecorded_history(true, &[1, 11]);
}

impl BackupCheck {
    /// Commits a trade with the token 1, archives it, and loses it in a recovery. Returns a second that has it.
    async fn lose_archived_trade(&self) -> Result<u64> {
        self.lose_archived_trade_in_outage(0).await
    }

    /// Like [`Self::lose_archived_trade`], with `outage_seconds` between the loss and the recovery.
    async fn lose_archived_trade_in_outage(&self, outage_seconds: u64) -> Result<u64> {
        self.lose_repeated_trade(0, outage_seconds).await
    }

    /// Repeats the trade with the token 1 `repeat_count` times, each after a quarter of the token's lifetime.
    async fn repeat_trade(&self, repeat_count: usize) {
        for _ in 0..repeat_count {
            self.sleep_seconds(TOKEN_LIFETIME.as_secs() / 4).await;
            while self.send_trade(1, 1).await.is_err() {}
        }
    }

    /// Like [`Self::lose_archived_trade_in_outage`], with `repeat_count` renewals of the token before the loss.
    async fn lose_repeated_trade(&self, repeat_count: usize, outage_seconds: u64) -> Result<u64> {
        self.simulation.get_world().stop_process(2, Termination::PowerLoss);
        self.sleep_seconds(5).await;
        while self.send_trade(1, 1).await.is_err() {}
        let traded_at = self.pass_second().await;
        self.repeat_trade(repeat_count).await;
        self.wait_until_archived().await?;
        // The group with the backup's state stands for one that keeps its quorum, so the history continues.
        self.start_outage();
        self.sleep_seconds(10).await;
        let (backup_state, last_name) = (self.copy_state("backup").await?, self.list_manifests().pop());
        let mut lost_nodes = std::collections::BTreeMap::new();
        for index in 0..2 {
            let mut world = self.simulation.get_world();
            lost_nodes.extend(world.machines[index].node_id.map(|node_id| (index, node_id)));
            world.stop_process(index, Termination::PowerLoss);
            world.erase_disk(index);
            world.start_process(index);
        }
        if outage_seconds > 0 {
            self.sleep_seconds(outage_seconds).await;
        }
        self.simulation.get_world().start_process(2);
        self.simulation.recover_groups(lost_nodes).await?;
        self.simulation.write_item(backup_state).await?;
        self.restart_cluster(|| self.intercept_requests(|_, _| Ok(Duration::ZERO))).await;
        self.wait_until_archived().await?;
        let get_history = |name: Option<String>| Some(name?.split('/').nth(1)?.to_owned());
        ensure!(get_history(self.list_manifests().pop()) == get_history(last_name), "a new history has begun");
        Ok(traded_at)
    }

    async fn stop_cluster_for(&self, seconds: u64) {
        (0..MACHINE_COUNT).for_each(|index| self.simulation.get_world().stop_process(index, Termination::Crash));
        self.sleep_seconds(seconds).await;
        (0..MACHINE_COUNT).for_each(|index| self.simulation.get_world().start_process(index));
        self.sleep_seconds(10).await;
    }

    async fn restore_one_table(&self, unix_seconds: u64) -> Result<()> {
        let mut request = super::partial_restores::build_partial_restore(&[TABLE_NAME], &[], "");
        if let Request::Restore { time, .. } = &mut request {
            *time = Some(unix_seconds);
        }
        self.execute_request(request).await?;
        self.wait_for_job().await.map(drop)
    }
}

#[test]
fn test_restore_of_one_table_brings_back_the_tokens_that_a_recovery_has_lost() {
    for restarts_backup in [false, true] {
        run_test(async move |check| {
            let traded_at = check.lose_archived_trade().await?;
            if restarts_backup {
                check.execute_request(Request::BackupStop).await?;
                check.start_backup(LONG_RETENTION_SECONDS).await?;
            }
            check.delete_table(TABLE_NAME).await?;
            check.restore_one_table(traded_at).await?;
            check.send_trade(1, 11).await?;
            check.check_items(TABLE_NAME, &[1]).await
        });
    }
}

#[test]
fn test_restore_of_one_table_loads_a_token_whose_renewals_a_recovery_has_lost() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        let traded_at = check.lose_repeated_trade(5, 0).await?;
        check.delete_table(TABLE_NAME).await?;
        check.restore_one_table(traded_at).await?;
        check.send_trade(1, 11).await?;
        check.check_items(TABLE_NAME, &[1]).await
    });
}

#[test]
fn test_restore_of_one_table_loads_a_token_whose_renewals_a_rollback_has_undone() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        let mut images = Vec::new();
        let copy_disks = || images.extend(check.simulation.get_world().machines.iter().map(|m| m.disk.create_image()));
        check.restart_cluster(copy_disks).await;
        check.sleep_seconds(30).await;
        check.send_trade(1, 1).await?;
        let traded_at = check.pass_second().await;
        check.repeat_trade(5).await;
        check.wait_until_archived().await?;
        let roll_back = || {
            let world = check.simulation.get_world();
            world.machines.iter().zip(&images).for_each(|(machine, image)| machine.disk.restore_image(image));
        };
        check.restart_cluster(roll_back).await;
        check.wait_until_archived().await?;
        check.delete_table(TABLE_NAME).await?;
        check.restore_one_table(traded_at).await?;
        check.send_trade(1, 11).await?;
        check.check_items(TABLE_NAME, &[1]).await
    });
}

#[test]
fn test_restore_of_one_table_revives_no_token_from_after_a_recovery() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.lose_archived_trade().await?;
        check.send_trade(2, 2).await?;
        let traded_at = check.pass_second().await;
        check.wait_until_archived().await?;
        check.delete_table(TABLE_NAME).await?;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
        check.restore_one_table(traded_at).await?;
        check.send_trade(2, 12).await?;
        check.check_items(TABLE_NAME, &[2, 12]).await
    });
}

fn check_token_from_before_a_recovery_stays_expired(stops_backup: bool) {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async move |check| {
        check.send_trade(2, 2).await?;
        let traded_at = check.pass_second().await;
        check.wait_until_archived().await?;
        check.lose_archived_trade().await?;
        if stops_backup {
            check.execute_request(Request::BackupStop).await?;
        }
        check.delete_table(TABLE_NAME).await?;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
        check.restore_one_table(traded_at).await?;
        check.send_trade(2, 12).await?;
        check.check_items(TABLE_NAME, &[2, 12]).await
    });
}

/// The recovery can have lost a renewal of the token, so it is loaded. This is known issue 905.
#[test]
#[should_panic(expected = "has keys=[2], expected=[2, 12]")]
fn test_restore_of_one_table_revives_no_token_from_before_a_recovery() {
    check_token_from_before_a_recovery_stays_expired(false);
}

/// Nothing distinguishes the time after the stop from an outage, so the token is loaded. This is known issue 905.
#[test]
#[should_panic(expected = "has keys=[2], expected=[2, 12]")]
fn test_restore_of_one_table_revives_no_token_that_expired_while_the_backup_was_stopped() {
    check_token_from_before_a_recovery_stays_expired(true);
}

#[test]
fn test_lost_token_outlasts_an_outage_if_its_history_has_ended() {
    for is_history_recorded in [false, true] {
        run_long_test(TEST_TIMEOUT + 3 * TOKEN_LIFETIME, async move |check| {
            let traded_at = check.lose_archived_trade_in_outage(2 * TOKEN_LIFETIME.as_secs()).await?;
            if is_history_recorded {
                check.execute_request(Request::BackupStop).await?;
                check.stop_cluster_for(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
            } else {
                check.forget_backup().await?;
                check.start_backup(LONG_RETENTION_SECONDS).await?;
                check.wait_until_archived().await?;
            }
            check.delete_table(TABLE_NAME).await?;
            check.restore_one_table(traded_at).await?;
            check.send_trade(1, 11).await?;
            check.check_items(TABLE_NAME, &[1]).await
        });
    }
}

/// The other groups serve, so the seconds of that outage get points.
#[test]
fn test_restored_token_outlasts_an_outage_of_only_its_group() {
    run_test_with_profile(
        TEST_TIMEOUT + 4 * TOKEN_LIFETIME,
        |profile| profile.machine_count = 5,
        async |check| {
            let map = check.simulation.get_map().context("a node is down")?;
            let mut node_ids = map.groups[&map.tables[&TableId::LEDGER].root_group_id].members.clone();
            node_ids.sort_by_key(|id| map.groups[&GroupId::CONTROLLER].members.contains(id));
            ensure!(!map.groups[&GroupId::CONTROLLER].members.contains(&node_ids[0]), "the groups have equal members");
            let machines = node_ids[..2].iter().filter_map(|&id| check.simulation.get_world().find_machine(id));
            let machines = Vec::from_iter(machines);
            for token in 1..=2 {
                check.send_trade(token, token.into()).await?;
            }
            check.wait_until_archived().await?;
            machines.iter().for_each(|&index| check.simulation.get_world().stop_process(index, Termination::Crash));
            check.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
            machines.iter().for_each(|&index| check.simulation.get_world().start_process(index));
            check.sleep_seconds(30).await;
            check.wait_until_archived().await?;
            // The cluster itself still has the tokens.
            check.send_trade(2, 12).await?;
            check.check_items(TABLE_NAME, &[1, 2]).await?;
            check.make_cluster_forget_trades().await?;
            check.start_restore(None, "").await?;
            check.wait_for_job().await?;
            check.send_trade(1, 11).await?;
            check.check_items(TABLE_NAME, &[1, 2]).await
        },
    );
}

/// The recovery can have lost a renewal of the token, so it is loaded. This is known issue 905.
#[test]
#[should_panic(expected = "has keys=[2], expected=[2, 12]")]
fn test_restore_of_one_table_revives_no_token_that_had_expired_before_a_recovery() {
    run_long_test(TEST_TIMEOUT + 2 * TOKEN_LIFETIME, async |check| {
        check.send_trade(2, 2).await?;
        let traded_at = check.pass_second().await;
        check.sleep_seconds(TOKEN_LIFETIME.as_secs() * 9 / 8).await;
        check.lose_archived_trade().await?;
        check.execute_request(Request::BackupStop).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.delete_table(TABLE_NAME).await?;
        check.restore_one_table(traded_at).await?;
        check.send_trade(2, 12).await?;
        check.check_items(TABLE_NAME, &[2, 12]).await
    });
}

/// Requires a lost token to outlast an outage. One from before the loss must have expired `reuse_delay` after the restore.
fn check_tokens_after_an_outage(reuse_delay: Duration) {
    run_long_test(TEST_TIMEOUT + 4 * TOKEN_LIFETIME, async move |check| {
        let lifetime_seconds = TOKEN_LIFETIME.as_secs();
        check.send_trade(2, 2).await?;
        let traded_at = check.lose_archived_trade_in_outage(2 * lifetime_seconds).await?;
        check.delete_table(TABLE_NAME).await?;
        check.sleep_seconds(lifetime_seconds * 3 / 4).await;
        check.restore_one_table(traded_at).await?;
        check.send_trade(1, 11).await?;
        check.sleep_seconds(reuse_delay.as_secs()).await;
        check.send_trade(2, 12).await?;
        check.check_items(TABLE_NAME, &[1, 2, 12]).await
    });
}

#[test]
fn test_lost_token_outlasts_an_outage_and_expires_after_its_restore() {
    check_tokens_after_an_outage(TOKEN_LIFETIME * 9 / 8);
}

/// A token gets the lifetime that it had left at the restored point. This is known issue 905.
#[test]
#[should_panic(expected = "has keys=[1, 2], expected=[1, 2, 12]")]
fn test_lost_token_gets_only_its_remaining_lifetime_and_an_outage_does_not_count() {
    check_tokens_after_an_outage(TOKEN_LIFETIME / 2);
}
