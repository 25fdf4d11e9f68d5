//! Finds the times that an error or a warning suggests in place of the chosen one.

use crate::Archive;
use crate::format::block::REQUEST_CONCURRENCY;
use crate::format::manifest::{Manifest, RestorePoint};
use crate::jobs::selection::{ManifestSeconds, TimeChoice};
use futures_util::{StreamExt, future::join, stream};
use std::collections::BTreeMap;

/// A search reads at most this many manifests in each direction, which span about 20 minutes.
const MAX_MANIFEST_COUNT: usize = 256;
/// Replaces [`MAX_MANIFEST_COUNT`] in the search for an ordered point, which delays a job that is not refused.
const MAX_ORDERED_MANIFEST_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Requirement {
    /// A restore of the time is not refused, whatever writes are near it.
    Accepted { allow_unordered: bool },
    /// Its point is also ordered.
    Ordered,
}

impl Requirement {
    pub fn from_choice(choice: &TimeChoice) -> Self {
        Self::Accepted { allow_unordered: choice.allows_unordered() }
    }

    fn is_met_by(self, candidate: &Candidate) -> bool {
        let needs_order = match self {
            Self::Accepted { allow_unordered } => !allow_unordered && candidate.has_evidence,
            Self::Ordered => true,
        };
        candidate.is_certain && (candidate.is_ordered || !needs_order)
    }
}

/// One manifest's point of a second.
pub(crate) struct Candidate {
    point: RestorePoint,
    is_unconfirmed: bool,
    is_certain: bool,
    is_ordered: bool,
    has_evidence: bool,
}

impl Candidate {
    pub fn new(manifest: &Manifest, point: RestorePoint) -> Self {
        let is_certain = match manifest.get_time_evidence(point) {
            Some(evidence) => evidence.list_uncertainties(point.unix_seconds).is_empty(),
            None => manifest.header.iter().all(|header| !header.clock_disagreements.contains_key(&point.unix_seconds)),
        };
        let has_evidence = manifest.get_time_evidence(point).is_some();
        Self {
            has_evidence,
            point,
            is_unconfirmed: manifest.is_unconfirmed(),
            is_certain,
            is_ordered: manifest.is_ordered(point),
        }
    }
}

/// Returns those of one second's `candidates` that a restore can select. A confirmed history precedes the others.
fn iterate_preferred(candidates: &[Candidate]) -> impl Iterator<Item = &Candidate> {
    let is_unconfirmed = candidates.iter().all(|candidate| candidate.is_unconfirmed);
    candidates.iter().filter(move |candidate| candidate.is_unconfirmed == is_unconfirmed)
}

/// Returns whether the backup has two states for the second of `candidates`.
pub(crate) fn is_ambiguous(candidates: &[Candidate]) -> bool {
    let mut points = iterate_preferred(candidates).map(|candidate| candidate.point);
    points.next().is_some_and(|first| points.any(|point| point != first))
}

/// Searches the later times if `sign` is 1, and the earlier ones if it is -1. An unreadable manifest is skipped.
async fn find_nearest_time(
    archive: &impl Archive,
    manifests: &ManifestSeconds,
    unix_seconds: u64,
    requirement: Requirement,
    sign: i128,
) -> Option<u64> {
    let measure_distance = |seconds: u64| (i128::from(seconds) - i128::from(unix_seconds)) * sign;
    let distances =
        manifests.iter().map(|(name, &(first, last))| (measure_distance(first), measure_distance(last), name));
    let distances = distances.filter(|(first, last, _)| *first.max(last) > 0);
    let mut names: Vec<_> = distances.map(|(first, last, name)| (first.min(last), name)).collect();
    names.sort_unstable();
    let max_count = if requirement == Requirement::Ordered { MAX_ORDERED_MANIFEST_COUNT } else { MAX_MANIFEST_COUNT };
    let reads = stream::iter(&names).take(max_count).map(|(_, name)| Manifest::read_object(archive, name));
    let mut results = reads.buffered(REQUEST_CONCURRENCY).enumerate();
    let mut candidates_by_distance: BTreeMap<i128, Vec<Candidate>> = BTreeMap::new();
    while let Some((index, result)) = results.next().await {
        let manifest = result.unwrap_or_default();
        for &point in manifest.points.iter().filter(|point| measure_distance(point.unix_seconds) > 0) {
            let candidates = candidates_by_distance.entry(measure_distance(point.unix_seconds)).or_default();
            candidates.push(Candidate::new(&manifest, point));
        }
        // No unread manifest has a nearer second.
        let unread_distance = names.get(index + 1).map_or(i128::MAX, |(distance, _)| *distance);
        while let Some(entry) = candidates_by_distance.first_entry().filter(|entry| *entry.key() < unread_distance) {
            let candidates = entry.remove();
            if !is_ambiguous(&candidates)
                && iterate_preferred(&candidates).all(|candidate| requirement.is_met_by(candidate))
            {
                return Some(candidates[0].point.unix_seconds);
            }
        }
    }
    None
}

/// Returns the nearest time before `unix_seconds` and the nearest after it that meet `requirement`, as far as found.
pub(crate) async fn find_nearest_times(
    archive: &impl Archive,
    manifests: &ManifestSeconds,
    unix_seconds: u64,
    requirement: Requirement,
) -> Vec<u64> {
    let find_time = |sign| find_nearest_time(archive, manifests, unix_seconds, requirement, sign);
    let (earlier, later) = join(find_time(-1), find_time(1)).await;
    earlier.into_iter().chain(later).collect()
}
