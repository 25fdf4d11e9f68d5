//! Finds a wall clock time that has certainly passed, for time to live.
//!
//! Invariant: the result is no later than the readings of two machines, unless the cluster has only one. The nodes of a
//! machine share its clock, so they count once. Gateway-only nodes expire nothing, and their clocks are not read.

use super::Agent;
use super::tasks::Target;
use crate::messages::{Answer, Query};
use crate::{AdminError, AgreedTime};
use coppicedb_protocol::NodeState;
use std::collections::{BTreeMap, BTreeSet};

/// The median of three clocks is right although one is ahead or behind.
const OTHER_MACHINE_COUNT: usize = 2;

/// Unix seconds by machine.
pub(super) type ClockReadings = BTreeMap<String, u64>;

impl Agent {
    pub(super) fn read_clock(&self) -> Answer {
        Answer::Clock { machine: self.config.node.machine.clone(), unix_seconds: (self.config.read_unix_seconds)() }
    }

    /// Prefers this node's successors, to which its pings keep connections open.
    pub(super) fn choose_clocks(&self) -> Vec<Target> {
        let own = &self.config.node;
        let mut machines = BTreeSet::from([&own.machine]);
        let successors = self.get_map().iterate_nodes_from(own.id);
        let others = successors.filter(|node| node.can_receive_replicas() && machines.insert(&node.machine));
        others.take(OTHER_MACHINE_COUNT).map(|node| Target::Node(node.peer_address.clone(), Query::ReadClock)).collect()
    }

    pub(super) fn agree_on_time(&self, mut readings: ClockReadings) -> Result<AgreedTime, AdminError> {
        let own_machine = &self.config.node.machine;
        readings.insert(own_machine.clone(), (self.config.read_unix_seconds)());
        let mut nodes = self.get_map().nodes.values().filter(|node| !node.is_gateway_only);
        let has_other_machine = nodes.any(|node| node.state != NodeState::Removed && node.machine != *own_machine);
        let mut times: Vec<u64> = readings.into_values().collect();
        times.sort_unstable();
        match times.iter().nth_back(usize::from(has_other_machine)) {
            Some(&unix_seconds) => Ok(AgreedTime { unix_seconds }),
            None => Err(AdminError::Unavailable(format!("no machine but {own_machine} gave the time of its clock"))),
        }
    }
}
