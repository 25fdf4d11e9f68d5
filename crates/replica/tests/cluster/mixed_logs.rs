//! A log whose start and end come from two histories that have used the same term.

use coppicedb_replica::{ReplicaConfig, Role};

use crate::harness::{Cluster, GROUP, SECOND};

#[test]
fn test_configuration_entry_of_another_history_suspends_only_its_replica() {
    // Both clusters have the same seed, and so the same ids and terms.
    let [mut cluster, mut other_cluster] = [(); 2].map(|()| Cluster::with_group(5, ReplicaConfig::default()));
    let get_last_index = |cluster: &Cluster| cluster.get_status(0, GROUP).unwrap().last_index;
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.wait_for_convergence();
    cluster.run_for(2 * SECOND);
    while get_last_index(&other_cluster) < get_last_index(&cluster) {
        other_cluster.write_durably(GROUP);
    }
    other_cluster.run_for(SECOND);
    cluster.kill_process(1);
    while get_last_index(&cluster) < get_last_index(&other_cluster) {
        cluster.write_durably(GROUP);
    }

    cluster.restore_disk(1, &other_cluster.machines[1].disk.create_image());
    cluster.run_for(2 * SECOND);
    cluster.set_placement(GROUP, vec![0, 1, 3, 4]);
    for _ in 0..2 {
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_status(1, GROUP).unwrap().role, Role::Rejoining);
        cluster.write_durably(GROUP);
        cluster.kill_process(1);
        cluster.start_machine(1);
    }
}
