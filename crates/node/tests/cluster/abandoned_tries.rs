//! Queries from gateways whose minimum windows together saturate the thread or the disk of one leader.

use crate::*;
use coppicedb_model::{KeyRange, get_hash_prefix};
use coppicedb_node::NodeConfig;
use coppicedb_partition::{PartitionConfig, TurnLimit};
use coppicedb_router::RouterConfig;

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

/// The target of `docs/reference/performance.md` for the goodput of an overload.
const MIN_OVERLOAD_PAGE_COUNT: usize = REPLIES_PER_SECOND * MEASURED_DURATION.as_secs() as usize * 8 / 10;
/// With this many clients and windows as large, one Query of each takes 16.8 s.
const SEVERE_CLIENT_COUNT: usize = 4 * CLIENT_COUNT;

#[derive(Clone, Copy, PartialEq)]
enum Bottleneck {
    /// All Queries read one large item from memory.
    Thread,
    /// Each Query looks for another missing hash key on a cold disk.
    Disk,
}

fn count_pages(client_count: usize, configure: impl Fn(&mut NodeConfig)) -> usize {
    count_pages_with_bottleneck(Bottleneck::Thread, client_count, configure)
}

/// Runs `client_count` closed-loop clients, and returns the number of pages that they receive in `MEASURED_DURATION`.
fn count_pages_with_bottleneck(
    bottleneck: Bottleneck,
    client_count: usize,
    configure: impl Fn(&mut NodeConfig),
) -> usize {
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

    let read_duration = Duration::from_secs(1) / REPLIES_PER_SECOND as u32;
    let expected_items = match bottleneck {
        Bottleneck::Thread => {
            cluster.scan_duration = Some(read_duration);
            vec![item]
        }
        Bottleneck::Disk => {
            cluster.prefetch_duration = read_duration;
            cluster.disks[..DATA_NODE_COUNT].iter().for_each(|disk| disk.set_cold(true));
            cluster.advance_time(Duration::from_secs(1));
            Vec::new()
        }
    };
    let mut id = 0;
    let mut submit_query = |cluster: &mut Cluster, client_index: usize| {
        id += u32::from(bottleneck == Bottleneck::Disk);
        let range = KeyRange::from_prefix(get_hash_prefix(&table.build_key(id as _)));
        let query = ScanRequest { range, direction: Direction::Forward, max_item_count: 1, max_size_bytes: 1 << 20 };
        cluster.submit_request(DATA_NODE_COUNT + client_index % GATEWAY_COUNT, ClientRequest::Query(query, 1))
    };
    let mut tokens: Vec<u64> = (0..client_count).map(|client_index| submit_query(&mut cluster, client_index)).collect();
    let count_scans = |cluster: &mut Cluster| {
        let statistics = cluster.get_node(leader_index).get_metrics().storage;
        if bottleneck == Bottleneck::Thread { statistics.scan_count } else { statistics.prefetch_count }
    };
    let previous_scan_count = count_scans(&mut cluster);
    let count_blocking_scans = |cluster: &mut Cluster| {
        let statistics = cluster.get_node(leader_index).get_metrics().storage;
        statistics.scan_count - statistics.cached_scan_count
    };
    let previous_blocking_count = count_blocking_scans(&mut cluster);
    let measurement_start = cluster.now + WARM_UP_DURATION;
    let mut page_count = 0;
    while cluster.now < measurement_start + MEASURED_DURATION {
        cluster.advance_time(POLL_INTERVAL);
        for (client_index, token) in tokens.iter_mut().enumerate() {
            let Some(result) = cluster.take_response(*token) else { continue };
            if let Ok(response) = result {
                let is_correct = matches!(response, ClientResponse::Page(page) if page.items == expected_items);
                assert!(is_correct, "the page of client_index={client_index} differs from the stored item");
                page_count += usize::from(cluster.now > measurement_start);
            }
            *token = submit_query(&mut cluster, client_index);
        }
    }
    let scan_count = count_scans(&mut cluster) - previous_scan_count;
    let max_scan_count = (WARM_UP_DURATION + MEASURED_DURATION).as_secs() * REPLIES_PER_SECOND as u64;
    assert!(10 * scan_count >= 9 * max_scan_count, "the leader was not saturated: scan_count={scan_count}");
    // A read of the disk on the leader's thread takes no time here, so its page must not count.
    let blocking_count = count_blocking_scans(&mut cluster) - previous_blocking_count;
    if bottleneck == Bottleneck::Disk { page_count.saturating_sub(blocking_count as usize) } else { page_count }
}

#[test]
fn test_leader_whose_queue_exceeds_the_try_timeout_keeps_half_of_its_throughput() {
    let page_count = count_pages(CLIENT_COUNT, |_| {});
    assert!(page_count >= MIN_PAGE_COUNT, "page_count={page_count}");
}

#[test]
fn test_leader_whose_queue_is_below_the_try_timeout_keeps_half_of_its_throughput() {
    let page_count = count_pages(CLIENT_COUNT / 2, |_| {});
    assert!(page_count >= MIN_PAGE_COUNT, "page_count={page_count}");
}

#[test]
fn test_leader_keeps_half_of_its_throughput_if_tries_last_until_their_deadline() {
    let page_count = count_pages(CLIENT_COUNT, |config| config.router.try_timeout = REQUEST_TIMEOUT);
    assert!(page_count >= MIN_PAGE_COUNT, "page_count={page_count}");
}

/// Gives each gateway a window for all of its `SEVERE_CLIENT_COUNT / GATEWAY_COUNT` clients.
fn enlarge_windows(config: &mut NodeConfig) {
    let credit_count = (SEVERE_CLIENT_COUNT / GATEWAY_COUNT * (DATA_NODE_COUNT + GATEWAY_COUNT)) as u32;
    config.router.flow.initial_credit_count = credit_count;
    config.router.flow.min_credit_count = credit_count;
}

#[test]
fn test_leader_keeps_its_throughput_if_the_queue_for_its_thread_exceeds_the_deadline() {
    let page_count = count_pages_with_bottleneck(Bottleneck::Thread, SEVERE_CLIENT_COUNT, enlarge_windows);
    assert!(page_count >= MIN_OVERLOAD_PAGE_COUNT, "page_count={page_count}");
}

#[test]
fn test_leader_keeps_its_throughput_if_the_queue_for_its_disk_exceeds_the_deadline() {
    let page_count = count_pages_with_bottleneck(Bottleneck::Disk, SEVERE_CLIENT_COUNT, enlarge_windows);
    assert!(page_count >= MIN_OVERLOAD_PAGE_COUNT, "page_count={page_count}");
}

/// A queue for the disk delays no timer, so the windows grow until the leader refuses requests.
#[test]
fn test_leader_of_a_small_cluster_keeps_its_throughput_if_its_disk_is_saturated() {
    let page_count = count_pages_with_bottleneck(Bottleneck::Disk, SEVERE_CLIENT_COUNT, |config| {
        config.partition.turn_limit = PartitionConfig::default().turn_limit;
        config.router = RouterConfig::default();
    });
    assert!(page_count >= MIN_OVERLOAD_PAGE_COUNT, "page_count={page_count}");
}
