//! Detects sort keys that ascend or descend, whose traffic would soon leave every cut of their leaf behind.
//!
//! Several sequences in one leaf count as one if they are close, as with timestamps from writers whose clocks differ.
//! Distant ones, as with a prefix for each writer, can be split. See `journal/decisions/862-close-sequences.md`.

use super::traffic::Sample;
use coppicedb_model::Key;

/// Fewer samples do not show a trend.
const MIN_SAMPLE_COUNT: usize = 12;
/// An edge advances if this many keys of the window's second half lie beyond all of its first half. With a steady
/// distribution, that happens in one of a thousand windows.
const MIN_ADVANCED_COUNT: usize = 10;
/// Sequences are close if the leading one covers their distance within this many half windows.
const MAX_LAG_HALF_WINDOW_COUNT: f64 = 40.0;
/// Keys that agree in the first of this many differing bytes are very close.
const MAX_DIGIT_COUNT: usize = 32;

/// Returns the key at which to cut off the hot end, if `samples` are of one sequence or of close ones.
pub(super) fn find_sequential_end(samples: &[Sample]) -> Option<&Key> {
    if samples.len() < MIN_SAMPLE_COUNT {
        return None;
    }
    let mut by_time: Vec<&Sample> = samples.iter().collect();
    by_time.sort_by_key(|sample| sample.ordinal);
    let sort_both_ends = |count: usize| {
        [&by_time[..count], &by_time[by_time.len() - count..]].map(|part| {
            let mut keys: Vec<&Key> = part.iter().map(|sample| &sample.key).collect();
            keys.sort();
            keys
        })
    };
    let [(early_low, early_high), (late_low, late_high)] =
        sort_both_ends(samples.len() / 3).map(|keys| get_deciles(&keys));
    if early_high < late_low {
        return Some(late_high);
    } else if late_high < early_low {
        return Some(late_low);
    }

    let [early, late] = sort_both_ends(samples.len() / 2);
    let (late_low, late_high) = get_deciles(&late);
    let is_close = |early_edge, late_edge| {
        let scale = KeyScale::new(samples);
        scale.measure_distance(late_low, late_high)
            <= MAX_LAG_HALF_WINDOW_COUNT * scale.measure_distance(early_edge, late_edge)
    };
    let (last, edge_index) = (late.len() - 1, MIN_ADVANCED_COUNT.min(late.len()) - 1);
    if late[last - edge_index] > early[last] && is_close(early[last], late[last]) {
        Some(late_low)
    } else {
        (late[edge_index] < early[0] && is_close(early[0], late[0])).then_some(late_high)
    }
}

/// Returns the first and the last decile of the sorted `keys`.
fn get_deciles<'a>(keys: &[&'a Key]) -> (&'a Key, &'a Key) {
    (keys[keys.len() / 10], keys[keys.len() - 1 - keys.len() / 10])
}

/// Reads keys as numbers in which each byte has its own radix, so that a carry in a decimal or a binary timestamp is a
/// small step.
struct KeyScale {
    /// The position, the lowest sampled byte and the radix of each digit, from the first that differs between keys.
    digits: Vec<(usize, u8, f64)>,
}

impl KeyScale {
    fn new(samples: &[Sample]) -> Self {
        let bounds = (0..).map_while(|position| {
            let bytes = samples.iter().filter_map(|sample| sample.key.get(position).copied());
            Some((position, bytes.clone().min()?, bytes.max()?))
        });
        let digits = bounds.skip_while(|(_, min, max)| min == max).take(MAX_DIGIT_COUNT).map(|(position, min, max)| {
            let is_hidden_digit = min == max && !min.is_ascii_punctuation();
            (position, min, if is_hidden_digit { 10.0 } else { f64::from(max - min) + 1.0 })
        });
        Self { digits: digits.collect() }
    }

    fn measure_distance(&self, left: &Key, right: &Key) -> f64 {
        let add_digit = |distance: f64, &(position, min, radix): &(usize, u8, f64)| {
            let [left, right] = [left, right].map(|key| f64::from(key.get(position).copied().unwrap_or(min)));
            distance * radix + right - left
        };
        self.digits.iter().fold(0.0, add_digit).abs()
    }
}
