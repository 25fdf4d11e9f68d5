//! Bulk requests beside clients' other requests.

use crate::harness::*;
use coppicedb_budget::JobKind;
use coppicedb_model::{
    Direction, IndexProjection, IndexSchema, Item, KeyAttribute, KeyRange, KeyType, WriteKind, get_hash_prefix,
};
use coppicedb_protocol::*;
use std::time::Duration;

const ITEM_COUNT: u32 = 20;
const CLIENT_COUNT: usize = 8;

fn create_large_write(cluster: &mut Cluster, table: &Table, id: u32, is_in_batch: bool) -> ClientRequest {
    let mut write = table.create_write(id, 0);
    let attributes = format!(r#"{{"id":{{"N":"{id}"}},"data":{{"S":"{}"}}}}"#, "x".repeat(50_000));
    write.action.kind = WriteKind::Put(Item::from_json(&attributes).unwrap());
    ClientRequest::Write(write, CallIdentity { is_in_batch, ..CallIdentity::new(cluster.allocate_id().into(), 1) })
}

fn create_page_request(range: KeyRange) -> ScanRequest {
    ScanRequest { range, direction: Direction::Forward, max_item_count: u32::MAX, max_size_bytes: 200_000 }
}

/// Returns a cluster with a table of one leaf, its leader, and the two other nodes.
fn create_cluster() -> (Cluster, Table, [usize; 3]) {
    let mut cluster = Cluster::bootstrap_cluster(3, 842, |_, config| {
        config.settings.split_limits = SplitLimits { size_bytes: 1 << 40, write_rate: u32::MAX, read_rate: u32::MAX };
    });
    let table = Table::create_table(&mut cluster);
    for id in 0..ITEM_COUNT {
        let request = create_large_write(&mut cluster, &table, id, false);
        cluster.execute_request(0, request).unwrap();
    }
    cluster.advance_time(Duration::from_secs(3));
    let leader = cluster.find_leader(table.0.root_group_id);
    (cluster, table, [0, 1, 2].map(|offset| (leader + offset) % 3))
}

/// Returns how many requests [`CLIENT_COUNT`] clients of `gateway` finish in 200 ms. `reader` gets one read in every
/// 2 ms, from 50 ms earlier on, and each must be answered in that time.
fn count_requests(
    cluster: &mut Cluster,
    table: &Table,
    gateway: usize,
    reader: Option<usize>,
    create_request: impl Fn(&mut Cluster) -> ClientRequest,
) -> usize {
    let mut tokens = Vec::new();
    let mut finished_count = 0;
    for elapsed_ms in (0..250).step_by(2) {
        while elapsed_ms >= 50 && tokens.len() < CLIENT_COUNT {
            let request = create_request(cluster);
            tokens.push(cluster.submit_request(gateway, request));
        }
        let read = ClientRequest::Read([table.build_key(ITEM_COUNT)].into(), 1);
        let read_token = reader.map(|reader| cluster.submit_request(reader, read));
        cluster.advance_time(Duration::from_millis(2));
        assert!(read_token.is_none_or(|token| cluster.take_response(token).is_some_and(|result| result.is_ok())));
        tokens.retain(|&token| cluster.take_response(token).map(Result::unwrap).is_none());
        finished_count += if elapsed_ms >= 50 { CLIENT_COUNT - tokens.len() } else { 0 };
    }
    tokens.into_iter().for_each(|token| drop(cluster.wait_for_response(token).unwrap()));
    cluster.advance_time(Duration::from_secs(2));
    finished_count
}

#[test]
fn test_scans_and_batches_are_paced_beside_the_foreground_of_their_gateway_or_their_leader() {
    let (mut cluster, table, [leader, gateway, _]) = create_cluster();
    let create_scan = |_: &mut Cluster| ClientRequest::Scan(create_page_request(table.0.id.get_range()), 1);
    let create_batch_write = |cluster: &mut Cluster| create_large_write(cluster, &table, 0, true);
    for create_request in [&create_scan as &dyn Fn(&mut Cluster) -> _, &create_batch_write] {
        let [free_count, paced_counts @ ..] = [None, Some(leader), Some(gateway)]
            .map(|reader| count_requests(&mut cluster, &table, gateway, reader, create_request));
        let is_paced = |count: &usize| (free_count / 10..free_count / 2).contains(count);
        assert!(paced_counts.iter().all(is_paced), "free_count={free_count}, paced_counts={paced_counts:?}");
    }
    for index in [leader, gateway] {
        let pauses = cluster.get_node(index).get_metrics().budget.pauses;
        assert!([JobKind::Scan, JobKind::Load].iter().all(|&kind| !pauses[kind as usize].is_zero()), "index={index}");
    }
}

#[test]
fn test_queries_and_single_writes_are_never_charged() {
    let (mut cluster, table, [leader, gateway, _]) = create_cluster();
    let range = KeyRange::from_prefix(get_hash_prefix(&table.build_key(0)));
    let create_query = |_: &mut Cluster| ClientRequest::Query(create_page_request(range.clone()), 1);
    count_requests(&mut cluster, &table, gateway, Some(leader), create_query);
    count_requests(&mut cluster, &table, gateway, Some(leader), |cluster| {
        create_large_write(cluster, &table, 0, false)
    });
    for (index, node) in cluster.iterate_nodes() {
        let costs = node.get_metrics().budget.costs;
        assert!([JobKind::Scan, JobKind::Load].iter().all(|&kind| costs[kind as usize].is_zero()), "index={index}");
    }
}

#[test]
fn test_pages_of_a_scan_keep_their_size_beside_the_foreground() {
    let (mut cluster, table, [_, gateway, _]) = create_cluster();
    let whole_range = table.0.id.get_range();
    let first_key = (0..ITEM_COUNT).map(|id| table.build_key(id)).min().unwrap();
    let later_range = KeyRange { start: first_key, ..whole_range.clone() };
    for (read_count, range) in [(0, &later_range), (20, &whole_range), (20, &later_range)] {
        for _ in 0..read_count {
            table.read_items(&mut cluster, gateway, 0..1);
            cluster.advance_time(Duration::from_millis(5));
        }
        let scan = ScanRequest { max_size_bytes: 1 << 20, ..create_page_request(range.clone()) };
        let result = cluster.execute_request(gateway, ClientRequest::Scan(scan, 1));
        let Ok(ClientResponse::Page(page)) = result else { panic!("result={result:?}") };
        assert_eq!((page.items.len(), page.is_limit_reached), (20, false));
    }
}

#[test]
fn test_leader_answers_a_scan_in_short_replies_beside_the_foreground() {
    let (mut cluster, table, [leader, gateway, _]) = create_cluster();
    for (read_count, expected_range) in [(0, 900_000..1_100_000), (20, 100_000..200_000)] {
        for _ in 0..read_count {
            table.read_items(&mut cluster, leader, ITEM_COUNT..ITEM_COUNT + 1);
            cluster.advance_time(Duration::from_millis(5));
        }
        cluster.max_turn_bytes = 0;
        let scan = ScanRequest { max_size_bytes: 1 << 20, ..create_page_request(table.0.id.get_range()) };
        cluster.execute_request(gateway, ClientRequest::Scan(scan, 1)).unwrap();
        assert!(expected_range.contains(&cluster.max_turn_bytes), "max_turn_bytes={}", cluster.max_turn_bytes);
    }
}

#[test]
fn test_backlog_of_a_follower_sheds_only_batch_writes_and_only_for_five_seconds() {
    let (mut cluster, table, [leader, follower, _]) = create_cluster();
    // Returns whether a batch write and a single write succeed after `duration_ms` of foreground reads.
    let try_writes = |cluster: &mut Cluster, duration_ms: u32| {
        for _ in 0..duration_ms / 20 {
            table.read_items(cluster, leader, ITEM_COUNT..ITEM_COUNT + 1);
            cluster.advance_time(Duration::from_millis(20));
        }
        [true, false].map(|is_in_batch| {
            let request = create_large_write(cluster, &table, 0, is_in_batch);
            cluster.execute_request(leader, request).is_ok()
        })
    };
    for (is_backlogged, duration_ms, expected_results) in [
        (true, 1_000, [false, true]),
        (false, 1_000, [true, true]),
        (true, 1_000, [false, true]),
        (true, 5_000, [true, true]),
    ] {
        cluster.disks[follower].set_backlogged(is_backlogged);
        let results = try_writes(&mut cluster, duration_ms);
        assert_eq!(results, expected_results, "is_backlogged={is_backlogged}, duration_ms={duration_ms}");
    }
}

#[test]
fn test_batch_writes_keep_a_minimum_rate_while_their_leader_stays_near_its_backlog() {
    let (mut cluster, table, [leader, ..]) = create_cluster();
    cluster.disks[leader].set_near_backlog(true);
    let (mut tokens, mut written_count) = (Vec::new(), 0);
    // Each of 4 s offers 50 items of 50 KB, beside 50 reads. The first second is not counted.
    for step in 0..200 {
        table.read_items(&mut cluster, leader, ITEM_COUNT..ITEM_COUNT + 1);
        let request = create_large_write(&mut cluster, &table, 0, true);
        let token = cluster.submit_request(leader, request);
        tokens.extend((step >= 50).then_some(token));
        cluster.advance_time(Duration::from_millis(20));
        tokens.retain(|&token| {
            cluster.take_response(token).inspect(|result| written_count += u32::from(result.is_ok())).is_none()
        });
    }
    assert!((10..=20).contains(&written_count), "written_count={written_count}");
}

#[test]
fn test_small_batch_writes_succeed_while_a_follower_catches_up() {
    let mut cluster = Cluster::bootstrap_cluster(3, 842, |_, config| {
        (config.replica.lag_step_bytes, config.replica.max_batch_bytes) = (50_000, 50_000);
    });
    let table = Table::create_table(&mut cluster);
    let group_id = table.0.root_group_id;
    let leader = cluster.find_leader(group_id);
    for id in 0..2 * ITEM_COUNT {
        if id == ITEM_COUNT {
            cluster.crash_node((leader + 1) % 3);
        }
        let request = create_large_write(&mut cluster, &table, id, false);
        cluster.execute_request(leader, request).unwrap();
        cluster.advance_time(Duration::from_millis(200));
    }
    cluster.link_bytes_per_second = 200_000.0;
    cluster.start_node((leader + 1) % 3);
    let mut paused_count = 0;
    for _ in 0..20 {
        cluster.advance_time(Duration::from_millis(200));
        paused_count += usize::from(cluster.get_node(leader).get_replica_host().should_pause_bulk_writes(group_id));
        let call = CallIdentity { is_in_batch: true, ..CallIdentity::new(cluster.allocate_id().into(), 1) };
        let token = cluster.submit_request(leader, ClientRequest::Write(table.create_write(0, 0), call));
        cluster.advance_time(Duration::from_millis(100));
        let result = cluster.take_response(token);
        assert!(matches!(result, Some(Ok(_))), "result={result:?}");
    }
    assert!(paused_count > 0);
}

/// One node coordinates every backfill, so its budget would limit the rate of a cluster of any size.
#[test]
fn test_backfill_is_charged_only_to_the_node_that_reads_the_items() {
    let (mut cluster, table) = crate::known_issues::create_single_leaf_cluster(20);
    let hash_attributes = vec![KeyAttribute { name: "id".into(), key_type: KeyType::Number }];
    let index = IndexRecord {
        name: "by_id".into(),
        schema: IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::KeysOnly },
        is_local: false,
        provisioned_throughput: None,
        feed_id: IndexRecord::NO_FEED,
        is_backfilling: true,
    };
    let (changes, call) = (vec![TableChange::CreateIndex(index)], CallIdentity::new(cluster.allocate_id().into(), 1));
    let update = CatalogRequest::Update { name: TABLE_NAME.into(), changes, call };
    cluster.execute_request(0, ClientRequest::Catalog(update)).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    // This harness runs no coordinator of feeds, so the test starts the feed and requests a page.
    let feed_id = cluster.get_node(0).get_map().feeds.iterate_table_feeds(table.0.id).next().unwrap().id;
    let feed_version = cluster.get_node(0).get_map().feeds.version;
    let barriers = CatalogRequest::CompleteFeedBarriers { feed_version, start: Timestamp(1), end: Timestamp(1) };
    cluster.execute_request(0, ClientRequest::Catalog(barriers)).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    let leader = cluster.find_leader(table.0.root_group_id);
    let coordinator = (leader + 1) % 3;
    let request = GroupRequest::Feed(Box::new(FeedRequest::Backfill { feed_id, range: table.0.id.get_range() }));
    let job = ClientRequest::Job(Box::new(JobRequest::Call { group_id: None, request }));
    let result = cluster.execute_request(coordinator, job);
    assert!(matches!(result, Ok(ClientResponse::Job(JobResponse::Call(Ok(_))))), "result={result:?}");
    let [leader_cost, coordinator_cost] = [leader, coordinator]
        .map(|index| cluster.get_node(index).get_metrics().budget.costs[JobKind::Backfill as usize]);
    assert!(!leader_cost.is_zero());
    assert!(2 * coordinator_cost < leader_cost, "coordinator_cost={coordinator_cost:?} of leader_cost={leader_cost:?}");
}

