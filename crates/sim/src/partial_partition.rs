//! Partial partitions that do not heal. The cluster must make the same progress under one as without any fault.
//!
//! Invariant: any two machines keep a link in both directions, or have a third one to which both do and that
//! is not gateway-only.

use std::time::Duration;

use crate::simulation::Simulation;
use crate::world::MachineIndex;

/// Later than the end of any run.
pub(crate) const NEVER: Duration = Duration::from_secs(1 << 20);

fn is_connected_in_two_hops(relays: &[MachineIndex], cuts: &[[MachineIndex; 2]]) -> bool {
    let is_linked = |a, b| !cuts.contains(&[a, b]) && !cuts.contains(&[b, a]);
    cuts.iter().all(|&[a, b]| relays.iter().any(|&relay| is_linked(a, relay) && is_linked(relay, b)))
}

impl Simulation {
    /// Replaces the partial partition by a random one. A link fails in one direction or in both, and with or without
    /// an error for its sender.
    pub fn cut_links(&self) {
        let mut rng = self.fork_rng();
        let mut world = self.get_world();
        let machines = world.list_machines();
        let mut pairs: Vec<_> = machines.iter().flat_map(|&a| machines.iter().map(move |&b| [a, b])).collect();
        pairs.retain(|[a, b]| a != b);
        for &[sender, receiver] in &pairs {
            let link = &mut world.network.links[sender][receiver];
            link.blocked_until = Duration::ZERO;
            if std::mem::take(&mut link.stalled_until) == NEVER {
                world.fail_link(sender, receiver, true);
            }
        }
        rng.shuffle(&mut pairs);
        let mut cuts = Vec::new();
        for &[a, b] in &pairs[..rng.usize(1..=pairs.len())] {
            cuts.push([a, b]);
            if !is_connected_in_two_hops(&world.list_data_machines(), &cuts) {
                cuts.pop();
                continue;
            }
            let is_silent = rng.bool();
            for (sender, receiver) in [(a, b), (b, a)].into_iter().take(rng.usize(1..=2)) {
                tracing::info!(sender, receiver, is_silent, "link cut");
                let link = &mut world.network.links[sender][receiver];
                *(if is_silent { &mut link.stalled_until } else { &mut link.blocked_until }) = NEVER;
            }
            world.add_count("link cut for the rest of the run", 1);
        }
    }
}
