//! The queues, marks, floors and waits of feeds.

use crate::harness::{Cluster, OTHER, ROOT, TABLE, create_key, create_ledger_key, create_put};
use coppicedb_model::*;
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const FEED: TableId = TableId(2);
const FEED_VERSION: u64 = 2;

fn add_feed(cluster: &mut Cluster, schema: FeedSchema, end: Option<FeedBarrier>) {
    let map = &mut cluster.map;
    let table = TableRecord { id: FEED, name: format_feed_table_name(FEED), ..(*map.tables[&TABLE]).clone() };
    map.tables.insert(FEED, Arc::new(table));
    let definition = FeedDefinition { table_id: TABLE, name: "by_gold".into(), schema, parent_id: None };
    let start = FeedBarrier { feed_version: FEED_VERSION, sequence: Some(Timestamp(1)) };
    map.feeds.set_feed(
        FEED,
        Some(Arc::new(FeedRecord {
            id: FEED,
            definition,
            start,
            end,
            unfilled_ranges: Vec::new(),
            retention_seconds: 1,
            source_group_id: ROOT,
        })),
    );
    (map.version, map.feeds.version, map.next_table_id) = (FEED_VERSION, FEED_VERSION, TableId(FEED.0 + 1));
}

pub fn add_index(mut cluster: Cluster) -> Cluster {
    let hash_attributes = vec![KeyAttribute { name: "gold".into(), key_type: KeyType::Number }];
    let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::All };
    add_feed(&mut cluster, FeedSchema::Index(schema), None);
    cluster
}

pub fn add_stream(end: Option<FeedBarrier>) -> Cluster {
    create_streamed_cluster(end, false)
}

pub fn create_streamed_cluster(end: Option<FeedBarrier>, is_sharded_by_hash_key: bool) -> Cluster {
    let mut cluster = Cluster::new();
    let schema = StreamSchema {
        table_name: "items".into(),
        key_schema: KeySchema {
            sort_key: Some(KeyAttribute { name: "position".into(), key_type: KeyType::Binary }),
            ..cluster.map.tables[&TABLE].key_schema.clone()
        },
        created_unix_ms: 1,
        generation_unix_ms: 1,
        parent_unix_ms: None,
        view_type: StreamViewType::NewAndOldImages,
        shard_count: 1,
        is_sharded_by_hash_key,
    };
    add_feed(&mut cluster, FeedSchema::Stream(schema), end);
    cluster
}

fn submit_feed_request(cluster: &mut Cluster, group_id: GroupId, request: FeedRequest) -> RequestId {
    cluster.submit_request(group_id, GroupRequest::Feed(Box::new(request)))
}

fn take_response(cluster: &mut Cluster, request_id: RequestId) -> Option<FeedResponse> {
    cluster.take_reply(request_id).map(|reply| match reply {
        Ok(GroupResponse::Feed(response)) => *response,
        reply => panic!("reply={reply:?}"),
    })
}

fn call_group(cluster: &mut Cluster, group_id: GroupId, request: FeedRequest) -> FeedResponse {
    let request_id = submit_feed_request(cluster, group_id, request);
    take_response(cluster, request_id).expect("the request waits")
}

fn mark_group(
    cluster: &mut Cluster,
    group_id: GroupId,
    previous_sequence: Timestamp,
    delivered: Timestamp,
) -> FeedMark {
    let watermarks = BTreeMap::from([(FEED, Watermarks { delivered, ..Watermarks::default() })]);
    match call_group(cluster, group_id, FeedRequest::Mark { rank: 0, previous_sequence, watermarks }) {
        FeedResponse::Mark(mark) => mark,
        response => panic!("response={response:?}"),
    }
}

pub fn read_queue(cluster: &mut Cluster) -> Vec<(Timestamp, FeedWrites)> {
    let request = FeedRequest::ReadQueue { feed_id: FEED, after: Timestamp(0), through: Timestamp(u64::MAX) };
    match call_group(cluster, ROOT, request) {
        FeedResponse::Batch(batch) => batch.records,
        response => panic!("response={response:?}"),
    }
}

