//! The real-time order of unrelated writes in a restored second.

use super::*;
use crate::workloads::{TimedWrite, check_real_time_order};
use coppicedb_backup::RestoreScope;
use coppicedb_protocol::{ArchiveRequest, ClientRequest, GroupRequest, JobRequest, MAX_WRITE_PAUSE, Timestamp};
use futures::future::RemoteHandle;
use std::{cell::RefCell, rc::Rc};

type Writes = Rc<RefCell<Vec<TimedWrite>>>;

fn use_nine_fast_machines(profile: &mut Profile) {
    let latency = Duration::from_micros(200);
    (profile.machine_count, profile.network_latency, profile.disk_latency) = (9, latency, latency);
}

impl BackupCheck {
    /// Writes to a new table through its leader's node, so that no gateway carries a clock to another group.
    async fn start_writer(&self, name: &str, writes: &Writes) -> Result<(GroupId, RemoteHandle<()>)> {
        let table_id = self.simulation.create_table(name).await?;
        let group_id = self.find_table(name).await?.context("the table is missing")?.root_group_id;
        let (machine, simulation, writes) = (self.find_leader(group_id)?, self.simulation.clone(), Rc::clone(writes));
        let task = self.simulation.spawn_task(async move {
            loop {
                let put = ItemAddress::new(table_id, 1, 0).build_put(0, 0, None);
                let (request, started_at) =
                    (ClientRequest::Write(put, simulation.create_call()), simulation.get_time());
                let result = simulation.send_request_to(machine, request, started_at + TEST_TIMEOUT).await;
                if let Ok(WriteOutcome::Applied { timestamp, .. }) = crate::client::convert_result(result) {
                    writes.borrow_mut().push(TimedWrite { started_at, ended_at: simulation.get_time(), timestamp });
                }
                simulation.sleep_randomly(1.0..3.0).await;
            }
        });
        Ok((group_id, task))
    }
}

#[test]
fn test_second_just_after_a_jump_of_one_leaders_clock_keeps_the_order_of_unrelated_writes() {
    run_test_with_profile(TEST_TIMEOUT, use_nine_fast_machines, async |check| {
        let (simulation, writes, mut writers) = (&check.simulation, Writes::default(), Vec::new());
        for index in 0..6 {
            writers.push(check.start_writer(&format!("table{index}"), &writes).await?);
        }
        let mut times = Vec::new();
        for (group_id, _) in &writers {
            times.push(check.pass_second().await + 1);
            simulation.sleep_for(Duration::from_millis(895)).await;
            // The leader's clock gains what it can gain in an election.
            let latest = writes.borrow().iter().map(|write| write.timestamp).max().context("no write has applied")?;
            let request = ArchiveRequest::ResumeWrites { pause_id: 0, timestamp: Timestamp(latest.0 + 900_000_000) };
            let call =
                JobRequest::Call { group_id: Some(*group_id), request: GroupRequest::Archive(Box::new(request)) };
            let (machine, deadline) = (check.find_leader(*group_id)?, simulation.get_time() + TEST_TIMEOUT);
            simulation.send_request_to(machine, ClientRequest::Job(Box::new(call)), deadline).await;
            simulation.sleep_for(Duration::from_millis(100)).await;
        }
        drop(writers);
        check.wait_until_archived().await?;
        let mut unverified_times = Vec::new();
        for time in times {
            let job = check.restore_tables(Some(time), &format!("-{time}")).await?.context("the time is in a gap")?;
            check_real_time_order(&writes.borrow(), job.timestamp.context("the job has no timestamp")?)?;
            unverified_times.extend(job.is_order_unverified.then_some(time));
        }
        ensure!(unverified_times.is_empty(), "unverified_times={unverified_times:?}");
        Ok(())
    });
}

#[test]
fn test_group_without_a_quorum_delays_no_other_write_and_its_seconds_are_reported() {
    run_test_with_profile(TEST_TIMEOUT, use_nine_fast_machines, async |check| {
        let (simulation, writes) = (&check.simulation, Writes::default());
        let (group_id, writer) = check.start_writer("orders", &writes).await?;
        let map = simulation.get_map().context("a node is down")?;
        let count_shared =
            |id, node_ids: &[_]| map.groups[&id].members.iter().filter(|n| node_ids.contains(*n)).count();
        let mut pairs = map.iterate_active_data_groups().map(|group| &group.members[..2]);
        let node_ids = pairs.find(|ids| count_shared(group_id, ids) == 0 && count_shared(GroupId::CONTROLLER, ids) < 2);
        let machines =
            node_ids.context("no pair is separate")?.iter().map(|&id| simulation.get_world().find_machine(id));
        let machines: Vec<_> = machines.flatten().collect();
        machines.iter().for_each(|&index| simulation.get_world().stop_process(index, Termination::PowerLoss));
        check.sleep_seconds(3).await;
        writes.take();
        let time = check.pass_second().await;
        check.sleep_seconds(3).await;
        drop(writer);
        let max_latency = writes.borrow().iter().map(|write| write.ended_at - write.started_at).max();
        ensure!(max_latency.is_some_and(|latency| latency < MAX_WRITE_PAUSE / 5), "max_latency={max_latency:?}");
        machines.iter().for_each(|&index| simulation.get_world().start_process(index));
        check.wait_until_archived().await?;
        let job = check.restore_tables(Some(time), "-copy").await?.context("the time is in a gap")?;
        ensure!(job.is_order_unverified && job.nearest_ordered_time.is_some(), "job={job:?}");
        let job = check.restore_tables(job.nearest_ordered_time, "-ordered").await?.context("the time is in a gap")?;
        ensure!(!job.is_order_unverified, "job={job:?}");
        Ok(())
    });
}

