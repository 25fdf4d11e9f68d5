//! Indexes and streams while a data group has no quorum, without random faults.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coppicedb_controller::AdminRequest;
use coppicedb_feed::{FeedConfig, FeedHost, IndexAddress, ShardCursor, ShardPage, ShardReader};
use coppicedb_model::KeyRange;
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::{
    AttemptId, CatalogRequest, CatalogResponse, ClusterSettings, FeedRecord, GroupId, GroupRequest, GroupResponse,
    ItemWrite, NodeId, Prepare, StreamChange, StreamPosition, StreamSeries, StreamViewType, TableRecord, TableSettings,
    Vote,
};
use coppicedb_storage::StorageConfig;
use fastrand::Rng;

use super::consistent_reads::build_indexes;
use super::consumer::Consumer;
use super::contents::collect_image_chains;
use super::host::SimulatedFeedHost;
use crate::client::WriteOutcome;
use crate::operator::POLL_INTERVAL;
use crate::profile::Profile;
use crate::simulation::{Simulation, run_simulation};
use crate::upgrades::activate_latest_format;
use crate::workloads::{ItemAddress, build_schema, get_number};
use crate::world::Termination;

const TABLE_NAME: &str = "items";
const MACHINE_COUNT: usize = 15;
const ITEM_COUNT: u64 = 20;
/// A request through a stopped gateway fails, so each check is repeated for this long.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// The controller notices a failure, and a change of the map reaches all nodes, within this time.
const DETECTION_DELAY: Duration = Duration::from_secs(10);

struct OutageTest {
    simulation: Simulation,
    host: SimulatedFeedHost,
    table: TableRecord,
    stream: FeedRecord,
}

/// Runs `test` once a table has its indexes and its stream.
fn run_test(test: impl AsyncFnOnce(&OutageTest) -> Result<()> + 'static) {
    run_test_with_config(PartitionConfig::default(), test);
}

fn run_test_with_config(partition: PartitionConfig, test: impl AsyncFnOnce(&OutageTest) -> Result<()> + 'static) {
    let mut rng = Rng::with_seed(0);
    let profile = Profile::generate(&mut rng);
    let profile = Profile {
        machine_count: MACHINE_COUNT,
        gateway_only_count: 0,
        max_shard_count: 1,
        network_latency: Duration::from_millis(1),
        disk_latency: Duration::from_millis(1),
        has_clock_skew: false,
        retry_percent: 0,
        settings: ClusterSettings { groups_per_thread: 1, ..ClusterSettings::default() },
        partition,
        planner: Default::default(),
        replica: Default::default(),
        router: Default::default(),
        storage: StorageConfig { segment_bytes: 128 << 10, write_buffer_bytes: 128 << 10, ..profile.storage },
        ..profile
    };
    let report = run_simulation(profile, rng, async move |simulation| {
        simulation.get_world().fault_phase_end = Duration::ZERO;
        let phase = async {
            (0..MACHINE_COUNT).for_each(|_| simulation.get_world().add_machine());
            while simulation.send_admin_request_to(0, AdminRequest::Init).await.is_none() {
                simulation.sleep_for(POLL_INTERVAL).await;
            }
            simulation.wait_until_replicated(None).await;
            activate_latest_format(&simulation).await?;
            let host = SimulatedFeedHost::create_client(&simulation);
            let _feed_tasks = simulation.spawn_task(host.clone().run_nodes(FeedConfig::default()));
            test(&OutageTest::create_table(simulation.clone(), host).await?).await
        };
        simulation.run_phase("test", 10 * CHECK_TIMEOUT, phase).await
    });
    assert_eq!(report.failure, None);
}

