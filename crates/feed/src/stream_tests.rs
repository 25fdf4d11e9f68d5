//! Reads, trims and archives one shard of a stream in a cluster that answers at once.

use crate::archive::Pass;
use crate::retention::Retention;
use crate::stream_table::{StreamResult, StreamTable};
use crate::watermarks::tests::build_map;
use crate::*;
use bytes::Bytes;
use coppicedb_model::{Direction, Item, Key, KeyRange, TableId};
use coppicedb_protocol::*;
use futures_util::FutureExt;
use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

const CONFIG: FeedConfig = FeedConfig {
    batch_interval: Duration::ZERO,
    round_interval: Duration::ZERO,
    fast_round_interval: Duration::ZERO,
    sample_interval: Duration::from_secs(2),
    object_bytes: 32,
    max_delivery_bytes: 0,
};

type Callback = Box<dyn FnOnce(&TestCluster)>;

#[derive(Default)]
struct TestCluster {
    map: RefCell<Arc<ClusterMap>>,
    items: RefCell<BTreeMap<Key, Item>>,
    /// Those of the root group's leader.
    watermarks: Cell<Watermarks>,
    /// Those that the leader gets while a request waits.
    awaited_watermarks: Cell<Watermarks>,
    /// These replace `awaited_watermarks` after one poll.
    next_awaited_watermarks: Cell<Option<Watermarks>>,
    /// The clock of the root group's leader, or `None` for one that no watermark reaches.
    ticket: Cell<Option<Timestamp>>,
    is_disk_full: Cell<bool>,
    /// The root group refuses every request at once.
    is_root_unavailable: Cell<bool>,
    /// The group of the samples does likewise.
    are_samples_unavailable: Cell<bool>,
    /// Format version 10 is not active.
    is_upgrade_pending: Cell<bool>,
    /// A reader's request for an object ends only at its deadline, after which its other requests are refused.
    is_archive_stalled: Cell<bool>,
    is_deadline_exceeded: Cell<bool>,
    /// The objects below the mount point, and those on the volume.
    objects: RefCell<[BTreeMap<String, Bytes>; 2]>,
    is_mounted: Cell<bool>,
    key_fingerprint: Cell<u64>,
    /// The number of uploads after which the volume is unmounted, and whether it returns after the next one.
    unmount_plan: Cell<Option<(usize, bool)>>,
    /// Runs after the next answer of the catalog.
    catalog_callback: RefCell<Option<Callback>>,
    /// Runs during the next sleep.
    sleep_callback: RefCell<Option<Callback>>,
}

fn run_future<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("the cluster answers at once")
}

fn build_position(sequence: u64) -> StreamPosition {
    StreamPosition::new(Timestamp(sequence), GroupId(1))
}

fn build_start(unix_ms: u64, age_seconds: Option<u64>) -> ShardStart {
    ShardStart::Time(StartTime { unix_ms, age: age_seconds.map(Duration::from_secs) })
}

fn build_watermarks(delivered: u64, is_recent: bool) -> Watermarks {
    Watermarks { delivered: Timestamp(delivered), resolved: Timestamp(delivered), visible: Timestamp(is_recent.into()) }
}

impl TestCluster {
    fn new(retention_seconds: u64) -> Self {
        let mut map = build_map(1, None);
        let (id, members) = (GroupId::CONTROLLER, vec![NodeId(1)]);
        map.groups.insert(id, GroupRecord { id, members, target_members: Vec::new(), is_active: true });
        let location = Location::default();
        let (deleted_generations, errors, candidates) = Default::default();
        let owners = vec![1];
        let archive =
            StreamArchive { location, local_retention_seconds: 1, deleted_generations, errors, owners, candidates };
        map.feeds.archive = Some(archive.into());
        let cluster = Self { is_mounted: true.into(), ..Self::default() };
        cluster.objects.borrow_mut()[1].insert(format_marker_name(map.cluster_id), Bytes::new());
        cluster.map.replace(map.into());
        cluster.change_feed(|feed| {
            (feed.retention_seconds, feed.start.sequence) = (retention_seconds, Some(Timestamp(0)))
        });
        cluster
    }

    fn get_feed(&self) -> Arc<FeedRecord> {
        self.get_map().feeds.iterate_feeds().next().unwrap().clone()
    }

    fn change_feed(&self, change: impl FnOnce(&mut FeedRecord)) {
        let mut feed = (*self.get_feed()).clone();
        change(&mut feed);
        Arc::make_mut(&mut self.map.borrow_mut()).feeds.set_feed(feed.id, Some(feed.into()));
    }

    /// Stores a record, and publishes its sequence.
    fn add_record(&self, sequence: u64) {
        self.add_record_at(sequence, Duration::from_nanos(sequence).as_millis() as u64);
    }

