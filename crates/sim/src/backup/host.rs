//! Runs the shipped backup code beside every simulated node, on one object store in memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::{future::poll_fn, ops::Range, pin::pin, rc::Rc, sync::Arc, task::Poll, time::Duration};

use bytes::Bytes;
use coppicedb_backup::{
    Archive, ArchiveEntries, BackupConfig, BackupError, ClockReadings, Host, LoadWindow, Location, ObjectInfo,
    ObjectVersion, Result, run_node,
};
use coppicedb_node::{Node, REQUEST_TIMEOUT};
use coppicedb_protocol::{
    ArchiveRequest, CatalogRequest, ClientError, ClientRequest, ClientResponse, ClientResult, ClusterMap, GroupId,
    GroupRequest, JobRequest, JobResponse, NodeId, PeerAddress, PeerClockBounds, TableChange, parse_shard_address,
};
use futures::{Stream, channel::oneshot, stream};

use crate::simulation::Simulation;
use crate::world::{Endpoint, Input};

const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const START_UNIX_SECONDS: u64 = 1_000_000;
/// The size of a page of a listing, as in S3.
pub(super) const PAGE_OBJECT_COUNT: usize = 1_000;

/// Gets the method and the name of a request, and returns its delay or its error.
type Interceptor = Box<dyn Fn(&str, &str) -> Result<Duration>>;

/// While faults are injected, some requests are slow, and some fail before or after their effect.
#[derive(Clone)]
pub(super) struct MemoryArchive {
    simulation: Simulation,
    pub objects: Rc<RefCell<BTreeMap<String, Bytes>>>,
    pub interceptor: Rc<RefCell<Option<Interceptor>>>,
    /// The largest range that one request has read of a sorted run.
    pub max_run_read_bytes: Rc<Cell<u64>>,
    /// The error of the store's clock. Without one, it is like a directory.
    pub clock_error_seconds: Rc<Cell<Option<i64>>>,
    /// The time of each upload, by that clock.
    pub upload_times: Rc<RefCell<BTreeMap<String, u64>>>,
}

impl MemoryArchive {
    async fn send_request(&self, method: &str, name: &str) -> Result<()> {
        let delay = self.interceptor.borrow().as_ref().map(|intercept| intercept(method, name));
        if let Some(delay) = delay {
            self.simulation.sleep_for(delay?).await;
        }
        self.transmit_message().await
    }

    async fn transmit_message(&self) -> Result<()> {
        let outcome = if self.simulation.is_fault_phase() { self.simulation.fork_rng().u8(..200) } else { u8::MAX };
        self.simulation.sleep_randomly(if outcome == 1 { 100.0..2e3 } else { 0.1..3.0 }).await;
        if outcome == 0 { Err(BackupError::Transient("the object store is unreachable".into())) } else { Ok(()) }
    }
}

impl Archive for MemoryArchive {
    async fn put_object(&self, name: &str, content: Bytes) -> Result<()> {
        self.send_request("PUT", name).await?;
        let previous = self.objects.borrow_mut().insert(name.into(), content.clone());
        if let Some(error_seconds) = self.clock_error_seconds.get() {
            let unix_seconds = START_UNIX_SECONDS + self.simulation.get_time().as_secs();
            self.upload_times.borrow_mut().insert(name.into(), unix_seconds.saturating_add_signed(error_seconds));
        }
        // The data files of an export are named by their content, and a marker is renewed.
        let can_repeat = name.ends_with(".json.gz") || name.starts_with("backups/");
        assert!(previous.is_none_or(|previous| can_repeat && previous == content), "name={name} is used twice");
        self.transmit_message().await
    }

