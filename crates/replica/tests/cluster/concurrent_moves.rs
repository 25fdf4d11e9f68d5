//! Several moves in one group, whose ends share machines.

use crate::harness::{Cluster, GROUP, SECOND};
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, NodeRecord};
use coppicedb_replica::ReplicaConfig;
use std::collections::BTreeSet;

const NODE_COUNT: usize = 6;
const MACHINE_COUNT: usize = 3;

/// Returns a cluster in which node `index` is on machine `index % MACHINE_COUNT`.
fn create_cluster() -> Cluster {
    create_cluster_on_machines(MACHINE_COUNT)
}

fn create_cluster_on_machines(machine_count: usize) -> Cluster {
    let mut cluster = Cluster::with_group(NODE_COUNT, ReplicaConfig::default());
    let mut map = ClusterMap::default();
    for (index, node) in cluster.machines.iter().enumerate() {
        let record = NodeRecord { machine: (index % machine_count).to_string(), ..NodeRecord::from_id(node.node_id) };
        map.nodes.insert(node.node_id, record);
    }
    (0..NODE_COUNT).for_each(|index| cluster.get_host(index).set_locations(map.clone().into()));
    cluster
}

/// Asserts that the leader's configuration has a quorum without any one machine.
fn assert_fault_tolerance(cluster: &Cluster) {
    let Some(status) = cluster.find_leader(GROUP).and_then(|index| cluster.get_status(index, GROUP)) else { return };
    let get_machine = |id| cluster.machines.iter().position(|node| node.node_id == id).unwrap() % MACHINE_COUNT;
    for excluded_id in status.exchanged_voters.map_or([None; 2], |ids| ids.map(Some)) {
        let voters = status.voters.iter().filter(|&&id| Some(id) != excluded_id);
        for machine in 0..MACHINE_COUNT {
            let remaining_count = voters.clone().filter(|&&id| get_machine(id) != machine).count();
            assert!(2 * remaining_count > voters.clone().count(), "machine={machine}, status={status:?}");
        }
    }
}

#[test]
fn test_group_tolerates_the_loss_of_any_machine_while_several_replicas_move() {
    for placement in [vec![3, 4, 5], vec![4, 3, 2], vec![5, 1, 3], vec![0, 4, 5]] {
        let mut cluster = create_cluster();
        cluster.set_placement(GROUP, placement);
        cluster.wait_until(|cluster| {
            assert_fault_tolerance(cluster);
            cluster.is_converged()
        });
        cluster.verify_groups();
    }
}

#[test]
fn test_group_tolerates_the_loss_of_any_machine_while_its_placement_changes_at_random() {
    let mut cluster = create_cluster();
    for _ in 0..150 {
        let mut placement: Vec<_> =
            (0..MACHINE_COUNT).map(|machine| machine + MACHINE_COUNT * cluster.rng.usize(..2)).collect();
        cluster.rng.shuffle(&mut placement);
        cluster.set_placement(GROUP, placement);
        let must_converge = cluster.rng.u8(..4) == 0;
        let timeout = if must_converge { 60 * SECOND } else { SECOND.mul_f64(cluster.rng.f64()) };
        let elapsed = cluster.run_until(timeout, |cluster| {
            assert_fault_tolerance(cluster);
            cluster.is_converged()
        });
        assert!(elapsed.is_some() || !must_converge, "placements={:?}", cluster.placements);
    }
}

#[test]
fn test_group_reaches_a_placement_on_fewer_machines() {
    let mut cluster = create_cluster();
    for placement in [vec![3, 0, 1], vec![4, 1, 5], vec![2, 3, 4]] {
        cluster.set_placement(GROUP, placement);
        cluster.wait_for_convergence();
    }
}

/// A fifth voter would leave no safe way back to three.
#[test]
fn test_group_that_has_two_voters_on_a_machine_ends_each_exchange_before_the_next() {
    let mut cluster = create_cluster();
    cluster.set_placement(GROUP, vec![0, 3, 1]);
    cluster.wait_for_convergence();
    cluster.set_placement(GROUP, vec![2, 4, 3]);
    cluster.wait_until(|cluster| {
        if let Some(status) = cluster.find_leader(GROUP).and_then(|index| cluster.get_status(index, GROUP)) {
            assert_eq!(status.voters.len() - usize::from(status.exchanged_voters.is_some()), 3, "status={status:?}");
        }
        cluster.is_converged()
    });
}

