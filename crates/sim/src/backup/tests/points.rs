//! The seconds that a backup can restore, and its reports about the others.

use super::*;
use crate::simulation::Simulation;
use coppicedb_backup::GapCause;
use coppicedb_controller::AdminResponse;
use coppicedb_model::{Direction, IndexProjection, IndexSchema, KeyAttribute, KeyType};
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{
    BACKUP_TABLE_NAME, ClientRequest, ClientResponse, ClusterMap, IndexRecord, JOB_TABLE_NAME, ScanRequest,
    SplitLimits, format_feed_table_name,
};
use futures::{FutureExt, future::RemoteHandle};

/// The coordinator asks each group for the bounds of restore points this often.
const GROUP_QUERY_INTERVAL: Duration = Duration::from_secs(1);

fn build_time_to_live() -> TableChange {
    TableChange::SetTimeToLive { attribute_name: "revision".into(), is_enabled: true }
}

#[test]
fn test_each_second_has_its_own_table_settings() {
    run_test(async |check| {
        check.start_outage();
        check.put_item(1).await?;
        let earlier_time = check.pass_second().await;
        check.change_table(build_time_to_live()).await?;
        let later_time = check.pass_second().await;
        check.sleep_seconds(10).await;
        check.end_interception();
        check.wait_until_archived().await?;
        for (time, expected_attribute) in [(earlier_time, None), (later_time, Some("revision"))] {
            let table = check.check_restored_items(Some(time), &[1]).await?;
            ensure!(table.settings.time_to_live_attribute.as_deref() == expected_attribute, "time={time}: {table:?}");
        }
        Ok(())
    });
}

impl BackupCheck {
    /// Sleeps until `offset_ms` into the next second, and returns that second.
    async fn enter_next_second(&self, offset_ms: u64) -> u64 {
        let start = Duration::from_secs(self.simulation.get_time().as_secs() + 1);
        self.simulation.sleep_until(start + Duration::from_millis(offset_ms)).await;
        self.host.get_true_unix_seconds()
    }
}

#[test]
fn test_second_with_a_table_change_has_the_write_that_preceded_it() {
    // The controller confirms the earlier tables only for a change that is over 100 ms later than the sample.
    for (offset_ms, is_deletion) in [(30, true), (30, false), (200, true), (200, false)] {
        run_test(async move |check| {
            check.simulation.create_table("source").await?;
            check.host.controller_ping_delay.set(Some(Duration::from_millis(300)));
            let time = check.enter_next_second(offset_ms).await;
            check.put_item(1).await?;
            match is_deletion {
                true => check.delete_table("source").await?,
                false => check.change_table(build_time_to_live()).await?,
            }
            let gaps = check.wait_until_archived().await?.gaps;
            ensure!(gaps.is_empty(), "offset_ms={offset_ms} has left gaps={gaps:?}");
            match offset_ms < 100 {
                true => check.start_unordered_restore(time, "-copy").await?,
                false => check.start_restore(Some(time), "-copy").await?,
            }
            let job = check.wait_for_job().await?;
            ensure!(job.omitted_tables.is_empty() && job.is_order_unverified == (offset_ms < 100), "job={job:?}");
            let name = format!("{TABLE_NAME}-copy");
            let table = check.find_table(&name).await?.context("the table is missing")?;
            let has_change =
                table.settings.time_to_live_attribute.is_some() || check.find_table("source-copy").await?.is_none();
            check.check_items(&name, if has_change { &[1] } else { &[] }).await
        });
    }
}

#[test]
fn test_second_with_a_table_deletion_in_each_try_has_the_write_that_preceded_them() {
    run_test(async |check| {
        check.simulation.create_table("source").await?;
        check.simulation.create_table("other").await?;
        check.host.controller_ping_delay.set(Some(Duration::from_millis(600)));
        let time = check.enter_next_second(30).await;
        let second_deletion_time = check.simulation.get_time() + Duration::from_millis(630);
        check.put_item(1).await?;
        check.delete_table("source").await?;
        check.simulation.sleep_until(second_deletion_time).await;
        check.delete_table("other").await?;
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.is_empty(), "gaps={gaps:?}");
        check.start_unordered_restore(time, "-copy").await?;
        let job = check.wait_for_job().await?;
        ensure!(job.is_order_unverified, "job={job:?}");
        if check.find_table("source-copy").await?.is_none() {
            check.check_items(&format!("{TABLE_NAME}-copy"), &[1]).await?;
        }
        Ok(())
    });
}

