//! The item cache's entries at stable indexes, with a clock hand that visits only the occupied ones.
//!
//! Invariant: every operation takes constant time, however many slots an earlier, larger cache has left free.

pub(crate) struct SlotPool<T> {
    /// Each value has its position in `indexes`.
    slots: Vec<Option<(T, u32)>>,
    /// A permutation of the slots' indexes. The first `occupied_count` are occupied.
    indexes: Vec<u32>,
    occupied_count: usize,
    clock_position: usize,
}

impl<T> SlotPool<T> {
    /// Reserves address space for `slot_count` values, so that growth up to that number copies nothing.
    pub fn with_capacity(slot_count: usize) -> Self {
        let slots = Vec::with_capacity(slot_count);
        let indexes = Vec::with_capacity(slot_count);
        Self { slots, indexes, occupied_count: 0, clock_position: 0 }
    }

    pub fn get_occupied_count(&self) -> usize {
        self.occupied_count
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.slots[index].as_ref().map(|(value, _)| value)
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.slots[index].as_mut().map(|(value, _)| value)
    }

    /// Starts to load a slot into the processor's cache.
    pub fn preload_slot(&self, index: usize) {
        coppicedb_model::preload_memory(&self.slots[index..=index]);
    }

    /// Starts to load the entry of `indexes` that the removal of a slot changes.
    pub fn preload_position(&self, index: usize) {
        if let Some((_, position)) = self.slots[index] {
            coppicedb_model::preload_memory(&self.indexes[position as usize..=position as usize]);
        }
    }

    /// Returns the index of `value`.
    pub fn insert(&mut self, value: T) -> u32 {
        if self.occupied_count == self.slots.len() {
            self.indexes.push(self.slots.len() as u32);
            self.slots.push(None);
        }
        let index = self.indexes[self.occupied_count];
        self.slots[index as usize] = Some((value, self.occupied_count as u32));
        self.occupied_count += 1;
        index
    }

    pub fn remove(&mut self, index: usize) -> Option<T> {
        let (value, position) = self.slots[index].take()?;
        self.occupied_count -= 1;
        self.indexes.swap(position as usize, self.occupied_count);
        if let Some((_, moved_position)) = &mut self.slots[self.indexes[position as usize] as usize] {
            *moved_position = position;
        }
        Some(value)
    }

    /// Returns the next occupied slot and its index. The pool must not be empty.
    pub fn advance_clock(&mut self) -> (usize, &mut T) {
        self.clock_position = (self.clock_position + 1) % self.occupied_count;
        let index = self.indexes[self.clock_position] as usize;
        (index, self.get_mut(index).expect("the first occupied_count indexes are occupied"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn test_one_revolution_of_the_clock_visits_exactly_the_occupied_slots() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut pool = SlotPool::with_capacity(0);
        let mut expected = BTreeMap::new();
        for occupied_count in [1_000, 3, 400, 0, 1, 2_000, 10] {
            while expected.len() < occupied_count {
                let value = rng.u64(..);
                assert_eq!(expected.insert(pool.insert(value) as usize, value), None);
            }
            while expected.len() > occupied_count {
                let index = *rng.choice(expected.keys()).unwrap();
                assert_eq!(pool.remove(index), expected.remove(&index));
            }
            let mut actual = BTreeMap::new();
            for _ in 0..occupied_count {
                let (index, value) = pool.advance_clock();
                actual.insert(index, *value);
            }
            assert_eq!(actual, expected);
        }
    }
}
