//! The admission of a backfill's pages and deliveries. No dispatcher runs, so the queue only grows.

use crate::deliveries::{add_feed, create_index_change};
use crate::harness::*;
use coppicedb_model::{Item, TableId, WriteKind, build_key};
use coppicedb_protocol::*;
use std::time::Duration;

const MEMORY_BYTES: u64 = 256 << 20;
const ITEM_BYTES: usize = 300_000;
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const STEP_COUNT: usize = 30;

fn put_large_item(cluster: &mut Cluster, table: &Table, id: u32) {
    let mut write = table.create_write(id, 0);
    let attributes = format!(r#"{{"id":{{"N":"{id}"}},"data":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES));
    write.action.kind = WriteKind::Put(Item::from_json(&attributes).unwrap());
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    cluster.execute_request(0, ClientRequest::Write(write, call)).unwrap();
}

/// Returns the owner of the keys of `feed_id`, and a delivery to it.
fn create_delivery(cluster: &mut Cluster, feed_id: TableId) -> (GroupId, FeedRequest) {
    let value = FeedValue { version: Timestamp(1), payload: Some(vec![0; ITEM_BYTES].into()) };
    let group_id = cluster.get_node(0).get_map().tables[&feed_id].root_group_id;
    (group_id, FeedRequest::Apply(vec![(build_key(feed_id, b"hash", b"sort"), value)]))
}

/// Returns a table with one item, and the started feed of an index with all attributes.
fn create_backfill() -> (Cluster, Table, TableId) {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, config| config.memory_bytes = MEMORY_BYTES);
    let table = Table::create_table(&mut cluster);
    put_large_item(&mut cluster, &table, 0);
    let feed_id = add_feed(&mut cluster, &table, create_index_change());
    let feed_version = cluster.get_node(0).get_map().feeds.version;
    let barriers = CatalogRequest::CompleteFeedBarriers { feed_version, start: Timestamp(1), end: Timestamp(1) };
    cluster.execute_request(0, ClientRequest::Catalog(barriers)).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    (cluster, table, feed_id)
}

/// Submits one request in each of [`STEP_COUNT`] steps, and returns how many have succeeded by the last.
fn count_successes(cluster: &mut Cluster, sender: usize, group_id: GroupId, request: &FeedRequest) -> usize {
    let submit_request = |_| {
        let request = GroupRequest::Feed(Box::new(request.clone()));
        let job = JobRequest::Call { group_id: Some(group_id), request };
        let token = cluster.submit_request(sender, ClientRequest::Job(Box::new(job)));
        cluster.advance_time(STEP_INTERVAL);
        token
    };
    let tokens: Vec<u64> = (0..STEP_COUNT).map(submit_request).collect();
    let results = tokens.into_iter().filter_map(|token| cluster.take_response(token));
    results.filter(|result| matches!(result, Ok(ClientResponse::Job(JobResponse::Call(Ok(_)))))).count()
}

#[test]
fn test_backfill_queues_only_a_small_part_of_the_memory_ahead_of_its_receivers() {
    let (mut cluster, table, feed_id) = create_backfill();
    let request = FeedRequest::Backfill { feed_id, range: table.0.id.get_range() };
    let page_count = count_successes(&mut cluster, 0, table.0.root_group_id, &request);
    assert_eq!(page_count, (MEMORY_BYTES as usize / 64).div_ceil(ITEM_BYTES) + 1);
    assert_eq!(count_successes(&mut cluster, 0, table.0.root_group_id, &request), 3, "one page passes in each second");
}

#[test]
fn test_backfill_keeps_only_its_minimum_rate_while_a_store_of_the_group_is_near_its_backlog() {
    for (is_delivery, member_offset) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (mut cluster, table, feed_id) = create_backfill();
        let (group_id, request) = if is_delivery {
            create_delivery(&mut cluster, feed_id)
        } else {
            (table.0.root_group_id, FeedRequest::Backfill { feed_id, range: table.0.id.get_range() })
        };
        let member = (cluster.find_leader(group_id) + member_offset) % 3;
        cluster.disks[member].set_near_backlog(true);
        cluster.advance_time(5 * STEP_INTERVAL);
        let success_count = count_successes(&mut cluster, 0, group_id, &request);
        assert!(
            (2..=4).contains(&success_count),
            "is_delivery={is_delivery}, member_offset={member_offset}: success_count={success_count}"
        );
    }
}

#[test]
fn test_deliveries_do_not_yield_once_clients_have_filled_the_queue_of_a_backfill() {
    let (mut cluster, table, feed_id) = create_backfill();
    (1..=30).for_each(|id| put_large_item(&mut cluster, &table, id));
    let sender = cluster.find_leader(table.0.root_group_id);
    cluster.execute_request(sender, ClientRequest::Job(Box::new(JobRequest::ListFeedQueues))).unwrap();
    let (group_id, request) = create_delivery(&mut cluster, feed_id);
    let receiver = cluster.find_leader(group_id);
    cluster.disks[receiver].set_near_backlog(true);
    cluster.advance_time(5 * STEP_INTERVAL);
    assert_eq!(count_successes(&mut cluster, sender, group_id, &request), STEP_COUNT);
}
