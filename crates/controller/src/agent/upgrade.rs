//! The steps of [`crate::AdminRequest::FinalizeUpgrade`].
//!
//! The agent raises only its own node's format version. Every frame carries that, and a node raises its own before it
//! handles a frame of a later one, so the queries of the second round spread it.

use super::Agent;
use super::operations::{Descriptions, Operation, Step, StepResult, confirm_change};
use crate::messages::Query;
use crate::{AdminError, AgentOutput, NodeVersions};
use coppicedb_protocol::{MonotonicTime, NodeState};
use std::collections::BTreeSet;
use std::time::Duration;

const SPREAD_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Finalization {
    /// Set once the own version is raised.
    deadline: Option<MonotonicTime>,
    /// The confirmation of the `init` request whose last step this is.
    init_message: Option<String>,
    /// The answers of the last round, or `None` after a wait.
    pub descriptions: Option<Descriptions>,
}

impl Agent {
    /// Sets the versions of the node's data directory and of its release.
    pub fn set_format_versions(&mut self, active: u32, durable: u32, latest: u32) {
        self.format_version = active;
        (self.versions.format_version, self.versions.latest_format_version) = (durable, latest);
    }

    pub(super) fn start_finalization(&self, now: MonotonicTime) -> StepResult {
        // Otherwise the map can lack the nodes that have joined lately.
        if !self.is_controller_reachable(now) {
            return Err(AdminError::Unavailable("this node does not reach the controller; nothing has changed".into()));
        }
        self.query_versions(Finalization::default())
    }

    /// Gives a cluster that this process has bootstrapped the latest version, if all its nodes support that.
    pub(super) fn finish_init(&self, init_message: String) -> StepResult {
        if self.bootstrap.is_initiator() && self.format_version < self.versions.latest_format_version {
            return self.query_versions(Finalization { init_message: Some(init_message), ..Finalization::default() });
        }
        confirm_change(init_message)
    }

    fn query_versions(&self, finalization: Finalization) -> StepResult {
        let finalization = Finalization { descriptions: Some(Descriptions::new()), ..finalization };
        self.query_members(Operation::FinalizeUpgrade(finalization), Query::Describe)
    }

    /// Returns the ids of the processes with a shard that is not removed, and whose versions satisfy `is_listed`.
    fn list_processes(&self, descriptions: &Descriptions, is_listed: impl Fn(Option<&NodeVersions>) -> bool) -> String {
        let nodes = self.get_map().nodes.values().filter(|node| node.state != NodeState::Removed);
        let nodes = nodes.filter(|node| is_listed(descriptions.get(&node.id).map(|description| &description.versions)));
        let process_ids: BTreeSet<_> = nodes.map(|node| node.process_id).collect();
        process_ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    }

    fn check_releases(&self, descriptions: &Descriptions) -> Result<(), AdminError> {
        let latest_versions = descriptions.values().map(|description| description.versions.latest_format_version);
        let version = latest_versions.fold(self.versions.latest_format_version, u32::max);
        let outdated_ids =
            self.list_processes(descriptions, |node| node.is_some_and(|node| node.latest_format_version < version));
        if !outdated_ids.is_empty() {
            return Err(AdminError::Refused(format!(
                "the release of node {outdated_ids} lacks format version {version}; upgrade every node first; nothing \
                 has changed"
            )));
        }
        let silent_ids = self.list_processes(descriptions, |node| node.is_none());
        if !silent_ids.is_empty() {
            return Err(AdminError::Unavailable(format!(
                "node {silent_ids} does not answer; start it with the new release, or remove it; nothing has changed"
            )));
        }
        Ok(())
    }

    pub(super) fn advance_finalization(&mut self, now: MonotonicTime, mut finalization: Finalization) -> StepResult {
        let Some(descriptions) = finalization.descriptions.take() else { return self.query_versions(finalization) };
        let init_message = finalization.init_message.clone();
        match (self.spread_version(now, finalization, &descriptions), init_message) {
            (Ok(Step::Done(_)), Some(message)) => confirm_change(message),
            (Err(error), Some(message)) => {
                confirm_change(format!("{message}; WARNING: run `coppice admin finalize-upgrade`, because {error}"))
            }
            (result, _) => result,
        }
    }

    fn spread_version(&mut self, now: MonotonicTime, mut run: Finalization, descriptions: &Descriptions) -> StepResult {
        let version = self.versions.latest_format_version;
        if run.deadline.is_none() {
            self.check_releases(descriptions)?;
            self.outputs.push(AgentOutput::RaiseFormatVersion(version));
        }
        let deadline = *run.deadline.get_or_insert(now + SPREAD_TIMEOUT);
        let pending_ids =
            self.list_processes(descriptions, |node| node.is_none_or(|node| node.format_version < version));
        if pending_ids.is_empty() {
            confirm_change(format!("every node has format version {version}, which earlier releases refuse"))
        } else if now < deadline {
            Ok(Step::Wait(Operation::FinalizeUpgrade(run), now + POLL_INTERVAL))
        } else {
            Err(AdminError::Unavailable(format!(
                "the cluster has format version {version}, so a rollback is no longer possible, but node {pending_ids} \
                 has not confirmed it; make sure that it runs the new release, and repeat the command"
            )))
        }
    }
}
