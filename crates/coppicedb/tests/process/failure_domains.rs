//! Outages and losses of machines that run several nodes.

use crate::bank::Bank;
use crate::client::{Client, send_get};
use crate::harness::{PEER_PORT_OFFSET, Process, Sandbox, wait_until};
use coppicedb_protocol::ClusterSettings;
use std::{fs, thread, time::Duration};

const MACHINE_COUNT: u16 = 3;

fn list_node_indexes(machine: u16) -> [u16; 2] {
    [machine, machine + MACHINE_COUNT]
}

fn start_machine(sandbox: &Sandbox, machine: u16) -> [Process; 2] {
    let join_port = sandbox.first_port + PEER_PORT_OFFSET;
    list_node_indexes(machine).map(|index| {
        let process = sandbox.spawn_node(index, &format!("--machine machine-{machine} --join 127.0.0.1:{join_port}"));
        wait_until("the node listens", || send_get(&sandbox.get_url(index.into()), "/health").is_some());
        process
    })
}

#[test]
fn test_data_survives_the_loss_of_a_machine_after_a_long_outage_of_another() {
    let sandbox = Sandbox::new();
    let url = sandbox.get_url(0);
    let [_first_machine, second_machine, third_machine] = [0, 1, 2].map(|machine| start_machine(&sandbox, machine));
    sandbox.expect_success(&format!("init --endpoint {url}"));
    sandbox.expect_success(&format!("status --wait-healthy --endpoint {url}"));
    let create_client = || Client::new(vec![url.clone()]);
    let mut bank = Bank::start_load(create_client);
    bank.stop_load();

    drop(third_machine);
    thread::sleep(ClusterSettings::default().replacement_timeout + Duration::from_secs(10));
    let status = sandbox.expect_success(&format!("status --endpoint {url}"));
    assert!(status.contains("Under-replicated") && status.contains("Add a node on another machine"), "{status}");
    assert!(send_get(&url, "/health").unwrap().1.contains(r#""is_fully_replicated":false"#));

    drop(second_machine);
    for index in list_node_indexes(1) {
        fs::remove_dir_all(sandbox.get_path(&format!("node-{index}"))).unwrap();
    }
    let _restarted_machines = [1, 2].map(|machine| start_machine(&sandbox, machine));
    wait_until("every group is replicated", || sandbox.query_json(&url, "status")["under_replicated_group_count"] == 0);
    bank.assert_balances(create_client());
}