#[test]
fn test_second_with_a_new_table_has_the_write_that_preceded_it() {
    run_test(async |check| {
        check.host.controller_ping_delay.set(Some(Duration::from_millis(300)));
        let time = check.enter_next_second(30).await;
        check.put_item(1).await?;
        check.simulation.create_table("later").await?;
        ensure!(check.wait_until_archived().await?.gaps.is_empty());
        check.check_unordered_items(time, &[]).await?;
        ensure!(check.find_table(&format!("later-{time}")).await?.is_none(), "time={time} has the later table");
        Ok(())
    });
}

#[test]
fn test_each_second_of_continuous_table_changes_has_the_settings_of_its_items() {
    run_test(async |check| {
        check.host.controller_ping_delay.set(Some(Duration::from_millis(300)));
        let first_time = check.enter_next_second(500).await + 1;
        let times = first_time..first_time + 12;
        let mut item_count = 0;
        while check.host.get_true_unix_seconds() < times.end {
            check.put_item(item_count).await?;
            item_count += 1;
            check.change_table(TableChange::AddTags([("item_count".into(), item_count.to_string())].into())).await?;
        }
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.is_empty(), "gaps={gaps:?}");
        for time in times {
            check.restore_tables(Some(time), &format!("-{time}")).await?;
            let table = check.find_table(&format!("{TABLE_NAME}-{time}")).await?.context("the table is missing")?;
            let item_count = check.simulation.scan_items(table.id.get_range()).await?.context("the scan failed")?.len();
            let tagged_count: usize = table.settings.tags["item_count"].parse()?;
            ensure!(
                (tagged_count..=tagged_count + 1).contains(&item_count),
                "time={time} has item_count={item_count} and tagged_count={tagged_count}"
            );
        }
        Ok(())
    });
}

#[test]
fn test_wrong_clock_of_the_coordinator_does_not_change_a_restored_second() {
    for error_seconds in [15, -15] {
        run_test(async move |check| {
            check.host.set_clock_errors(error_seconds, 0);
            check.sleep_seconds(20).await;
            check.put_item(1).await?;
            let time = check.pass_second().await;
            check.put_item(2).await?;
            ensure!(check.wait_until_archived().await?.gaps.is_empty());
            check.check_restored_items(Some(time), &[1]).await?;
            // The bounds follow the right clocks. By those, the point lies in the 100 ms before the second write.
            let bounds = check.wait_for_job().await?.bounds;
            for bound_ms in [bounds.includes_writes_before_ms, bounds.excludes_writes_after_ms] {
                ensure!(bound_ms.map(|bound_ms| bound_ms / 100) == Some(time * 10), "time={time} bounds={bounds:?}");
            }
            ensure!(bounds.includes_writes_before_ms <= bounds.excludes_writes_after_ms, "bounds={bounds:?}");
            Ok(())
        });
    }
}

#[test]
fn test_failover_of_the_coordinator_after_a_table_change_leaves_no_gap() {
    for termination in [Termination::Crash, Termination::PowerLoss] {
        run_test(async move |check| {
            let machine = check.find_coordinator()?;
            check.put_item(1).await?;
            let time = check.pass_second().await;
            check.put_item(2).await?;
            check.change_table(build_time_to_live()).await?;
            check.simulation.get_world().stop_process(machine, termination);
            let gaps = check.wait_until_archived().await?.gaps;
            ensure!(gaps.is_empty(), "termination={termination:?} has left gaps={gaps:?}");
            check.simulation.get_world().start_process(machine);
            check.simulation.wait_until_replicated(None).await;
            check.check_restored_items(Some(time), &[1]).await.map(drop)
        });
    }
}

#[test]
fn test_seconds_without_a_quorum_of_the_controller_are_restorable_after_a_restarted_member_takes_over() {
    for survivor_rank in 0..2 {
        let use_nine_machines = |profile: &mut Profile| profile.machine_count = 9;
        run_test_with_profile(TEST_TIMEOUT, use_nine_machines, async move |check| {
            let simulation = &check.simulation;
            let map = simulation.get_map().context("a node is down")?;
            let members = map.groups[&GroupId::CONTROLLER].members.iter();
            let mut machines: Vec<_> = members.filter_map(|&id| simulation.get_world().find_machine(id)).collect();
            let survivor = machines.remove(survivor_rank);
            let table_id = check.get_table_id(TABLE_NAME).await?;
            machines.iter().for_each(|&index| simulation.get_world().stop_process(index, Termination::Crash));
            let mut times = Vec::new();
            for hash_key in 0..8 {
                let put = ItemAddress::new(table_id, hash_key, 0).build_put(0, 0, None);
                while !matches!(simulation.write_item(put.clone()).await?, WriteOutcome::Applied { .. }) {}
                times.push(check.pass_second().await);
            }
            // The restarted members elect one of themselves.
            let end = simulation.get_time() + Duration::from_secs(3);
            for &index in &machines {
                let mut world = simulation.get_world();
                world.network.links[survivor][index].stalled_until = end;
                world.start_process(index);
            }
            let gaps = check.wait_until_archived().await?.gaps;
            ensure!(check.find_coordinator()? != survivor, "survivor_rank={survivor_rank} is the coordinator");
            ensure!(gaps.is_empty(), "survivor_rank={survivor_rank} has left gaps={gaps:?}");
            for (time, item_count) in times.into_iter().zip(1..) {
                check.check_unordered_items(time, &Vec::from_iter(0..item_count)).await?;
            }
            Ok(())
        });
    }
}