pub fn acknowledge_queue(cluster: &mut Cluster) {
    let sequences = read_queue(cluster).into_iter().map(|(sequence, _)| sequence).collect();
    call_group(cluster, ROOT, FeedRequest::AcknowledgeQueue { feed_id: FEED, sequences });
}

fn apply_value(cluster: &mut Cluster, key: &Key, version: u64, payload: Option<&'static [u8]>) {
    let value = FeedValue { version: Timestamp(version), payload: payload.map(Into::into) };
    call_group(cluster, cluster.find_owner(key), FeedRequest::Apply(vec![(key.clone(), value)]));
}

fn migrate_key(cluster: &mut Cluster, key: &Key) {
    cluster.start_migration(key);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.find_owner(key), OTHER);
}

fn submit_delivery_wait(cluster: &mut Cluster, key: &Key) -> RequestId {
    let request = FeedRequest::AwaitDelivery { feed_id: FEED, range: KeyRange::from_key(key) };
    submit_feed_request(cluster, cluster.find_owner(key), request)
}

#[test]
fn test_committed_put_queues_the_removal_of_its_old_entry() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    cluster.write_item(create_put(&key, 1));
    cluster.write_item(create_put(&key, 1));
    let attempt = cluster.prepare_write(create_put(&key, 2));
    cluster.commit_key(attempt, &key);
    cluster.fail_over(ROOT);
    let [(_, first), (_, second)] = &read_queue(cluster)[..] else { panic!("each change must have one record") };
    assert_eq!((second.len(), &second[0]), (2, &(first[0].0.clone(), None)));
}

#[test]
fn test_read_of_a_queue_returns_the_requested_chunks_up_to_their_limit() {
    let config = PartitionConfig { chunk_size_bytes: 1_000, ..PartitionConfig::default() };
    let cluster = &mut add_index(Cluster::with_config(config));
    (0..500).for_each(|index| cluster.write_item(create_put(&create_key("player", index), 1)));
    let [none, one, two, most, excessive] = [0, 1, 2, MAX_QUEUE_CHUNK_COUNT, usize::MAX].map(|chunk_count| {
        let (after, through) = (Timestamp(0), Timestamp(u64::MAX));
        match call_group(cluster, ROOT, FeedRequest::ReadQueueChunks { feed_id: FEED, after, through, chunk_count }) {
            FeedResponse::Batch(batch) => batch.records.len(),
            response => panic!("response={response:?}"),
        }
    });
    assert_eq!((none, one, excessive), (one, read_queue(cluster).len(), most));
    assert!(one < two && two < most && most <= MAX_QUEUE_CHUNK_COUNT * one, "one={one} two={two} most={most}");
}

#[test]
fn test_feed_reply_waits_for_every_earlier_write() {
    let cluster = &mut add_index(Cluster::new());
    cluster.write_item(create_put(&create_key("player", 0), 1));
    let write_barrier = cluster.last_reply_barrier;
    read_queue(cluster);
    assert!(cluster.last_reply_barrier.index >= write_barrier.index && write_barrier.index > 0);
}

#[test]
fn test_late_value_does_not_recreate_a_purged_entry() {
    let (cluster, key) = (&mut add_index(Cluster::new()), build_key(FEED, b"entry", &[]));
    apply_value(cluster, &key, 20, None);
    apply_value(cluster, &key, 10, Some(b"late"));
    assert_eq!(cluster.read_item(&key).map(|item| FeedValue::from_item(&item).payload), Some(None));
    mark_group(cluster, ROOT, Timestamp(0), Timestamp(20));
    cluster.advance_time(3 * PartitionConfig::default().tombstone_delay);
    migrate_key(cluster, &key);
    cluster.fail_over(OTHER);
    apply_value(cluster, &key, 10, Some(b"late"));
    assert_eq!(cluster.read_item(&key), None);
}

#[test]
fn test_late_delivery_does_not_recreate_a_trimmed_record() {
    let cluster = &mut add_stream(None);
    let [trimmed_key, kept_key] = [10, 20].map(|sequence| {
        let key = StreamSeries::Shard(0).build_key(FEED, StreamPosition::new(Timestamp(sequence), ROOT));
        apply_value(cluster, &key, sequence, Some(b"record"));
        key
    });
    call_group(cluster, ROOT, FeedRequest::Trim { range: KeyRange::from_key(&trimmed_key) });
    cluster.fail_over(ROOT);
    apply_value(cluster, &trimmed_key, 10, Some(b"record"));
    assert_eq!([trimmed_key, kept_key].map(|key| cluster.read_item(&key).is_some()), [false, true]);
}

