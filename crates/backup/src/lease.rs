//! Keeps the retention period from deleting what a running restore or export reads.
//!
//! The job can run on another cluster than the backup, so a lease is an object of the archive. Its name is its content.
//!
//! Invariant: no wall clock ends a lease. The backup's coordinators count the monotonic time in which they see no renewal.

use crate::backup_state::Backup;
use crate::listing::{delete_objects, list_own_objects};
use crate::manifest::{Manifest, TEMPORARY_DIRECTORY, parse_name_numbers};
use crate::replay::ArchivedPoint;
use crate::{Archive, Host, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

pub(crate) const LEASE_DIRECTORY: &str = "leases";
/// It bounds how long a job whose cluster was lost delays the deletions.
const LEASE_SECONDS: u64 = 24 * 3_600;
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(3_600);
/// The observations are part of one item. The leases of further jobs expire later.
const MAX_OBSERVED_JOB_COUNT: usize = 256;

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

/// What the coordinators have seen of one job's leases.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LeaseObservation {
    /// Each renewal adds an object.
    object_count: usize,
    /// A lower bound of the time since `object_count` changed.
    unrenewed_ms: u64,
}

/// The number of lease objects of each job, by the id of its temporary directory.
pub(crate) type LeaseCounts = BTreeMap<String, usize>;

impl Backup {
    /// Adds the monotonic time `elapsed` since the previous call to the leases that were recorded then.
    pub(crate) fn advance_lease_ages(&mut self, elapsed: Duration) {
        self.leases.values_mut().for_each(|lease| lease.unrenewed_ms += elapsed.as_millis() as u64);
    }

    fn get_unrenewed_ms(&self, directory_id: &str, object_count: usize) -> u64 {
        let lease = self.leases.get(directory_id).filter(|lease| lease.object_count == object_count);
        lease.map_or(0, |lease| lease.unrenewed_ms)
    }

    pub(crate) fn record_leases(&mut self, counts: LeaseCounts) {
        let leases = counts.into_iter().take(MAX_OBSERVED_JOB_COUNT).map(|(directory_id, object_count)| {
            let unrenewed_ms = self.get_unrenewed_ms(&directory_id, object_count);
            (directory_id, LeaseObservation { object_count, unrenewed_ms })
        });
        self.leases = leases.collect();
    }

    /// Deletes the expired leases of `archive` with their jobs' temporary objects. Returns the lowest manifest number of
    /// this backup that the others protect, and their counts.
    pub(crate) async fn find_leased_number(&self, archive: &impl Archive) -> Result<(Option<u64>, LeaseCounts)> {
        let mut names_by_job: BTreeMap<String, Vec<String>> = BTreeMap::new();
        for lease in list_own_objects(archive, LEASE_DIRECTORY, "").await? {
            names_by_job.entry(lease.name.rsplit('-').next().unwrap_or_default().into()).or_default().push(lease.name);
        }
        let (mut numbers, mut counts) = (Vec::new(), LeaseCounts::new());
        for (directory_id, names) in names_by_job {
            if self.get_unrenewed_ms(&directory_id, names.len()) / 1_000 < LEASE_SECONDS {
                let own_names = names.iter().filter(|name| name.contains(&self.name));
                numbers.extend(own_names.filter_map(|name| parse_name_numbers(name).next()));
                counts.insert(directory_id, names.len());
                continue;
            }
            delete_objects(archive, &format!("{TEMPORARY_DIRECTORY}/{directory_id}"), |_| true).await?;
            delete_objects(archive, LEASE_DIRECTORY, |name| name.ends_with(&directory_id)).await?;
        }
        Ok((numbers.into_iter().min(), counts))
    }
}
