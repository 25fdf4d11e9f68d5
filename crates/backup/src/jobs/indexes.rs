//! The indexes of the tables that a job creates. They exist before the first item, so its load queues its entries.

use crate::cluster::fanout::stagger_call;
use crate::cluster::requests::{call_archive, fetch_current_map, list_data_groups};
use crate::jobs::loading::run_until_disk_is_full;
use crate::{BackupError, Host, Result};
use coppicedb_feed::{FeedClient, IndexAddress};
use coppicedb_protocol::{ArchiveRequest, ClientRequest, ClientResult, GroupError};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{select, try_join_all},
    stream,
};
use std::{pin::pin, time::Duration};

const WAIT_CONCURRENCY: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_secs(10);

struct HostClient<'a, H>(&'a H);

impl<H: Host> FeedClient for HostClient<'_, H> {
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.0.execute_request(request)
    }
}

/// Runs `work`, and fails once a data group has not answered. One such group stops the watermarks of all indexes, and a
/// wait for them has no timeout, since a backlog can have any size.
async fn run_until_group_is_unavailable(host: &impl Host, work: impl Future<Output = Result<()>>) -> Result<()> {
    let ping_group = |(index, id)| stagger_call(host, index, call_archive(host, Some(id), ArchiveRequest::Ping));
    let ping_groups = async {
        loop {
            host.sleep(PING_INTERVAL).await;
            try_join_all(list_data_groups(&host.get_map()).into_iter().enumerate().map(ping_group)).await?;
        }
    };
    select(pin!(work), pin!(ping_groups)).await.factor_first().0
}

/// Waits until the indexes of the tables of the job `job_id` have the entries of all loaded items.
pub(crate) async fn wait_for_indexes(host: &impl Host, job_id: u64) -> Result<()> {
    run_until_group_is_unavailable(host, wait_for_backlogs(host, job_id)).await
}

async fn wait_for_backlogs(host: &impl Host, job_id: u64) -> Result<()> {
    let map = fetch_current_map(host).await?;
    let tables = map.tables.values().filter(|table| table.get_job_id() == Some(job_id));
    let addresses = tables.flat_map(|table| {
        let indexes = table.settings.indexes.iter();
        indexes.map(|index| IndexAddress { feed_id: index.feed_id, root_group_id: table.root_group_id })
    });
    let wait_for_index = async |address: IndexAddress| match address.wait_for_backlog(&HostClient(host)).await {
        Ok(_) | Err(GroupError::TableDropped) => Ok(()),
        Err(error) => Err(BackupError::Transient(format!("the progress of an index is unknown: {error:?}"))),
    };
    stream::iter(addresses).map(wait_for_index).buffer_unordered(WAIT_CONCURRENCY).try_collect().await
}

/// Like [`wait_for_indexes`], for a job that can still fail. The entries can take many times the space of the items, so it
/// also fails if a disk stays full.
pub(crate) async fn wait_until_indexes_fit(host: &impl Host, job_id: u64) -> Result<()> {
    let wait_for_entries = async {
        while let Err(error) = wait_for_backlogs(host, job_id).await {
            tracing::debug!(%error, "the job waits for its indexes again");
            host.sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    };
    run_until_disk_is_full(host, run_until_group_is_unavailable(host, wait_for_entries)).await
}