#[test]
fn test_stream_is_trimmed_on_a_full_disk() {
    let cluster = &mut add_stream(None);
    let position = StreamPosition::new(Timestamp(10), ROOT);
    let [header_key, key] =
        [StreamPosition(0), position].map(|position| StreamSeries::Shard(0).build_key(FEED, position));
    apply_value(cluster, &key, 10, Some(b"record"));
    cluster.fill_disk(ROOT);
    cluster.fail_over(ROOT);
    let value = StreamEntry::Header(position).to_value();
    call_group(cluster, ROOT, FeedRequest::Store { key: header_key.clone(), value });
    call_group(cluster, ROOT, FeedRequest::Trim { range: KeyRange::from_key(&key) });
    assert_eq!([header_key, key].map(|key| cluster.read_item(&key).is_some()), [true, false]);
}

/// No later record can expire before this one is delivered.
#[test]
fn test_oldest_queued_record_of_a_stream_is_delivered_to_a_full_disk() {
    let cluster = &mut add_stream(None);
    cluster.run_for(Duration::from_secs(2));
    let key = StreamSeries::Shard(0).build_key(FEED, StreamPosition::new(Timestamp(10), ROOT));
    mark_group(cluster, ROOT, Timestamp(0), Timestamp(9));
    cluster.fill_disk(ROOT);
    let value = FeedValue { version: Timestamp(10), payload: Some(b"record"[..].into()) };
    submit_feed_request(cluster, ROOT, FeedRequest::Apply(vec![(key.clone(), value)]));
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.read_item(&key).is_some());
}

#[test]
fn test_group_with_a_full_disk_asks_for_the_watermarks_of_streams() {
    let cluster = &mut add_stream(None);
    for (is_disk_full, expected_ids) in [(false, Vec::new()), (true, vec![FEED])] {
        cluster.get_store(OTHER).is_disk_full = is_disk_full;
        let (previous_sequence, watermarks) = Default::default();
        let request = FeedRequest::MarkFeeds { rank: 0, previous_sequence, watermarks, needs_ownership: false };
        call_group(cluster, OTHER, request.clone());
        cluster.run_for(Duration::from_secs(2));
        let FeedResponse::DetailedMark(_, details) = call_group(cluster, OTHER, request) else { panic!("no details") };
        assert_eq!(details.awaited_feed_ids, expected_ids);
    }
}

/// Delivers one record to `ROOT`, and returns whether its full disk has taken it.
fn try_full_disk_delivery(cluster: &mut Cluster, version: Timestamp) -> bool {
    let key = StreamSeries::Shard(0).build_key(FEED, StreamPosition::new(version, ROOT));
    let value = FeedValue { version, payload: Some(b"record"[..].into()) };
    let request_id = submit_feed_request(cluster, ROOT, FeedRequest::Apply(vec![(key.clone(), value)]));
    let result = cluster.take_reply(request_id).expect("the request waits");
    assert!(matches!(result, Ok(_) | Err(GroupError::DiskFull)), "result={result:?}");
    assert_eq!(cluster.read_item(&key).is_some(), result.is_ok());
    result.is_ok()
}

#[test]
fn test_full_disk_takes_only_the_overdue_records_that_hold_back_the_watermark() {
    let from_ms = |time_ms: u64| Timestamp(time_ms * 1_000_000);
    let cluster = &mut add_stream(None);
    cluster.run_for(Duration::from_secs(60));
    cluster.fill_disk(ROOT);
    mark_group(cluster, ROOT, Timestamp(0), from_ms(10_000));
    assert!(!try_full_disk_delivery(cluster, from_ms(12_000)), "an earlier record is still queued");
    mark_group(cluster, ROOT, Timestamp(0), from_ms(11_900));
    cluster.get_store(ROOT).is_disk_exhausted = true;
    assert!(!try_full_disk_delivery(cluster, from_ms(12_000)), "the remaining space is for deletions");
    cluster.get_store(ROOT).is_disk_exhausted = false;
    assert!(try_full_disk_delivery(cluster, from_ms(12_000)));

    let recent = mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).sequence;
    mark_group(cluster, ROOT, Timestamp(0), Timestamp(recent.0 - 1));
    assert!(!try_full_disk_delivery(cluster, recent), "no record above the watermark is due to expire");
    cluster.run_for(Duration::from_secs(2));
    assert!(try_full_disk_delivery(cluster, recent));
}