/// Returns whether `machines` hold the quorum of a data group, so that their outage makes its restore points uncertain.
fn has_data_quorum(simulation: &Simulation, map: &ClusterMap, machines: &[MachineIndex]) -> bool {
    let is_included =
        |&&id: &&_| simulation.get_world().find_machine(id).is_some_and(|index| machines.contains(&index));
    map.iterate_active_data_groups().any(|group| group.members.iter().filter(is_included).count() > 1)
}

fn has_leaderless_group(simulation: &Simulation, map: &ClusterMap) -> bool {
    let world = simulation.get_world();
    let has_leader = |group_id| world.iterate_shards().any(|(_, node)| node.get_replica_host().is_leader(group_id));
    !map.iterate_active_data_groups().all(|group| has_leader(group.id))
}

/// Stops the controller's followers for 12 s, and creates a table from `delay_seconds` into that outage on. Unless
/// `restarts_all` is set, the quorum needs the earlier leader, so its log survives.
fn check_creation_during_controller_outage(delay_seconds: u64, restarts_all: bool) {
    let use_nine_machines = |profile: &mut Profile| profile.machine_count = 9;
    run_test_with_profile(TEST_TIMEOUT, use_nine_machines, async move |check| {
        let simulation = &check.simulation;
        let map = simulation.get_map().context("a node is down")?;
        let members = map.groups[&GroupId::CONTROLLER].members.iter();
        let mut machines: Vec<_> = members.filter_map(|&id| simulation.get_world().find_machine(id)).collect();
        let restarted_count = if restarts_all { machines.len() - 1 } else { machines.len() / 2 };
        // The backup needs a quorum in every data group, so the members that stay down must not form one.
        for _ in 1..machines.len() {
            if has_data_quorum(simulation, &map, &machines[1 + restarted_count..]) {
                machines[1..].rotate_left(1);
            }
        }
        machines[1..].iter().for_each(|&index| simulation.get_world().stop_process(index, Termination::Crash));
        let create_table = async |index| {
            simulation.sleep_for(Duration::from_secs(delay_seconds) + Duration::from_millis(30) * index).await;
            simulation.create_table(&format!("later{index}")).await
        };
        let end_outage = async {
            check.sleep_seconds(6).await;
            let time = check.pass_second().await;
            check.sleep_seconds(5).await;
            machines[1..=restarted_count].iter().for_each(|&index| simulation.get_world().start_process(index));
            while has_leaderless_group(simulation, &map) {
                simulation.sleep_for(Duration::from_millis(10)).await;
            }
            simulation.sleep_for(GROUP_QUERY_INTERVAL).await;
            (time, check.host.get_true_unix_seconds() + 1)
        };
        let create_tables = async {
            futures::future::try_join_all((0..16).map(create_table)).await?;
            anyhow::Ok(check.pass_second().await)
        };
        let (later_time, (time, first_certain_time)) = futures::future::join(create_tables, end_outage).await;
        let later_time = later_time?;
        // A data group can elect its leader later than the controller, and so after `later_time`.
        let mut times = vec![(time, false, false), (later_time, true, later_time < first_certain_time)];
        if later_time < first_certain_time {
            times.push((first_certain_time, true, false));
            check.pass_second().await;
        }
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.is_empty(), "delay_seconds={delay_seconds} has left gaps={gaps:?}");
        machines[1 + restarted_count..].iter().for_each(|&index| simulation.get_world().start_process(index));
        simulation.wait_until_replicated(None).await;
        for (time, is_expected, may_be_uncertain) in times {
            // No table has writes, so a certain second after the last creation needs no flag.
            let result = match is_expected && !may_be_uncertain {
                true => check.start_restore(Some(time), &format!("-{time}")).await,
                false => check.start_unordered_restore(time, &format!("-{time}")).await,
            };
            if let Err(error) = result {
                ensure!(may_be_uncertain, "time={time}, first_certain_time={first_certain_time}: {error}");
                check.check_refusal(time, "a group did not answer").await?;
                let accepted_times = parse_accepted_times(&error.to_string());
                ensure!(accepted_times.last() <= Some(&first_certain_time), "accepted_times={accepted_times:?}");
                check.execute_request(build_restore(Some(time), &format!("-{time}"), true)).await?;
            }
            ensure!(check.wait_for_job().await?.omitted_tables.is_empty());
            check.check_items(&format!("{TABLE_NAME}-{time}"), &[]).await?;
            ensure!(check.find_table(&format!("later0-{time}")).await?.is_some() == is_expected, "time={time}");
        }
        Ok(())
    });
}