impl OutageTest {
    async fn create_table(simulation: Simulation, host: SimulatedFeedHost) -> Result<Self> {
        let settings = TableSettings { indexes: build_indexes(), ..TableSettings::default() };
        let (name, key_schema, call) = (TABLE_NAME.into(), build_schema(), simulation.create_call());
        let request = CatalogRequest::Create { name, key_schema, settings: settings.into(), created_unix_ms: 0, call };
        let CatalogResponse::Table(_) = simulation.execute_catalog_call(request).await? else {
            bail!("the table {TABLE_NAME} was not created");
        };
        let table = simulation.change_stream(TABLE_NAME, StreamChange::Enable(StreamViewType::KeysOnly)).await?;
        let consumer = Consumer::open(&simulation, &host, &table).await;
        let stream = FeedRecord::clone(consumer.iterate_generations().next().context("the stream has no feed")?);
        let test = Self { simulation, host, table: TableRecord::clone(&table), stream };
        test.write_items(0).await?;
        // The shards are spread meanwhile.
        test.simulation.sleep_for(Duration::from_secs(20)).await;
        Ok(test)
    }

    async fn write_items(&self, revision: i64) -> Result<()> {
        for hash_key in 0..ITEM_COUNT {
            let write = ItemAddress::new(self.table.id, hash_key, 0).build_put(revision, 0, None);
            while !matches!(self.simulation.write_item(write.clone()).await?, WriteOutcome::Applied { .. }) {}
        }
        Ok(())
    }