/// No later record of the stream can expire until this one is delivered.
#[test]
#[should_panic(expected = "known issue 631")]
fn test_exhausted_disk_takes_the_overdue_record_that_holds_back_the_watermark() {
    let cluster = &mut add_stream(None);
    cluster.run_for(Duration::from_secs(60));
    cluster.fill_disk(ROOT);
    cluster.get_store(ROOT).is_disk_exhausted = true;
    mark_group(cluster, ROOT, Timestamp(0), Timestamp(11_900_000_000));
    let is_delivered = (0..60).any(|_| {
        cluster.run_for(Duration::from_secs(1));
        try_full_disk_delivery(cluster, Timestamp(12_000_000_000))
    });
    assert!(is_delivered, "known issue 631: the record is still refused after 60 s");
}

#[test]
fn test_marks_on_a_full_disk_advance_rarely_and_stay_below_later_changes() {
    let cluster = &mut add_stream(None);
    let issue_mark = |cluster: &mut Cluster, pause_seconds| {
        cluster.run_for(Duration::from_secs(pause_seconds));
        mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).sequence
    };
    cluster.write_item(create_put(&create_key("player", 0), 1));
    cluster.fill_disk(ROOT);
    let sequences = [1, 1, 1, 30, 1].map(|pause_seconds| issue_mark(cluster, pause_seconds));
    assert!(
        sequences.is_sorted() && sequences[1] == sequences[2] && sequences[2] < sequences[3],
        "sequences={sequences:?}"
    );
    cluster.get_store(ROOT).is_disk_full = false;
    cluster.reset_clock();
    cluster.fail_over(ROOT);
    cluster.write_item(create_put(&create_key("player", 0), 2));
    let [(earlier, _), (later, _)] = read_queue(cluster)[..] else { panic!("each change must have one record") };
    assert!(
        earlier < sequences[0] && sequences[4] < later,
        "earlier={earlier:?} later={later:?} sequences={sequences:?}"
    );
}

#[test]
fn test_watermarks_that_lag_the_clock_are_not_recent() {
    let cluster = &mut add_stream(None);
    let is_recent =
        |cluster: &mut Cluster| match call_group(cluster, ROOT, FeedRequest::GetWatermarks { feed_id: FEED }) {
            FeedResponse::Watermarks(watermarks) => watermarks.is_recent(),
            response => panic!("response={response:?}"),
        };
    let sequence = mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).sequence;
    assert!(!is_recent(cluster));
    let watermarks =
        BTreeMap::from([(FEED, Watermarks { delivered: sequence, resolved: sequence, visible: sequence })]);
    call_group(cluster, ROOT, FeedRequest::Mark { rank: 0, previous_sequence: sequence, watermarks });
    cluster.run_for(Duration::from_secs(4));
    assert!(is_recent(cluster));
    cluster.run_for(Duration::from_secs(2));
    assert!(!is_recent(cluster));
}

#[test]
fn test_later_owner_with_an_older_map_serves_no_write() {
    for is_migrated in [false, true] {
        let (old_map, key) = (Cluster::new().map, create_key("player", 0));
        // The creation of a root would log the feed version too.
        let mut cluster = Cluster::new();
        cluster.write_item(create_put(&key, 0));
        let cluster = &mut add_index(cluster);
        cluster.write_item(create_put(&key, 1));
        if is_migrated {
            migrate_key(cluster, &key);
        }
        cluster.map = old_map;
        cluster.fail_over(cluster.find_owner(&key));
        let request_id = cluster.submit_write(create_put(&key, 2));
        assert_eq!(cluster.take_reply(request_id), Some(Err(GroupError::NotReady)), "is_migrated={is_migrated}");
    }
}

