//! Stores what decides how long a repair waits: the operator's timeouts, and which processes have stopped cleanly.

use super::Controller;
use crate::RepairTimeouts;
use crate::messages::Report;
use crate::versioned_map::Record;
use coppicedb_protocol::{AbsenceTimeouts, NodeId, NodeRecord, NodeState};
use std::time::Duration;

const MAX_TIMEOUT_SECONDS: u32 = 24 * 60 * 60;

fn choose_timeout(name: &str, seconds: Option<u32>, current_timeout: Duration) -> Result<Duration, String> {
    match seconds {
        None => Ok(current_timeout),
        Some(seconds @ 1..=MAX_TIMEOUT_SECONDS) => Ok(Duration::from_secs(seconds.into())),
        Some(seconds) => Err(format!("{name}={seconds} is not between 1 and {MAX_TIMEOUT_SECONDS}")),
    }
}

/// Returns whether `node` is the first shard of a process that can hold replicas.
pub(super) fn is_storage_process(node: &NodeRecord) -> bool {
    node.process_id == node.id && !node.is_gateway_only && node.state != NodeState::Removed
}

impl Controller {
    /// Changes the timeouts that `change` has, and returns a description of all of them.
    pub(super) fn set_repair_timeouts(&mut self, change: RepairTimeouts) -> Result<String, String> {
        let map = self.state.get_map();
        let current = map.absence_timeouts;
        let failure = choose_timeout("failure_seconds", change.failure_seconds, map.settings.replacement_timeout)?;
        let clean_stop = choose_timeout("clean_stop_seconds", change.clean_stop_seconds, current.clean_stop)?;
        let zone_outage = choose_timeout("zone_outage_seconds", change.zone_outage_seconds, current.zone_outage)?;
        self.state.put_repair_timeouts(failure, AbsenceTimeouts { clean_stop, zone_outage });
        let [failure, clean_stop, zone_outage] =
            [failure, clean_stop, zone_outage].map(|timeout| timeout.max(failure).as_secs());
        Ok(format!(
            "a repair starts {failure} s after a failure, {clean_stop} s after a clean stop, and {zone_outage} s after \
             a zone outage"
        ))
    }

    fn is_storage_process(&self, node_id: NodeId) -> bool {
        self.state.get_map().nodes.get(&node_id).is_some_and(is_storage_process)
    }

    /// Records that the process of `report` is stopping, or that it runs again.
    pub(super) fn apply_stop_report(&mut self, report: &Report) {
        let process_id = report.node.id;
        let map = self.state.get_map();
        match map.stopped_processes.get(&process_id) {
            None if report.is_stopping && self.is_storage_process(process_id) => {
                self.state.put_record(Record::StoppedProcess(process_id, Some(map.version + 1)));
            }
            // A report with an older map can be a delayed one from before the stop.
            Some(&version) if !report.is_stopping && report.map_position.version >= version => {
                self.state.put_record(Record::StoppedProcess(process_id, None));
            }
            _ => {}
        }
    }

    /// Deletes the stop records of the processes that have left the cluster.
    pub(super) fn delete_obsolete_stops(&mut self) {
        let process_ids = self.state.get_map().stopped_processes.keys().copied();
        for process_id in process_ids.filter(|&id| !self.is_storage_process(id)).collect::<Vec<_>>() {
            self.state.put_record(Record::StoppedProcess(process_id, None));
        }
    }
}