    /// Leaves an intent in the root group of `table`, and returns that group and the request that commits the intent.
    async fn prepare_write(&self, table: &TableRecord, write: ItemWrite) -> Result<(GroupId, GroupRequest)> {
        let attempt = AttemptId { time: self.host.fetch_highest_sequence().await, node_id: self.host.get_node_id() };
        let ledger_key = ItemAddress::new(table.id, ITEM_COUNT, 0).build_key();
        let (keys, writes) = ([write.key.clone()].into(), vec![write]);
        let prepare =
            Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout: None };
        match self.host.call_group(table.root_group_id, GroupRequest::Prepare(prepare)).await {
            Some(GroupResponse::Vote(Vote::Yes(timestamp))) => {
                Ok((table.root_group_id, GroupRequest::Commit { attempt, keys, timestamp }))
            }
            response => bail!("a prepare got response={response:?}"),
        }
    }

    fn list_owners(&self, range: &KeyRange) -> BTreeSet<GroupId> {
        let world = self.simulation.get_world();
        let leaders = world.iterate_shards().flat_map(|(_, node)| node.iterate_partition_leaders());
        let owners =
            leaders.filter(|(_, _, leader)| leader.list_owned_ranges().iter().any(|owned| owned.overlaps(range)));
        owners.map(|(group_id, ..)| group_id).collect()
    }

    fn list_shard_owners(&self, shard_index: u16) -> BTreeSet<GroupId> {
        self.list_owners(&StreamSeries::Shard(shard_index).build_range(
            self.stream.id,
            StreamPosition(0),
            StreamPosition::MAX,
        ))
    }

    fn list_feed_owners(&self) -> BTreeSet<GroupId> {
        let map = self.host.get_map();
        map.feeds.iterate_table_feeds(self.table.id).flat_map(|feed| self.list_owners(&feed.id.get_range())).collect()
    }

    /// Creates tables without feeds until one satisfies `predicate`.
    async fn create_matching_table(
        &self,
        prefix: &str,
        predicate: impl Fn(&TableRecord) -> bool,
    ) -> Result<TableRecord> {
        for index in 0..4 * MACHINE_COUNT {
            let (name, key_schema, call) = (format!("{prefix}{index}"), build_schema(), self.simulation.create_call());
            let settings = TableSettings::default().into();
            let request = CatalogRequest::Create { name, key_schema, settings, created_unix_ms: 0, call };
            if let CatalogResponse::Table(table) = self.simulation.execute_catalog_call(request).await?
                && predicate(&table)
            {
                return Ok(TableRecord::clone(&table));
            }
        }
        bail!("no table with prefix={prefix} satisfies the predicate")
    }

    /// Returns two members of one of `candidate_ids`, without which the controller, the table and `needed_ids` have quorums.
    fn select_members(
        &self,
        candidate_ids: BTreeSet<GroupId>,
        mut needed_ids: BTreeSet<GroupId>,
    ) -> Option<[NodeId; 2]> {
        needed_ids.extend([GroupId::CONTROLLER, self.table.root_group_id]);
        needed_ids.extend(self.list_owners(&self.table.id.get_range()));
        self.select_pair(candidate_ids, needed_ids)
    }

    /// Returns two members of one of `candidate_ids`, without which `needed_ids` have quorums.
    fn select_pair(&self, candidate_ids: BTreeSet<GroupId>, needed_ids: BTreeSet<GroupId>) -> Option<[NodeId; 2]> {
        let map = self.host.get_map();
        let mut pairs = candidate_ids.iter().flat_map(|id| {
            [(0, 1), (0, 2), (1, 2)].map(|(first, second)| [first, second].map(|index| map.groups[id].members[index]))
        });
        let has_quorum = |id: &GroupId, pair: &[_]| {
            let members = &map.groups[id].members;
            2 * members.iter().filter(|member| pair.contains(*member)).count() < members.len()
        };
        pairs.find(|pair| needed_ids.iter().all(|id| has_quorum(id, pair)))
    }

    /// Stops the machines of [`Self::select_members`], and returns them.
    fn stop_group(&self, candidate_ids: BTreeSet<GroupId>, needed_ids: BTreeSet<GroupId>) -> Result<Vec<usize>> {
        self.stop_nodes(self.select_members(candidate_ids, needed_ids).context("no pair can be stopped")?)
    }

    fn stop_nodes(&self, node_ids: [NodeId; 2]) -> Result<Vec<usize>> {
        let mut machines = Vec::new();
        for node_id in node_ids {
            let machine = self.simulation.get_world().find_machine(node_id).context("a member has no machine")?;
            self.simulation.get_world().stop_process(machine, Termination::Crash);
            machines.push(machine);
        }
        Ok(machines)
    }

    async fn wait_until(&self, condition: impl AsyncFn() -> bool) -> bool {
        let deadline = self.simulation.get_time() + CHECK_TIMEOUT;
        while !condition().await {
            if self.simulation.get_time() >= deadline {
                return false;
            }
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        true
    }

    async fn count_records(&self, shard_index: u16) -> Option<usize> {
        let reader = ShardReader { client: &self.host, feed: &self.stream, shard_index };
        Some(reader.read_page(ShardCursor::default(), 1_000, &self.host).await.ok()?.records.len())
    }

    /// Returns a page that has records, unless it takes as long as a request to a group without a quorum.
    async fn read_timely_page(&self, shard_index: u16, cursor: ShardCursor, max_count: usize) -> Option<ShardPage> {
        let deadline = self.simulation.get_time() + Duration::from_secs(2);
        let reader = ShardReader { client: &self.host, feed: &self.stream, shard_index };
        let page = reader.read_page(cursor, max_count, &self.host).await.ok()?;
        (!page.records.is_empty() && self.simulation.get_time() < deadline).then_some(page)
    }

    /// Returns each shard that has records, with their number.
    async fn list_record_counts(&self) -> Result<Vec<(u16, usize)>> {
        let mut record_counts = Vec::new();
        for shard_index in 0..self.stream.get_stream().context("the feed is no stream")?.shard_count {
            record_counts.push((shard_index, self.count_records(shard_index).await.context("a shard is unavailable")?));
        }
        record_counts.retain(|(_, record_count)| *record_count > 0);
        ensure!(record_counts.len() > 1, "record_counts={record_counts:?}");
        Ok(record_counts)
    }

    /// Returns whether the shard gets a second record for each of its `record_count` items.
    async fn wait_for_new_records(&self, (shard_index, record_count): (u16, usize)) -> bool {
        self.wait_until(async || self.count_records(shard_index).await == Some(2 * record_count)).await
    }
}