#[test]
fn test_table_that_is_created_at_the_end_of_a_controller_outage_leaves_no_gap() {
    for (delay_seconds, restarts_all) in [(3, false), (3, true), (8, true), (10, false), (10, true)] {
        check_creation_during_controller_outage(delay_seconds, restarts_all);
    }
}

#[test]
fn test_table_whose_creation_is_logged_at_the_start_of_a_controller_outage_leaves_no_gap() {
    check_creation_during_controller_outage(0, false);
}

/// The quorum is lost between the confirmation of the leadership and the commit of a change.
#[test]
#[should_panic(expected = "known issue 236")]
fn test_controller_outage_that_interrupts_table_creations_leaves_no_gap() {
    let use_nine_machines = |profile: &mut Profile| profile.machine_count = 9;
    run_test_with_profile(TEST_TIMEOUT, use_nine_machines, async move |check| {
        let simulation = &check.simulation;
        let map = simulation.get_map().context("a node is down")?;
        let members = map.groups[&GroupId::CONTROLLER].members.iter().skip(1);
        let machines: Vec<_> = members.filter_map(|&id| simulation.get_world().find_machine(id)).collect();
        let create_table = async |index| {
            simulation.sleep_for(Duration::from_micros(250) * index).await;
            simulation.create_table(&format!("later{index}")).await
        };
        let interrupt_quorum = async {
            simulation.sleep_for(Duration::from_millis(15)).await;
            machines.iter().for_each(|&index| simulation.get_world().stop_process(index, Termination::Crash));
            check.sleep_seconds(12).await;
            // The quorum needs the earlier leader, so its log survives.
            let (first_machines, later_machines) = machines.split_at(machines.len() / 2);
            first_machines.iter().for_each(|&index| simulation.get_world().start_process(index));
            check.sleep_seconds(5).await;
            later_machines.iter().for_each(|&index| simulation.get_world().start_process(index));
        };
        futures::future::join(futures::future::try_join_all((0..60).map(create_table)), interrupt_quorum).await.0?;
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.iter().all(|gap| gap.end - gap.start < 5), "known issue 236: gaps={gaps:?}");
        Ok(())
    });
}

#[test]
fn test_long_loss_of_the_controllers_quorum_leaves_no_gap() {
    let use_nine_machines = |profile: &mut Profile| profile.machine_count = 9;
    run_test_with_profile(TEST_TIMEOUT, use_nine_machines, async move |check| {
        let simulation = &check.simulation;
        let map = simulation.get_map().context("a node is down")?;
        let members = map.groups[&GroupId::CONTROLLER].members.iter().skip(1);
        let machines: Vec<_> = members.filter_map(|&id| simulation.get_world().find_machine(id)).collect();
        machines.iter().for_each(|&index| simulation.get_world().stop_process(index, Termination::Crash));
        check.sleep_seconds(90).await;
        machines.iter().for_each(|&index| simulation.get_world().start_process(index));
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.is_empty(), "gaps={gaps:?}");
        Ok(())
    });
}

