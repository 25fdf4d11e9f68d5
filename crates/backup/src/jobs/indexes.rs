//! The indexes of the tables that a job creates. They exist before the first item, so its load queues its entries.

use crate::cluster::requests::fetch_current_map;
use crate::{BackupError, Host, Result};
use coppicedb_feed::{FeedClient, IndexAddress};
use coppicedb_protocol::{ClientRequest, ClientResult, GroupError};
use futures_util::{StreamExt, TryStreamExt, stream};

const WAIT_CONCURRENCY: usize = 64;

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