    async fn get_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.send_request("GET", name).await?;
        if let Some(range) = range.as_ref().filter(|_| name.starts_with("temporary")) {
            self.max_run_read_bytes.update(|max_bytes| max_bytes.max(range.end - range.start));
        }
        let content = self.objects.borrow().get(name).cloned();
        let content = content.ok_or_else(|| BackupError::Permanent(format!("the object {name} is missing")))?;
        Ok(range.map_or(content.clone(), |range| content.slice(range.start as usize..range.end as usize)))
    }

    fn list_pages_after(
        &self,
        directory: &str,
        after: &str,
        _: fn(&str) -> bool,
    ) -> impl Stream<Item = Result<ArchiveEntries>> {
        stream::try_unfold(Some(String::from(after)), move |after: Option<String>| async move {
            let Some(after) = after else { return Ok(None) };
            self.send_request("LIST", directory).await?;
            let objects = self.objects.borrow();
            let objects = objects.iter().filter(|(name, _)| name.starts_with(directory) && **name > after);
            let objects =
                objects.map(|(name, content)| ObjectInfo { name: name.clone(), size_bytes: content.len() as u64 });
            let objects = Vec::from_iter(objects.take(PAGE_OBJECT_COUNT));
            let last_name = objects.get(PAGE_OBJECT_COUNT - 1).map(|object| object.name.clone());
            Ok(Some((ArchiveEntries { objects, skipped_names: Vec::new(), is_sorted: true }, last_name)))
        })
    }

    async fn describe_object(&self, name: &str) -> Result<ObjectVersion> {
        self.send_request("HEAD", name).await?;
        let content = self.objects.borrow().get(name).cloned();
        let content = content.ok_or_else(|| BackupError::Permanent(format!("the object {name} is missing")))?;
        Ok(ObjectVersion { size_bytes: content.len() as u64, revision: format!("{content:?}") })
    }

    async fn fetch_upload_time(&self, name: &str) -> Result<Option<u64>> {
        Ok(self.upload_times.borrow().get(name).copied())
    }

    fn estimate_server_time(&self) -> Option<std::ops::RangeInclusive<Duration>> {
        let unix_seconds = START_UNIX_SECONDS + self.simulation.get_time().as_secs();
        let unix_seconds = unix_seconds.saturating_add_signed(self.clock_error_seconds.get()?);
        Some(Duration::from_secs(unix_seconds)..=Duration::from_secs(unix_seconds + 1))
    }

    async fn delete_object(&self, name: &str) -> Result<()> {
        self.send_request("DELETE", name).await?;
        if self.objects.borrow_mut().remove(name).is_some() && name.starts_with("manifests") {
            self.simulation.count_branch("manifest expired");
        }
        Ok(())
    }
}

/// A link with an unbounded queue.
#[derive(Clone, Copy, Default)]
pub(super) struct SlowLink {
    pub bytes_per_second: f64,
    pub propagation_delay: Duration,
    /// The time at which the queue is empty.
    pub idle_at: Duration,
    pub max_queueing_delay: Duration,
}

#[derive(Clone)]
pub(super) struct SimulatedHost {
    pub archive: MemoryArchive,
    config: BackupConfig,
    /// The errors of the wall clock that a node reads itself, and of those that it asks for.
    clock_error_seconds: Rc<Cell<(i64, i64)>>,
    /// Is added to the agreed time, as by the only machine after a start with a fast clock.
    pub agreed_lead_seconds: Rc<Cell<u64>>,
    /// No other machine answers a query of its clock.
    pub are_other_clocks_unreachable: Rc<Cell<bool>>,
    /// Each machine reports that its clock follows no time service.
    pub is_own_clock_unsynchronized: Rc<Cell<bool>>,
    /// The number of other machines whose clocks a query reads.
    pub other_clock_count: Rc<Cell<usize>>,
    /// Is subtracted from the clocks of the other machines.
    pub other_clock_lag: Rc<Cell<Duration>>,
    /// The start and the end of a period in which each node's own clocks and timers stand still.
    pub suspension: Rc<Cell<(Duration, Duration)>>,
    /// Makes the address that each process advertises differ from the one in the map.
    pub address_suffix: Rc<Cell<&'static str>>,
    /// The id of every data directory.
    pub directory_id: Rc<Cell<u64>>,
    /// Adds the id of its process to `directory_id`, so that an emptied directory gets another one.
    pub has_distinct_directories: Rc<Cell<bool>>,
    /// The id of every machine.
    pub machine_id: Rc<Cell<Option<u64>>>,
    /// The fingerprint of the cluster key.
    pub key_fingerprint: Rc<Cell<u64>>,
    /// Replaces the size that each node reports of its item cache.
    pub cache_limit_bytes: Rc<Cell<Option<u64>>>,
    /// Delays each `Ping` to the controller, with which a node asks for the current map.
    pub controller_ping_delay: Rc<Cell<Option<Duration>>>,
    /// Fails each `Probe`, so that no point is ordered.
    pub refuses_pauses: Rc<Cell<bool>>,
    /// The changes of each `Update` that a node's backup code has sent to the catalog.
    pub table_updates: Rc<RefCell<Vec<Vec<TableChange>>>>,
    /// The location that a node has opened last.
    pub last_location: Rc<RefCell<Location>>,
    /// If set, all chunks of jobs queue for one link.
    pub slow_link: Rc<Cell<Option<SlowLink>>>,
    load_window: Rc<LoadWindow>,
    /// The shard, and the id of its process.
    instance: (Endpoint, u64),
}

