//! The indexes of the tables that a job creates. They exist before the first item, so its load queues its entries.

use crate::cluster::requests::fetch_current_map;
use crate::jobs::loading::run_until_disk_is_full;
use crate::{BackupError, Host, Result};
use coppicedb_feed::{FeedClient, IndexAddress};
use coppicedb_protocol::{ClientRequest, ClientResult, GroupError};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::time::Duration;

const WAIT_CONCURRENCY: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct HostClient<'a, H>(&'a H);

impl<H: Host> FeedClient for HostClient<'_, H> {
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.0.execute_request(request)
    }
}

/// Waits until the indexes of the tables of the job `job_id` have the entries of all loaded items.
pub(crate) async fn wait_for_indexes(host: &impl Host, job_id: u64) -> Result<()> {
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
/// fails if a disk stays full, and for no other reason.
pub(crate) async fn wait_until_indexes_fit(host: &impl Host, job_id: u64) -> Result<()> {
    let wait_for_entries = async {
        while let Err(error) = wait_for_indexes(host, job_id).await {
            tracing::debug!(%error, "the job waits for its indexes again");
            host.sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    };
    run_until_disk_is_full(host, wait_for_entries).await
}
