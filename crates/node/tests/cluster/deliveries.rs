//! Many nodes deliver to one group at once, as to a feed that is not spread. The links have a limited bandwidth.

use crate::harness::*;
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType, TableId, build_key};
use coppicedb_protocol::*;
use std::time::Duration;

const NODE_COUNT: usize = 24;
const LINK_BYTES_PER_SECOND: f64 = 12.5e6;
const VALUE_BYTES: usize = 128 << 10;
const HASH_KEY: &[u8] = b"hash";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const FLOOD_DURATION: Duration = Duration::from_secs(6);

/// A feed, the group that owns its `HASH_KEY`, and a small table in that group.
struct Fixture {
    cluster: Cluster,
    feed_id: TableId,
    group_id: GroupId,
    other_table: Table,
}

/// What the receiver's group has done during a flood.
#[derive(Debug, Default)]
struct FloodResult {
    applied_bytes: usize,
    max_held_bytes: u64,
    max_write_duration: Duration,
    /// Of a small delivery to another feed.
    max_delivery_duration: Duration,
}

pub fn create_index_change() -> TableChange {
    let hash_attributes = vec![KeyAttribute { name: "id".into(), key_type: KeyType::Number }];
    let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
    TableChange::CreateIndex(IndexRecord::new("by_id".into(), schema, false))
}

/// Applies `change`, which adds the first feed to `table`, and returns that feed's id.
pub fn add_feed(cluster: &mut Cluster, table: &Table, change: TableChange) -> TableId {
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    let update = CatalogRequest::Update { name: table.0.name.clone(), changes: vec![change], call };
    cluster.execute_request(0, ClientRequest::Catalog(update)).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    cluster.get_node(0).get_map().feeds.iterate_table_feeds(table.0.id).next().unwrap().id
}

impl Fixture {
    fn new(change: TableChange, format_version: u32) -> Self {
        let mut cluster = Cluster::start_waiting_nodes(0, 1, |_, _| {});
        for index in 0..NODE_COUNT {
            let mut config = coppicedb_node::NodeConfig::new(create_address(index));
            config.join_addresses = (0..3).map(create_address).collect();
            config.memory_bytes = 256 << 20;
            config.settings.split_limits =
                SplitLimits { size_bytes: 1 << 40, write_rate: u32::MAX, read_rate: u32::MAX };
            cluster.latest_versions.insert(index, format_version);
            cluster.add_node_with_config(config);
        }
        cluster.run_init();
        let table = Table::create_table(&mut cluster);
        let feed_id = add_feed(&mut cluster, &table, change);
        cluster.poll_until(|cluster| !cluster.get_node(0).get_map().tables[&feed_id].is_spreading());
        cluster.advance_time(Duration::from_secs(2));
        let request = JobRequest::FindOwners(vec![build_key(feed_id, HASH_KEY, b"sort")]);
        let group_id = match cluster.execute_request(0, ClientRequest::Job(Box::new(request))) {
            Ok(ClientResponse::Job(JobResponse::Owners(owners))) => owners[0].unwrap(),
            result => panic!("result={result:?}"),
        };
        let other_table = (0..)
            .map(|index| Table::create_dated_table(&mut cluster, &format!("table{index}"), Duration::ZERO))
            .find(|table| table.0.root_group_id == group_id)
            .unwrap();
        cluster.advance_time(Duration::from_secs(2));
        cluster.link_bytes_per_second = LINK_BYTES_PER_SECOND;
        Self { cluster, feed_id, group_id, other_table }
    }

    fn submit_delivery(&mut self, sender: usize, feed_id: TableId, size_bytes: usize) -> u64 {
        let key = build_key(feed_id, HASH_KEY, &self.cluster.allocate_id().to_le_bytes());
        let value = FeedValue { version: Timestamp(1), payload: Some(vec![0; size_bytes].into()) };
        let request = GroupRequest::Feed(Box::new(FeedRequest::Apply(vec![(key, value)])));
        let job = JobRequest::Call { group_id: Some(self.group_id), request };
        self.cluster.submit_request(sender, ClientRequest::Job(Box::new(job)))
    }