/// Stops the controller's members but that of `survivor_rank` for `outage_seconds`, after which they elect one of themselves.
fn check_long_controller_outage(survivor_rank: usize, outage_seconds: u64, is_survivor_isolated: bool) {
    let use_nine_machines = |profile: &mut Profile| profile.machine_count = 9;
    let outage = Duration::from_secs(outage_seconds);
    run_test_with_profile(TEST_TIMEOUT + outage, use_nine_machines, async move |check| {
        let simulation = &check.simulation;
        let map = simulation.get_map().context("a node is down")?;
        let members = map.groups[&GroupId::CONTROLLER].members.iter();
        let mut machines: Vec<_> = members.filter_map(|&id| simulation.get_world().find_machine(id)).collect();
        let survivor = machines.remove(survivor_rank);
        let table_id = check.get_table_id(TABLE_NAME).await?;
        machines.iter().for_each(|&index| simulation.get_world().stop_process(index, Termination::Crash));
        let end = simulation.get_time() + outage;
        let mut times = Vec::new();
        for hash_key in 0..2 {
            let put = ItemAddress::new(table_id, hash_key, 0).build_put(0, 0, None);
            while !matches!(simulation.write_item(put.clone()).await?, WriteOutcome::Applied { .. }) {}
            times.push(check.pass_second().await);
        }
        for index in (0..simulation.profile.machine_count).filter(|&index| is_survivor_isolated && index != survivor) {
            simulation.get_world().network.links[survivor][index].stalled_until = end;
        }
        simulation.sleep_until(end).await;
        for &index in &machines {
            let mut world = simulation.get_world();
            world.network.links[survivor][index].stalled_until = end + Duration::from_secs(3);
            world.start_process(index);
        }
        let gaps = check.wait_until_archived().await?.gaps;
        let issue = if is_survivor_isolated { "known issue 244: " } else { "" };
        ensure!(gaps.is_empty(), "{issue}survivor_rank={survivor_rank} outage={outage:?} has left gaps={gaps:?}");
        let is_uncertain = has_data_quorum(simulation, &map, &machines);
        if is_uncertain {
            check.check_refusal(times[0], "a group did not answer").await?;
        }
        check.execute_request(build_restore(Some(times[0]), "-copy", is_uncertain)).await?;
        ensure!(check.wait_for_job().await?.omitted_tables.is_empty());
        check.check_items(&format!("{TABLE_NAME}-copy"), &[0]).await
    });
}

#[test]
fn test_start_of_a_long_controller_outage_is_restorable_after_a_restarted_member_takes_over() {
    for (survivor_rank, outage_seconds) in [(0, 90), (1, 90), (2, 90), (0, 400), (1, 400), (1, 2_900)] {
        check_long_controller_outage(survivor_rank, outage_seconds, false);
    }
}

#[test]
#[should_panic(expected = "known issue 244")]
fn test_loss_of_the_controllers_quorum_leaves_no_gap_if_its_running_member_is_isolated() {
    check_long_controller_outage(0, 90, true);
}

#[test]
fn test_seconds_of_an_outage_outlast_new_settings_and_a_restart_of_all_nodes() {
    run_test(async |check| {
        check.start_outage();
        check.put_item(1).await?;
        let time = check.pass_second().await;
        check.put_item(2).await?;
        check.simulation.create_table("later").await?;
        check.sleep_seconds(40).await;
        check.start_backup(LONG_RETENTION_SECONDS + 1).await?;
        check.sleep_seconds(10).await;
        let restart_time = check.pass_second().await;
        check.sleep_seconds(1).await;
        check.restart_cluster(|| ()).await;
        check.end_interception();
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.iter().all(|gap| gap.start > restart_time), "restart_time={restart_time} gaps={gaps:?}");
        check.check_restored_items(Some(time), &[1]).await?;
        ensure!(check.find_table(&format!("later-{time}")).await?.is_none());
        Ok(())
    });
}

#[test]
fn test_outage_beyond_one_hour_leaves_no_gap() {
    const OUTAGE_SECONDS: u64 = 3_700;
    run_long_test(TEST_TIMEOUT + Duration::from_secs(OUTAGE_SECONDS), async |check| {
        check.start_outage();
        check.put_item(1).await?;
        let time = check.pass_second().await;
        check.put_item(2).await?;
        check.sleep_seconds(OUTAGE_SECONDS).await;
        check.end_interception();
        ensure!(check.wait_until_archived().await?.gaps.is_empty());
        check.check_restored_items(Some(time), &[1]).await?;

        check.sleep_seconds(30).await;
        let range = check.get_table_id(BACKUP_TABLE_NAME).await?.get_range();
        let scan = ScanRequest { range, direction: Direction::Forward, max_item_count: 100, max_size_bytes: 1 << 20 };
        let deadline = check.simulation.get_time() + REQUEST_TIMEOUT;
        let result = check.simulation.send_request(ClientRequest::Scan(scan, 1), deadline).await;
        ensure!(matches!(&result, Some(Ok(ClientResponse::Page(page))) if page.items.len() < 50), "result={result:?}");
        Ok(())
    });
}

#[test]
fn test_blocked_destination_is_reported_and_does_not_delay_the_next_backup() {
    run_test(async |check| {
        check.intercept_requests(|_, _| Ok(TEST_TIMEOUT));
        check.wait_for_error("no round has ended").await?;
        check.execute_request(Request::BackupStop).await?;
        check.end_interception();
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await.map(drop)
    });
}

