//! Damages the files of a [`StoreDisk`] so that only chosen keys are lost. It stays latent until a read or a scrub.

use coppicedb_storage::SpaceId;

use super::StoreDisk;
use crate::Directory;
use crate::directory::{File, FileName};
use crate::engine::contents::{decode_table_key, join_space};
use crate::engine::store_set::open_file;
use crate::manifest::Manifest;
use crate::table::Table;

/// The search for a block with only eligible keys tries this many.
const MAX_ATTEMPT_COUNT: usize = 32;

impl StoreDisk {
    /// Damages a random data block whose keys all satisfy `is_eligible`. Returns false if it has found none, or if no
    /// process is running.
    pub fn damage_block(&self, is_eligible: impl Fn(SpaceId, &[u8]) -> bool) -> bool {
        let mut rng = self.create_rng();
        let tables = self.list_tables();
        (0..MAX_ATTEMPT_COUNT).any(|_| {
            let Some((store, table)) = rng.choice(&tables) else { return false };
            let Some(block_index) = rng.choice(0..table.get_block_count()) else { return false };
            let number = table.get_id().number;
            let Ok(Some(key_file)) = open_file(&self.directory, FileName::Keys(number)) else { return false };
            let Ok(keys) = table.read_block_keys(&self.directory, &*key_file, block_index) else { return false };
            let mut keys = keys.iter().map(|key| decode_table_key(*store, key));
            if !keys.all(|(space, key)| is_eligible(space, &key)) || !self.has_file(FileName::Table(number)) {
                return false;
            }
            let offset = rng.u64(table.get_block_offsets(block_index));
            self.directory.corrupt_bytes(FileName::Table(number), offset..offset + 1);
            true
        })
    }

    /// Damages or removes one or both files of a random table, all of whose spaces satisfy `is_eligible`. Returns
    /// false if there is none, or if no process is running.
    pub fn damage_table(&self, is_eligible: impl Fn(SpaceId) -> bool) -> bool {
        let mut rng = self.create_rng();
        let mut tables = self.list_tables();
        tables.retain(|(store, table)| {
            (table.get_range().start[0]..=table.get_range().end[0])
                .all(|column| is_eligible(join_space(*store, column)))
        });
        let Some((_, table)) = rng.choice(tables) else { return false };
        let names = [FileName::Table(table.get_id().number), FileName::Keys(table.get_id().number)];
        for name in names.into_iter().filter(|name| self.has_file(*name)) {
            let size_bytes = self.directory.open_file(name).as_deref().map_or(0, File::get_size_bytes);
            let offset = rng.u64(..=size_bytes);
            match rng.u8(..5) {
                0 => self.directory.lose_file(name),
                1 => self.directory.truncate_file(name, offset),
                2 => self.directory.make_unreadable(name, offset),
                3 => self.directory.corrupt_bytes(name, offset..rng.u64(offset..=size_bytes)),
                _ => {}
            }
        }
        true
    }

    /// Damages one of the two current copies of the manifest, if both are intact.
    pub fn damage_manifest_copy(&self) {
        let Ok(mut manifest) = Manifest::open(&self.directory) else { return };
        if let Some(names) = manifest.list_current_files()
            && matches!(manifest.verify_copies(&self.directory), Ok((true, _)))
        {
            self.directory.corrupt_bytes(names[self.create_rng().usize(..2)], 0..1);
        }
    }

    /// Destroys the store, and keeps the copy of the checkpoint's metadata. The process must be stopped.
    pub fn lose_engine(&self) {
        self.directory.lose_all_files();
    }

    /// Makes the running process verify all files. Returns whether it has a damaged table that it has not rewritten.
    pub fn scrub_engine(&self) -> bool {
        let has_damage = self.list_tables().iter().any(|(_, table)| self.directory.is_damaged(table.get_id().number));
        if has_damage {
            self.run_scrub_pass();
        }
        has_damage
    }

    /// Makes the running process verify all files once.
    pub fn run_scrub_pass(&self) {
        self.get_workers().inspect(|workers| workers.run_scrub_pass());
    }

    fn list_tables(&self) -> Vec<(u64, Table)> {
        let contents = self.get_workers().map(|workers| workers.stores.get_contents()).unwrap_or_default();
        contents.iterate_tables().map(|(store, table)| (store, table.clone())).collect()
    }

    fn has_file(&self, name: FileName) -> bool {
        self.directory.open_file(name).is_ok()
    }

    fn create_rng(&self) -> fastrand::Rng {
        fastrand::Rng::with_seed(self.directory.generate_nonce())
    }
}