impl SimulatedHost {
    /// Returns a template without a node.
    pub fn new(simulation: &Simulation, config: BackupConfig) -> Self {
        let archive = MemoryArchive {
            simulation: simulation.clone(),
            objects: Rc::default(),
            interceptor: Rc::default(),
            max_run_read_bytes: Rc::default(),
            clock_error_seconds: Rc::default(),
            upload_times: Rc::default(),
        };
        Self {
            archive,
            config,
            clock_error_seconds: Rc::default(),
            agreed_lead_seconds: Rc::default(),
            are_other_clocks_unreachable: Rc::default(),
            is_own_clock_unsynchronized: Rc::default(),
            other_clock_count: Rc::new(Cell::new(2)),
            other_clock_lag: Rc::default(),
            suspension: Rc::default(),
            address_suffix: Rc::default(),
            directory_id: Rc::default(),
            has_distinct_directories: Rc::default(),
            machine_id: Rc::new(Cell::new(Some(0))),
            key_fingerprint: Rc::default(),
            cache_limit_bytes: Rc::default(),
            controller_ping_delay: Rc::default(),
            refuses_pauses: Rc::default(),
            table_updates: Rc::default(),
            last_location: Rc::default(),
            slow_link: Rc::default(),
            load_window: Rc::default(),
            instance: Default::default(),
        }
    }

    pub fn set_clock_errors(&self, own_seconds: i64, other_seconds: i64) {
        self.clock_error_seconds.set((own_seconds, other_seconds));
    }

    pub fn get_true_unix_seconds(&self) -> u64 {
        START_UNIX_SECONDS + self.archive.simulation.get_time().as_secs()
    }

    fn list_instances(&self) -> Vec<(Endpoint, u64)> {
        self.archive.simulation.get_world().iterate_shards().map(|(instance, _)| instance).collect()
    }

    /// Returns `None` once the process has stopped.
    fn read_node<T>(&self, read: impl FnOnce(&Node) -> T) -> Option<T> {
        let world = self.archive.simulation.get_world();
        world.iterate_shards().find(|(instance, _)| *instance == self.instance).map(|(_, node)| read(node))
    }

    /// Returns the host of a random running node, if there is one.
    pub fn choose_node(&self) -> Option<Self> {
        let instances = self.list_instances();
        let instance = self.archive.simulation.fork_rng().choice(instances)?;
        Some(Self { instance, load_window: Rc::default(), ..self.clone() })
    }

    /// Polls `future` only while the process runs, and returns `None` if it has stopped.
    pub async fn run_in_process<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut future = pin!(future);
        poll_fn(|context| match self.read_node(|_| ()) {
            Some(()) => future.as_mut().poll(context).map(Some),
            None => Poll::Ready(None),
        })
        .await
    }

    /// Runs the backup code of each node for as long as its process runs.
    pub async fn run_nodes(self) {
        let simulation = &self.archive.simulation;
        let mut tasks = BTreeMap::new();
        loop {
            let instances = self.list_instances();
            tasks.retain(|instance, _| instances.contains(instance));
            for instance in instances {
                tasks.entry(instance).or_insert_with(|| {
                    let host = Self { instance, load_window: Rc::default(), ..self.clone() };
                    simulation.spawn_task(async move { host.run_in_process(run_node(&host)).await })
                });
            }
            simulation.sleep_for(PROCESS_POLL_INTERVAL).await;
        }
    }
}

impl Host for SimulatedHost {
    type Archive = MemoryArchive;

    fn get_config(&self) -> BackupConfig {
        self.config
    }

    fn get_load_window(&self) -> &LoadWindow {
        &self.load_window
    }

    fn get_node_id(&self) -> NodeId {
        self.read_node(Node::get_node_id).unwrap_or_default()
    }

    fn get_peer_address(&self) -> PeerAddress {
        let address = self.get_map().nodes.get(&self.get_node_id()).map(|node| node.peer_address.clone());
        format!("{}{}", parse_shard_address(&address.unwrap_or_default()).0, self.address_suffix.get()).into()
    }

    fn has_changed_address(&self) -> bool {
        !self.address_suffix.get().is_empty()
    }

    fn get_machine_id(&self) -> Option<u64> {
        self.machine_id.get()
    }

    fn get_key_fingerprint(&self) -> u64 {
        self.key_fingerprint.get()
    }

    fn is_format_version_active(&self, version: u32) -> bool {
        self.read_node(Node::get_active_format_version) >= Some(version)
    }

