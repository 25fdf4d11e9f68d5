//! Clients that offer more bytes than the network carries, while no node's CPU is busy.

use crate::harness::*;
use coppicedb_model::{Item, WriteKind};
use coppicedb_protocol::*;
use std::time::Duration;

const NODE_COUNT: usize = 6;
const LINK_BYTES_PER_SECOND: f64 = 12.5e6;
const ITEM_BYTES: usize = 50_000;
const CLIENT_COUNT: usize = 1_200;
const PERIOD: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

fn submit_large_put(cluster: &mut Cluster, table: &Table, id: usize) -> u64 {
    let json = format!(r#"{{"id":{{"N":"{id}"}},"text":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES));
    let mut write = table.create_write(id as u32, 0);
    write.action.kind = WriteKind::Put(Item::from_json(&json).unwrap());
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    cluster.submit_request(id % NODE_COUNT, ClientRequest::Write(write, call))
}

/// Replaces each answered request of `tokens` during `PERIOD`, and returns the number of applied writes.
fn run_closed_loop(cluster: &mut Cluster, table: &Table, tokens: &mut [u64]) -> usize {
    let end = cluster.now + PERIOD;
    let mut write_count = 0;
    while cluster.now < end {
        cluster.advance_time(POLL_INTERVAL);
        for (id, token) in tokens.iter_mut().enumerate() {
            if let Some(result) = cluster.take_response(*token) {
                write_count += usize::from(result.is_ok());
                *token = submit_large_put(cluster, table, id);
            }
        }
    }
    write_count
}

#[test]
fn test_saturated_link_keeps_its_goodput() {
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    cluster.link_bytes_per_second = LINK_BYTES_PER_SECOND;
    let mut tokens: Vec<u64> = (0..CLIENT_COUNT).map(|id| submit_large_put(&mut cluster, &table, id)).collect();
    let write_counts: [usize; 5] = std::array::from_fn(|_| run_closed_loop(&mut cluster, &table, &mut tokens));
    let link_write_count = LINK_BYTES_PER_SECOND * PERIOD.as_secs_f64() / ITEM_BYTES as f64;
    assert!(write_counts.iter().all(|&count| count as f64 >= 0.8 * link_write_count), "write_counts={write_counts:?}");
}
