//! Deletes the objects that no time within the retention period needs.

use crate::block::delete_objects;
use crate::manifest::parse_name_numbers;
use crate::rounds::Backup;
use crate::{Host, Result};

impl Backup {
    /// Forgets the bases that only times before the retention period need. Returns whether there were any.
    pub(crate) async fn expire_bases(&mut self, host: &impl Host) -> bool {
        if self.bases.len() < 2 {
            return false;
        }
        let Some(unix_seconds) = host.fetch_agreed_unix_seconds().await else { return false };
        let period_start = unix_seconds.saturating_sub(self.retention_seconds);
        let kept_index = self.bases.iter().rposition(|base| base.first_unix_seconds <= period_start).unwrap_or(0);
        self.bases.drain(..kept_index).len() > 0
    }

    /// Deletes what precedes the first base, objects that no manifest names included. The next call repeats a failed
    /// one.
    pub(crate) async fn delete_expired_objects(self, host: &impl Host) -> Result<()> {
        let first_number = self.bases.first().map_or(0, |base| base.first_manifest_number);
        let is_expired = |name: &str| parse_name_numbers(name).next().is_some_and(|number| number < first_number);
        for directory in self.get_names(first_number).list_directories() {
            delete_objects(&host.open_archive(&self.destination)?, &directory, is_expired).await?;
        }
        Ok(())
    }
}