#[test]
fn test_start_of_a_running_backup_succeeds_on_a_node_that_is_slower_than_a_round() {
    run_test(async |check| {
        let host = check.host.choose_node().context("no node runs")?;
        let request = Request::BackupStart { destination: build_location(), retention_seconds: Some(77_777) };
        let mut start = std::pin::pin!(coppicedb_backup::execute_request(&host, request));
        while start.as_mut().now_or_never().transpose()?.is_none() {
            check.sleep_seconds(6).await;
        }
        ensure!(check.wait_until_archived().await?.retention_seconds == Some(77_777));
        Ok(())
    });
}

#[test]
fn test_failed_deletion_is_reported_and_repeated() {
    run_test(async |check| {
        let first_name = check.host.archive.objects.borrow().keys().find(|name| name.starts_with("manifests")).cloned();
        check.intercept_requests(|method, _| match method {
            "DELETE" => Err(BackupError::Permanent("access is denied".into())),
            _ => Ok(Duration::ZERO),
        });
        check.start_backup(10).await?;
        check.wait_for_backup(|status| status.last_deletion_error.as_deref() == Some("access is denied")).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.sleep_seconds(20).await;
        check.end_interception();
        check.wait_for_backup(|status| status.last_deletion_error.is_none()).await?;
        ensure!(!check.host.archive.objects.borrow().contains_key(&first_name.context("there is no manifest")?));
        Ok(())
    });
}

impl BackupCheck {
    /// Writes more than a group keeps of a stalled log on a full disk, and then keeps less than the reserve free
    /// until the result is dropped.
    async fn fill_disks_after_writes(&self) -> Result<RemoteHandle<()>> {
        // The reserve is at most an eighth of a disk.
        let table_id = self.simulation.create_table("ballast").await?;
        self.write_ballast(table_id).await?;
        self.put_item(1).await?;
        Ok(self.fill_disks())
    }

    /// Writes 80 items of 100 KB of random bytes. A full store would compress any others, and the space that a merge
    /// frees ends the full disk until [`Self::fill_disks`] takes it.
    pub(super) async fn write_ballast(&self, table_id: TableId) -> Result<()> {
        let mut rng = fastrand::Rng::with_seed(0);
        for hash_key in 0..80 {
            let base64_text: String = (0..100_000 / 3 * 4).map(|_| rng.alphanumeric()).collect();
            let values = format!(r#"":ballast":{{"B":"{base64_text}"}}"#);
            let write = ItemAddress::new(table_id, hash_key, 0).build_update("SET ballast = :ballast", &values, None);
            self.simulation.write_item(write).await?;
        }
        Ok(())
    }

    pub(super) fn fill_disks(&self) -> RemoteHandle<()> {
        let simulation = self.simulation.clone();
        self.simulation.spawn_task(async move {
            loop {
                set_free_bytes(&simulation, simulation.profile.storage.reserved_disk_bytes / 2);
                simulation.sleep_for(Duration::from_millis(10)).await;
            }
        })
    }
}

fn set_free_bytes(simulation: &Simulation, free_bytes: u64) {
    simulation.get_world().machines.iter().for_each(|machine| machine.disk.set_free_bytes(free_bytes));
}

#[test]
fn test_backup_advances_on_full_disks() {
    run_test(async |check| {
        check.wait_until_archived().await?;
        let disk_filler = check.fill_disks_after_writes().await?;
        check.sleep_seconds(40).await;
        let put = ItemAddress::new(check.get_table_id(TABLE_NAME).await?, 2, 0).build_put(0, 0, None);
        ensure!(!matches!(check.simulation.write_item(put).await?, WriteOutcome::Applied { .. }), "no disk is full");
        let status = check.wait_until_archived().await?;
        ensure!(status.gaps.is_empty(), "status={status:?}");
        drop(disk_filler);
        set_free_bytes(&check.simulation, 1 << 40);
        check.sleep_seconds(5).await;
        check.check_restored_items(status.latest_restorable_time, &[1]).await.map(drop)
    });
}

#[test]
fn test_changes_that_are_dropped_in_an_outage_are_reported_as_the_cause_of_the_gap() {
    run_test(async |check| {
        check.start_outage();
        let _disk_filler = check.fill_disks_after_writes().await?;
        check.sleep_seconds(40).await;
        check.end_interception();
        check.wait_for_error("dropped changes").await?;
        let gaps = check.wait_until_archived().await?.gaps;
        ensure!(gaps.iter().map(|gap| gap.cause).eq([GapCause::DroppedChanges]), "gaps={gaps:?}");
        Ok(())
    });
}

#[test]
fn test_status_without_a_backup_needs_no_controller() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.delete_table(JOB_TABLE_NAME).await?;
        check.sleep_seconds(2).await;
        (1..MACHINE_COUNT).for_each(|index| check.simulation.get_world().stop_process(index, Termination::Crash));
        check.wait_for_backup(|status| !status.is_running).await.map(drop)
    });
}