    /// Like [`Self::add_record`], with the wall time `unix_ms`.
    fn add_record_at(&self, sequence: u64, unix_ms: u64) {
        self.watermarks.set(build_watermarks(sequence, true));
        let (sequence, timestamp) = (Timestamp(sequence), Timestamp(sequence));
        let origin =
            ChangeOrigin { group_id: GroupId(1), sequence, timestamp, attempt: None, unix_ms, is_expiry: false };
        let keys = StreamEntry::Horizon(sequence).to_value().to_item();
        let record = StreamRecord { origin, event: StreamEvent::Insert, keys, old_image: None, new_image: None };
        let key = StreamSeries::Shard(0).build_key(self.get_feed().id, origin.get_position());
        self.items.borrow_mut().insert(key, StreamEntry::Record(record).to_value().to_item());
    }

    fn store_sample(&self) {
        run_future(Retention::new(self, CONFIG, &self.get_feed()).store_next_sample()).unwrap();
    }

    fn get_age_seconds(&self) -> u64 {
        let table = StreamTable { client: self, feed_id: self.get_feed().id };
        run_future(table.find_latest_sample()).unwrap().age_ms / 1_000
    }

    fn sample_for(&self, seconds: u64) {
        let end_seconds = self.get_age_seconds() + seconds;
        while self.get_age_seconds() < end_seconds {
            self.store_sample();
        }
    }

    /// Runs the passes that delete what has expired.
    fn trim_records(&self) {
        for _ in 0..2 {
            let feed = self.get_feed();
            run_future(Retention::new(self, CONFIG, &feed).run_pass(&mut Timestamp(0), &mut true)).unwrap();
        }
    }

    /// Returns whether the pass has succeeded.
    fn move_records(&self) -> bool {
        let map = self.get_map();
        let pass = Pass { host: self, config: CONFIG, map: &map, archive: map.feeds.archive.as_ref().unwrap() };
        run_future(pass.move_shards(&self.get_feed(), &[0])).is_ok()
    }

    /// Runs the passes that delete the expired objects, and returns whether they have succeeded.
    fn delete_expired_objects(&self) -> bool {
        let (map, mut listings) = (self.get_map(), BTreeMap::new());
        let pass = Pass { host: self, config: CONFIG, map: &map, archive: map.feeds.archive.as_ref().unwrap() };
        (0..2).all(|_| {
            self.store_sample();
            run_future(pass.delete_expired_objects(&mut listings)).iter().all(Result::is_ok)
        })
    }

    /// Returns the sequences of the first page from `start`.
    fn read_first_page(&self, start: ShardStart) -> StreamResult<Vec<u64>> {
        let page =
            self.call_reader(async |reader| reader.read_page(reader.open_cursor(start, self).await?, 100, self).await)?;
        Ok(page.records.iter().map(|record| record.origin.sequence.0).collect())
    }

    fn call_reader<T>(&self, call: impl AsyncFnOnce(ShardReader<'_, Self>) -> T) -> T {
        run_future(call(ShardReader { client: self, feed: &self.get_feed(), shard_index: 0 }))
    }

    /// Returns the sequences of the page that follows the sequence `after`.
    fn read_sequences(&self, after: u64) -> StreamResult<Vec<u64>> {
        let cursor = ShardCursor { position: build_position(after), ..ShardCursor::default() };
        let page = self.call_reader(async |reader| reader.read_page(cursor, 100, self).await)?;
        Ok(page.records.iter().map(|record| record.origin.sequence.0).collect())
    }

    fn find_last_sequence(&self, through: u64) -> StreamResult<u64> {
        let last = self.call_reader(async |reader| reader.find_last_record(build_position(through), self).await)?;
        Ok(last.get_sequence().0)
    }

    fn scan_items(&self, range: KeyRange, direction: Direction, max_count: usize) -> Page {
        let mut items = Vec::from_iter(self.items.borrow().range(range.start..range.end).map(|(_, item)| item.clone()));
        if direction == Direction::Backward {
            items.reverse();
        }
        Page { is_limit_reached: items.len() >= max_count, items: items.into_iter().take(max_count).collect() }
    }

    fn execute_feed_request(&self, request: FeedRequest) -> Result<FeedResponse, GroupError> {
        let mut items = self.items.borrow_mut();
        Ok(match request {
            FeedRequest::GetWatermarks { .. } | FeedRequest::AwaitVisibility { .. }
                if self.is_root_unavailable.get() =>
            {
                return Err(GroupError::Expired);
            }
            FeedRequest::GetWatermarks { .. } => FeedResponse::Watermarks(self.watermarks.get()),
            FeedRequest::AwaitVisibility { .. } if self.is_disk_full.get() => return Err(GroupError::DiskFull),
            FeedRequest::AwaitVisibility { .. } => {
                let watermarks = self.awaited_watermarks.get();
                self.awaited_watermarks.set(self.next_awaited_watermarks.take().unwrap_or(watermarks));
                FeedResponse::Visibility { ticket: self.ticket.get().unwrap_or(Timestamp(u64::MAX)), watermarks }
            }
            FeedRequest::Store { key, value } => {
                if items.get(&key).is_none_or(|item| FeedValue::from_item(item).version < value.version) {
                    items.insert(key, value.to_item());
                }
                FeedResponse::Done
            }
            FeedRequest::Trim { range } => {
                items.retain(|key, _| !range.contains(key));
                FeedResponse::Trimmed { next_key: range.end }
            }
            request => panic!("request={request:?}"),
        })
    }
}

impl FeedClient for TestCluster {
    fn is_format_version_active(&self, _: u32) -> bool {
        !self.is_upgrade_pending.get()
    }