#[test]
fn test_stream_and_consistent_reads_go_on_while_an_unrelated_group_has_no_quorum() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        let map = test.host.get_map();
        let needed_ids = map.feeds.iterate_feeds().flat_map(|feed| test.list_owners(&feed.id.get_range())).collect();
        test.stop_group(map.iterate_active_data_groups().map(|group| group.id).collect(), needed_ids)?;
        test.write_items(1).await?;
        for shard in record_counts {
            ensure!(test.wait_for_new_records(shard).await, "shard={shard:?} lacks new records");
        }
        for index in &test.table.settings.indexes {
            let address = IndexAddress { feed_id: index.feed_id, root_group_id: test.table.root_group_id };
            let is_visible = test.wait_until(async || address.wait_for_writes(&test.host).await.is_ok()).await;
            ensure!(is_visible, "index={} serves no consistent read", index.name);
        }
        Ok(())
    });
}

#[test]
fn test_resharding_is_deferred_while_an_unrelated_group_has_no_quorum() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        let group_ids = test.host.get_map().iterate_active_data_groups().map(|group| group.id).collect();
        let machines = test.stop_group(group_ids, test.list_feed_owners())?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        test.simulation.request_shards(TABLE_NAME).await?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        test.write_items(1).await?;
        for shard in record_counts {
            ensure!(test.wait_for_new_records(shard).await, "shard={shard:?} lacks new records");
        }
        machines.into_iter().for_each(|machine| test.simulation.get_world().start_process(machine));
        let has_end = async || {
            test.host.get_map().feeds.get_feed(test.stream.id).is_some_and(|feed| feed.get_end_sequence().is_some())
        };
        ensure!(test.wait_until(has_end).await, "the stream is not resharded after the outage");
        Ok(())
    });
}

#[test]
fn test_stream_goes_on_if_its_resharding_begins_before_a_failure_is_detected() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        let group_ids = test.host.get_map().iterate_active_data_groups().map(|group| group.id).collect();
        test.simulation.request_shards(TABLE_NAME).await?;
        test.stop_group(group_ids, test.list_feed_owners())?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        test.write_items(1).await?;
        let has_end =
            test.host.get_map().feeds.get_feed(test.stream.id).is_some_and(|feed| feed.get_end_sequence().is_some());
        let has_records = test.wait_for_new_records(record_counts[0]).await;
        ensure!(has_end || has_records, "the parent neither ends nor shows new records");
        let mut consumer = Consumer::open(&test.simulation, &test.host, &test.table).await;
        let (mut record_count, deadline) = (0, test.simulation.get_time() + CHECK_TIMEOUT);
        while record_count < 2 * ITEM_COUNT && test.simulation.get_time() < deadline {
            record_count += consumer.poll_shards().await?.len() as u64;
            test.simulation.sleep_for(POLL_INTERVAL).await;
        }
        let generation_count = consumer.iterate_generations().count();
        ensure!(
            record_count == 2 * ITEM_COUNT && generation_count > 1,
            "record_count={record_count} generation_count={generation_count}"
        );
        Ok(())
    });
}

#[test]
fn test_consistent_reads_go_on_while_a_transaction_on_another_table_is_in_doubt() {
    run_test(async |test| {
        let (root_group_id, needed_ids) = (test.table.root_group_id, test.list_feed_owners());
        let other_table = test.create_matching_table("other", |table| table.root_group_id == root_group_id).await?;
        let can_stop =
            |table: &TableRecord| test.select_members([table.root_group_id].into(), needed_ids.clone()).is_some();
        let remote_table = test.create_matching_table("remote", can_stop).await?;
        test.simulation.change_stream(&other_table.name, StreamChange::Enable(StreamViewType::KeysOnly)).await?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        let attempt = AttemptId { time: test.host.fetch_highest_sequence().await, node_id: test.host.get_node_id() };
        let prepare = Prepare {
            attempt,
            priority: attempt,
            ledger_key: ItemAddress::new(remote_table.id, 0, 0).build_key(),
            ledger_write: None,
            writes: vec![ItemAddress::new(other_table.id, 0, 0).build_put(0, 0, None)],
            read_lock_timeout: None,
        };
        let vote = test.host.call_group(root_group_id, GroupRequest::Prepare(prepare)).await;
        ensure!(matches!(vote, Some(GroupResponse::Vote(Vote::Yes(_)))), "vote={vote:?}");
        test.stop_group([remote_table.root_group_id].into(), needed_ids)?;
        test.write_items(1).await?;
        for index in &test.table.settings.indexes {
            let address = IndexAddress { feed_id: index.feed_id, root_group_id };
            let is_visible = test.wait_until(async || address.wait_for_writes(&test.host).await.is_ok()).await;
            ensure!(is_visible, "index={} serves no consistent read", index.name);
        }
        Ok(())
    });
}

