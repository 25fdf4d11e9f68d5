//! Hands the replicas of a stopped node to a salvage.
//!
//! Invariant: the host runs no turn afterwards, so the uncommitted entries that a salvage applies never reach the disk.

use std::cell::RefCell;
use std::rc::Rc;

use super::ReplicaHost;
use crate::salvage::{SalvagedReplica, SalvagedStorage};

impl ReplicaHost {
    /// Returns each replica. After a failed read, `wait` is called repeatedly while the engine locates the damage, and
    /// should take about 10 ms.
    pub fn into_salvaged_replicas(self, wait: fn()) -> Vec<SalvagedReplica> {
        let damaged_ranges = self.unsynced_damage.into_iter().map(|(_, damage)| damage).collect();
        let storage = Rc::new(RefCell::new(SalvagedStorage::new(self.context.storage, damaged_ranges, wait)));
        let replicas = self.replicas.by_group.into_values();
        replicas.map(|replica| SalvagedReplica::new(*replica, Rc::clone(&storage))).collect()
    }
}
