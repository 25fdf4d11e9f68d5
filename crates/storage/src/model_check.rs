//! A reference model of the store and a random workload, for the tests of this crate and of engines.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, POSITION_BYTES};

use crate::{SnapshotCursor, SpaceId, Storage, StoreSnapshot};

const SPACE_COUNT: u64 = 4;

/// The expected contents of a store.
#[derive(Clone, Debug, Default)]
pub struct StoreModel(BTreeMap<(SpaceId, Key), Bytes>);

/// Keys are few and are prefixes of each other, so operations collide and meet at range boundaries. Half of them
/// share a position, as the items of one hash key do.
fn generate_key(rng: &mut fastrand::Rng) -> Key {
    let position = std::iter::repeat_n(1, if rng.bool() { POSITION_BYTES } else { 0 });
    position.chain((0..rng.usize(..4)).map(|_| [0, 1, 0xff][rng.usize(..3)])).collect::<Vec<u8>>().into()
}

/// Returns a random, possibly empty range of the keys that the workload uses.
pub fn generate_range(rng: &mut fastrand::Rng) -> KeyRange {
    KeyRange { start: generate_key(rng), end: if rng.u8(..4) == 0 { KeyRange::ALL.end } else { generate_key(rng) } }
}

/// Returns a random, possibly empty range of the spaces that the workload uses.
pub fn generate_spaces(rng: &mut fastrand::Rng) -> Range<SpaceId> {
    let start = rng.u64(..SPACE_COUNT);
    SpaceId(start)..SpaceId(rng.u64(start..=SPACE_COUNT))
}

impl StoreModel {
    /// Applies one random write to both the model and `storage`.
    pub fn apply_random_write(&mut self, storage: &mut Storage, rng: &mut fastrand::Rng) {
        let space = SpaceId(rng.u64(..SPACE_COUNT));
        let key = generate_key(rng);
        match rng.u8(..100) {
            0 => {
                let spaces = generate_spaces(rng);
                self.0.retain(|(space, _), _| !spaces.contains(space));
                storage.drop_spaces(spaces);
            }
            1 => storage.evict_spaces(generate_spaces(rng)),
            2..8 => {
                let range = generate_range(rng);
                self.0.retain(|(other_space, key), _| *other_space != space || !range.contains(key));
                storage.delete_range(space, &range);
            }
            8..30 => {
                self.0.remove(&(space, key.clone()));
                storage.delete(space, &key);
            }
            30..40 => {
                let source_space = SpaceId(rng.u64(..SPACE_COUNT));
                let source_key = generate_key(rng);
                storage.move_value(source_space, &source_key, space, &key);
                if let Some(value) = self.0.remove(&(source_space, source_key)) {
                    self.0.insert((space, key), value);
                }
            }
            _ => {
                let value: Bytes = (0..rng.usize(..40)).map(|_| rng.u8(..)).collect();
                if self.0.insert((space, key.clone()), value.clone()).is_none() && rng.bool() {
                    storage.insert_new(space, &key, &value);
                } else {
                    storage.put(space, &key, &value);
                }
            }
        }
    }

    /// Panics unless a random point read and a random scan of `storage` agree with the model.
    pub fn check_random_reads(&self, storage: &mut Storage, rng: &mut fastrand::Rng) {
        let space = SpaceId(rng.u64(..SPACE_COUNT));
        let key = generate_key(rng);
        let range = generate_range(rng);
        assert_eq!(storage.get(space, &key).as_ref(), self.0.get(&(space, key.clone())), "{space:?}, key={key:?}");

        let direction = if rng.bool() { Direction::Forward } else { Direction::Backward };
        let entries = self.0.iter().filter(|((other_space, key), _)| *other_space == space && range.contains(key));
        let mut expected: Vec<_> = entries.map(|((_, key), value)| (key.to_vec(), value.to_vec())).collect();
        if direction == Direction::Backward {
            expected.reverse();
        }
        let limit = rng.usize(1..30);
        expected.truncate(limit);
        let mut actual = Vec::new();
        storage.scan(space, &range, direction, &mut |key, value| {
            actual.push((key.to_vec(), value.to_vec()));
            actual.len() < limit
        });
        assert_eq!(actual, expected, "{space:?}, {range:?}, {direction:?}");
    }

    /// Panics unless `snapshot`, read in chunks of `chunk_bytes`, holds exactly the model's `spaces`.
    pub fn check_snapshot(&self, snapshot: &StoreSnapshot, spaces: &Range<SpaceId>, chunk_bytes: usize) {
        let mut cursor = SnapshotCursor::default();
        let mut actual = Vec::new();
        while !cursor.is_finished() {
            let entries = snapshot.read_chunk(&mut cursor, chunk_bytes).expect("read succeeds");
            actual.extend(entries.into_iter().map(|entry| ((entry.space, entry.key), entry.value)));
        }
        let expected: Vec<_> = self.0.clone().into_iter().filter(|((space, _), _)| spaces.contains(space)).collect();
        assert_eq!(actual, expected, "spaces={spaces:?}");
    }

    /// Panics unless `storage` holds exactly the model's contents.
    pub fn check_contents(&self, storage: &Storage) {
        self.check_snapshot(&storage.create_snapshot(SpaceId::ALL), &SpaceId::ALL, usize::MAX);
        let mut expected_spaces: Vec<SpaceId> = self.0.keys().map(|(space, _)| *space).collect();
        expected_spaces.dedup();
        assert_eq!(storage.list_spaces(), expected_spaces);
    }
}

/// Scans `range` in steps, and returns its keys in ascending order and the number of steps.
pub fn collect_keys_in_steps(
    storage: &mut Storage,
    space: SpaceId,
    range: &KeyRange,
    direction: Direction,
) -> (Vec<Key>, usize) {
    let mut keys = Vec::new();
    let mut step_count = 0;
    range.scan_in_steps(direction, |unread| {
        step_count += 1;
        storage.scan_step(space, unread, direction, &mut |key, _| {
            keys.push(Key::copy_from_slice(key));
            true
        })
    });
    if direction == Direction::Backward {
        keys.reverse();
    }
    (keys, step_count)
}
