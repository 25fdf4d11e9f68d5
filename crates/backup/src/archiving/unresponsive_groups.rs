//! Keeps a group that does not answer from delaying the uploads of the others, whose change logs would overflow.
//!
//! Invariant: a group's log is not uploaded while its first mark is unanswered, so that mark reports every departure
//! since the start of all first marks.

use crate::archiving::rounds::mark_log;
use crate::cluster::fanout::stagger_call;
use crate::cluster::requests::call_archive;
use crate::format::manifest::RestorePoint;
use crate::{BackupError, Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{ArchiveRequest, GroupId, Timestamp};
use futures_util::future::{Either, FutureExt, LocalBoxFuture, select};
use futures_util::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeMap, pin::pin, time::Duration};

const PING_INTERVAL: Duration = Duration::from_secs(5);
/// It spans two tries of a request.
const PING_TIMEOUT: Duration = Duration::from_secs(10);

/// The marks that precede all uploads of a complete round. They continue during the incomplete rounds before it, so a
/// slow group loses none of its tries.
pub(crate) struct FirstMarks<'a> {
    pub group_ids: Vec<GroupId>,
    /// The last pending point before the marks.
    pub last_point: Option<RestorePoint>,
    requests: FuturesUnordered<LocalBoxFuture<'a, (GroupId, Result<Timestamp>)>>,
    resolved_timestamps: BTreeMap<GroupId, Result<Timestamp>>,
}

fn create_timeout_error(group_id: GroupId) -> BackupError {
    BackupError::Transient(format!("group_id={group_id}: the group does not answer; it is overloaded or has no quorum"))
}

impl<'a> FirstMarks<'a> {
    pub fn new(host: &'a impl Host, epoch: TableId, group_ids: &[GroupId], last_point: Option<RestorePoint>) -> Self {
        let requests = group_ids.iter().enumerate().map(|(index, &id)| {
            let mark = stagger_call(host, index, mark_log(host, epoch, id, None));
            mark.map(move |result| (id, result.map(|mark| mark.resolved))).boxed_local()
        });
        Self {
            group_ids: group_ids.into(),
            last_point,
            requests: requests.collect(),
            resolved_timestamps: BTreeMap::new(),
        }
    }

    /// Waits for at most one round interval.
    pub async fn collect_answers(&mut self, host: &impl Host) {
        let answers = self.requests.by_ref().take_until(host.sleep(host.get_config().round_interval));
        self.resolved_timestamps.extend(answers.collect::<Vec<_>>().await);
    }

    pub fn count_unanswered(&self) -> usize {
        self.requests.len()
    }

    pub fn get_resolved_timestamp(&self, group_id: GroupId) -> Result<Timestamp> {
        self.resolved_timestamps.get(&group_id).cloned().unwrap_or_else(|| Err(create_timeout_error(group_id)))
    }
}

/// Completes `work`, unless `group_id` leaves a ping unanswered for [`PING_TIMEOUT`].
pub(crate) async fn run_while_responsive<T>(
    host: &impl Host,
    group_id: GroupId,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let wait_for_timeout = async {
        loop {
            host.sleep(PING_INTERVAL).await;
            let ping = pin!(call_archive(host, Some(group_id), ArchiveRequest::Ping));
            if let Either::Right(_) = select(ping, pin!(host.sleep(PING_TIMEOUT))).await {
                return Err(create_timeout_error(group_id));
            }
        }
    };
    select(pin!(work), pin!(wait_for_timeout)).await.factor_first().0
}
