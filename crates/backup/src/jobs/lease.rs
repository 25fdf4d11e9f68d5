//! Keeps the retention period from deleting what a running restore or export reads.
//!
//! The job can run on another cluster than the backup, so a lease is an object of the archive. Its name is its content.

use crate::archiving::lease_expiry::LEASE_SECONDS;
use crate::format::listing::delete_objects;
use crate::format::manifest::{LEASE_DIRECTORY, Manifest};
use crate::jobs::replay::ArchivedPoint;
use crate::{Archive, Host, Result};
use bytes::Bytes;
use std::time::Duration;

pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(3_600);

impl ArchivedPoint {
    fn get_lease_directory(&self) -> String {
        format!("{LEASE_DIRECTORY}/{}", self.manifest_name.split('/').nth(1).unwrap_or_default())
    }

    fn get_lease_suffix(&self) -> String {
        self.temporary_directory.replace('/', "-")
    }

    /// Protects the objects of this point for `LEASE_SECONDS`.
    pub(crate) async fn write_lease(&self, host: &impl Host) -> Result<()> {
        let archive = host.open_archive(&self.source)?;
        let base = Manifest::read_object(&archive, &self.manifest_name).await?.base;
        let number = base.map_or(0, |base| base.first_manifest_number);
        let agreed_seconds = host.fetch_agreed_unix_seconds().await.unwrap_or(0);
        let expiry_seconds = agreed_seconds.max(host.read_wall_clock().as_secs()) + LEASE_SECONDS;
        let (directory, suffix) = (self.get_lease_directory(), self.get_lease_suffix());
        let name = format!("{directory}/{number:012}-{expiry_seconds}-{:016x}-{suffix}", host.generate_id());
        archive.put_object(&name, Bytes::new()).await
    }

    pub(crate) async fn delete_leases(&self, archive: &impl Archive) -> Result<()> {
        let suffix = self.get_lease_suffix();
        delete_objects(archive, &self.get_lease_directory(), |name| name.ends_with(&suffix)).await
    }
}