#[test]
fn test_successor_without_a_warm_table_in_its_map_serves_no_write() {
    let mut old_map = Cluster::new().map;
    old_map.tables.remove(&TABLE);
    old_map.next_table_id = TABLE;
    let cluster = &mut add_index(Cluster::new());
    let table = Arc::make_mut(cluster.map.tables.get_mut(&TABLE).unwrap());
    table.settings.warm_throughput = Some(WarmThroughput { read_rate: 1, write_rate: 1, is_spreading: true });
    cluster.advance_time(Duration::from_secs(1));
    assert!(cluster.call_leader(ROOT, |leader, _| leader.list_owned_ranges().contains(&TABLE.get_range())));
    cluster.map = old_map;
    cluster.fail_over(ROOT);
    // A read is refused only by the feed version.
    let key = create_key("player", 0);
    for request_id in [cluster.submit_write(create_put(&key, 1)), cluster.submit_read(&key)] {
        assert_eq!(cluster.take_reply(request_id), Some(Err(GroupError::NotReady)));
    }
}

/// Release 0.2.0 can have logged a root without its feed version.
#[test]
fn test_leader_accepts_no_write_for_a_table_that_its_map_lacks() {
    let (cluster, key) = (&mut Cluster::new(), create_key("player", 0));
    cluster.write_item(create_put(&key, 1));
    cluster.map.tables.remove(&TABLE);
    cluster.map.next_table_id = TABLE;
    cluster.fail_over(ROOT);
    let attempt = cluster.issue_attempt_id();
    for request_id in [cluster.submit_write(create_put(&key, 2)), cluster.submit_prepare(attempt, create_put(&key, 2))]
    {
        assert_eq!(cluster.take_reply(request_id), Some(Err(GroupError::NotReady)));
    }
}

#[test]
fn test_feed_mark_stays_below_an_intent_throughout_its_migration() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    let previous_sequence = mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).sequence;
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_put(&key, 1));
    let Some(Vote::Yes(vote)) = cluster.take_vote(request_id) else { panic!("the prepare has no yes vote") };
    cluster.start_migration(&key);
    for step_index in 0..100 {
        assert!(mark_group(cluster, ROOT, previous_sequence, Timestamp(0)).closed < vote, "step_index={step_index}");
        if cluster.deliver_call().is_none() {
            cluster.advance_time(Duration::from_millis(10));
        }
    }
    let sequence = mark_group(cluster, ROOT, previous_sequence, Timestamp(0)).sequence;
    assert!(mark_group(cluster, ROOT, sequence, Timestamp(0)).closed > vote);
}

#[test]
fn test_detailed_mark_bounds_only_the_table_of_an_intent_also_while_its_migration_is_sealed() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    let previous_sequence = mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).sequence;
    let attempt = cluster.issue_attempt_id();
    let request_id = cluster.submit_prepare(attempt, create_put(&key, 1));
    let Some(Vote::Yes(vote)) = cluster.take_vote(request_id) else { panic!("the prepare has no yes vote") };
    let check_mark = |cluster: &mut Cluster| {
        let request =
            FeedRequest::MarkFeeds { rank: 0, previous_sequence, watermarks: BTreeMap::new(), needs_ownership: false };
        let FeedResponse::DetailedMark(mark, details) = call_group(cluster, ROOT, request) else { panic!("no mark") };
        let [own, other] = [TABLE, FEED].map(|table_id| details.table_bounds.limit_closed(mark.closed, Some(table_id)));
        assert!(own < vote && other == mark.sequence, "vote={vote:?} mark={mark:?} details={details:?}");
    };
    cluster.start_migration(&key);
    while cluster.call_leader(ROOT, |leader, _| leader.list_owned_ranges().iter().any(|range| range.contains(&key))) {
        check_mark(cluster);
        cluster.deliver_call();
        cluster.advance_time(Duration::from_millis(10));
    }
    check_mark(cluster);
}

