//! Operations on a group, and the checks of their results.
//!
//! Each write increments a version number, stores a random state id with it and makes random changes. The oracle knows
//! the complete contents for each state id. Acknowledged operations must agree on the state id of each version, and
//! must see every version that was acknowledged before they began.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{Barrier, Column, Effect, GroupId, GroupStore, NodeId, Term, decode, encode};
use coppicedb_replica::{BarrierToken, ReplicaHost, TermConfirmation};

const VERSION_COLUMN: Column = Column(7);
const VERSION_KEY: Key = Key::from_short_slice(b"version");
const DATA_COLUMN_COUNT: u8 = 2;
const KEY_COUNT: u8 = 24;

type Contents = BTreeMap<(Column, Key), Bytes>;

#[derive(Clone, Copy)]
pub enum Operation {
    Write,
    LazyWrite,
    /// The term confirmation was taken at the start of the operation.
    Read(Option<TermConfirmation>),
}

pub struct PendingOperation {
    pub id: u64,
    pub group_id: GroupId,
    pub token: BarrierToken,
    pub is_new: bool,
    observed_version: u64,
    required_version: u64,
    /// The versions that the operation read and wrote, with their state ids.
    states: Vec<(u64, u64)>,
}

#[derive(Default)]
pub struct Oracle {
    contents: BTreeMap<u64, Contents>,
    acknowledged_states: BTreeMap<GroupId, BTreeMap<u64, u64>>,
    acknowledged_ids: BTreeSet<u64>,
    leaders: BTreeMap<(GroupId, Term), NodeId>,
    operation_count: u64,
}

fn generate_key(rng: &mut fastrand::Rng) -> Key {
    Key::from(vec![rng.u8(..KEY_COUNT)])
}

fn generate_column(rng: &mut fastrand::Rng) -> Column {
    Column(rng.u8(..DATA_COLUMN_COUNT))
}

/// Returns a random effect, and applies it to `contents`.
fn generate_effect(rng: &mut fastrand::Rng, contents: &mut Contents) -> Effect {
    let column = generate_column(rng);
    let key = generate_key(rng);
    match rng.u8(..20) {
        0 => {
            let range = KeyRange { start: key, end: generate_key(rng) };
            contents.retain(|(other_column, key), _| *other_column != column || !range.contains(key));
            Effect::DeleteRange { column, range }
        }
        1..4 => {
            contents.remove(&(column, key.clone()));
            Effect::Delete { column, key }
        }
        4..7 => {
            let source_column = generate_column(rng);
            let source_key = generate_key(rng);
            if let Some(value) = contents.remove(&(source_column, source_key.clone())) {
                contents.insert((column, key.clone()), value);
            }
            Effect::Move { source_column, source_key, column, key }
        }
        _ => {
            let value = Bytes::from(rng.u64(..).to_le_bytes().repeat(rng.usize(..16)));
            match contents.insert((column, key.clone()), value.clone()) {
                None => Effect::Insert { column, key, value },
                Some(_) => Effect::Put { column, key, value },
            }
        }
    }
}

fn verify_reads(rng: &mut fastrand::Rng, store: &mut dyn GroupStore, contents: &Contents) {
    let column = generate_column(rng);
    let key = generate_key(rng);
    assert_eq!(store.get(column, &key).as_ref(), contents.get(&(column, key.clone())));

    let range = if rng.bool() { KeyRange::ALL } else { KeyRange { start: key, end: generate_key(rng) } };
    let direction = if rng.bool() { Direction::Forward } else { Direction::Backward };
    let limit = rng.usize(1..=KEY_COUNT.into());
    let mut expected: Vec<_> = (contents.iter())
        .filter(|((other_column, key), _)| *other_column == column && range.contains(key))
        .map(|((_, key), value)| (key.to_vec(), value.to_vec()))
        .collect();
    if direction == Direction::Backward {
        expected.reverse();
    }
    expected.truncate(limit);
    let mut actual = Vec::new();
    store.scan(column, &range, direction, &mut |key, value| {
        actual.push((key.to_vec(), value.to_vec()));
        actual.len() < limit
    });
    assert_eq!(actual, expected, "range={range:?}, direction={direction:?}");
}

impl Oracle {
    pub fn is_acknowledged(&self, id: u64) -> bool {
        self.acknowledged_ids.contains(&id)
    }

    pub fn count_acknowledged(&self) -> usize {
        self.acknowledged_ids.len()
    }

    pub fn observe_leader(&mut self, host: &ReplicaHost, group_id: GroupId) {
        let term = host.get_status(group_id).unwrap().term;
        let previous = self.leaders.insert((group_id, term), host.get_node_id());
        assert_eq!(previous, None, "group_id={group_id} has two leaders in term={term}");
    }

    pub fn execute_operation(
        &mut self,
        rng: &mut fastrand::Rng,
        host: &mut ReplicaHost,
        group_id: GroupId,
        operation: Operation,
    ) -> Option<PendingOperation> {
        let is_confirmed = matches!(operation, Operation::Read(Some(term_confirmation)) if host.is_confirmed_by(group_id, term_confirmation));
        let mut store = host.get_leader_store(group_id)?;
        store.take_read_dependency();
        let (version, state_id): (u64, u64) =
            store.get(VERSION_COLUMN, &VERSION_KEY).map_or((0, 0), |value| decode(&value).unwrap());
        let read_dependency = store.take_read_dependency();
        let contents = self.contents.entry(state_id).or_default();
        verify_reads(rng, &mut store, contents);

        let mut states = vec![(version, state_id)];
        let barrier = if let Operation::Read(_) = operation {
            Barrier { needs_confirmation: !is_confirmed, ..Barrier::commit_through(read_dependency) }
        } else {
            let mut contents = contents.clone();
            (0..rng.usize(1..4)).for_each(|_| store.write(generate_effect(rng, &mut contents)));
            let state = (version + 1, rng.u64(1..));
            store.write(Effect::Put { column: VERSION_COLUMN, key: VERSION_KEY, value: encode(&state) });
            self.contents.insert(state.1, contents);
            states.push(state);
            let is_lazy = matches!(operation, Operation::LazyWrite);
            Barrier { is_lazy, ..Barrier::confirm_after(store.get_write_index()) }
        };
        self.operation_count += 1;
        let acknowledged = self.acknowledged_states.entry(group_id).or_default();
        Some(PendingOperation {
            id: self.operation_count,
            group_id,
            token: host.register_barrier(group_id, barrier),
            is_new: true,
            observed_version: version,
            required_version: acknowledged.keys().next_back().copied().unwrap_or(0),
            states,
        })
    }

    pub fn acknowledge_operation(&mut self, operation: &PendingOperation) {
        let PendingOperation { id, group_id, observed_version, required_version, .. } = *operation;
        assert!(
            observed_version >= required_version,
            "group_id={group_id}: observed_version={observed_version} is below required_version={required_version}"
        );
        let acknowledged = self.acknowledged_states.entry(group_id).or_default();
        for &(version, state_id) in &operation.states {
            let expected_state_id = *acknowledged.entry(version).or_insert(state_id);
            assert_eq!(state_id, expected_state_id, "group_id={group_id} lost the acknowledged version={version}");
        }
        self.acknowledged_ids.insert(id);
    }
}