    /// Keeps `call_count` deliveries of each node in flight. One client writes the other table meanwhile, and one of the
    /// senders also delivers small values with that table's keys.
    fn run_flood(&mut self, call_count: usize) -> FloodResult {
        let leader = self.cluster.find_leader(self.group_id);
        let gateway = (leader + 1) % NODE_COUNT;
        let mut tokens: Vec<u64> = (0..NODE_COUNT * call_count)
            .map(|index| self.submit_delivery(index % NODE_COUNT, self.feed_id, VALUE_BYTES))
            .collect();
        let (mut write, mut small_delivery) = (None, None);
        let mut result = FloodResult::default();
        let end = self.cluster.now + FLOOD_DURATION;
        while self.cluster.now < end {
            let now = self.cluster.now;
            let (write_token, write_time) =
                *write.get_or_insert_with(|| (self.other_table.submit_put(&mut self.cluster, gateway, 0, 0), now));
            let (delivery_token, delivery_time) =
                *small_delivery.get_or_insert_with(|| (self.submit_delivery(gateway, self.other_table.0.id, 100), now));
            self.cluster.advance_time(POLL_INTERVAL);
            result.max_write_duration = result.max_write_duration.max(self.cluster.now - write_time);
            result.max_delivery_duration = result.max_delivery_duration.max(self.cluster.now - delivery_time);
            if let Some(response) = self.cluster.take_response(write_token) {
                assert!(matches!(response, Ok(ClientResponse::Write(Ok(_)))), "response={response:?}");
                write = None;
            }
            small_delivery = small_delivery.filter(|_| self.cluster.take_response(delivery_token).is_none());
            for (index, token) in tokens.iter_mut().enumerate() {
                if let Some(response) = self.cluster.take_response(*token) {
                    let is_applied = matches!(response, Ok(ClientResponse::Job(JobResponse::Call(Ok(_)))));
                    result.applied_bytes += usize::from(is_applied) * VALUE_BYTES;
                    *token = self.submit_delivery(index % NODE_COUNT, self.feed_id, VALUE_BYTES);
                }
            }
            let held_bytes = self.cluster.iterate_nodes().map(|(_, node)| node.get_metrics().delivery_bytes).max();
            result.max_held_bytes = result.max_held_bytes.max(held_bytes.unwrap());
        }
        result
    }
}

#[track_caller]
fn assert_link_is_used_and_not_flooded(result: &FloodResult) {
    let link_bytes = LINK_BYTES_PER_SECOND * FLOOD_DURATION.as_secs_f64();
    assert!(result.max_write_duration < Duration::from_millis(750), "result={result:?}");
    assert!(result.max_delivery_duration < Duration::from_secs(1), "result={result:?}");
    assert!(result.applied_bytes as f64 > 0.5 * link_bytes, "result={result:?}");
    assert!(result.max_held_bytes <= 8 << 20, "result={result:?}");
}

#[test]
fn test_backfill_of_all_nodes_does_not_flood_one_group() {
    assert_link_is_used_and_not_flooded(&Fixture::new(create_index_change(), 10).run_flood(16));
}

#[test]
fn test_bulk_load_of_all_nodes_does_not_flood_the_group_of_a_new_stream() {
    let change = TableChange::ChangeStream(StreamChange::Enable(StreamViewType::NewAndOldImages));
    assert_link_is_used_and_not_flooded(&Fixture::new(change, 10).run_flood(16));
}

/// A leader of release 0.2.0 cannot decode a reservation, so each sender keeps one such delivery in flight.
#[test]
fn test_deliveries_are_limited_before_the_upgrade_is_finalized() {
    let result = Fixture::new(create_index_change(), 9).run_flood(16);
    assert!(result.max_write_duration < Duration::from_millis(750), "result={result:?}");
    assert!(result.applied_bytes > 0 && result.max_held_bytes <= 8 << 20, "result={result:?}");
}

#[test]
fn test_grants_of_stopped_senders_are_released() {
    let mut fixture = Fixture::new(create_index_change(), 10);
    let leader = fixture.cluster.find_leader(fixture.group_id);
    let members = crate::known_issues::list_member_indexes(&mut fixture.cluster, fixture.group_id);
    let sender = (0..NODE_COUNT).find(|index| !members.contains(index)).unwrap();
    fixture.cluster.blocked_links.insert((leader, sender));
    fixture.submit_delivery(sender, fixture.feed_id, 2 << 20);
    fixture.cluster.advance_time(POLL_INTERVAL);
    assert!(fixture.cluster.get_node(leader).get_metrics().delivery_bytes >= 2 << 20);
    fixture.cluster.crash_node(sender);

    let token = fixture.submit_delivery(leader, fixture.feed_id, VALUE_BYTES);
    let response = fixture.cluster.wait_for_response(token);
    assert!(matches!(response, Ok(ClientResponse::Job(JobResponse::Call(Ok(_))))), "response={response:?}");
    assert_eq!(fixture.cluster.get_node(leader).get_metrics().delivery_bytes, 0);
}