    async fn execute_request(&self, request: ClientRequest) -> ClientResult {
        if self.is_deadline_exceeded.get() {
            return Err(ClientError::Refused("the deadline has passed".into()));
        }
        Ok(match request {
            ClientRequest::Read(keys, _) => ClientResponse::Items([self.items.borrow().get(&keys[0]).cloned()].into()),
            ClientRequest::Query(scan, _)
                if self.are_samples_unavailable.get() && scan.direction == Direction::Backward =>
            {
                return Err(ClientError::Refused("the group has no leader".into()));
            }
            ClientRequest::Query(scan, _) => ClientResponse::Page(self.scan_items(scan.range, scan.direction, 1)),
            ClientRequest::Catalog(_) => {
                let response = CatalogResponse::Streams(vec![self.get_feed()]);
                self.catalog_callback.take().into_iter().for_each(|callback| callback(self));
                ClientResponse::Catalog(response)
            }
            ClientRequest::Job(job) => {
                let JobRequest::Call { request: GroupRequest::Feed(request), .. } = *job else { unreachable!() };
                let result = self.execute_feed_request(*request);
                ClientResponse::Job(JobResponse::Call(result.map(|response| GroupResponse::Feed(response.into()))))
            }
            request => panic!("request={request:?}"),
        })
    }
}

impl FeedHost for TestCluster {
    fn get_node_id(&self) -> NodeId {
        NodeId(1)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    async fn sleep_for(&self, _: Duration) {
        self.sleep_callback.take().into_iter().for_each(|callback| callback(self));
    }
}

impl ObjectClient for TestCluster {
    fn get_instance_id(&self) -> u64 {
        1
    }

    fn get_key_fingerprint(&self) -> u64 {
        self.key_fingerprint.get()
    }

    async fn put_object(&self, _: &Location, name: &str, content: Bytes) -> Result<(), String> {
        let plan = self.unmount_plan.take();
        self.is_mounted.update(|is_mounted| is_mounted && !matches!(plan, Some((0, _))));
        self.objects.borrow_mut()[usize::from(self.is_mounted.get())].insert(name.into(), content);
        match plan {
            Some((0, should_return)) => self.is_mounted.set(should_return),
            plan => self.unmount_plan.set(plan.map(|(upload_count, should_return)| (upload_count - 1, should_return))),
        }
        Ok(())
    }

    async fn get_object(&self, _: &Location, name: &str, range: Option<Range<u64>>) -> Result<Bytes, String> {
        let content = self.objects.borrow()[usize::from(self.is_mounted.get())].get(name).cloned().ok_or("missing")?;
        Ok(range.map_or(content.clone(), |range| content.slice(range.start as usize..range.end as usize)))
    }

    async fn list_objects(&self, _: &Location, directory: &str) -> Result<Vec<String>, String> {
        let objects = &self.objects.borrow()[usize::from(self.is_mounted.get())];
        Ok(objects.keys().filter(|name| name.starts_with(directory)).cloned().collect())
    }

    async fn delete_object(&self, _: &Location, name: &str) -> Result<(), String> {
        self.objects.borrow_mut()[usize::from(self.is_mounted.get())].remove(name);
        Ok(())
    }
}

impl PageSource for TestCluster {
    type Error = StreamError;

    async fn query_range(&self, range: KeyRange, max_count: usize) -> StreamResult<Page> {
        Ok(self.scan_items(range, Direction::Forward, max_count))
    }

    fn has_archive(&self) -> bool {
        true
    }

    async fn read_object(&self, name: &str, range: Range<u64>) -> Result<Bytes, String> {
        if self.is_archive_stalled.get() {
            self.is_deadline_exceeded.set(true);
            return Err("timeout".into());
        }
        self.get_object(&Location::default(), name, Some(range)).await
    }