impl BackupCheck {
    /// Returns a second without a pause, around which `writers` write. They are stopped afterwards.
    async fn pass_unordered_second(&self, writers: Vec<(GroupId, RemoteHandle<()>)>) -> Result<u64> {
        self.sleep_seconds(3).await;
        self.host.refuses_pauses.set(true);
        self.sleep_seconds(6).await;
        let time = self.pass_second().await;
        self.sleep_seconds(6).await;
        drop(writers);
        self.wait_until_archived().await?;
        Ok(time)
    }
}

#[test]
fn test_unordered_second_among_writes_is_restored_only_with_its_flag() {
    run_test(async |check| {
        let writes = Writes::default();
        let writers = vec![check.start_writer("first", &writes).await?, check.start_writer("second", &writes).await?];
        let time = Some(check.pass_unordered_second(writers).await?);
        let (table, destination) = (String::from("first"), build_location());
        let export = Request::Export { source: None, time, allow_uncertain: false, table, destination };
        let mut accepted_time = None;
        for request in [build_restore(time, "-refused", false), export] {
            let error = check.execute_request(request).await.err().context("the time is accepted")?.to_string();
            ensure!(error.contains("is not ordered") && error.contains("--allow-unordered"), "error={error}");
            let mut words = error.split_once("nearest accepted").unwrap_or_default().1.split([' ', ';']);
            accepted_time = words.find_map(|word| coppicedb_backup::parse_unix_time(word).ok());
        }
        check.start_restore(Some(accepted_time.context("no time is suggested")?), "-suggested").await?;
        ensure!(!check.wait_for_job().await?.is_order_unverified, "the suggested time is not ordered");
        let choice = TimeChoice { time, allow_unordered: true, ..TimeChoice::default() };
        ensure!(check.restore_choice(choice, "-allowed").await?.is_order_unverified, "the job has no warning");
        Ok(())
    });
}

#[test]
fn test_latest_second_is_refused_if_it_is_unordered_and_follows_writes() {
    run_test(async |check| {
        let _writer = check.start_writer("first", &Writes::default()).await?;
        check.pass_unordered_second(Vec::new()).await?;
        let error = check.start_restore(None, "-refused").await.err().context("the time is accepted")?.to_string();
        ensure!(error.contains("the latest time=") && error.contains("nearest accepted time is"), "error={error}");
        Ok(())
    });
}

/// Every leader answers, but later than the half of [`MAX_WRITE_PAUSE`] for which the coordinator waits.
#[test]
#[should_panic(expected = "known issue 129")]
fn test_second_among_writes_is_restored_with_default_flags_although_leaders_answer_slowly() {
    let slow_down_network = |profile: &mut Profile| profile.network_latency = MAX_WRITE_PAUSE / 2;
    run_test_with_profile(TEST_TIMEOUT, slow_down_network, async |check| {
        let writes = Writes::default();
        let writers = [check.start_writer("first", &writes).await?, check.start_writer("second", &writes).await?];
        check.sleep_seconds(6).await;
        let time = check.pass_second().await;
        check.sleep_seconds(6).await;
        drop(writers);
        check.wait_until_archived().await?;
        let result = check.start_restore(Some(time), "-copy").await;
        let is_refused = result.as_ref().is_err_and(|error| error.to_string().contains("is not ordered"));
        ensure!(!is_refused, "known issue 129: result={result:?}");
        result?;
        let timestamp = check.wait_for_job().await?.timestamp.context("the job has no timestamp")?;
        check_real_time_order(&writes.borrow(), timestamp)
    });
}

/// No second is ordered in a cluster of over 2,048 groups.
#[test]
fn test_unordered_second_is_accepted_if_its_tables_have_no_write_on_one_side() {
    run_test(async |check| {
        check.host.refuses_pauses.set(true);
        let _writer = check.start_writer("other", &Writes::default()).await?;
        check.sleep_seconds(10).await;
        let mut times = vec![check.pass_second().await];
        check.put_item(1).await?;
        times.push(check.pass_second().await + 1);
        check.sleep_seconds(10).await;
        check.wait_until_archived().await?;
        for (time, expected_keys) in [(Some(times[0]), &[][..]), (Some(times[1]), &[1]), (None, &[1])] {
            let table_suffix = format!("-{}", time.unwrap_or(0));
            let scope = RestoreScope { tables: [TABLE_NAME.into()].into(), ..RestoreScope::default() };
            let (source, name) = (build_location(), format!("{TABLE_NAME}{table_suffix}"));
            check
                .execute_request(Request::Restore { source, time, allow_uncertain: false, table_suffix, scope })
                .await?;
            ensure!(!check.wait_for_job().await?.is_order_unverified, "time={time:?} has a warning");
            check.check_items(&name, expected_keys).await?;
        }
        Ok(())
    });
}
