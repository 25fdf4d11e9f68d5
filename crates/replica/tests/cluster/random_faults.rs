//! Random faults under load. `REPLICA_SEEDS=START..END` selects the seeds.

use std::panic;

use coppicedb_protocol::{GroupId, NodeId};
use coppicedb_replica::ReplicaConfig;
use coppicedb_storage::memory::DiskImage;

use crate::harness::{Cluster, MILLISECOND, Operation, SECOND};

const MACHINE_COUNT: usize = 6;
const GROUP_COUNT: u32 = 3;
const FAULT_COUNT: usize = 60;

struct Run {
    cluster: Cluster,
    backups: Vec<Vec<DiskImage>>,
    /// The machine that last lost data. No other does until every group is fully replicated again.
    damaged_machine: Option<usize>,
    /// Node ids of emptied disks, which the operator has yet to remove.
    lost_nodes: Vec<NodeId>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let config = ReplicaConfig {
            max_batch_bytes: 1 << rng.u32(8..16),
            max_uncommitted_entries: rng.u64(1..10),
            log_memory_bytes: 1 << rng.u32(14..22),
            snapshot_chunk_bytes: 1 << rng.u32(7..14),
            catch_up_bytes_per_second: 1 << rng.u32(14..24),
            min_spill_limit_bytes: [64 << 20, 64 << 10, 0][seed as usize % 3],
            resume_token_lifetime: 3 * SECOND,
            ..ReplicaConfig::default()
        };
        let cluster = Cluster::new(rng.u64(..), MACHINE_COUNT, config);
        let backups = vec![Vec::new(); MACHINE_COUNT];
        let mut run = Self { cluster, backups, damaged_machine: None, lost_nodes: Vec::new() };
        for group_id in (0..GROUP_COUNT).map(GroupId) {
            let placement = run.generate_placement();
            run.cluster.create_group(group_id, placement);
        }
        (0..rng.u32(..50)).for_each(|_| run.run_load_step());
        run
    }

    fn generate_placement(&mut self) -> Vec<usize> {
        let mut placement: Vec<_> = (0..MACHINE_COUNT).collect();
        self.cluster.rng.shuffle(&mut placement);
        placement.truncate(if self.cluster.rng.u8(..6) == 0 { 5 } else { 3 });
        placement
    }

    /// Every machine that believes itself a leader gets operations, deposed ones included.
    fn run_load_step(&mut self) {
        let cluster = &mut self.cluster;
        let group_id = GroupId(cluster.rng.u32(..GROUP_COUNT));
        let gateway = cluster.machines[cluster.rng.usize(..MACHINE_COUNT)].inspect_host();
        let operation = match cluster.rng.u8(..16) {
            0..4 => Some(Operation::Write),
            4 => Some(Operation::LazyWrite),
            5..12 => Some(Operation::Read(gateway.and_then(|host| host.get_term_confirmation(group_id)))),
            _ => None,
        };
        for index in 0..MACHINE_COUNT {
            operation.and_then(|operation| cluster.submit_operation(index, group_id, operation));
        }
        cluster.run_step();
    }

    /// Runs the load for a random time. Half of the runs end soon after a change of role, term or members, since the
    /// next fault is most dangerous then.
    fn run_load(&mut self) {
        let rng = &mut self.cluster.rng;
        let mut step_count = (2000.0 * rng.f64().powi(3)) as u32;
        let awaits_change = rng.bool();
        let group_id = GroupId(rng.u32(..GROUP_COUNT));
        let describe_group = |cluster: &Cluster| -> Vec<_> {
            let statuses = (0..MACHINE_COUNT).filter_map(|index| cluster.get_status(index, group_id));
            statuses.map(|status| (status.role, status.term, status.voters, status.learners)).collect()
        };
        let mut previous = awaits_change.then(|| describe_group(&self.cluster));
        while step_count > 0 {
            self.run_load_step();
            step_count -= 1;
            if previous.take_if(|previous| *previous != describe_group(&self.cluster)).is_some() {
                step_count = self.cluster.rng.u32(..12);
            }
        }
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let group_id = GroupId(cluster.rng.u32(..GROUP_COUNT));
        let leader = cluster.find_leader(group_id).filter(|_| cluster.rng.u8(..3) == 0);
        let index = leader.unwrap_or_else(|| cluster.rng.usize(..MACHINE_COUNT));
        let until = cluster.now + (3 * SECOND).mul_f64(cluster.rng.f64());
        match cluster.rng.u8(..30) {
            0 | 1 => cluster.kill_process(index),
            2 => cluster.cut_power(index),
            3 => cluster.cycle_power(),
            4 => {
                cluster.kill_process(index);
                cluster.start_machine(index);
            }
            5 => cluster.isolate_machine(index),
            6 => cluster.network.cut_links.extend([(index, cluster.rng.usize(..MACHINE_COUNT))]),
            7 | 8 => cluster.machines[index].paused_until = until,
            21 => cluster.machines[index].stalled_until = until,
            9 => cluster.machines[index].max_sync_latency = MILLISECOND * cluster.rng.u32(1..100),
            10 => {
                let network = &mut cluster.network;
                network.loss_probability = cluster.rng.f64().powi(2) * 0.2;
                network.duplicate_probability = cluster.rng.f64() * 0.1;
                network.straggler_probability = cluster.rng.f64() * 0.02;
                network.jitter = MILLISECOND * cluster.rng.u32(..30);
            }
            11..14 => {
                let placement = self.generate_placement();
                self.cluster.set_placement(group_id, placement);
            }
            14 | 15 => {
                for (machine, backups) in cluster.machines.iter().zip(&mut self.backups) {
                    backups.push(machine.disk.create_image());
                }
            }
            16..20 => self.damage_disk(index),
            20 => self.lost_nodes.drain(..).for_each(|node_id| cluster.remove_node(node_id)),
            26..30 => {
                cluster.stop_with_resume_tokens(index);
                self.backups[index].push(cluster.machines[index].disk.create_image());
                if cluster.rng.u8(..4) > 0 {
                    cluster.cut_power(index);
                }
                if cluster.rng.bool() {
                    cluster.start_machine(index);
                }
            }
            _ => self.repair_machines(),
        }
    }

    fn damage_disk(&mut self, index: usize) {
        if self.damaged_machine.is_some() || !self.has_redundancy() {
            return;
        }
        self.damaged_machine = Some(index);
        let cluster = &mut self.cluster;
        let backup = cluster.rng.choice(&self.backups[index]).filter(|_| cluster.rng.u8(..4) > 0);
        if let Some(backup) = backup {
            cluster.restore_disk(index, backup);
        } else {
            self.lost_nodes.push(cluster.machines[index].node_id);
            self.backups[index].clear();
            cluster.restore_disk(index, &DiskImage::default());
        }
    }

    /// Returns whether no replica anywhere still has a configuration of fewer than three voters.
    fn has_redundancy(&self) -> bool {
        (0..GROUP_COUNT).map(GroupId).all(|group_id| {
            let mut statuses =
                (0..MACHINE_COUNT).filter_map(|index| self.cluster.get_status(index, group_id)).peekable();
            statuses.peek().is_some() && statuses.all(|status| status.voters.len() >= 3)
        })
    }

    fn repair_machines(&mut self) {
        self.cluster.network.cut_links.clear();
        (0..MACHINE_COUNT).for_each(|index| self.cluster.start_machine(index));
    }

    /// Ends all faults, and waits until every group is fully replicated.
    fn recover_cluster(&mut self) {
        self.repair_machines();
        let cluster = &mut self.cluster;
        let network = &mut cluster.network;
        network.loss_probability = 0.0;
        network.straggler_probability = 0.0;
        network.jitter = MILLISECOND;
        cluster.machines.iter_mut().for_each(|machine| machine.max_sync_latency = MILLISECOND);
        self.lost_nodes.drain(..).for_each(|node_id| cluster.remove_node(node_id));
        cluster.run_for(4 * SECOND);
        if cluster.run_until(15 * SECOND, |cluster| cluster.is_converged()).is_none()
            && let Some(index) = self.damaged_machine
        {
            // A backup from before a replica existed cannot report for it. Only `remove-node` ends the wait for it.
            let node_id = cluster.machines[index].node_id;
            let is_awaited = (0..MACHINE_COUNT).any(|index| {
                let mut statuses = (0..GROUP_COUNT).filter_map(|id| cluster.get_status(index, GroupId(id)));
                statuses.any(|status| status.awaited_nodes.contains(&node_id))
            });
            if is_awaited {
                self.backups[index].clear();
                cluster.restore_disk(index, &DiskImage::default());
                cluster.remove_node(node_id);
            }
        }
        cluster.wait_for_convergence();
        cluster.verify_groups();
        self.damaged_machine = None;
    }
}

fn run_seed(seed: u64) -> Cluster {
    let mut run = Run::new(seed);
    for fault_number in 1..=FAULT_COUNT {
        run.inject_fault();
        run.run_load();
        if fault_number % 10 == 0 {
            run.recover_cluster();
        }
    }
    run.cluster
}

#[test]
fn test_acknowledged_writes_survive_random_faults() {
    let seeds = std::env::var("REPLICA_SEEDS").unwrap_or_else(|_| "0..30".to_owned());
    let (start, end) = seeds.split_once("..").expect("REPLICA_SEEDS has the form START..END");
    let failed_seeds: Vec<u64> = (start.parse().unwrap()..end.parse().unwrap())
        .filter(|&seed| panic::catch_unwind(|| assert!(run_seed(seed).oracle.count_acknowledged() > 0)).is_err())
        .collect();
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
}

#[test]
fn test_seed_determines_every_message() {
    for seed in 0..3 {
        assert_eq!(run_seed(seed).network.trace_hash, run_seed(seed).network.trace_hash, "seed={seed}");
    }
}
