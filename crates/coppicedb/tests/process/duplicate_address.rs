//! Two nodes with one `--advertise` address.

use crate::client::send_get;
use crate::harness::{PEER_PORT_OFFSET, Sandbox, wait_until};

#[test]
fn test_node_exits_if_another_node_answers_at_its_advertised_address() {
    let sandbox = Sandbox::new();
    let format_address = |index| format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index);
    let spawn_node = |index| {
        sandbox.spawn_node(index, &format!("--peer-listen {} --advertise {}", format_address(index), format_address(0)))
    };
    let is_running = |index| send_get(&sandbox.get_url(index), "/health").is_some();
    let count_errors = || {
        let log = std::fs::read_to_string(sandbox.get_path("commands.log")).unwrap();
        log.matches("another running node has --advertise").count()
    };

    let _early_duplicate = spawn_node(1);
    wait_until("the duplicate runs while the owner of the address is down", || is_running(1));
    let _owner = spawn_node(0);
    wait_until("the running duplicate exits", || count_errors() == 1 && !is_running(1));
    let _late_duplicate = spawn_node(2);
    wait_until("the starting duplicate exits", || count_errors() == 2 && !is_running(2));
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
}
