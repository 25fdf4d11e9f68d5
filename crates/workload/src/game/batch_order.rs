//! Orders the keys of the unmeasured fill and verification, so that most batches go to one leader.
//!
//! With many shards, a shard's consecutive slots belong to different players, and each would cost its own frames.

use coppicedb_model::{KeyPosition, TableId, build_key};

use super::key::Key;
use super::population::Population;

/// Returns a permutation of `0..key_count` in which each `batch_size` keys are adjacent in the database's key order.
/// The batches are shuffled, because a sweep in key order would make each leaf hot in turn. The same
/// arguments give the same order.
pub(super) fn order_batches(
    population: &Population,
    key_count: usize,
    batch_size: usize,
    seed: u32,
    get_key: impl Fn(usize) -> Key,
) -> Vec<usize> {
    let mut indexes: Vec<usize> = (0..key_count).collect();
    // The exclusive players come first, so that a batch of 25 slots never spans two of them.
    indexes.sort_by_cached_key(|&index| {
        let key = get_key(index);
        (key.slot_number.is_none() || !population.is_exclusive(key.holder), compute_position(population, key))
    });
    let mut batches: Vec<&[usize]> = indexes.chunks(batch_size).collect();
    fastrand::Rng::with_seed(seed.into()).shuffle(&mut batches[..key_count / batch_size]);
    batches.concat()
}

fn compute_position(population: &Population, key: Key) -> KeyPosition {
    let table_id = TableId(population.get_table_index(key.holder) as u32);
    KeyPosition::from_key(&build_key(table_id, key.holder.to_string().as_bytes(), &[]))
}

#[cfg(test)]
mod tests {
    use super::super::key::Holder;
    use super::*;

    #[test]
    fn test_batches_cover_every_key_once_and_do_not_overlap() {
        let population = Population { tables: vec!["a".into(), "b".into()], ..Population::default() };
        let get_key = |index: usize| Key::for_account(Holder::Player(index as u32));
        let mut indexes = order_batches(&population, 1010, 25, 0, get_key);
        let mut batches: Vec<Vec<KeyPosition>> = indexes
            .chunks(25)
            .map(|batch| batch.iter().map(|&index| compute_position(&population, get_key(index))).collect())
            .collect();
        assert!(!batches.is_sorted());
        batches.sort();
        assert!(batches.concat().is_sorted());
        indexes.sort_unstable();
        assert!(indexes.into_iter().eq(0..1010));
    }
}