#[test]
fn test_group_of_five_voters_first_removes_one_that_shares_a_machine() {
    let mut cluster = create_cluster_on_machines(4);
    cluster.set_placement(GROUP, vec![2, 0, 1, 3]);
    cluster.wait_for_convergence();
    // Nodes 1 and 5 share a machine, so they must not be two of four voters.
    cluster.set_placement(GROUP, vec![2, 3, 5]);
    let node_ids = [1, 5].map(|index| cluster.machines[index].node_id);
    cluster.wait_until(|cluster| {
        let voters = cluster.get_status(2, GROUP).unwrap().voters;
        assert!(voters.len() != 4 || !node_ids.iter().all(|id| voters.contains(id)), "voters={voters:?}");
        cluster.is_converged()
    });
}

/// Two of three plain voters on one machine could acknowledge a write that no other machine has.
#[test]
fn test_no_machine_is_a_quorum_while_one_of_two_voters_moves_within_its_machine() {
    for placement in [vec![3, 1], vec![0, 4], vec![4, 3]] {
        let mut cluster = create_cluster();
        cluster.set_placement(GROUP, vec![0, 1]);
        cluster.wait_for_convergence();
        cluster.set_placement(GROUP, placement);
        cluster.wait_until(|cluster| {
            if let Some(status) = cluster.find_leader(GROUP).and_then(|index| cluster.get_status(index, GROUP)) {
                assert_eq!(
                    status.voters.len() - usize::from(status.exchanged_voters.is_some()),
                    2,
                    "status={status:?}"
                );
            }
            cluster.is_converged()
        });
        cluster.verify_groups();
    }
}

#[test]
fn test_group_gives_up_its_fault_tolerance_only_for_a_placement_that_is_known_to_be_current() {
    let mut cluster = create_cluster();
    cluster.get_host(0).set_placement_time(MonotonicTime::default());
    cluster.set_placement(GROUP, vec![0, 1]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().voters.len(), 3);
    cluster.get_host(0).set_placement_time(MonotonicTime::default() + 10 * SECOND);
    cluster.wait_for_convergence();
}

/// Returns the machines whose voters are a quorum of the leader's configuration, or `None` without a leader.
fn list_quorum_machines(cluster: &Cluster) -> Option<Vec<usize>> {
    let status = cluster.get_status(cluster.find_leader(GROUP)?, GROUP)?;
    let get_machine = |id| cluster.machines.iter().position(|node| node.node_id == id).unwrap() % MACHINE_COUNT;
    let is_quorum = |&machine: &usize| {
        status.exchanged_voters.map_or([None; 2], |ids| ids.map(Some)).into_iter().all(|excluded_id| {
            let voters = status.voters.iter().filter(|&&id| Some(id) != excluded_id);
            2 * voters.clone().filter(|&&id| get_machine(id) == machine).count() > voters.count()
        })
    };
    Some((0..MACHINE_COUNT).filter(is_quorum).collect())
}

fn has_voters(cluster: &Cluster, indexes: &[usize]) -> bool {
    let expected_ids = BTreeSet::from_iter(indexes.iter().map(|&index| cluster.machines[index].node_id));
    let status = cluster.find_leader(GROUP).and_then(|index| cluster.get_status(index, GROUP));
    status.is_some_and(|status| BTreeSet::<NodeId>::from_iter(status.voters) == expected_ids)
}

#[test]
fn test_no_machine_is_a_quorum_while_a_group_that_has_lost_a_voter_moves_within_a_machine() {
    for (placement, expected_voters) in [([3, 1, 2], [3, 1]), ([0, 4, 2], [0, 4]), ([4, 3, 2], [3, 4])] {
        let mut cluster = create_cluster();
        cluster.set_placement(GROUP, vec![0, 1]);
        cluster.wait_for_convergence();
        cluster.kill_process(2);
        cluster.set_placement(GROUP, placement.into());
        cluster.wait_until(|cluster| {
            assert_eq!(list_quorum_machines(cluster).unwrap_or_default(), [], "placement={placement:?}");
            has_voters(cluster, &expected_voters)
        });
        cluster.start_machine(2);
        cluster.verify_groups();
    }
}

/// Release 0.2.0 can leave such a configuration.
#[test]
fn test_second_voter_of_a_process_leaves_while_a_node_of_the_placement_is_down() {
    let mut cluster = create_cluster();
    cluster.set_placement(GROUP, vec![0, 3, 1]);
    cluster.wait_for_convergence();
    let mut map = ClusterMap::default();
    for index in [0, 3] {
        let (node_id, process_id) = (cluster.machines[index].node_id, cluster.machines[0].node_id);
        map.nodes.insert(node_id, NodeRecord { process_id, ..NodeRecord::from_id(node_id) });
    }
    (0..NODE_COUNT).for_each(|index| cluster.get_host(index).set_locations(map.clone().into()));
    cluster.kill_process(2);
    cluster.set_placement(GROUP, vec![3, 1, 2]);
    cluster.wait_until(|cluster| has_voters(cluster, &[3, 1]));
}

