//! Archives the `ClientRequestToken`s that precede a base.
//!
//! A token is a change record with the commit timestamp of its transaction, so a point has both or neither. Each renewal
//! is another such record. The tokens from before a base are in further segments of the manifest that adopts it. A
//! record's sequence is the hybrid time from which its remaining lifetime counts.

use crate::archiving::backup_state::Backup;
use crate::archiving::task::ArchivingTask;
use crate::cluster::requests::{call_archive, create_response_error, list_data_groups, read_timestamp};
use crate::cluster::task::run_task;
use crate::format::block::Block;
use crate::format::manifest::{Manifest, ObjectNames};
use crate::{Archive, Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupId, encode_into};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// In bytes per second. A group's tokens are one task, which a new coordinator repeats, and their amount is bounded.
const MIN_SCAN_RATE: u64 = 1 << 20;
/// The kind in the names of the segments that a scan writes.
pub(crate) const SCANNED_SEGMENT_KIND: &str = "tokens";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanTokensTask {
    pub names: ObjectNames,
    pub epoch: TableId,
    pub group_id: GroupId,
}

impl ScanTokensTask {
    /// Returns segments with the group's tokens. A group keeps those of a range that has left, so none is missed.
    pub async fn scan_tokens(self, host: &impl Host, archive: &impl Archive) -> Result<Vec<Block>> {
        let Self { names, epoch, group_id } = self;
        names.check_marker(archive).await?;
        let bytes_per_second = host.get_map().settings.migration_rate.max(MIN_SCAN_RATE) as f64;
        let mut segments = Vec::new();
        let mut content = Vec::new();
        let mut sequence = Some(0);
        // The task has just brought the coordinator's clock. A token that is renewed later has a record in the log.
        let read_at = read_timestamp(host).await?;
        while let Some(first_sequence) = sequence {
            let request = ArchiveRequest::ReadTokens { epoch, first_sequence };
            let Some(ArchiveResponse::Tokens { tokens, next_sequence }) =
                call_archive(host, Some(group_id), request).await?
            else {
                return Err(create_response_error());
            };
            sequence = next_sequence;
            let offset = content.len();
            tokens.iter().for_each(|token| encode_into(&token.to_record(read_at), &mut content));
            host.sleep(Duration::from_secs_f64((content.len() - offset) as f64 / bytes_per_second)).await;
            if content.len() >= host.get_config().object_bytes || (sequence.is_none() && !content.is_empty()) {
                let name = names.generate_data_name(host, SCANNED_SEGMENT_KIND);
                segments.push(names.write_block(archive, &name, std::mem::take(&mut content).into()).await?);
            }
        }
        Ok(segments)
    }
}

/// Adds the cluster's tokens to the first manifest after an upgrade from a release that archived none, because the next
/// base can take hours.
pub(crate) async fn add_earlier_tokens(host: &impl Host, backup: &mut Backup, manifest: &mut Manifest) -> Result<()> {
    if backup.has_scanned_tokens || backup.token_scan_timestamp.is_some() {
        return Ok(());
    }
    let scan_group = async |group_id| {
        let task = ScanTokensTask { names: backup.get_names(manifest.number), epoch: backup.epoch, group_id };
        run_task::<Vec<Block>>(host, &backup.destination, group_id, &ArchivingTask::ScanTokens(task)).await
    };
    let segments = try_join_all(list_data_groups(&host.get_map()).into_iter().map(scan_group)).await?;
    backup.token_scan_timestamp = Some(read_timestamp(host).await?);
    manifest.segments.extend(segments.into_iter().flatten());
    Ok(())
}