    async fn wait_for_timeout(&self, _: Duration) {}
}

#[test]
fn test_outdated_watermarks_give_records_or_an_error_and_no_empty_page() {
    let cluster = TestCluster::new(60);
    [10, 20].into_iter().for_each(|sequence| cluster.add_record(sequence));
    cluster.store_sample();
    cluster.add_record(30);
    assert_eq!(cluster.read_sequences(30), Ok(vec![]));
    // A new leader has none, or those of a coordinator whose latest round is old.
    for delivered in [0, 10] {
        cluster.watermarks.set(build_watermarks(delivered, false));
        assert_eq!(cluster.read_sequences(10), Ok(vec![20]), "delivered={delivered}");
        assert_eq!(cluster.read_sequences(20), Err(StreamError::Stalled), "delivered={delivered}");
    }
    cluster.awaited_watermarks.set(build_watermarks(30, false));
    assert_eq!(cluster.read_sequences(20), Ok(vec![30]), "a round completes during the request");
}

#[test]
fn test_watermarks_that_advance_give_an_empty_page_only_once_they_are_recent() {
    const SECOND_NS: u64 = 1_000_000_000;
    let cluster = TestCluster::new(60);
    cluster.add_record(10);
    cluster.store_sample();
    cluster.add_record(3 * SECOND_NS);
    cluster.watermarks.set(build_watermarks(10, false));
    cluster.ticket.set(Some(Timestamp(20 * SECOND_NS)));
    // A round from the start of an outage completes first. Unlike `GetWatermarks`, a poll never resets `visible`.
    cluster.awaited_watermarks.set(build_watermarks(SECOND_NS, true));
    assert_eq!(cluster.read_sequences(10), Err(StreamError::Stalled));
    cluster.next_awaited_watermarks.set(Some(build_watermarks(20 * SECOND_NS, true)));
    assert_eq!(cluster.read_sequences(10), Ok(vec![3 * SECOND_NS]), "a later round completes during the request");
    // A new stream or a new leader has no `visible` while an intent is pending.
    for (delivered_seconds, expected) in [(14, Err(StreamError::Stalled)), (15, Ok(vec![])), (21, Ok(vec![]))] {
        cluster.awaited_watermarks.set(build_watermarks(delivered_seconds * SECOND_NS, false));
        assert_eq!(cluster.read_sequences(3 * SECOND_NS), expected, "delivered_seconds={delivered_seconds}");
    }
    cluster.change_feed(|feed| feed.end = Some(FeedBarrier { sequence: Some(Timestamp(4 * SECOND_NS)), ..feed.start }));
    cluster.awaited_watermarks.set(build_watermarks(4 * SECOND_NS, false));
    assert_eq!(cluster.read_sequences(3 * SECOND_NS), Ok(vec![]), "the shard ends");
}

#[test]
fn test_unavailable_root_group_gives_the_sampled_records_and_no_empty_page() {
    let cluster = TestCluster::new(3_600);
    cluster.add_record(10);
    cluster.sample_for(10);
    assert!(cluster.move_records());
    cluster.add_record(20);
    cluster.store_sample();
    cluster.add_record(30);
    cluster.is_root_unavailable.set(true);
    let expected = [Ok(vec![10]), Ok(vec![20]), Err(StreamError::Unavailable), Err(StreamError::Unavailable)];
    assert_eq!([0, 10, 20, 30].map(|after| cluster.read_sequences(after)), expected);
    cluster.are_samples_unavailable.set(true);
    assert_eq!([0, 10].map(|after| cluster.read_sequences(after)), [Ok(vec![10]), Err(StreamError::Unavailable)]);
}

#[test]
fn test_full_page_keeps_the_resolved_timestamp_of_its_cursor_while_the_samples_are_unavailable() {
    let cluster = TestCluster::new(60);
    cluster.add_record(10);
    cluster.store_sample();
    [20, 30].into_iter().for_each(|sequence| cluster.add_record(sequence));
    for (are_samples_unavailable, expected_resolved) in [(false, 10), (true, 5)] {
        cluster.are_samples_unavailable.set(are_samples_unavailable);
        let cursor = ShardCursor { resolved: Timestamp(5), ..ShardCursor::default() };
        let page = cluster.call_reader(async |reader| reader.read_page(cursor, 2, &cluster).await).unwrap();
        let expected = ShardCursor { position: build_position(20), resolved: Timestamp(expected_resolved), ..cursor };
        assert_eq!((page.records.len(), page.next_cursor), (2, Some(expected)));
    }
}

#[test]
fn test_shard_on_full_disks_has_an_empty_page_only_after_its_last_record() {
    let cluster = TestCluster::new(60);
    cluster.add_record(10);
    cluster.store_sample();
    cluster.is_disk_full.set(true);
    cluster.watermarks.take();
    assert_eq!([0, 10].map(|after| cluster.read_sequences(after)), [Ok(vec![10]), Ok(vec![])]);
    cluster.add_record(20);
    cluster.watermarks.take();
    assert_eq!(cluster.read_sequences(10), Err(StreamError::Stalled));
}

#[test]
fn test_paused_pass_applies_no_earlier_retention_to_later_records() {
    let cluster = TestCluster::new(10);
    cluster.add_record(10);
    cluster.sample_for(20);
    cluster.catalog_callback.replace(Some(Box::new(|cluster| {
        cluster.change_feed(|feed| feed.retention_seconds = 3_600);
        cluster.add_record(20);
        cluster.sample_for(30);
    })));
    cluster.trim_records();
    assert_eq!([0, 10].map(|after| cluster.read_sequences(after)), [Err(StreamError::Trimmed), Ok(vec![20])]);
}

#[test]
fn test_stalled_stream_ages_with_one_sample_for_each_pass() {
    let cluster = TestCluster::new(3_600);
    cluster.add_record(10);
    cluster.sample_for(600);
    assert!(cluster.items.borrow().len() < 15, "item_count={}", cluster.items.borrow().len());
    let age_seconds = cluster.get_age_seconds();
    cluster.change_feed(|feed| feed.retention_seconds = 5);
    cluster.trim_records();
    assert_eq!((cluster.read_sequences(0), cluster.get_age_seconds()), (Err(StreamError::Trimmed), age_seconds));
}

#[test]
fn test_long_pause_of_one_coordinator_does_not_age_the_records_of_another() {
    let cluster = TestCluster::new(3_600);
    cluster.add_record(10);
    cluster.store_sample();
    cluster.sleep_callback.replace(Some(Box::new(|cluster| {
        cluster.add_record(20);
        cluster.store_sample();
        cluster.watermarks.take();
    })));
    cluster.store_sample();
    assert_eq!(cluster.get_age_seconds(), 4);
}

#[test]
fn test_records_stay_if_their_object_is_uploaded_below_the_mount_point() {
    for should_return in [false, true] {
        let cluster = TestCluster::new(3_600);
        (1..=9).for_each(|sequence| cluster.add_record(sequence));
        cluster.sample_for(10);
        cluster.unmount_plan.set(Some((1, should_return)));
        assert!(!cluster.move_records(), "should_return={should_return}");
        cluster.is_mounted.set(true);
        assert!(cluster.move_records(), "should_return={should_return}");
        assert_eq!(cluster.read_sequences(0), Ok(Vec::from_iter(1..=9)), "should_return={should_return}");
    }
}

#[test]
fn test_last_record_is_found_in_the_cluster_in_the_archive_and_after_its_expiry() {
    let (archived, trimmed) = (TestCluster::new(3_600), TestCluster::new(1));
    for cluster in [&archived, &trimmed] {
        [10, 20, 30, 40].into_iter().for_each(|sequence| cluster.add_record(sequence));
        assert_eq!([5, 10, 15, 99].map(|through| cluster.find_last_sequence(through)), [0, 10, 10, 40].map(Ok));
        cluster.sample_for(10);
        cluster.add_record(50);
    }
    assert!(archived.move_records());
    let throughs = [5, 10, 15, 20, 30, 40, 45, 50];
    assert_eq!(throughs.map(|through| archived.find_last_sequence(through)), [0, 10, 10, 20, 30, 40, 40, 50].map(Ok));
    trimmed.trim_records();
    let expected = [Err(StreamError::Trimmed), Ok(40), Ok(40), Ok(50)];
    assert_eq!([30, 40, 45, 50].map(|through| trimmed.find_last_sequence(through)), expected);
}

#[test]
fn test_cluster_with_another_key_deletes_no_object() {
    let cluster = TestCluster::new(3_600);
    cluster.key_fingerprint.set(1);
    assert!(cluster.delete_expired_objects(), "the empty marker of an earlier release is adopted");
    cluster.add_record(10);
    cluster.sample_for(10);
    assert!(cluster.move_records());
    cluster.change_feed(|feed| feed.retention_seconds = 1);
    cluster.trim_records();
    for (key_fingerprint, expected) in [(2, (false, 2)), (1, (true, 1))] {
        cluster.key_fingerprint.set(key_fingerprint);
        assert_eq!((cluster.delete_expired_objects(), cluster.objects.borrow()[1].len()), expected);
    }
}

/// The copy has the state, the key and the instance id of its original, as the original has after a restart.
#[test]
#[should_panic(expected = "stated limit 502")]
fn test_exact_copy_deletes_no_object_of_its_original() {
    let original = TestCluster::new(3_600);
    original.add_record(10);
    original.sample_for(10);
    assert!(original.move_records());
    let copy = TestCluster {
        map: original.map.clone(),
        items: original.items.clone(),
        watermarks: original.watermarks.clone(),
        objects: original.objects.take().into(),
        is_mounted: true.into(),
        ..TestCluster::default()
    };
    copy.change_feed(|feed| feed.retention_seconds = 1);
    copy.trim_records();
    copy.delete_expired_objects();
    original.objects.swap(&copy.objects);
    assert_eq!(original.read_first_page(ShardStart::Oldest), Ok(vec![10]), "stated limit 502");
}

/// A new consumer sends the same request, and must get the same page.
#[test]
#[should_panic(expected = "stated limit 620")]
fn test_consumer_that_resumes_at_a_time_fails_after_a_rollback() {
    let cluster = TestCluster::new(3_600);
    cluster.add_record(1_000_000);
    let snapshot = cluster.items.borrow().clone();
    cluster.add_record(2_000_000);
    assert_eq!(cluster.read_first_page(ShardStart::Oldest), Ok(vec![1_000_000, 2_000_000]));
    cluster.items.replace(snapshot);
    cluster.add_record(4_000_000);
    assert_ne!(cluster.read_first_page(build_start(3, None)), Ok(vec![4_000_000]), "stated limit 620");
}

#[test]
fn test_start_time_fails_only_if_a_later_record_was_deleted() {
    let cluster = TestCluster::new(10);
    cluster.add_record(5_000_000);
    assert_eq!(cluster.read_first_page(build_start(0, None)), Ok(vec![5_000_000]));
    cluster.watermarks.set(build_watermarks(8_000_000, true));
    cluster.sample_for(20);
    cluster.add_record(9_000_000);
    cluster.trim_records();
    let expected = [Err(StreamError::Trimmed), Ok(vec![9_000_000]), Ok(vec![9_000_000])];
    assert_eq!(
        [build_start(5, None), build_start(6, None), ShardStart::Oldest].map(|start| cluster.read_first_page(start)),
        expected
    );
}

#[test]
fn test_start_time_fails_up_to_the_barrier_of_an_expired_parent() {
    let cluster = TestCluster::new(3_600);
    cluster.change_feed(|feed| feed.start.sequence = Some(Timestamp(5_000_000)));
    let check_time = |unix_ms| {
        cluster.call_reader(async |reader| reader.check_parent_records(StartTime { unix_ms, age: None }).await)
    };
    assert_eq!([5, 6].map(check_time), [Err(StreamError::Trimmed), Ok(())]);
}

/// A day in nanoseconds.
const SEQUENCE_LEAD: u64 = 86_400_000_000_000;

#[test]
fn test_start_time_within_the_retention_period_succeeds_although_sequences_are_a_day_ahead() {
    let cluster = TestCluster::new(300);
    cluster.add_record_at(SEQUENCE_LEAD, 0);
    cluster.sample_for(400);
    cluster.add_record_at(SEQUENCE_LEAD + 1, 400_000);
    cluster.sample_for(100);
    cluster.trim_records();
    assert_eq!(cluster.read_first_page(build_start(350_000, Some(150))), Ok(vec![SEQUENCE_LEAD + 1]));
    assert_eq!(cluster.read_first_page(build_start(0, Some(500))), Err(StreamError::Trimmed));
}

#[test]
fn test_wrong_age_of_a_start_time_skips_no_record() {
    let cluster = TestCluster::new(3_600);
    cluster.add_record(5_000_000);
    cluster.sample_for(400);
    assert_eq!(cluster.read_first_page(build_start(5, Some(0))), Ok(vec![5_000_000]));
}

/// The reader's clocks are 400 s behind the leaders', so its start time has the age 0.
#[test]
fn test_wrong_age_of_a_start_time_reports_an_expired_record() {
    for is_upgrade_pending in [false, true] {
        let cluster = TestCluster::new(300);
        cluster.is_upgrade_pending.set(is_upgrade_pending);
        cluster.add_record(5_000_000);
        cluster.sample_for(400);
        cluster.add_record(405_000_000_000);
        cluster.trim_records();
        let page = cluster.read_first_page(build_start(5, Some(0)));
        assert_eq!(page, Err(StreamError::Trimmed), "is_upgrade_pending={is_upgrade_pending}");
        let has_dated_header = (cluster.items.borrow().values())
            .any(|item| matches!(StreamEntry::from_item(item), StreamEntry::DatedHeader { .. }));
        assert_eq!(has_dated_header, !is_upgrade_pending);
    }
}

/// Archives three records that are 400 s apart, each in its own object. Returns their sequences.
fn archive_three_records(retention_seconds: u64, sequence_lead: u64) -> (TestCluster, [u64; 3]) {
    let cluster = TestCluster::new(retention_seconds);
    let sequences = [5, 400_000, 800_000].map(|unix_ms| {
        cluster.add_record_at(sequence_lead + unix_ms * 1_000_000, unix_ms);
        cluster.sample_for(400);
        assert!(cluster.move_records());
        sequence_lead + unix_ms * 1_000_000
    });
    (cluster, sequences)
}

#[test]
fn test_wrong_age_of_a_start_time_skips_no_archived_record() {
    let (cluster, sequences) = archive_three_records(3_600, 0);
    for (index, unix_ms) in [5, 400_000, 800_000].into_iter().enumerate() {
        for age_seconds in [0, 400, 800] {
            let first_sequence =
                cluster.read_first_page(build_start(unix_ms, Some(age_seconds))).map(|page| page.first().copied());
            assert_eq!(first_sequence, Ok(Some(sequences[index])), "unix_ms={unix_ms}, age_seconds={age_seconds}");
        }
    }
}

/// Deletes the object of the first of three records, which are then 1,200, 800 and 400 s old.
fn expire_first_archived_record(sequence_lead: u64) -> (TestCluster, [u64; 3]) {
    let (cluster, sequences) = archive_three_records(1_000, sequence_lead);
    cluster.trim_records();
    // This only shortens the interval of the listings, since no later pass advances the horizon.
    cluster.change_feed(|feed| feed.retention_seconds = 1);
    assert!(cluster.delete_expired_objects());
    assert_eq!(cluster.read_sequences(0), Err(StreamError::Trimmed));
    (cluster, sequences)
}

#[test]
fn test_wrong_age_of_a_start_time_reports_a_record_that_has_expired_from_the_archive() {
    let (cluster, _) = expire_first_archived_record(0);
    assert_eq!(cluster.read_first_page(build_start(5, Some(800))), Err(StreamError::Trimmed));
}

#[test]
fn test_start_time_in_the_archive_succeeds_although_sequences_are_a_day_ahead() {
    let (cluster, sequences) = expire_first_archived_record(SEQUENCE_LEAD);
    assert_eq!(cluster.read_first_page(build_start(700_000, Some(500))), Ok(vec![sequences[2]]));
    assert_eq!(cluster.read_first_page(build_start(1_100_000, Some(100))), Ok(vec![]));
}

#[test]
fn test_wrong_age_of_a_start_time_reports_an_expired_parent() {
    let cluster = TestCluster::new(3_600);
    cluster.change_feed(|feed| feed.start.sequence = Some(Timestamp(SEQUENCE_LEAD)));
    cluster.watermarks.set(build_watermarks(SEQUENCE_LEAD, true));
    cluster.sample_for(400);
    let check_time = |unix_ms, age_seconds| {
        let time = StartTime { unix_ms, age: Some(Duration::from_secs(age_seconds)) };
        cluster.call_reader(async |reader| reader.check_parent_records(time).await)
    };
    assert_eq!([check_time(0, 0), check_time(300_000, 100)], [Err(StreamError::Trimmed), Ok(())]);
}

#[test]
fn test_first_page_from_a_time_is_not_empty_although_sequences_are_ahead() {
    let cluster = TestCluster::new(3_600);
    (1..=3_000).for_each(|unix_ms| cluster.add_record_at(SEQUENCE_LEAD + unix_ms, unix_ms));
    for unix_ms in [1, 17, 2_999] {
        let page = cluster.call_reader(async |reader| {
            let cursor = reader.open_cursor(build_start(unix_ms, None), &cluster).await?;
            reader.read_page(reader.skip_earlier_records(cursor, &cluster).await, 2, &cluster).await
        });
        assert_eq!(
            Vec::from_iter(page.unwrap().records.iter().map(|record| record.origin.unix_ms)),
            [unix_ms, unix_ms + 1]
        );
    }
}

/// GetShardIterator passes the earlier records only as far as the archive answers.
#[test]
#[should_panic(expected = "known issue 841")]
fn test_first_page_from_a_time_is_not_empty_after_a_stall_of_the_archive() {
    let cluster = TestCluster::new(3_600);
    (1..=5).for_each(|unix_ms| cluster.add_record_at(SEQUENCE_LEAD + unix_ms, unix_ms));
    cluster.sample_for(10);
    assert!(cluster.move_records());
    let page = cluster.call_reader(async |reader| {
        let cursor = reader.open_cursor(build_start(5, Some(10)), &cluster).await?;
        cluster.is_archive_stalled.set(true);
        let cursor = reader.skip_earlier_records(cursor, &cluster).await;
        cluster.is_archive_stalled.set(false);
        cluster.is_deadline_exceeded.set(false);
        reader.read_page(cursor, 2, &cluster).await
    });
    assert!(!page.unwrap().records.is_empty(), "known issue 841: the first page is empty");
}

/// The time of the first record was deleted with its object, so nothing shows that it precedes the start time.
#[test]
#[should_panic(expected = "known issue 841")]
fn test_start_time_before_the_oldest_archived_record_succeeds_although_sequences_are_a_day_ahead() {
    let (cluster, sequences) = expire_first_archived_record(SEQUENCE_LEAD);
    let page = cluster.read_first_page(build_start(300_000, Some(900)));
    assert_eq!(page, Ok(sequences[1..].to_vec()), "known issue 841");
}

/// Deletes the records with `expired_times` in milliseconds, which are then 320 s old, and keeps one that is 280 s old and
/// has the time 50 s. Returns the first page from the time 40 s, and the sequence of that record.
fn read_after_expired_records(expired_times: &[u64]) -> (StreamResult<Vec<u64>>, u64) {
    let cluster = TestCluster::new(300);
    let retained_sequence = SEQUENCE_LEAD + expired_times.len() as u64;
    (SEQUENCE_LEAD..).zip(expired_times).for_each(|(sequence, &unix_ms)| cluster.add_record_at(sequence, unix_ms));
    cluster.sample_for(40);
    cluster.add_record_at(retained_sequence, 50_000);
    cluster.sample_for(280);
    cluster.trim_records();
    assert_eq!(cluster.read_first_page(ShardStart::Oldest), Ok(vec![retained_sequence]));
    (cluster.read_first_page(build_start(40_000, Some(290))), retained_sequence)
}

/// The header has only the time of the last deleted record, whose leader's clock can be behind that of another leader.
#[test]
fn test_start_time_reports_an_expired_record_that_precedes_one_with_an_earlier_time() {
    assert_eq!(read_after_expired_records(&[45_000, 10_000]).0, Err(StreamError::Trimmed));
}

/// The stored state equals that of the previous test, so the reader cannot distinguish the two.
#[test]
#[should_panic(expected = "known issue 841")]
fn test_start_time_in_the_oldest_retained_minute_succeeds_although_sequences_are_a_day_ahead() {
    let (page, retained_sequence) = read_after_expired_records(&[10_000, 10_000]);
    assert_eq!(page, Ok(vec![retained_sequence]), "known issue 841");
}

#[test]
fn test_latest_position_of_an_ended_shard_waits_until_no_write_can_precede_its_end() {
    let cluster = TestCluster::new(3_600);
    cluster.add_record(10);
    cluster.change_feed(|feed| feed.end = Some(FeedBarrier { feed_version: 1, sequence: Some(Timestamp(20)) }));
    let open_latest =
        || cluster.call_reader(async |reader| Ok(reader.open_cursor(ShardStart::Latest, &cluster).await?.position));
    assert_eq!(open_latest(), Err(StreamError::Stalled));
    cluster.awaited_watermarks.set(build_watermarks(20, true));
    assert_eq!(open_latest(), Ok(StreamPosition::from_sequence_end(Timestamp(20))));
}

/// Returns the first page of a child with a retention of 100 s and one record, `pause_seconds` after its start.
fn read_child_after_pause(pause_seconds: u64) -> StreamResult<Vec<u64>> {
    let cluster = TestCluster::new(100);
    cluster.change_feed(|feed| feed.definition.parent_id = Some(TableId(99)));
    cluster.add_record(10);
    cluster.sample_for(pause_seconds);
    cluster.trim_records();
    cluster.read_first_page(ShardStart::Oldest)
}

#[test]
fn test_child_keeps_its_first_records_for_two_retention_periods() {
    assert_eq!([198, 200].map(read_child_after_pause), [Ok(vec![10]), Ok(vec![])]);
}

/// A consumer that has finished the parent sends the same request as a new one, which must get no error.
#[test]
#[should_panic(expected = "stated limit 501")]
fn test_consumer_that_opens_a_child_after_two_retention_periods_skips_no_record() {
    assert_ne!(read_child_after_pause(200), Ok(vec![]), "stated limit 501");
}

#[test]
fn test_read_from_a_stalled_archive_reports_the_archive() {
    let cluster = TestCluster::new(3_600);
    [10, 20].into_iter().for_each(|sequence| cluster.add_record(sequence));
    cluster.sample_for(10);
    assert!(cluster.move_records());
    assert!(cluster.read_sequences(0).is_ok_and(|sequences| sequences.starts_with(&[10])));
    cluster.is_archive_stalled.set(true);
    let result = cluster.read_sequences(0);
    assert!(cluster.is_deadline_exceeded.get());
    assert_eq!(result, Err(StreamError::Archive("timeout".into())));
}