/// Leaves an intent in the stream's table, and stops the group of its ledger key, which the stream does not need.
async fn stop_ledger_group_of_intent(test: &OutageTest, requests_shards: bool) -> Result<()> {
    let needed_ids = test.list_feed_owners();
    let can_stop =
        |table: &TableRecord| test.select_members([table.root_group_id].into(), needed_ids.clone()).is_some();
    let remote_table = test.create_matching_table("remote", can_stop).await?;
    let attempt = AttemptId { time: test.host.fetch_highest_sequence().await, node_id: test.host.get_node_id() };
    let prepare = Prepare {
        attempt,
        priority: attempt,
        ledger_key: ItemAddress::new(remote_table.id, 0, 0).build_key(),
        ledger_write: None,
        writes: vec![ItemAddress::new(test.table.id, ITEM_COUNT, 0).build_put(0, 0, None)],
        read_lock_timeout: None,
    };
    let vote = test.host.call_group(test.table.root_group_id, GroupRequest::Prepare(prepare)).await;
    ensure!(matches!(vote, Some(GroupResponse::Vote(Vote::Yes(_)))), "vote={vote:?}");
    if requests_shards {
        test.simulation.request_shards(TABLE_NAME).await?;
    }
    test.stop_group([remote_table.root_group_id].into(), needed_ids)?;
    test.simulation.sleep_for(DETECTION_DELAY).await;
    Ok(())
}

#[test]
fn test_stream_goes_on_while_a_transaction_on_its_table_is_in_doubt() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        stop_ledger_group_of_intent(test, false).await?;
        test.write_items(1).await?;
        for shard in record_counts {
            ensure!(test.wait_for_new_records(shard).await, "shard={shard:?} lacks new records");
        }
        Ok(())
    });
}

/// A barrier waits for the earlier intents of its table, and the parent's watermarks stop until its end is known.
#[test]
#[should_panic(expected = "known issue 811")]
fn test_stream_goes_on_if_its_resharding_begins_while_a_transaction_on_its_table_is_in_doubt() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        stop_ledger_group_of_intent(test, true).await?;
        test.write_items(1).await?;
        let has_records = test.wait_for_new_records(record_counts[0]).await;
        let has_end =
            test.host.get_map().feeds.get_feed(test.stream.id).is_some_and(|feed| feed.get_end_sequence().is_some());
        ensure!(has_end || has_records, "known issue 811: the parent neither ends nor shows new records");
        Ok(())
    });
}

/// A stream has one `delivered` for all its shards.
#[test]
#[should_panic(expected = "known issue 810")]
fn test_shard_shows_new_records_while_another_shard_has_no_quorum() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        let (shard, other_shards) = record_counts.split_first().context("no shard has records")?;
        let other_ids = other_shards.iter().flat_map(|&(shard_index, _)| test.list_shard_owners(shard_index));
        test.stop_group(other_ids.collect(), test.list_shard_owners(shard.0))?;
        test.write_items(1).await?;
        test.write_items(2).await?;
        let has_records = test.wait_until(async || test.count_records(shard.0).await == Some(3 * shard.1)).await;
        ensure!(has_records, "known issue 810: shard={shard:?} lacks new records");
        Ok(())
    });
}

#[test]
fn test_shard_returns_a_full_page_while_the_group_of_its_samples_has_no_quorum() {
    run_test(async |test| {
        let range = StreamSeries::SamplesByDelivery.build_range(test.stream.id, StreamPosition(0), StreamPosition::MAX);
        let sample_ids = test.list_owners(&range);
        let can_stop = |&(shard_index, _): &(u16, usize)| {
            test.select_members(sample_ids.clone(), test.list_shard_owners(shard_index)).is_some()
        };
        let record_counts = test.list_record_counts().await?;
        let (shard_index, _) = record_counts.into_iter().find(can_stop).context("every shard needs that group")?;
        test.stop_group(sample_ids, test.list_shard_owners(shard_index))?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        let has_page = async || test.read_timely_page(shard_index, ShardCursor::default(), 1).await.is_some();
        ensure!(test.wait_until(has_page).await, "shard_index={shard_index} returns no full page");
        Ok(())
    });
}

