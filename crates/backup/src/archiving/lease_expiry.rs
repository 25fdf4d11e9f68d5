//! Observes the leases with which jobs protect the objects that they read, and deletes the expired ones.
//!
//! Invariant: no wall clock ends a lease. The backup's coordinators count the monotonic time in which they see no renewal.

use crate::archiving::backup_state::Backup;
use crate::format::listing::{delete_objects, list_own_objects};
use crate::format::manifest::{LEASE_DIRECTORY, TEMPORARY_DIRECTORY, parse_name_numbers};
use crate::{Archive, Result};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// It bounds how long a job whose cluster was lost delays the deletions.
pub(crate) const LEASE_SECONDS: u64 = 24 * 3_600;
/// The observations are part of one item. The leases of further jobs expire later.
const MAX_OBSERVED_JOB_COUNT: usize = 256;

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
