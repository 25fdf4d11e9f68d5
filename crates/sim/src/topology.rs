//! The failure domains of a run.
//!
//! A simulated machine has one process and one disk. Several can share a host, which their nodes get as their machine
//! name, and which lies in one zone.

use fastrand::Rng;

use crate::world::MachineIndex;

/// A set of machines that can fail together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum DomainKind {
    Host,
    Zone,
}

/// Assigns machines to hosts, and hosts to zones, in round-robin order.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Topology {
    host_count: usize,
    zone_count: usize,
}

impl Topology {
    /// Returns the topology in which each machine has a host of its own.
    pub fn with_separate_hosts(zone_count: usize) -> Self {
        Self { host_count: usize::MAX, zone_count }
    }

    pub fn generate(rng: &mut Rng) -> Self {
        let zone_count = rng.usize(1..=4);
        if rng.bool() {
            return Self::with_separate_hosts(zone_count);
        }
        Self { host_count: [1, 2, 3, 3, 3, 4][rng.usize(..6)], zone_count }
    }

    /// Returns the index of the host or the zone of `machine`.
    pub fn get_domain(self, kind: DomainKind, machine: MachineIndex) -> usize {
        let host = machine % self.host_count;
        match kind {
            DomainKind::Host => host,
            DomainKind::Zone => host % self.zone_count,
        }
    }
}