/// A process gets a new id when its first shard is replaced. On one machine, only its address shows that.
#[test]
fn test_two_ids_of_one_process_do_not_become_a_quorum() {
    for replaced_index in [1, 2] {
        let mut cluster = create_cluster();
        let mut map = ClusterMap::default();
        for (index, node) in cluster.machines.iter().enumerate() {
            let peer_address = if index == 3 { replaced_index } else { index }.to_string().into();
            let (machine, zone) = Default::default();
            map.nodes
                .insert(node.node_id, NodeRecord { peer_address, machine, zone, ..NodeRecord::from_id(node.node_id) });
        }
        (0..NODE_COUNT).for_each(|index| cluster.get_host(index).set_locations(map.clone().into()));
        [replaced_index, 4].into_iter().for_each(|index| cluster.kill_process(index));
        cluster.set_placement(GROUP, vec![0, 4, 3]);
        for _ in 0..200 {
            cluster.run_for(SECOND / 20);
            assert!(!has_voters(&cluster, &[0, replaced_index, 3]), "replaced_index={replaced_index}");
        }
        cluster.start_machine(4);
        cluster.wait_until(|cluster| has_voters(cluster, &[0, 4, 3]));
    }
}

#[test]
fn test_only_a_placement_makes_a_machine_a_quorum_while_placements_of_any_size_change_at_random() {
    let mut cluster = create_cluster();
    let mut previous_machines = Vec::new();
    // A change that was proposed under one placement can commit under the next.
    let mut majority_machines = [None; 2];
    for _ in 0..6000 {
        let mut placement = Vec::from_iter(0..NODE_COUNT);
        cluster.rng.shuffle(&mut placement);
        placement.truncate(cluster.rng.choice([1, 2, 3, 3, 3, 5]).unwrap());
        let count_nodes = |machine| placement.iter().filter(|&&index| index % MACHINE_COUNT == machine).count();
        let majority_machine = (0..MACHINE_COUNT).find(|&machine| 2 * count_nodes(machine) > placement.len());
        majority_machines = [majority_machines[1], majority_machine];
        // Two voters on each of two machines cannot become one on each, since one of three would be a quorum meanwhile.
        let must_converge = placement.len() != 2 && cluster.rng.u8(..3) == 0;
        cluster.set_placement(GROUP, placement);
        let timeout = if must_converge { 60 * SECOND } else { SECOND.mul_f64(0.01 + cluster.rng.f64().powi(3)) };
        let elapsed = cluster.run_until(timeout, |cluster| {
            if let Some(machines) = list_quorum_machines(cluster) {
                let is_expected =
                    |&machine| previous_machines.contains(&machine) || majority_machines.contains(&Some(machine));
                assert!(machines.iter().all(is_expected), "machines={machines:?}, placements={:?}", cluster.placements);
                previous_machines = machines;
            }
            cluster.is_converged()
        });
        let status = cluster.find_leader(GROUP).map(|index| cluster.get_status(index, GROUP));
        assert!(elapsed.is_some() || !must_converge, "placements={:?}, status={status:?}", cluster.placements);
    }
}

/// While two voters exchange one, every quorum needs all three replicas.
#[test]
fn test_exchange_ends_if_the_placement_gets_both_of_its_ends() {
    let mut cluster = create_cluster();
    cluster.set_placement(GROUP, vec![0, 1]);
    cluster.wait_for_convergence();
    // As ordinary voters, nodes 1 and 4 would make their machine a quorum.
    cluster.set_placement(GROUP, vec![0, 4]);
    let is_exchanging = |cluster: &Cluster| cluster.get_status(0, GROUP).unwrap().exchanged_voters.is_some();
    cluster.wait_until(|cluster| is_exchanging(cluster));
    cluster.set_placement(GROUP, vec![0, 4, 1]);
    cluster.wait_until(|cluster| !is_exchanging(cluster));
    assert!(has_voters(&cluster, &[0, 4, 1]));
    cluster.verify_groups();
}

/// Five voters on three machines survive the loss of any machine, and no four of them do.
#[test]
fn test_group_with_two_voters_on_each_of_two_machines_keeps_the_fault_tolerance_that_it_gains() {
    let mut cluster = create_cluster();
    cluster.set_placement(GROUP, vec![0, 3, 1, 4]);
    cluster.wait_for_convergence();
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.wait_until(|cluster| {
        let status = cluster.get_status(0, GROUP).unwrap();
        assert!(status.voters.len() < 5 || status.exchanged_voters.is_some(), "status={status:?}");
        cluster.is_converged()
    });
    cluster.verify_groups();
}
