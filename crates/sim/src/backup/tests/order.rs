//! The real-time order of unrelated writes in a restored second.

use super::*;
use crate::workloads::{TimedWrite, check_real_time_order};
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
