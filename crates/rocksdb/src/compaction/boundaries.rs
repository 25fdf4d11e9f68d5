//! The keys at which every compaction ends a file, so that the slices between them compact separately.
//!
//! Boundaries change rarely, because the older files that cross a new one join two slices until their next merge. They
//! are not stored: after a restart, the gaps between the files show them.

use super::layout::{Slice, TableFile, iterate_files, sum_bytes};
use crate::tables::sentinel::is_reserved_key;

#[derive(Clone, Debug, PartialEq)]
struct Boundary {
    /// The first key of a slice.
    key: Vec<u8>,
    /// Files up to this number were written without this boundary.
    last_older_file_number: u64,
}

/// A file of a slice's base, with its share of the upper runs. A boundary at its first key crosses no file of the base.
struct Part<'a> {
    first_key: &'a [u8],
    size_bytes: u64,
}

fn list_parts<'a>(slice: &Slice<'a>) -> impl Iterator<Item = Part<'a>> {
    let factor = sum_bytes(iterate_files(&slice.runs)) as f64 / sum_bytes(slice.iterate_base_files()) as f64;
    slice
        .iterate_base_files()
        .map(move |file| Part { first_key: &file.first_key, size_bytes: (file.size_bytes as f64 * factor) as u64 })
}

fn sum_part_bytes(parts: &[Part<'_>]) -> u64 {
    parts.iter().map(|part| part.size_bytes).sum()
}

/// In ascending order. The first reserved key is a further boundary.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Boundaries(Vec<Boundary>);

impl Boundaries {
    pub fn from_slices(slices: &[Slice<'_>]) -> Self {
        // A base without upper runs has a gap after each file.
        let slices = slices.iter().filter(|slice| slice.runs.len() > 1);
        Self(slices.map(|slice| Boundary { key: slice.first_key.to_vec(), last_older_file_number: 0 }).collect())
    }

    /// Returns whether a boundary lies above `lower_key`, and not above `upper_key`.
    pub fn is_separated(&self, lower_key: &[u8], upper_key: &[u8]) -> bool {
        !is_reserved_key(lower_key)
            && (is_reserved_key(upper_key) || self.iterate_between(lower_key, upper_key).next().is_some())
    }

    /// Returns a file of the upper runs of `slice` that a rewrite would cut at a newer boundary.
    pub fn find_divisible_file<'a>(&self, slice: &Slice<'a>) -> Option<&'a TableFile> {
        iterate_files(slice.get_upper_runs()).find(|file| {
            self.iterate_between(&file.first_key, &file.last_key)
                .any(|boundary| file.number <= boundary.last_older_file_number)
        })
    }

    /// Keeps the files between two boundaries within a quarter and three halves of `slice_bytes`.
    pub fn fit_to_slices(&mut self, slices: &[Slice<'_>], slice_bytes: u64) {
        let parts: Vec<_> = slices.iter().flat_map(list_parts).collect();
        let files = slices.iter().flat_map(|slice| iterate_files(&slice.runs));
        let last_file_number = files.map(|file| file.number).max().unwrap_or(0);
        let mut remaining_parts = &parts[..];
        for boundary in std::mem::take(&mut self.0) {
            let part_count = remaining_parts.partition_point(|part| *part.first_key < *boundary.key);
            let (parts, later_parts) = remaining_parts.split_at(part_count);
            if sum_part_bytes(parts) >= slice_bytes / 4 {
                self.add_boundaries(parts, slice_bytes, last_file_number);
                self.0.push(boundary);
                remaining_parts = later_parts;
            }
        }
        self.add_boundaries(remaining_parts, slice_bytes, last_file_number);
    }

    /// Appends the boundaries that group `parts` into equal slices of about `slice_bytes`.
    fn add_boundaries(&mut self, parts: &[Part<'_>], slice_bytes: u64, last_older_file_number: u64) {
        let total_bytes = sum_part_bytes(parts);
        let slice_count = ((total_bytes + slice_bytes / 2) / slice_bytes).max(1);
        let mut size_bytes = 0;
        let mut slice_number = 1;
        for part in parts {
            if size_bytes * slice_count >= total_bytes * slice_number {
                self.0.push(Boundary { key: part.first_key.to_vec(), last_older_file_number });
                slice_number += 1;
            }
            size_bytes += part.size_bytes;
        }
    }

    fn iterate_between(&self, lower_key: &[u8], upper_key: &[u8]) -> impl Iterator<Item = &Boundary> {
        let index = self.0.partition_point(|boundary| *boundary.key <= *lower_key);
        self.0[index..].iter().take_while(move |boundary| *boundary.key <= *upper_key)
    }
}