#[test]
fn test_shard_returns_its_earlier_records_and_no_empty_page_while_the_root_group_has_no_quorum() {
    run_test(async |test| {
        let record_counts = test.list_record_counts().await?;
        let range = StreamSeries::SamplesByAge.build_range(test.stream.id, StreamPosition(0), StreamPosition::MAX);
        let find_outage = |(shard_index, record_count): (u16, usize)| {
            let mut needed_ids = &test.list_owners(&range) | &test.list_shard_owners(shard_index);
            needed_ids.insert(GroupId::CONTROLLER);
            Some((shard_index, record_count, test.select_pair([test.table.root_group_id].into(), needed_ids)?))
        };
        let (shard_index, record_count, node_ids) =
            record_counts.into_iter().find_map(find_outage).context("every shard needs the root group")?;
        test.stop_nodes(node_ids)?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        let cursor = Cell::new(None);
        let has_records = async || {
            let page = test.read_timely_page(shard_index, ShardCursor::default(), 1_000).await;
            cursor.set(page.filter(|page| page.records.len() == record_count).and_then(|page| page.next_cursor));
            cursor.get().is_some()
        };
        ensure!(test.wait_until(has_records).await, "shard_index={shard_index} withholds its earlier records");
        let reader = ShardReader { client: &test.host, feed: &test.stream, shard_index };
        for _ in 0..5 {
            let page = reader.read_page(cursor.get().context("the shard has ended")?, 1_000, &test.host).await;
            ensure!(page.is_err(), "page={page:?} follows the last record that is known");
        }
        Ok(())
    });
}

/// Two updates share an item before its table has a stream, and then apply against the order of their commit timestamps.
#[test]
fn test_new_stream_hides_the_updates_that_have_shared_an_item() {
    let partition = PartitionConfig { recovery_delay: CHECK_TIMEOUT, ..PartitionConfig::default() };
    run_test_with_config(partition, async |test| {
        let table = test.create_matching_table("wallets", |_| true).await?;
        let update = ItemAddress::new(table.id, 0, 0).build_update("ADD gold :one", r#"":one":{"N":"1"}"#, None);
        test.simulation.write_item(update.clone()).await?;
        // An intent of a table with feeds delays the next barrier, so that its first round has the stream and both later intents.
        let earlier_commit =
            test.prepare_write(&test.table, ItemAddress::new(test.table.id, 0, 0).build_put(1, 0, None)).await?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        let first_commit = test.prepare_write(&table, update.clone()).await?;
        let second_commit = test.prepare_write(&table, update.clone()).await?;
        let enable = StreamChange::Enable(StreamViewType::NewAndOldImages);
        let table = test.simulation.change_stream(&table.name, enable).await?;
        test.simulation.sleep_for(DETECTION_DELAY).await;
        for (group_id, commit) in [earlier_commit, second_commit, first_commit] {
            test.host.call_group(group_id, commit).await.context("a commit has failed")?;
            test.simulation.sleep_for(Duration::from_secs(3)).await;
        }
        let mut consumer = Consumer::open(&test.simulation, &test.host, &table).await;
        test.simulation.write_item(update.clone()).await?;
        let (sequence, mut records) = (test.host.fetch_highest_sequence().await, Vec::new());
        while consumer.get_resolved() < sequence {
            records.extend(consumer.poll_shards().await?);
            test.simulation.sleep_for(POLL_INTERVAL).await;
        }
        let last_image = records.last().and_then(|record| record.new_image.as_ref());
        ensure!(last_image.and_then(|image| get_number(image, "gold")) == Some(4), "last_image={last_image:?}");
        collect_image_chains(table.id, &records).map(drop)
    });
}
