//! Copies a part of a group's change log to the archive. A segment is a sequence of encoded change records, sorted by hash key.

use crate::cluster::requests::{call_archive, create_response_error};
use crate::format::block::Block;
use crate::format::log_index::{IndexedBlock, index_segment};
use crate::format::manifest::ObjectNames;
use crate::{Archive, Host, Result};
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupId, LogPosition, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) type IndexedSegment = (Block, Vec<IndexedBlock>);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UploadTask {
    pub names: ObjectNames,
    pub group_id: GroupId,
    pub after: Timestamp,
    pub through: LogPosition,
}

impl UploadTask {
    pub async fn upload_segments(self, host: &impl Host, archive: &impl Archive) -> Result<Vec<IndexedSegment>> {
        let Self { names, group_id, mut after, through } = self;
        names.check_marker(archive).await?;
        let mut segments = Vec::new();
        let mut content = Vec::new();
        while after < through.sequence {
            let response = call_archive(host, Some(group_id), ArchiveRequest::ReadLog { after, through }).await?;
            let Some(ArchiveResponse::Log { records, last_sequence }) = response else {
                return Err(create_response_error());
            };
            content.extend_from_slice(&records);
            after = last_sequence;
            if content.len() >= host.get_config().object_bytes || (after == through.sequence && !content.is_empty()) {
                let name = names.generate_data_name(host, "log");
                let records = std::mem::take(&mut content).into();
                let (sorted, blocks) = host.run_blocking(move || index_segment(&records)).await;
                segments.push((names.write_block(archive, &name, sorted).await?, blocks));
            }
        }
        Ok(segments)
    }
}
