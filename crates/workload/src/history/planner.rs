//! Chooses random operations on a small, contended set of registers.
//!
//! Invariant: a group of registers is retired after a fixed number of appends. Lists therefore stay short, and the
//! size of a history is linear in its number of operations.

use fastrand::Rng;

use super::{Access, Operation, OperationKind, Outcome, RegisterId};

/// Register `r` belongs to group `r / REGISTERS_PER_GROUP`. A planned query reads one whole group, so the group
/// maps to a hash key and the register to a sort key.
pub const REGISTERS_PER_GROUP: u64 = 4;
const APPENDS_PER_GROUP: u32 = 128;

#[derive(Default)]
struct ActiveGroup {
    id: u64,
    append_count: u32,
    /// The greatest length seen of each register, which conditions expect.
    known_lengths: [usize; REGISTERS_PER_GROUP as usize],
}

/// Plans the operations of all clients of one history. Deterministic for a seed and a sequence of calls.
pub struct Planner {
    rng: Rng,
    active_groups: Vec<ActiveGroup>,
    group_count: u64,
    write_count: u64,
}

impl Planner {
    /// Creates a planner that uses `active_group_count` groups at a time (at least one).
    pub fn new(seed: u64, active_group_count: u64) -> Self {
        let group_count = active_group_count.max(1);
        let active_groups = (0..group_count).map(|id| ActiveGroup { id, ..ActiveGroup::default() }).collect();
        Self { rng: Rng::with_seed(seed), active_groups, group_count, write_count: 0 }
    }

    /// Returns an operation invoked at `now_ns`, with an unknown outcome and empty read results.
    pub fn plan_operation(&mut self, now_ns: u64) -> Operation {
        for group in self.active_groups.iter_mut().filter(|group| group.append_count >= APPENDS_PER_GROUP) {
            *group = ActiveGroup { id: self.group_count, ..ActiveGroup::default() };
            self.group_count += 1;
        }
        let (kind, register_count) = match self.rng.u32(..100) {
            0..25 => (OperationKind::Read, 1),
            25..55 => (OperationKind::Write, 1),
            55..70 => (OperationKind::ReadTransaction, self.rng.usize(2..=4)),
            70..93 => (OperationKind::WriteTransaction, self.rng.usize(2..=4)),
            _ => return plan_query(self.active_groups[self.rng.usize(..self.active_groups.len())].id, now_ns),
        };
        let active_registers = self.active_groups.iter().flat_map(|group| list_registers(group.id));
        let mut registers = self.rng.choose_multiple(active_registers, register_count);
        self.rng.shuffle(&mut registers);
        let accesses = registers.into_iter().enumerate().map(|(index, register)| match kind {
            OperationKind::Write | OperationKind::WriteTransaction => self.plan_write(register, index > 0),
            _ => Access::Read { register, write_ids: Vec::new() },
        });
        create_operation(kind, accesses.collect(), now_ns)
    }

    /// Learns list lengths from a completed operation, so that later conditions are often true.
    pub fn observe_operation(&mut self, operation: &Operation) {
        if operation.outcome != Outcome::Acknowledged {
            return;
        }
        for access in &operation.accesses {
            let Some((group, index)) = self.find_register(access.get_register()) else { continue };
            let known_length = &mut group.known_lengths[index];
            match access {
                Access::Read { write_ids, .. } => *known_length = write_ids.len().max(*known_length),
                Access::Append { expected_length: Some(length), .. } => *known_length = (length + 1).max(*known_length),
                Access::Append { .. } | Access::Check { .. } => {}
            }
        }
    }

    /// Returns queries, invoked at `now_ns`, that together read every register that was ever planned.
    pub fn plan_final_reads(&self, now_ns: u64) -> Vec<Operation> {
        (0..self.group_count).map(|group_id| plan_query(group_id, now_ns)).collect()
    }

    fn plan_write(&mut self, register: RegisterId, may_only_check: bool) -> Access {
        let mut expected_length = 0;
        if let Some((group, index)) = self.find_register(register) {
            group.append_count += 1;
            expected_length = group.known_lengths[index];
        }
        if may_only_check && self.rng.u32(..8) == 0 {
            return Access::Check { register, expected_length };
        }
        self.write_count += 1;
        let expected_length = (self.rng.u32(..4) == 0).then_some(expected_length);
        Access::Append { register, write_id: self.write_count, expected_length }
    }

    fn find_register(&mut self, register: RegisterId) -> Option<(&mut ActiveGroup, usize)> {
        let group = self.active_groups.iter_mut().find(|group| group.id == register / REGISTERS_PER_GROUP)?;
        Some((group, (register % REGISTERS_PER_GROUP) as usize))
    }
}

fn list_registers(group_id: u64) -> impl Iterator<Item = RegisterId> {
    group_id * REGISTERS_PER_GROUP..(group_id + 1) * REGISTERS_PER_GROUP
}

fn plan_query(group_id: u64, now_ns: u64) -> Operation {
    let reads = list_registers(group_id).map(|register| Access::Read { register, write_ids: Vec::new() });
    create_operation(OperationKind::Query, reads.collect(), now_ns)
}

fn create_operation(kind: OperationKind, accesses: Vec<Access>, now_ns: u64) -> Operation {
    Operation { kind, invoked_at_ns: now_ns, completed_at_ns: now_ns, outcome: Outcome::Unknown, accesses }
}
