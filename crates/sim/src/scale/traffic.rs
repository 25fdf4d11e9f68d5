//! Open-loop traffic from every gateway, with as many reads for each write as the `purlane` benchmark.
//!
//! Half of the items are in a table with the default limits. In the other table each item is a leaf of its own.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_controller::AdminRequest;
use coppicedb_model::{Key, TableId};
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{CallIdentity, ClientRequest, ClientResponse, ClientResult, ItemWrite};
use fastrand::Rng;
use futures::StreamExt;
use futures::channel::oneshot;

use super::ScaleOptions;
use super::monitor::Monitor;
use crate::simulation::Simulation;
use crate::workloads::ItemAddress;
use crate::world::{Input, MachineIndex};

pub(super) const SMALL_LEAF_TABLE_NAME: &str = "small-leaves";
/// Of 100 requests, these are reads and transactions. The rest are plain writes, which makes 48 item writes.
const READ_PERCENT: u8 = 70;
const TRANSACTION_PERCENT: u8 = 6;
const TRANSACTION_ITEM_COUNT: u64 = 4;
const WRITES_PER_REQUEST: f64 = 0.48;
/// While there are large requests, one plain write in this many has `LARGE_ITEM_BYTES`.
const WRITES_PER_LARGE_WRITE: u8 = 20;
const LARGE_ITEM_BYTES: usize = 64 << 10;
const BURST_INTERVAL: Duration = Duration::from_millis(1);
const MAX_VERIFICATION_TRY_COUNT: usize = 3;

pub(super) struct Traffic {
    simulation: Simulation,
    monitor: Rc<Monitor>,
    table_ids: [TableId; 2],
    /// In each table.
    item_count: u64,
    request_rate: f64,
    rate_factor: Cell<u16>,
    has_large_requests: Cell<bool>,
    /// Their clients keep sending requests, which the latency percentiles omit.
    slow_gateways: RefCell<Vec<MachineIndex>>,
    served_count: Cell<u64>,
    failure_count: Cell<u64>,
    acknowledged_keys: RefCell<BTreeSet<Key>>,
}

impl Traffic {
    pub async fn create_tables(
        simulation: Simulation,
        monitor: Rc<Monitor>,
        options: &ScaleOptions,
    ) -> Result<Rc<Self>> {
        let table_ids =
            [simulation.create_table("default-leaves").await?, simulation.create_table(SMALL_LEAF_TABLE_NAME).await?];
        let table = SMALL_LEAF_TABLE_NAME.to_owned();
        let request = AdminRequest::SetLimits { table, size_bytes: Some(1), write_rate: None, read_rate: None };
        while simulation.send_admin_request(request.clone()).await.is_none() {
            simulation.sleep_for(crate::operator::POLL_INTERVAL).await;
        }
        Ok(Rc::new(Self {
            simulation,
            monitor,
            table_ids,
            item_count: u64::from(options.nodes) * u64::from(options.leaves_per_node),
            request_rate: f64::from(options.nodes) * f64::from(options.write_rate) / WRITES_PER_REQUEST,
            rate_factor: Cell::new(1),
            has_large_requests: Cell::new(false),
            slow_gateways: RefCell::default(),
            served_count: Cell::new(0),
            failure_count: Cell::new(0),
            acknowledged_keys: RefCell::default(),
        }))
    }

    pub fn set_rate_factor(&self, factor: u16) {
        self.rate_factor.set(factor);
    }

    pub fn set_large_requests(&self, is_enabled: bool) {
        self.has_large_requests.set(is_enabled);
    }

    pub fn set_slow_gateways(&self, machines: &[MachineIndex]) {
        self.slow_gateways.replace(machines.to_vec());
    }

    pub fn get_served_count(&self) -> u64 {
        self.served_count.get()
    }

    pub fn get_failure_count(&self) -> u64 {
        self.failure_count.get()
    }

    pub fn get_default_table_id(&self) -> TableId {
        self.table_ids[0]
    }

    pub fn get_time(&self) -> Duration {
        self.simulation.get_time()
    }

    /// Runs until it is canceled.
    pub async fn send_requests(self: Rc<Self>) {
        let get_rate = |traffic: &Self| traffic.request_rate * f64::from(traffic.rate_factor.get());
        self.send_open_loop(get_rate, Self::build_request).await
    }

