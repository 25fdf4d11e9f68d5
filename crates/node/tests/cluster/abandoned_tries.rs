//! Queries of one item, from gateways whose minimum windows together saturate the thread of its leader.

use crate::*;
use coppicedb_model::{KeyRange, get_hash_prefix};
use coppicedb_node::NodeConfig;
use coppicedb_partition::TurnLimit;

const DATA_NODE_COUNT: usize = 3;
const GATEWAY_COUNT: usize = 21;
/// The minimum window of a gateway for a group, in any cluster of at least 16 nodes.
const WINDOW_SIZE: usize = 4;
const CLIENT_COUNT: usize = GATEWAY_COUNT * WINDOW_SIZE;
const ITEM_BYTES: usize = 150_000;
/// One Query of each client takes 4.2 s in total, which is between the try timeout and `REQUEST_TIMEOUT`.
const REPLIES_PER_SECOND: usize = 20;
const WARM_UP_DURATION: Duration = Duration::from_secs(20);
const MEASURED_DURATION: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Half of the replies that the leader can produce in `MEASURED_DURATION`.
const MIN_PAGE_COUNT: usize = REPLIES_PER_SECOND * MEASURED_DURATION.as_secs() as usize / 2;

/// Runs `client_count` closed-loop clients, and returns the number of pages that they receive in `MEASURED_DURATION`.
fn count_pages(client_count: usize, configure: impl Fn(&mut NodeConfig)) -> usize {
    let mut cluster = Cluster::bootstrap_cluster(DATA_NODE_COUNT, 1, |_, config| {
        // As in a cluster of hundreds of nodes, requests are deferred and windows start at their minimum.
        config.partition.turn_limit = TurnLimit { min_node_count: 0, max_request_count: 2 };
        config.router.flow.initial_credit_count = config.router.flow.min_credit_count;
        configure(config);
    });
    for index in DATA_NODE_COUNT..DATA_NODE_COUNT + GATEWAY_COUNT {
        let peer_address = create_address(index);
        cluster.add_node_with_config(NodeConfig { peer_address, is_gateway_only: true, ..cluster.configs[0].clone() });
    }
    let table = Table::create_table(&mut cluster);
    let item =
        Item::from_json(&format!(r#"{{"id":{{"N":"0"}},"text":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES))).unwrap();
    let mut write = table.create_write(0, 0);
    write.action.kind = WriteKind::Put(item.clone());
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    cluster.execute_request(0, ClientRequest::Write(write, call)).unwrap();
    cluster.advance_time(Duration::from_secs(5));
    // The verdict of the one remaining peer cannot degrade the leader.
    let leader_index = cluster.find_leader(table.0.root_group_id);
    cluster.crash_node((leader_index + 1) % DATA_NODE_COUNT);
    cluster.advance_time(Duration::from_secs(5));

    cluster.scan_duration = Some(Duration::from_secs(1) / REPLIES_PER_SECOND as u32);
    let range = KeyRange::from_prefix(get_hash_prefix(&table.build_key(0)));
    let query = ScanRequest { range, direction: Direction::Forward, max_item_count: 1, max_size_bytes: 1 << 20 };
    let submit_query = |cluster: &mut Cluster, client_index: usize| {
        cluster.submit_request(DATA_NODE_COUNT + client_index % GATEWAY_COUNT, ClientRequest::Query(query.clone(), 1))
    };
    let mut tokens: Vec<u64> = (0..client_count).map(|client_index| submit_query(&mut cluster, client_index)).collect();
    let count_scans = |cluster: &mut Cluster| cluster.get_node(leader_index).get_metrics().storage.scan_count;
    let previous_scan_count = count_scans(&mut cluster);
    let measurement_start = cluster.now + WARM_UP_DURATION;
    let mut page_count = 0;
    while cluster.now < measurement_start + MEASURED_DURATION {
        cluster.advance_time(POLL_INTERVAL);
        for (client_index, token) in tokens.iter_mut().enumerate() {
            let Some(result) = cluster.take_response(*token) else { continue };
            if let Ok(response) = result {
                let is_correct = matches!(response, ClientResponse::Page(page) if page.items == [item.clone()]);
                assert!(is_correct, "the page of client_index={client_index} differs from the stored item");
                page_count += usize::from(cluster.now > measurement_start);
            }
            *token = submit_query(&mut cluster, client_index);
        }
    }
    let scan_count = count_scans(&mut cluster) - previous_scan_count;
    let max_scan_count = (WARM_UP_DURATION + MEASURED_DURATION).as_secs() * REPLIES_PER_SECOND as u64;
    assert!(10 * scan_count >= 9 * max_scan_count, "the leader was not saturated: scan_count={scan_count}");
    page_count
}

#[test]
#[should_panic(expected = "known issue 790")]
fn test_leader_whose_queue_exceeds_the_try_timeout_keeps_half_of_its_throughput() {
    let page_count = count_pages(CLIENT_COUNT, |_| {});
    assert!(page_count >= MIN_PAGE_COUNT, "known issue 790: page_count={page_count}");
}

#[test]
fn test_leader_whose_queue_is_below_the_try_timeout_keeps_half_of_its_throughput() {
    let page_count = count_pages(CLIENT_COUNT / 2, |_| {});
    assert!(page_count >= MIN_PAGE_COUNT, "page_count={page_count}");
}

/// The load is that of the expected failure.
#[test]
fn test_leader_keeps_half_of_its_throughput_if_tries_last_until_their_deadline() {
    let page_count = count_pages(CLIENT_COUNT, |config| config.router.try_timeout = REQUEST_TIMEOUT);
    assert!(page_count >= MIN_PAGE_COUNT, "page_count={page_count}");
}