#[test]
fn test_scan_ends_although_no_coordinator_lasts_as_long() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.put_item(1).await?;
        for index in 0..17 {
            check.simulation.create_table(&format!("table{index}")).await?;
        }
        // Each group needs 60 s for its six tables.
        check.intercept_requests(|_, name| Ok(Duration::from_secs(if name.contains("-base-") { 10 } else { 0 })));
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        while check.wait_for_backup(|_| true).await?.latest_restorable_time.is_none() {
            check.sleep_seconds(35).await;
            check.restart_cluster(|| ()).await;
        }
        check.end_interception();
        check.check_restored_items(None, &[1]).await.map(drop)
    });
}

#[test]
fn test_restore_that_meets_full_disks_fails_soon_and_deletes_its_tables() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        let _disk_filler = check.fill_disks_after_writes().await?;
        check.sleep_seconds(5).await;
        check.start_restore(time, "-copy").await?;
        let error = check.wait_for_job().await.err().context("the restore has succeeded")?;
        ensure!(error.to_string().contains("a disk is still full"), "error={error}");
        check.sleep_seconds(10).await;
        let map = check.simulation.get_map().context("a node is down")?;
        ensure!(map.tables.values().all(|table| !table.name.contains("-copy")), "tables={:?}", map.tables);
        Ok(())
    });
}

impl BackupCheck {
    /// Checks that the restore with the suffix `-copy` fails for a full disk, and that its tables are deleted.
    async fn check_restore_ends_on_full_disks(&self) -> Result<()> {
        let error = self.wait_for_job().await.err().context("the restore has succeeded")?;
        ensure!(error.to_string().contains("a disk is still full"), "error={error}");
        self.sleep_seconds(10).await;
        let map = self.simulation.get_map().context("a node is down")?;
        ensure!(map.tables.values().all(|table| !table.name.contains("-copy")), "tables={:?}", map.tables);
        Ok(())
    }
}

#[test]
fn test_restore_ends_although_full_disks_also_cause_a_backlog() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        let _disk_filler = check.fill_disks_after_writes().await?;
        check.sleep_seconds(5).await;
        check.start_restore(time, "-copy").await?;
        check.sleep_seconds(5).await;
        check.simulation.get_world().machines.iter().for_each(|machine| machine.disk.get_disk(0).set_backlogged(true));
        check.check_restore_ends_on_full_disks().await
    });
}

#[test]
fn test_restore_does_not_load_into_the_reserve_of_one_full_follower() {
    run_test(async |check| {
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.write_ballast(check.simulation.create_table("ballast").await?).await?;
        let simulation = check.simulation.clone();
        let _disk_filler = check.simulation.spawn_task(async move {
            loop {
                let free_bytes = simulation.profile.storage.reserved_disk_bytes / 2;
                simulation.get_world().machines[MACHINE_COUNT - 1].disk.set_free_bytes(free_bytes);
                simulation.sleep_for(Duration::from_millis(10)).await;
            }
        });
        check.sleep_seconds(10).await;
        check.start_restore(time, "-copy").await?;
        check.check_restore_ends_on_full_disks().await
    });
}

#[test]
fn test_restore_whose_index_entries_meet_full_disks_fails_and_deletes_its_tables() {
    run_test(async |check| {
        let hash_attributes = vec![KeyAttribute { name: "revision".into(), key_type: KeyType::Number }];
        let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
        check.change_table(TableChange::CreateIndex(IndexRecord::new("by_revision".into(), schema, false))).await?;
        check.put_item(1).await?;
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.write_ballast(check.simulation.create_table("ballast").await?).await?;
        // No node runs the feeds, so the entry of the loaded item stays in its queue.
        check.start_restore(time, "-copy").await?;
        check.sleep_seconds(30).await;
        let _disk_filler = check.fill_disks();
        check.sleep_seconds(5).await;
        (0..MACHINE_COUNT).for_each(|index| check.simulation.get_world().stop_process(index, Termination::PowerLoss));
        (0..MACHINE_COUNT).for_each(|index| check.simulation.get_world().start_process(index));
        check.check_restore_ends_on_full_disks().await
    });
}