    /// Sends `get_rate` requests a second through random gateways, until it is canceled.
    pub async fn send_open_loop(
        self: Rc<Self>,
        get_rate: impl Fn(&Self) -> f64,
        build_request: impl Fn(&Self, &mut Rng) -> ClientRequest,
    ) {
        let mut rng = self.simulation.fork_rng();
        let mut due_count = 0.0;
        loop {
            due_count += get_rate(&self) * BURST_INTERVAL.as_secs_f64();
            while due_count >= 1.0 {
                due_count -= 1.0;
                let traffic = Rc::clone(&self);
                let request = build_request(&self, &mut rng);
                let machine = self.choose_running_machine(&mut rng);
                self.simulation.spawn_task(async move { traffic.execute_request(machine, request).await }).forget();
            }
            self.simulation.sleep_for(BURST_INTERVAL).await;
        }
    }

    fn choose_running_machine(&self, rng: &mut Rng) -> MachineIndex {
        let world = self.simulation.get_world();
        let mut indexes = std::iter::repeat_with(|| rng.usize(..world.machines.len()));
        indexes.find(|&index| world.machines[index].process.is_some()).expect("the iterator is endless")
    }

    fn build_request(&self, rng: &mut Rng) -> ClientRequest {
        let table_id = self.table_ids[rng.usize(..2)];
        let hash_key = rng.u64(..self.item_count);
        let get_address = |offset| ItemAddress::new(table_id, (hash_key + offset) % self.item_count, 0);
        let build_put = |offset| -> ItemWrite { get_address(offset).build_put(0, 0, None) };
        match rng.u8(..100) {
            percent if percent < READ_PERCENT => ClientRequest::Read([get_address(0).build_key()].into(), 1),
            percent if percent < READ_PERCENT + TRANSACTION_PERCENT => {
                let writes = (0..TRANSACTION_ITEM_COUNT).map(build_put).collect();
                ClientRequest::Transaction(self.simulation.build_transaction(writes))
            }
            _ => {
                let is_large = self.has_large_requests.get() && rng.u8(..WRITES_PER_LARGE_WRITE) == 0;
                let write = get_address(0).build_put(0, if is_large { LARGE_ITEM_BYTES } else { 0 }, None);
                ClientRequest::Write(write, CallIdentity::new(rng.u128(..), 1))
            }
        }
    }

    async fn send_request(&self, machine: MachineIndex, request: ClientRequest) -> Option<ClientResult> {
        let (sender, receiver) = oneshot::channel();
        let deadline = self.simulation.get_time() + REQUEST_TIMEOUT;
        self.simulation
            .get_world()
            .push_input(machine, Input::Request { request, deadline, withdrawal_time: None, sender });
        receiver.await.ok()
    }

    async fn execute_request(&self, machine: MachineIndex, request: ClientRequest) {
        let written_keys = match &request {
            ClientRequest::Write(write, _) => vec![write.key.clone()],
            ClientRequest::Transaction(transaction) => {
                transaction.writes.iter().map(|write| write.key.clone()).collect()
            }
            _ => Vec::new(),
        };
        let started_at = self.simulation.get_time();
        let write_count = written_keys.len();
        if !matches!(self.send_request(machine, request).await, Some(Ok(_))) {
            self.failure_count.update(|count| count + 1);
            return self.monitor.record_failure();
        }
        let is_timed = !self.slow_gateways.borrow().contains(&machine);
        self.monitor.record_answer(is_timed.then(|| self.simulation.get_time() - started_at), write_count);
        self.served_count.update(|count| count + 1);
        self.acknowledged_keys.borrow_mut().extend(written_keys);
    }

    /// Fails unless every item whose write was acknowledged exists.
    pub async fn verify_items(&self) -> Result<()> {
        let keys = self.acknowledged_keys.take();
        ensure!(!keys.is_empty(), "no write was acknowledged");
        self.monitor.print_line(&format!("reading item_count={}", keys.len()));
        let reads = futures::stream::iter(keys).map(|key| self.verify_item(key));
        let mut results = reads.buffer_unordered(20 * self.simulation.profile.machine_count);
        while let Some(result) = results.next().await {
            result?;
        }
        Ok(())
    }

    async fn verify_item(&self, key: Key) -> Result<()> {
        for _ in 0..MAX_VERIFICATION_TRY_COUNT {
            let machine = self.choose_running_machine(&mut self.simulation.fork_rng());
            let request = ClientRequest::Read([key.clone()].into(), 1);
            if let Some(Ok(ClientResponse::Items(items))) = self.send_request(machine, request).await {
                return items[0].as_ref().map(drop).with_context(|| format!("the acknowledged key={key:?} is missing"));
            }
        }
        anyhow::bail!("no progress: key={key:?} was not read in try_count={MAX_VERIFICATION_TRY_COUNT}")
    }
}
