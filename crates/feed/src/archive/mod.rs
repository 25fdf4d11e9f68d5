//! The stream archive: an object store that takes the older records of streams.

mod expiry;
mod moves;
pub(crate) mod objects;

use crate::host::{FeedConfig, FeedHost, IDLE_INTERVAL};
use crate::stream_table::StreamError;
use coppicedb_protocol::{CatalogRequest, ClientRequest, ClusterMap, GroupId, StreamArchive, StreamArchiveChange};
use futures_util::future::join3;
use objects::{ObjectClient, format_marker_name};
use std::{cell::RefCell, collections::BTreeMap, time::Duration};

/// The pause between two passes is this fraction of the local retention period, within bounds.
const PASS_INTERVAL_DIVISOR: u32 = 10;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) enum ArchiveError {
    /// The cluster has failed a request, which its status shows anyway.
    Cluster,
    /// A message for the operator.
    ObjectStore(String),
}

impl From<StreamError> for ArchiveError {
    fn from(_: StreamError) -> Self {
        Self::Cluster
    }
}

impl From<String> for ArchiveError {
    fn from(message: String) -> Self {
        Self::ObjectStore(message)
    }
}

type ArchiveResult<T = ()> = Result<T, ArchiveError>;

/// One node's work under one version of the map.
pub(crate) struct Pass<'a, H> {
    pub host: &'a H,
    pub config: FeedConfig,
    pub map: &'a ClusterMap,
    pub archive: &'a StreamArchive,
}

impl<H: FeedHost + ObjectClient> Pass<'_, H> {
    async fn check_marker(&self) -> ArchiveResult {
        self.host.get_object(&self.archive.location, &format_marker_name(self.map.cluster_id), None).await?;
        Ok(())
    }

    async fn change_archive(&self, change: StreamArchiveChange) {
        // A later pass repeats it if the map does not show its result.
        let _ = self.host.execute_request(ClientRequest::Catalog(CatalogRequest::ChangeStreamArchive(change))).await;
    }

    /// Returns the node's index among the members of the controller's group.
    fn find_controller_rank(&self) -> Option<usize> {
        self.map.groups.get(&GroupId::CONTROLLER)?.members.iter().position(|&id| id == self.host.get_node_id())
    }

    /// Brings the node's error and its place among the owners into the map.
    async fn update_map(&self, error: Option<String>) {
        let node_id = self.host.get_node_id();
        if self.archive.needs_report(node_id, error.as_ref()) {
            error.iter().for_each(|error| tracing::warn!(error, "the stream archive has failed"));
            self.change_archive(StreamArchiveChange::ReportPass { node_id, error }).await;
        }
        if let Some(change) =
            self.archive.plan_succession(self.host.get_instance_id(), self.find_controller_rank().is_some())
        {
            self.change_archive(change).await;
        }
    }
}

/// Runs `run_pass` repeatedly while the cluster has a stream archive. It returns the pause before the next pass.
async fn repeat_passes<H: FeedHost>(
    host: &H,
    config: FeedConfig,
    mut run_pass: impl AsyncFnMut(Pass<'_, H>) -> Duration,
) {
    loop {
        let map = host.get_map();
        let pause = match map.feeds.archive.as_ref().filter(|_| !map.is_unconfirmed) {
            Some(archive) => run_pass(Pass { host, config, map: &map, archive }).await,
            None => IDLE_INTERVAL,
        };
        drop(map);
        host.sleep_for(pause).await;
    }
}

/// Does this node's part, and never returns.
pub(crate) async fn run_archive(host: &(impl FeedHost + ObjectClient), config: FeedConfig) {
    let (move_error, expiry_error, mut listings) = (RefCell::new(None), RefCell::new(None), BTreeMap::new());
    let finish_pass = |archive: &StreamArchive, results: Vec<ArchiveResult>, error: &RefCell<Option<String>>| {
        error.replace(results.into_iter().find_map(|result| match result {
            Err(ArchiveError::ObjectStore(message)) => Some(message),
            _ => None,
        }));
        let interval = Duration::from_secs(archive.local_retention_seconds) / PASS_INTERVAL_DIVISOR;
        interval.min(MAX_PASS_INTERVAL).max(config.sample_interval)
    };
    join3(
        repeat_passes(host, config, async |pass| finish_pass(pass.archive, pass.move_records().await, &move_error)),
        repeat_passes(host, config, async |pass| {
            finish_pass(pass.archive, pass.delete_expired_objects(&mut listings).await, &expiry_error)
        }),
        repeat_passes(host, config, async |pass| {
            let error = move_error.borrow().clone().or_else(|| expiry_error.borrow().clone());
            pass.update_map(error).await;
            IDLE_INTERVAL
        }),
    )
    .await;
}
