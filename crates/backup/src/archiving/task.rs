//! The tasks of a running backup.

use crate::archiving::base::ScanTask;
use crate::archiving::identities::NodeIdentity;
use crate::archiving::segment::UploadTask;
use crate::archiving::token_scan::ScanTokensTask;
use crate::cluster::task::{Task, TaskKind};
use crate::{Archive, Host, Result};
use bytes::Bytes;
use coppicedb_protocol::encode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ArchivingTask {
    Upload(UploadTask),
    Scan(ScanTask),
    ScanTokens(ScanTokensTask),
    /// Reads this object, which shows that the node shares the location.
    Probe(String),
    /// Returns the node's [`NodeIdentity`].
    ReadIdentity,
}

impl Task for ArchivingTask {
    const KIND: TaskKind = TaskKind::Archiving;
}

impl ArchivingTask {
    /// Returns the encoded result.
    pub async fn execute_task(self, host: &impl Host, archive: &impl Archive) -> Result<Bytes> {
        Ok(match self {
            Self::Upload(task) => encode(&task.upload_segments(host, archive).await?),
            Self::Scan(task) => encode(&task.scan_range(host, archive).await?),
            Self::ScanTokens(task) => encode(&task.scan_tokens(host, archive).await?),
            Self::Probe(object_name) => encode(&archive.get_object(&object_name, None).await.map(drop)?),
            Self::ReadIdentity => encode(&NodeIdentity::from_host(host)),
        })
    }
}
