//! Admission of commuting actions that are prepared together on one item.
//!
//! Invariant: whichever holders commit, in whichever order, each holder's condition is true when it commits, no
//! evaluation fails, and the final item depends only on the set of holders that committed.
//!
//! Each action claims paths. Claims on overlapping paths must not conflict, so every value that a holder reads is
//! constant, except for numbers that holders add to. For such a number the escrow keeps the sum of all decrements
//! and of all increments, which give its extreme values, and the holders' bounds in sorted multisets. The cost of an
//! admission is therefore logarithmic in the holder count.

mod claim;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use rustc_hash::FxHashMap;

use self::claim::{Access, Claim, Claims, MAX_UNITS, NumericAccess, Path, collect_claims, convert_to_units};
use crate::expression::{CHEAP_EVALUATION_BYTES, resolve_path};
use crate::item::{Item, MAX_ITEM_BYTES};
use crate::node::read_node;
use crate::number::MAX_NUMBER_SIZE_BYTES;
use crate::write::{Change, WriteAction, WriteKind};

/// The actions that are prepared together on one item.
///
/// While it has holders, the item must change only by the commit of a holder: evaluate that action on the committed
/// item, store the result and call `release`.
#[derive(Debug, Default)]
pub struct Escrow {
    holders: FxHashMap<u64, Holder>,
    paths: BTreeMap<Path, PathState>,
    /// The sum over all holders.
    growth_bytes: usize,
}

#[derive(Debug)]
struct Holder {
    claims: Claims,
    /// An upper bound on how much the action enlarges the item.
    growth_bytes: usize,
}

impl Escrow {
    /// Admits `action` as the holder `id` if it commutes with all holders and succeeds whichever of them commit.
    /// `current` is the committed item. On false nothing changes.
    ///
    /// A put, a delete, a removal from a missing item, an action that fails on `current` or is expensive to
    /// evaluate, and an `id` that is already a holder are never admitted.
    pub fn try_admit(&mut self, id: u64, action: &WriteAction, current: Option<&Item>) -> bool {
        let Some(holder) = self.create_holder(action, current).filter(|_| !self.holders.contains_key(&id)) else {
            return false;
        };
        self.growth_bytes += holder.growth_bytes;
        for claim in &holder.claims {
            match self.paths.get_mut(&claim.path[..]) {
                Some(state) => state.count_access(claim.access, 1),
                None => self.paths.entry(claim.path.clone()).or_default().count_access(claim.access, 1),
            }
        }
        self.holders.insert(id, holder);
        true
    }

    /// Returns whether [`Self::try_admit`] would admit `action` under a new id.
    pub fn can_admit(&self, action: &WriteAction, current: Option<&Item>) -> bool {
        self.create_holder(action, current).is_some()
    }

    /// Returns `None` if `action` cannot be admitted.
    fn create_holder(&self, action: &WriteAction, current: Option<&Item>) -> Option<Holder> {
        let update = match &action.kind {
            // Its effect depends on whether another holder creates the item.
            WriteKind::Update(_) if action.is_removal_from_missing_item(current) => return None,
            WriteKind::Update(update) => Some(update),
            WriteKind::Check => None,
            WriteKind::Put(_) | WriteKind::Delete => return None,
        };
        if action.estimate_cost(current) > CHEAP_EVALUATION_BYTES {
            return None;
        }
        let claims = collect_claims(update, action.condition.as_ref(), current);
        let entries = current.map_or(&[][..], Item::get_entries);
        if !claims.iter().all(|claim| self.accepts_claim(claim, entries)) {
            return None;
        }
        let current_bytes = current.map_or(0, Item::get_size_bytes);
        let growth_bytes = match action.evaluate(current).ok()? {
            Change::Put(item) => item.get_size_bytes().saturating_sub(current_bytes) + get_size_margin(&claims),
            Change::Delete | Change::Keep => 0,
        };
        (current_bytes + self.growth_bytes + growth_bytes <= MAX_ITEM_BYTES).then_some(Holder { claims, growth_bytes })
    }

    /// Removes the holder `id` after its commit or abort. An unknown `id` is ignored.
    pub fn release(&mut self, id: u64) {
        let Some(holder) = self.holders.remove(&id) else { return };
        self.growth_bytes -= holder.growth_bytes;
        for claim in holder.claims {
            if let Entry::Occupied(mut entry) = self.paths.entry(claim.path) {
                entry.get_mut().count_access(claim.access, -1);
                if entry.get().claim_count == 0 {
                    entry.remove();
                }
            }
        }
    }

    /// Returns an upper bound on how much the holders enlarge the item.
    pub fn get_growth_bytes(&self) -> usize {
        self.growth_bytes
    }

