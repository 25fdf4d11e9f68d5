//! The parts of old table files that a reader could not read, and whose keys are therefore lost.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Adjacent blocks of one table file. All offsets stand for a table whose tail is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UnreadablePart {
    pub offsets: Range<u64>,
    /// Whether the table's metadata file lists their keys. Otherwise their whole key range is lost.
    pub has_key_list: bool,
}

/// The unreadable parts of an old store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OldDamage {
    parts_by_table: BTreeMap<u64, Vec<UnreadablePart>>,
}

impl OldDamage {
    pub fn has_table(&self, table_number: u64) -> bool {
        self.parts_by_table.contains_key(&table_number)
    }

    /// Returns whether `part` loses no key that this damage does not lose too.
    pub fn contains_part(&self, table_number: u64, part: &UnreadablePart) -> bool {
        self.parts_by_table.get(&table_number).into_iter().flatten().any(|known| {
            known.offsets.start <= part.offsets.start
                && part.offsets.end <= known.offsets.end
                && (part.has_key_list || !known.has_key_list)
        })
    }

    /// Returns false if it contains `part` already.
    pub fn add_part(&mut self, table_number: u64, part: UnreadablePart) -> bool {
        if self.contains_part(table_number, &part) {
            return false;
        }
        let parts = self.parts_by_table.entry(table_number).or_default();
        match parts.last_mut() {
            Some(last) if (last.offsets.end, last.has_key_list) == (part.offsets.start, part.has_key_list) => {
                last.offsets.end = part.offsets.end;
            }
            _ => parts.push(part),
        }
        true
    }
}

/// A reader with a limit fails at any damage beyond it.
pub(crate) struct DamageLimit {
    pub accepted_damage: OldDamage,
    /// The file with which the operator lifts the limit.
    pub acceptance_path: PathBuf,
}

impl DamageLimit {
    pub fn check_part(&self, table_number: u64, part: &UnreadablePart) -> io::Result<()> {
        if self.accepted_damage.contains_part(table_number, part) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "it is missing or has damage from offset={} on, which the inspection did not find; start again once it is \
             readable, or create the empty file path={} to give up its keys, which only other replicas can restore",
            part.offsets.start,
            self.acceptance_path.display()
        )))
    }
}
