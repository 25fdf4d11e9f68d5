//! Runs the shipped tasks of feeds beside every simulated node.

use std::collections::BTreeMap;
use std::{cell::RefCell, future::pending, rc::Rc, sync::Arc, time::Duration};

use coppicedb_feed::{FeedClient, FeedConfig, FeedHost, run_node};
use coppicedb_node::{Node, REQUEST_TIMEOUT};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, ClientError, ClientRequest, ClientResponse, ClientResult, ClusterMap, FeedRequest,
    GroupId, GroupRequest, GroupResponse, JobRequest, JobResponse, NodeId, Timestamp,
};
use futures::channel::oneshot;

use crate::simulation::Simulation;
use crate::world::{Endpoint, Input};

const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A shard and the id of its process, or `None` for a client that sends each request to a random gateway.
type Instance = Option<(Endpoint, u64)>;

#[derive(Clone)]
pub(crate) struct SimulatedFeedHost {
    pub simulation: Simulation,
    /// The stream archive, which all nodes share.
    pub objects: Rc<RefCell<BTreeMap<String, bytes::Bytes>>>,
    instance: Instance,
}

impl SimulatedFeedHost {
    pub fn create_client(simulation: &Simulation) -> Self {
        Self { simulation: simulation.clone(), objects: Rc::default(), instance: None }
    }

    /// Runs the tasks of each node for as long as its process runs.
    pub async fn run_nodes(self, config: FeedConfig) {
        let simulation = &self.simulation;
        let mut tasks = BTreeMap::new();
        loop {
            let instances: Vec<_> = simulation.get_world().iterate_shards().map(|(instance, _)| instance).collect();
            tasks
                .retain(|&(endpoint, process_id), _| simulation.get_world().find_shard(endpoint, process_id).is_some());
            for instance in instances {
                let host = Self { instance: Some(instance), ..self.clone() };
                tasks
                    .entry(instance)
                    .or_insert_with(|| simulation.spawn_task(async move { run_node(&host, config).await }));
            }
            simulation.sleep_for(PROCESS_POLL_INTERVAL).await;
        }
    }

    /// Returns a timestamp above that of every earlier change.
    pub async fn fetch_highest_sequence(&self) -> Timestamp {
        let mut sequence = Timestamp::default();
        let mut group_ids: Vec<_> = self.get_map().iterate_active_data_groups().map(|group| group.id).collect();
        while let Some(&group_id) = group_ids.last() {
            let request = GroupRequest::Archive(Box::new(ArchiveRequest::IssueTimestamp));
            if let Some(GroupResponse::Archive(response)) = self.call_group(group_id, request).await
                && let ArchiveResponse::Issued(timestamp) = *response
            {
                sequence = sequence.max(timestamp);
                group_ids.pop();
            }
        }
        sequence
    }

    /// Sends `request` through a random gateway.
    pub(super) async fn call_group(&self, group_id: GroupId, request: GroupRequest) -> Option<GroupResponse> {
        let call = ClientRequest::Job(Box::new(JobRequest::Call { group_id: Some(group_id), request }));
        match self.simulation.send_request(call, self.simulation.get_time() + REQUEST_TIMEOUT).await? {
            Ok(ClientResponse::Job(JobResponse::Call(result))) => result.ok(),
            _ => None,
        }
    }

    /// Returns `None` once the process has stopped.
    fn read_node<T>(&self, read: impl FnOnce(&Node) -> T) -> Option<T> {
        let (endpoint, process_id) = self.instance?;
        self.simulation.get_world().find_shard(endpoint, process_id).map(read)
    }

    /// Delays some marks, so that ranges migrate within a round, and repeats some deliveries much later, as a paused
    /// dispatcher would.
    async fn inject_faults(&self, request: &FeedRequest) {
        let mut rng = self.simulation.fork_rng();
        match request {
            FeedRequest::Mark { .. } | FeedRequest::MarkFeeds { .. } if rng.u8(..8) == 0 => {
                self.simulation.sleep_randomly(5.0..500.0).await
            }
            FeedRequest::Apply(values) if rng.u8(..8) == 0 => {
                let request = FeedRequest::Apply(rng.choice(values).cloned().into_iter().collect());
                self.simulation.spawn_check(Self::create_client(&self.simulation).repeat_delivery(request));
            }
            _ => {}
        }
    }

    /// Sends `request` to every group, so that it reaches the owner of its key.
    async fn repeat_delivery(self, request: FeedRequest) -> anyhow::Result<()> {
        self.simulation.sleep_randomly(200.0..5e3).await;
        let map = self.get_map();
        let calls = map
            .iterate_active_data_groups()
            .map(|group| self.call_group(group.id, GroupRequest::Feed(Box::new(request.clone()))));
        futures::future::join_all(calls).await;
        Ok(())
    }
}

impl FeedHost for SimulatedFeedHost {
    fn get_node_id(&self) -> NodeId {
        self.read_node(Node::get_node_id).unwrap_or_default()
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        let map = match self.instance {
            Some(_) => self.read_node(|node| node.get_map().clone()),
            None => self.simulation.get_map(),
        };
        map.unwrap_or_default()
    }

    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        self.simulation.sleep_for(duration)
    }
}

impl FeedClient for SimulatedFeedHost {
    /// A client's request can reach any gateway.
    fn is_format_version_active(&self, version: u32) -> bool {
        match self.instance {
            Some(_) => self.read_node(Node::get_active_format_version) >= Some(version),
            None => self
                .simulation
                .get_world()
                .iterate_shards()
                .all(|(_, node)| node.get_active_format_version() >= version),
        }
    }

    async fn execute_request(&self, request: ClientRequest) -> ClientResult {
        let simulation = &self.simulation;
        if simulation.is_fault_phase()
            && let ClientRequest::Job(job) = &request
            && let JobRequest::Call { request: GroupRequest::Feed(request), .. } = &**job
        {
            self.inject_faults(request).await;
        }
        let deadline = simulation.get_time() + REQUEST_TIMEOUT;
        let result = match self.instance {
            None => simulation.send_request(request, deadline).await,
            Some(_) if self.read_node(|_| ()).is_none() => pending().await,
            Some((endpoint, _)) => {
                let (sender, receiver) = oneshot::channel();
                let input = Input::Request { request, deadline, withdrawal_time: None, sender };
                simulation.get_world().push_shard_input(endpoint, input);
                receiver.await.ok()
            }
        };
        result.unwrap_or(Err(ClientError::Unknown("the process has stopped".into())))
    }
}