#[test]
fn test_gateway_holds_a_bounded_size_of_paced_pages() {
    const PAGE_BYTES: usize = 400_000;
    let mut cluster = Cluster::bootstrap_cluster(1, 843, |_, config| config.memory_bytes = 80 << 20);
    let table = Table::create_table(&mut cluster);
    for id in 0..8 {
        let request = create_large_write(&mut cluster, &table, id, false);
        cluster.execute_request(0, request).unwrap();
    }
    let request = ScanRequest { max_size_bytes: u32::MAX, ..create_page_request(table.0.id.get_range()) };
    let (mut tokens, mut page_count, mut refusal_count) = (Vec::new(), 0, 0);
    // The reads are the foreground, and the Scans arrive faster than their share permits.
    for step_index in 0..600 {
        table.read_items(&mut cluster, 0, ITEM_COUNT..ITEM_COUNT + 1);
        if (100..500).contains(&step_index) {
            tokens.push(cluster.submit_request(0, ClientRequest::Scan(request.clone(), 1)));
        }
        cluster.advance_time(Duration::from_micros(100));
    }
    tokens.retain(|&token| cluster.take_response(token).is_none());
    for token in tokens {
        match cluster.wait_for_response(token) {
            Ok(_) => page_count += 1,
            Err(ClientError::Refused(_)) => refusal_count += 1,
            Err(error) => panic!("error={error:?}"),
        }
    }
    assert!(page_count * PAGE_BYTES <= 33 << 20 && refusal_count > 0, "page_count={page_count}");
    assert!(cluster.execute_request(0, ClientRequest::Scan(request, 1)).is_ok());
}