#[test]
fn test_restore_spreads_each_index_before_it_loads_the_table() {
    let prevent_splits = |profile: &mut Profile| {
        profile.settings.split_limits = SplitLimits { size_bytes: 1 << 40, write_rate: u32::MAX, read_rate: u32::MAX };
    };
    run_test_with_profile(TEST_TIMEOUT, prevent_splits, async |check| {
        // No item has an entry, so only the job can divide the index.
        let hash_attributes = vec![KeyAttribute { name: "absent".into(), key_type: KeyType::Number }];
        let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
        check.change_table(TableChange::CreateIndex(IndexRecord::new("by_absent".into(), schema, false))).await?;
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..200 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 100_000, None)).await?;
        }
        let time = check.wait_until_archived().await?.latest_restorable_time;
        check.start_restore(time, "-copy").await?;
        // No node runs the feeds, so the job does not end.
        check.sleep_seconds(60).await;
        let map = check.simulation.get_map().context("no node has a map")?;
        let table = map.tables.values().find(|table| table.get_job_id().is_some()).context("the job has no table")?;
        let request = AdminRequest::Tree { table: format_feed_table_name(table.settings.indexes[0].feed_id) };
        let Some(AdminResponse::Tree(tree)) = check.simulation.send_admin_request(request).await else {
            anyhow::bail!("the index has no tree")
        };
        let group_ids = std::collections::BTreeSet::from_iter(tree.partitions.iter().map(|leaf| leaf.group_id));
        ensure!(group_ids.len() > 1, "the index is in group_ids={group_ids:?}");
        Ok(())
    });
}

#[test]
fn test_scan_of_one_leaf_ends_although_no_coordinator_lasts_as_long() {
    let slow_down_scan = |profile: &mut Profile| profile.settings.migration_rate = 30_000;
    run_test_with_profile(TEST_TIMEOUT, slow_down_scan, async |check| {
        check.execute_request(Request::BackupStop).await?;
        let table_id = check.get_table_id(TABLE_NAME).await?;
        for hash_key in 0..20 {
            check.simulation.write_item(ItemAddress::new(table_id, hash_key, 0).build_put(0, 100_000, None)).await?;
        }
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        while check.wait_for_backup(|_| true).await?.latest_restorable_time.is_none() {
            check.sleep_seconds(35).await;
            check.restart_cluster(|| ()).await;
        }
        check.check_restored_items(None, &Vec::from_iter(0..20)).await.map(drop)
    });
}

#[test]
fn test_scan_ends_although_a_node_drops_the_first_result_of_a_task() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        let (simulation, is_first_file) = (check.simulation.clone(), std::cell::Cell::new(true));
        // The request that stores the task's result expires in the input queue of the paused process.
        check.intercept_requests(move |_, name| {
            if name.contains("-base-") && is_first_file.take() {
                let now = simulation.get_time();
                for process in simulation.get_world().machines.iter_mut().flat_map(|machine| &mut machine.process) {
                    process.pause_until(now, now + REQUEST_TIMEOUT + Duration::from_secs(1), true);
                }
            }
            Ok(Duration::ZERO)
        });
        check.put_item(1).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_until_archived().await?;
        check.check_restored_items(None, &[1]).await.map(drop)
    });
}

#[test]
fn test_first_scan_reports_a_task_that_it_repeats() {
    run_test(async |check| {
        check.execute_request(Request::BackupStop).await?;
        check.intercept_requests(|_, name| match name.contains("-base-") {
            true => Err(BackupError::Transient("the test's timeout".into())),
            false => Ok(Duration::ZERO),
        });
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.wait_for_error("repeats a task: the test's timeout").await?;
        check.end_interception();
        ensure!(check.wait_until_archived().await?.last_error.is_none());
        Ok(())
    });
}

#[test]
fn test_start_of_a_running_backup_reports_its_deleted_marker() {
    run_test(async |check| {
        check.host.archive.objects.borrow_mut().retain(|name, _| !name.starts_with("backups"));
        let error = check.start_backup(LONG_RETENTION_SECONDS).await.err().context("the start has succeeded")?;
        ensure!(error.to_string().contains("lacks the marker"), "error={error}");
        check.execute_request(Request::BackupStop).await?;
        check.start_backup(LONG_RETENTION_SECONDS).await?;
        check.put_item(1).await?;
        check.wait_until_archived().await?;
        ensure!(
            check
                .host
                .archive
                .objects
                .borrow()
                .keys()
                .any(|name| name.starts_with("backups") && name.contains("-00000001-"))
        );
        check.check_restored_items(None, &[1]).await.map(drop)
    });
}
