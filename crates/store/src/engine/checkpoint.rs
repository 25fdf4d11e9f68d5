//! Writes a checkpoint: one table for each changed store, and then one commit of the manifest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_storage::{SpaceId, StorageError, WriteBuffer};

use super::StoreSet;
use super::contents::{Contents, join_space, split_space};
use super::files::JobOutputs;
use crate::directory::IoPurpose;
use crate::merge::{StoreChanges, compute_sample_stride, write_checkpoint_table};
use crate::table::Table;
use crate::{StoreError, StoreLayout};

/// What a checkpoint does to one store.
struct StoreUpdate {
    store: u64,
    /// All earlier tables are removed.
    is_dropped: bool,
    table: Option<Table>,
}

/// Returns the columns of `store` that lie in any of `spaces`.
fn list_columns(store: u64, spaces: &[Range<SpaceId>]) -> Vec<u8> {
    (0..=u8::MAX).filter(|&column| spaces.iter().any(|range| range.contains(&join_space(store, column)))).collect()
}

fn divide_changes<'a>(contents: &Contents, changes: &'a WriteBuffer) -> BTreeMap<u64, StoreChanges<'a>> {
    let mut changes_by_store = BTreeMap::<_, StoreChanges<'_>>::new();
    for &store in contents.stores.keys() {
        let dropped_columns = list_columns(store, changes.get_dropped_spaces());
        if !dropped_columns.is_empty() {
            changes_by_store.entry(store).or_default().dropped_columns = dropped_columns;
        }
    }
    for (space, buffer) in changes.iterate_spaces() {
        let (store, column) = split_space(space);
        changes_by_store.entry(store).or_default().columns.push((column, buffer));
    }
    changes_by_store
}

impl StoreSet {
    /// See [`coppicedb_storage::Engine::write_checkpoint`]. Without `changes`, lost spaces stay reported.
    pub(super) fn write_checkpoint(
        self: &Arc<Self>,
        changes: Option<&WriteBuffer>,
        metadata: &[u8],
    ) -> Result<(), StorageError> {
        self.metadata_copy.begin_update(metadata)?;
        let result = self.commit_checkpoint(changes, metadata).inspect_err(|error| self.record_error(error));
        // After a lack of space, the log needs what the tables have taken.
        let removal_result = self.remove_obsolete_files();
        result.and(removal_result)?;
        self.metadata_copy.commit_update()
    }

    fn commit_checkpoint(self: &Arc<Self>, changes: Option<&WriteBuffer>, metadata: &[u8]) -> Result<(), StoreError> {
        let mut outputs = JobOutputs::new(self, IoPurpose::Checkpoint);
        let updates = changes.map(|changes| self.write_tables(changes, &mut outputs)).transpose()?;
        outputs.commit_change(|contents| {
            contents.metadata = Some(Bytes::copy_from_slice(metadata));
            if updates.is_some() {
                contents.lost_spaces.clear();
            }
            for StoreUpdate { store, is_dropped, table } in updates.into_iter().flatten() {
                if is_dropped {
                    contents.stores.remove(&store);
                }
                if let Some(table) = table {
                    contents.edit_layout(store).add_checkpoint_table(table);
                }
            }
            true
        })
    }

    /// Merges can change the layouts meanwhile, but they give no store a key that it lacked.
    fn write_tables(&self, changes: &WriteBuffer, outputs: &mut JobOutputs) -> Result<Vec<StoreUpdate>, StoreError> {
        let sample_stride = compute_sample_stride(changes);
        let mut updates = Vec::new();
        let changes_by_store = divide_changes(&self.get_contents(), changes);
        for (store, changes) in changes_by_store {
            let is_dropped = changes.dropped_columns.len() > usize::from(u8::MAX);
            let layout = self.get_contents().stores.get(&store).filter(|_| !is_dropped).cloned();
            let layout: Arc<StoreLayout> = layout.unwrap_or_default();
            let table =
                write_checkpoint_table(&*self.directory, &layout, &changes, sample_stride, &self.config, outputs)?;
            updates.push(StoreUpdate { store, is_dropped, table });
        }
        Ok(updates)
    }
}
