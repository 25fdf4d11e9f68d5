//! A node that keeps pausing, each time too briefly for an election.

use crate::client::send_get;
use crate::harness::{Cluster, wait_until};
use rustix::process::Signal;
use std::{thread, time::Duration};

#[test]
fn test_pausing_node_is_reported_as_degraded_and_leads_nothing() {
    let cluster = Cluster::start_default();
    wait_until("the pausing node is degraded and leads no group", || {
        cluster.signal_node(2, Signal::STOP);
        thread::sleep(Duration::from_millis(400));
        cluster.signal_node(2, Signal::CONT);
        thread::sleep(Duration::from_millis(400));
        cluster.fetch_metric(2, "coppice_degraded") == 1.0 && cluster.fetch_metric(2, "coppice_led_groups") == 0.0
    });
    let url = &cluster.nodes[2].api_url;
    let (status_code, health) = send_get(url, "/health").unwrap();
    assert!(status_code == 200 && health.contains(r#""degradation":"#), "status_code={status_code}: {health}");
    let status = cluster.sandbox.expect_success(&format!("status --endpoint {}", cluster.nodes[0].api_url));
    assert!(status.lines().any(|line| line.contains(url) && line.contains("DEGRADED")), "{status}");
}