    /// Returns whether there is no holder.
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    fn accepts_claim(&self, claim: &Claim, entries: &[u8]) -> bool {
        let path = &claim.path[..];
        let mut rest = path;
        while read_node(&mut rest).is_some() && !rest.is_empty() {
            let ancestor = self.paths.get(&path[..path.len() - rest.len()]);
            if ancestor.is_some_and(|state| state.conflicts_with(claim.access, false)) {
                return false;
            }
        }
        let mut own_state = None;
        let following_paths = self.paths.range::<[u8], _>((Bound::Included(path), Bound::Unbounded));
        for (claimed_path, state) in following_paths.take_while(|(claimed_path, _)| claimed_path.starts_with(path)) {
            let is_same_path = claimed_path.len() == path.len();
            if state.conflicts_with(claim.access, is_same_path) {
                return false;
            }
            own_state = own_state.or(is_same_path.then_some(state));
        }
        let Access::Numeric(access) = claim.access else { return true };
        let units = resolve_path(entries, path).map_or(Some(0), convert_to_units);
        units.is_some_and(|units| own_state.unwrap_or(&PathState::default()).accepts_numeric(access, units))
    }
}

/// Returns by how much an action's growth can exceed its growth on the current item: each number that it adds to can
/// shrink now, and grow after other commits.
fn get_size_margin(claims: &Claims) -> usize {
    let is_addition = |claim: &&Claim| matches!(claim.access, Access::Numeric(NumericAccess { delta: Some(_), .. }));
    claims.iter().filter(is_addition).count() * 2 * MAX_NUMBER_SIZE_BYTES
}

/// The aggregate of all claims on one path.
#[derive(Debug, Default)]
struct PathState {
    claim_count: i32,
    read_count: i32,
    write_count: i32,
    create_count: i32,
    addition_count: i32,
    decrement_sum: i128,
    increment_sum: i128,
    /// Multiset of the values that `current + decrement_sum` must not fall below.
    floors: BTreeMap<i128, i32>,
    /// Multiset of the values that `current + increment_sum` must not exceed.
    ceilings: BTreeMap<i128, i32>,
}

impl PathState {
    /// Adds a claim if `step` is 1, and removes it if `step` is -1.
    fn count_access(&mut self, access: Access, step: i32) {
        self.claim_count += step;
        match access {
            Access::Read => self.read_count += step,
            Access::Write => self.write_count += step,
            Access::Create => self.create_count += step,
            Access::Numeric(access) => {
                self.addition_count += step * i32::from(access.delta.is_some());
                self.decrement_sum += i128::from(step) * access.get_decrement();
                self.increment_sum += i128::from(step) * access.get_increment();
                count_in_multiset(&mut self.floors, access.get_floor(), step);
                count_in_multiset(&mut self.ceilings, access.get_ceiling(), step);
            }
        }
    }

    /// Returns whether `access` to this path, an ancestor or a descendant conflicts with a claim.
    fn conflicts_with(&self, access: Access, is_same_path: bool) -> bool {
        let numeric_count = self.claim_count - self.read_count - self.write_count - self.create_count;
        let compatible_count = match access {
            Access::Write => 0,
            Access::Create => self.create_count,
            Access::Read => self.read_count + numeric_count - self.addition_count,
            Access::Numeric(_) if !is_same_path => 0,
            Access::Numeric(NumericAccess { delta: Some(_), .. }) => numeric_count,
            Access::Numeric(_) => numeric_count + self.read_count,
        };
        compatible_count != self.claim_count
    }

    /// Returns whether all bounds hold with `access` added, given the committed value `units`.
    fn accepts_numeric(&self, access: NumericAccess, units: i128) -> bool {
        let minimum = units + self.decrement_sum + access.get_decrement();
        let maximum = units + self.increment_sum + access.get_increment();
        let mut floors = self.floors.keys().next_back().copied().into_iter().chain(access.get_floor());
        let mut ceilings = self.ceilings.keys().next().copied().into_iter().chain(access.get_ceiling());
        -MAX_UNITS < minimum
            && maximum < MAX_UNITS
            && floors.all(|floor| minimum >= floor)
            && ceilings.all(|ceiling| maximum <= ceiling)
    }
}

impl NumericAccess {
    fn get_decrement(self) -> i128 {
        self.delta.unwrap_or(0).min(0)
    }

    fn get_increment(self) -> i128 {
        self.delta.unwrap_or(0).max(0)
    }

    /// A condition is evaluated before the action's own delta, so the bound on the sum of all deltas includes it.
    fn get_floor(self) -> Option<i128> {
        self.lower_bound.map(|bound| bound + self.get_decrement())
    }

    fn get_ceiling(self) -> Option<i128> {
        self.upper_bound.map(|bound| bound + self.get_increment())
    }
}

fn count_in_multiset(multiset: &mut BTreeMap<i128, i32>, value: Option<i128>, step: i32) {
    let Some(value) = value else { return };
    let count = multiset.entry(value).or_default();
    *count += step;
    if *count == 0 {
        multiset.remove(&value);
    }
}