#[test]
fn test_feed_mark_reports_the_map_version_of_a_seal() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    cluster.write_item(create_put(&key, 1));
    cluster.map.version = 9;
    cluster.start_migration(&key);
    while cluster.call_leader(ROOT, |leader, _| leader.list_owned_ranges().iter().any(|range| range.contains(&key))) {
        cluster.deliver_call();
        cluster.advance_time(Duration::from_millis(10));
    }
    cluster.map.version = FEED_VERSION;
    cluster.fail_over(ROOT);
    assert_eq!(mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).map_version, 9);
}

#[test]
fn test_backlog_refuses_only_new_writes_to_its_table() {
    let cluster =
        &mut add_index(Cluster::with_config(PartitionConfig { max_feed_queue_bytes: 10, ..Default::default() }));
    let [first_key, second_key] = [0, 1].map(|sort_key| create_key("player", sort_key));
    let attempt = cluster.prepare_write(create_put(&first_key, 1));
    cluster.write_item(create_put(&second_key, 1));
    let later_attempt = cluster.issue_attempt_id();
    let write = create_put(&second_key, 2);
    for request_id in [cluster.submit_write(write.clone()), cluster.submit_prepare(later_attempt, write.clone())] {
        let reply = cluster.take_reply(request_id);
        assert!(matches!(reply, Some(Err(GroupError::Overloaded(Overload { feed_id: Some(FEED), .. })))), "{reply:?}");
    }
    cluster.commit_key(attempt, &first_key);
    apply_value(cluster, &build_key(FEED, b"entry", &[]), 1, Some(b"entry"));
    cluster.write_item(create_put(&create_ledger_key("another table"), 1));
    acknowledge_queue(cluster);
    cluster.write_item(write);
}

#[test]
fn test_local_read_waits_for_an_earlier_intent_and_its_delivery() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    let attempt = cluster.prepare_write(create_put(&key, 1));
    let request_id = submit_delivery_wait(cluster, &key);
    assert_eq!(take_response(cluster, request_id), None);
    cluster.commit_key(attempt, &key);
    assert_eq!(take_response(cluster, request_id), None);
    acknowledge_queue(cluster);
    assert_eq!(take_response(cluster, request_id), Some(FeedResponse::Delivery(Some(get_next_key(&key)))));
}

#[test]
fn test_local_read_is_not_confirmed_while_an_earlier_owner_can_have_records() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    cluster.write_item(create_put(&key, 1));
    migrate_key(cluster, &key);
    cluster.fail_over(OTHER);
    let request_id = submit_delivery_wait(cluster, &key);
    assert_eq!(take_response(cluster, request_id), Some(FeedResponse::Delivery(None)));
    let delivered = cluster.issue_attempt_id().time;
    mark_group(cluster, OTHER, Timestamp(0), delivered);
    let request_id = submit_delivery_wait(cluster, &key);
    assert_eq!(take_response(cluster, request_id), Some(FeedResponse::Delivery(Some(get_next_key(&key)))));
}

#[test]
fn test_change_after_the_end_of_a_stream_has_a_higher_sequence() {
    let end_sequence = Timestamp(u64::MAX / 2);
    let cluster = &mut add_stream(Some(FeedBarrier { feed_version: FEED_VERSION, sequence: Some(end_sequence) }));
    cluster.write_item(create_put(&create_key("player", 0), 1));
    assert!(mark_group(cluster, ROOT, Timestamp(0), Timestamp(0)).sequence > end_sequence);
    assert_eq!(read_queue(cluster), []);
}

#[test]
fn test_put_follows_no_prepared_put_on_a_table_with_a_feed() {
    for cluster in &mut [add_index(Cluster::new()), add_stream(None)] {
        let key = create_key("player", 0);
        let holder = cluster.prepare_write(create_put(&key, 1));
        let other_votes =
            GroupRequest::OtherVotes { attempt: holder, keys: [key.clone()].into(), timestamp: Timestamp(1) };
        cluster.execute_request(ROOT, other_votes).unwrap();
        let attempt = cluster.issue_attempt_id();
        let request_id = cluster.submit_prepare(attempt, create_put(&key, 2));
        assert_eq!(cluster.take_vote(request_id), None);
    }
}