    fn get_directory_id(&self) -> u64 {
        let process_id = self.get_map().nodes.get(&self.get_node_id()).map(|node| node.process_id);
        let process_id = process_id.filter(|_| self.has_distinct_directories.get()).unwrap_or_default();
        self.directory_id.get().wrapping_add(process_id.0)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.read_node(|node| node.get_map().clone()).unwrap_or_default()
    }

    async fn execute_request(&self, request: ClientRequest) -> ClientResult {
        let simulation = &self.archive.simulation;
        if let Some(delay) = self.controller_ping_delay.get()
            && let ClientRequest::Job(job) = &request
            && let JobRequest::Call { group_id: Some(GroupId::CONTROLLER), request: GroupRequest::Archive(call) } =
                &**job
            && matches!(**call, ArchiveRequest::Ping)
        {
            simulation.sleep_for(delay).await;
        }
        if let Some(mut link) = self.slow_link.get()
            && let ClientRequest::Job(job) = &request
            && let JobRequest::Call { group_id: None, request: call } = &**job
        {
            let now = simulation.get_time();
            link.max_queueing_delay = link.max_queueing_delay.max(link.idle_at.saturating_sub(now));
            let seconds = coppicedb_protocol::get_encoded_bytes(call) as f64 / link.bytes_per_second;
            link.idle_at = link.idle_at.max(now) + Duration::from_secs_f64(seconds);
            self.slow_link.set(Some(link));
            simulation.sleep_until(link.idle_at + link.propagation_delay).await;
        }
        if self.refuses_pauses.get()
            && let ClientRequest::Job(job) = &request
            && let JobRequest::Call { request: GroupRequest::Archive(call), .. } = &**job
            && matches!(**call, ArchiveRequest::Probe)
        {
            return Err(ClientError::Unknown("the test refuses pauses".into()));
        }
        if let ClientRequest::Catalog(CatalogRequest::Update { changes, .. }) = &request {
            self.table_updates.borrow_mut().push(changes.clone());
        }
        let (sender, receiver) = oneshot::channel();
        let input = Input::Request {
            request,
            deadline: simulation.get_time() + REQUEST_TIMEOUT,
            withdrawal_time: None,
            sender,
        };
        simulation.get_world().push_shard_input(self.instance.0, input);
        let mut result = receiver.await.unwrap_or(Err(ClientError::Unknown("the process has stopped".into())));
        if let Ok(ClientResponse::Job(JobResponse::Memory { limit_bytes })) = &mut result {
            *limit_bytes = self.cache_limit_bytes.get().unwrap_or(*limit_bytes);
        }
        result
    }

    fn open_archive(&self, location: &Location) -> Result<MemoryArchive> {
        self.last_location.replace(location.clone());
        Ok(self.archive.clone())
    }

    fn read_wall_clock(&self) -> Duration {
        Duration::from_secs(START_UNIX_SECONDS.saturating_add_signed(self.clock_error_seconds.get().0))
            + self.read_monotonic_clock()
    }

    fn read_monotonic_clock(&self) -> Duration {
        let (now, (start, end)) = (self.archive.simulation.get_time(), self.suspension.get());
        now - (now.clamp(start, end) - start)
    }

    async fn fetch_other_clocks(&self) -> Option<ClockReadings> {
        let time = self.archive.simulation.get_time().saturating_sub(self.other_clock_lag.get());
        let time =
            Duration::from_secs(START_UNIX_SECONDS.saturating_add_signed(self.clock_error_seconds.get().1)) + time;
        let bounds = PeerClockBounds { max_start_time: time, min_end_time: time };
        (!self.are_other_clocks_unreachable.get()).then(|| ClockReadings {
            other_seconds: vec![time.as_secs(); self.other_clock_count.get()],
            other_bounds: vec![bounds; self.other_clock_count.get()],
            is_own_clock_synchronized: !self.is_own_clock_unsynchronized.get(),
        })
    }

    async fn fetch_agreed_unix_seconds(&self) -> Option<u64> {
        Some(self.get_true_unix_seconds() + self.agreed_lead_seconds.get())
    }

    async fn sleep(&self, duration: Duration) {
        let deadline = self.read_monotonic_clock() + duration;
        self.archive.simulation.sleep_for(duration).await;
        while self.read_monotonic_clock() < deadline {
            self.archive.simulation.sleep_for(deadline - self.read_monotonic_clock()).await;
        }
    }

    fn generate_id(&self) -> u64 {
        self.archive.simulation.fork_rng().u64(..)
    }

    async fn run_blocking<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> T {
        compute()
    }
}
