//! Shows that a repeated task reads the same bytes as the interrupted one, whose rows stay in the table.
//!
//! Modification times cannot show that, because each node can have its own copy of a directory.
//!
//! Invariant: before any row of a part of a file is stored, the checksum in the job's staging table covers that part's bytes.

use crate::cluster::requests::wait_for_map;
use crate::cluster::state::StoredState;
use crate::jobs::salvage::format_staging_table_name;
use crate::{Archive, Host, Result};
use coppicedb_model::TableId;
use std::collections::VecDeque;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

pub(super) struct FileChecksum {
    /// The size and the checksum of the longest start of the file that any task has read.
    state: StoredState<(u64, u64)>,
    /// The checksum up to the end of each further part that lies within the recorded start.
    expected_checksums: VecDeque<u64>,
    hasher: Xxh3Default,
    read_bytes: u64,
}

impl FileChecksum {
    /// Returns `None` if the job of the hidden table `table_id` has no staging table, as under release 0.2.0.
    pub async fn load_checksum(host: &impl Host, table_id: TableId, file_name: &str) -> Result<Option<Self>> {
        let map = wait_for_map(host, |map| map.next_table_id > table_id).await?;
        let table_name = map.tables.get(&table_id).and_then(|table| table.get_job_id()).map(format_staging_table_name);
        let Some(table) = map.tables.values().find(|table| Some(&table.name) == table_name.as_ref()) else {
            return Ok(None);
        };
        let record_name = format!("file-{:032x}", xxh3_128(file_name.as_bytes()));
        let state = StoredState::load(host, table.id, &record_name).await?;
        Ok(Some(Self { state, expected_checksums: VecDeque::new(), hasher: Xxh3Default::new(), read_bytes: 0 }))
    }

    /// Reads the recorded start of the file in parts of `step_bytes`, since only its end has a stored checksum. Returns
    /// false if an earlier task has read other bytes. It must precede [`Self::check_part`].
    pub async fn check_recorded_start(
        &mut self,
        archive: &impl Archive,
        name: &str,
        step_bytes: usize,
    ) -> Result<bool> {
        let (recorded_bytes, recorded_checksum) = self.state.value;
        let mut hasher = Xxh3Default::new();
        for offset in (0..recorded_bytes).step_by(step_bytes) {
            let end = recorded_bytes.min(offset + step_bytes as u64);
            hasher.update(&archive.get_object(name, Some(offset..end)).await?);
            self.expected_checksums.push_back(hasher.digest());
        }
        Ok(self.expected_checksums.back().is_none_or(|&checksum| checksum == recorded_checksum))
    }

    /// Adds the next part of the file. Returns false if an earlier task has read other bytes.
    pub async fn check_part(&mut self, host: &impl Host, part: &[u8]) -> Result<bool> {
        let (recorded_bytes, _) = self.state.value;
        let repeated_bytes = recorded_bytes.saturating_sub(self.read_bytes).min(part.len() as u64);
        let (repeated_part, new_part) = part.split_at(repeated_bytes as usize);
        self.hasher.update(repeated_part);
        self.read_bytes += part.len() as u64;
        if self.expected_checksums.pop_front().is_some_and(|checksum| checksum != self.hasher.digest()) {
            return Ok(false);
        }
        if !new_part.is_empty() {
            self.hasher.update(new_part);
            self.state.value = (self.read_bytes, self.hasher.digest());
            self.state.save(host).await?;
        }
        Ok(true)
    }
}