/// Adds an index with the hash key of the table, and returns the keys of two items with different hash keys.
fn add_local_index(cluster: &mut Cluster) -> [Key; 2] {
    let hash_key = cluster.map.tables[&TABLE].key_schema.hash_key.clone();
    let sort_attributes = vec![KeyAttribute { name: "gold".into(), key_type: KeyType::Number }];
    let schema = IndexSchema { hash_attributes: vec![hash_key], sort_attributes, projection: IndexProjection::All };
    add_feed(cluster, FeedSchema::Index(schema), None);
    ["player", "another player"].map(|name| create_key(name, 0))
}

fn put_local_item(cluster: &mut Cluster, name: &str) {
    let attribute = &cluster.map.tables[&TABLE].key_schema.hash_key.name;
    let mut write = create_put(&create_key(name, 0), 1);
    let json = format!(r#"{{"{attribute}":{{"S":"{name}"}},"gold":{{"N":"1"}}}}"#);
    write.action.kind = WriteKind::Put(Item::from_json(&json).unwrap());
    cluster.write_item(write);
}

#[test]
fn test_local_read_does_not_wait_for_the_record_of_another_hash_key() {
    let cluster = &mut Cluster::new();
    let [key, other_key] = add_local_index(cluster);
    put_local_item(cluster, "another player");
    for has_failover in [false, true] {
        if has_failover {
            cluster.fail_over(ROOT);
            read_queue(cluster);
        }
        let [request_id, other_request_id] = [&key, &other_key].map(|key| submit_delivery_wait(cluster, key));
        assert_eq!(take_response(cluster, request_id), Some(FeedResponse::Delivery(Some(get_next_key(&key)))));
        assert_eq!(take_response(cluster, other_request_id), None, "has_failover={has_failover}");
    }
}

#[test]
fn test_new_leader_knows_that_earlier_owners_have_delivered() {
    for format_version in [9, 10] {
        let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
        cluster.format_version = format_version;
        cluster.write_item(create_put(&key, 1));
        migrate_key(cluster, &key);
        let delivered = cluster.issue_attempt_id().time;
        mark_group(cluster, OTHER, Timestamp(0), delivered);
        cluster.run_for(Duration::from_secs(1));
        cluster.fail_over(OTHER);
        let request_id = submit_delivery_wait(cluster, &key);
        let expected_response = Some(FeedResponse::Delivery(Some(get_next_key(&key))));
        assert_eq!(take_response(cluster, request_id), expected_response, "format_version={format_version}");
    }
}

#[test]
fn test_traced_local_read_names_the_earlier_owner_and_waits_for_its_record() {
    let cluster = &mut Cluster::new();
    let [key, _] = add_local_index(cluster);
    put_local_item(cluster, "player");
    migrate_key(cluster, &key);
    cluster.fail_over(OTHER);
    let create_request = |is_earlier_owner| FeedRequest::TraceDelivery {
        feed_id: FEED,
        range: KeyRange::from_key(&key),
        is_earlier_owner,
    };
    let create_response =
        |earlier_owner_ids| FeedResponse::TracedDelivery { next_key: get_next_key(&key), earlier_owner_ids };
    assert_eq!(call_group(cluster, OTHER, create_request(false)), create_response(vec![ROOT]));
    let request_id = submit_feed_request(cluster, ROOT, create_request(true));
    assert_eq!(take_response(cluster, request_id), None);
    acknowledge_queue(cluster);
    assert_eq!(take_response(cluster, request_id), Some(create_response(Vec::new())));
}

fn fetch_mark_details(cluster: &mut Cluster, group_id: GroupId, delivered: Timestamp) -> MarkDetails {
    let watermarks = BTreeMap::from([(FEED, Watermarks { delivered, ..Watermarks::default() })]);
    let request =
        FeedRequest::MarkFeeds { rank: 0, previous_sequence: Timestamp(0), watermarks, needs_ownership: true };
    match call_group(cluster, group_id, request) {
        FeedResponse::DetailedMark(_, details) => details,
        response => panic!("response={response:?}"),
    }
}

#[test]
fn test_mark_shows_the_ranges_of_a_table_and_their_source_until_it_has_delivered() {
    let (cluster, key) = (&mut add_index(Cluster::new()), create_key("player", 0));
    let whole_table = TableOwnership { digest: RangeDigest::from_range(&TABLE.get_range()), ..Default::default() };
    let expected_details = MarkDetails {
        awaited_feed_ids: Vec::new(),
        ownership: Some([(TABLE, whole_table)].into()),
        table_bounds: TableBounds::default(),
    };
    assert_eq!(fetch_mark_details(cluster, ROOT, Timestamp(0)), expected_details, "the table has no item yet");
    cluster.write_item(create_put(&key, 1));
    migrate_key(cluster, &key);
    assert_eq!(fetch_mark_details(cluster, ROOT, Timestamp(0)).ownership, Some(BTreeMap::new()));
    let delivered = cluster.issue_attempt_id().time;
    let details = fetch_mark_details(cluster, OTHER, delivered);
    assert_eq!(details.awaited_feed_ids, [FEED]);
    assert!(details.ownership.unwrap()[&TABLE].earlier_owners.contains_key(&ROOT));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(fetch_mark_details(cluster, OTHER, delivered), expected_details);
}

/// Gives the group the watermark `delivered` whenever it asks for that, until its tombstones must have been purged.
fn wait_for_purge(cluster: &mut Cluster, delivered: Timestamp) {
    for _ in 0..40 {
        if fetch_mark_details(cluster, ROOT, Timestamp(0)).awaited_feed_ids == [FEED] {
            mark_group(cluster, ROOT, Timestamp(0), delivered);
        }
        cluster.run_for(Duration::from_secs(1));
    }
}

#[test]
fn test_tombstone_is_purged_after_a_failover() {
    for has_failover in [false, true] {
        let cluster = &mut add_index(Cluster::new());
        apply_value(cluster, &build_key(FEED, b"entry", &[]), 20, None);
        if has_failover {
            cluster.fail_over(ROOT);
        }
        for _ in 0..10 {
            mark_group(cluster, ROOT, Timestamp(0), Timestamp(20));
            cluster.advance_time(PartitionConfig::default().tombstone_delay);
        }
        assert_eq!(cluster.count_stored_items(ROOT), 0, "has_failover={has_failover}");
    }
}

#[test]
fn test_tombstones_beyond_the_memory_of_the_list_are_purged_once_they_are_due() {
    const MAX_LIST_BYTES: usize = 10_000;
    let config = PartitionConfig { max_tombstone_list_bytes: MAX_LIST_BYTES, ..Default::default() };
    let cluster = &mut add_index(Cluster::with_config(config));
    for version in 1..=10_000u64 {
        let payload = version.is_multiple_of(10).then_some(&b"entry"[..]);
        apply_value(cluster, &build_key(FEED, &version.to_be_bytes(), &[]), version, payload);
    }
    assert!(cluster.call_leader(ROOT, |leader, _| leader.get_tombstone_list_bytes()) <= MAX_LIST_BYTES);
    for (delivered, expected_count) in [(5_000, 5_500), (10_000, 1_000)] {
        wait_for_purge(cluster, Timestamp(delivered));
        assert_eq!(cluster.count_stored_items(ROOT), expected_count, "delivered={delivered}");
    }
    assert_eq!(cluster.call_leader(ROOT, |leader, _| leader.get_tombstone_list_bytes()), 0);
}

#[test]
fn test_idle_stream_reports_the_growth_of_its_samples() {
    let cluster = &mut add_stream(None);
    let timestamp = cluster.issue_attempt_id().time;
    let value =
        StreamEntry::Sample(StreamSample { age_ms: 3_600_000, delivered: timestamp, resolved: timestamp }).to_value();
    for series in [StreamSeries::SamplesByAge, StreamSeries::SamplesByDelivery] {
        call_group(
            cluster,
            ROOT,
            FeedRequest::Store { key: series.build_key(FEED, StreamPosition(1)), value: value.clone() },
        );
    }
    cluster.run_for(Duration::from_secs(1));
    let load = cluster.call_leader(ROOT, |leader, _| leader.list_stream_loads()[0]);
    // A generation stores such a pair every 2 s.
    assert!((2.0 * load.byte_rate / load.size_bytes as f64 - 1.0).abs() < 0.2, "load={load:?}");
}
