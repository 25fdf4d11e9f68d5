//! Finds the point that a restore or an export reads, and what the archive cannot vouch for in it.

use crate::format::evidence::{ClockStatus, MAX_SERVER_DISTANCE, describe_dispute};
use crate::format::listing::list_own_objects;
use crate::format::manifest::{MANIFEST_DIRECTORY, Manifest, RestorePoint, parse_name_numbers};
use crate::jobs::expired_manifests::find_expired_manifests;
use crate::jobs::nearest_times::{Candidate, Requirement, find_nearest_times, is_ambiguous};
use crate::{Archive, BackupError, Result, format_unix_time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const AMBIGUITY_MESSAGE: &str = "the backup has that second twice, because a clock was set back or a copy of the \
                                 cluster wrote to it; the state that was archived last applies";

/// The operator's choice of a point.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TimeChoice {
    /// `None` selects the latest point.
    pub time: Option<u64>,
    /// An uncertain `time` gives warnings instead of an error.
    pub allow_uncertain: bool,
    /// A point whose real-time order is not proven gives a warning instead of an error. `allow_uncertain` implies it.
    pub allow_unordered: bool,
    /// The id of the only history to select from, which need not be confirmed.
    pub history: Option<String>,
}

impl TimeChoice {
    pub(crate) fn allows_unordered(&self) -> bool {
        self.allow_unordered || self.allow_uncertain
    }
}

/// What the operator must know about the result of a job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RestoreDiagnostics {
    /// Limits of the archive, which has no sign of a wrong result.
    pub warnings: Vec<String>,
    /// Signs that the result differs from the state of the chosen second.
    pub uncertainties: Vec<String>,
}

/// The first and the last second of each manifest that has unexpired points, by its name.
pub(crate) type ManifestSeconds = BTreeMap<String, (u64, u64)>;

/// A point with its manifest.
pub(crate) struct Selection {
    pub point: RestorePoint,
    pub manifest: Manifest,
    pub manifest_name: String,
    /// The operator has named the second, so it matters whether that name is right.
    pub is_time_chosen: bool,
    pub diagnostics: RestoreDiagnostics,
}

pub(crate) async fn list_manifest_seconds(archive: &impl Archive) -> Result<ManifestSeconds> {
    let objects = list_own_objects(archive, MANIFEST_DIRECTORY, "").await?;
    let mut names = Vec::from_iter(objects.into_iter().map(|object| object.name));
    names.sort_unstable();
    let expired_names = find_expired_manifests(archive, &names).await?;
    let mut manifests = ManifestSeconds::new();
    for name in names.into_iter().filter(|name| !expired_names.contains(name)) {
        if let [_, first, last] = parse_name_numbers(&name).take(3).collect::<Vec<_>>()[..] {
            manifests.insert(name, (first, last));
        }
    }
    Ok(manifests)
}

fn create_time_error(unix_seconds: u64, known_seconds: &BTreeSet<u64>, latest_seconds: u64) -> BackupError {
    let time = format_unix_time(unix_seconds);
    let nearest = known_seconds.range(..unix_seconds).next_back().zip(known_seconds.range(unix_seconds..).next());
    BackupError::Permanent(match nearest.map(|(&earlier, &later)| [earlier, later].map(format_unix_time)) {
        Some([earlier, later]) => {
            format!("time={time} is in a gap of the backup; the nearest times are {earlier} and {later}")
        }
        None => format!(
            "time={time} is outside the backup's {} to {}",
            format_unix_time(known_seconds.first().copied().unwrap_or(latest_seconds)),
            format_unix_time(latest_seconds)
        ),
    })
}

pub(crate) fn format_accepted_times(accepted_times: Vec<u64>) -> String {
    match &Vec::from_iter(accepted_times.into_iter().map(format_unix_time))[..] {
        [] => "no nearby time is accepted".into(),
        [time] => format!("the nearest accepted time is {time}"),
        times => format!("the nearest accepted times are {}", times.join(" and ")),
    }
}

fn create_uncertainty_error(unix_seconds: u64, uncertainties: &[String], accepted_times: Vec<u64>) -> BackupError {
    let suggestion = format_accepted_times(accepted_times);
    BackupError::Permanent(format!(
        "time={} is uncertain: {}; {suggestion}; add --allow-uncertain to use the chosen time anyway",
        format_unix_time(unix_seconds),
        uncertainties.join("; ")
    ))
}

/// Returns a description of the lead if the manifest `name` was stored well before its `last_seconds`. A lag proves
/// nothing, since an upload can be late, and a copy of the archive has later times.
async fn find_clock_lead(archive: &impl Archive, name: &str, last_seconds: u64) -> Result<Option<String>> {
    let lead_seconds = archive.fetch_upload_time(name).await?.map(|time| last_seconds.saturating_sub(time));
    Ok(lead_seconds.filter(|&seconds| seconds > MAX_SERVER_DISTANCE.as_secs()).map(|seconds| {
        format!(
            "the clocks disagreed: those of the cluster were about {seconds} s ahead of the object store's, so if that one \
             was right, add {seconds} s to --time"
        )
    }))
}

impl Selection {
    /// Selects the point of `time`, or else the latest of all. Manifests are ordered by their names, because a wall
    /// clock that was ahead has left points with future times. A confirmed history precedes an unconfirmed one.
    pub async fn find_point(archive: &impl Archive, manifests: &ManifestSeconds, choice: &TimeChoice) -> Result<Self> {
        let &TimeChoice { time, allow_uncertain, .. } = choice;
        let Some(&(_, latest_seconds)) = manifests.values().next_back() else {
            return Err(BackupError::Permanent("the source has no restorable backup".into()));
        };
        let unix_seconds = time.unwrap_or(latest_seconds);
        let mut known_seconds: BTreeSet<u64> = manifests.values().flat_map(|&(first, last)| [first, last]).collect();
        let names = manifests.iter().rev().filter(|(_, (first, last))| (*first..=*last).contains(&unix_seconds));
        let mut selections = Vec::new();
        for (name, _) in names.take(if time.is_some() { usize::MAX } else { 1 }) {
            let manifest = match Manifest::read_object(archive, name).await {
                Err(BackupError::Permanent(_)) if !selections.is_empty() => continue,
                result => result?,
            };
            known_seconds.extend(manifest.points.iter().map(|point| point.unix_seconds));
            if let Some(&point) = manifest.points.iter().find(|point| point.unix_seconds == unix_seconds) {
                let (manifest_name, is_time_chosen) = (name.clone(), time.is_some());
                selections.push(Self {
                    point,
                    manifest,
                    manifest_name,
                    is_time_chosen,
                    diagnostics: RestoreDiagnostics::default(),
                });
            }
        }
        let candidates = Vec::from_iter(selections.iter().map(|other| Candidate::new(&other.manifest, other.point)));
        let ambiguity = is_ambiguous(&candidates).then(|| String::from(AMBIGUITY_MESSAGE));
        let selection = selections.into_iter().min_by_key(|selection| selection.manifest.is_unconfirmed());
        let mut selection = selection.ok_or_else(|| create_time_error(unix_seconds, &known_seconds, latest_seconds))?;
        if let Some(evidence) = selection.manifest.get_time_evidence(selection.point) {
            let mut uncertainties = evidence.list_uncertainties(unix_seconds);
            uncertainties.extend(ambiguity);
            let name = &selection.manifest_name;
            let lead = find_clock_lead(archive, name, manifests[name].1).await?;
            uncertainties.extend(lead.clone());
            if time.is_some() && !allow_uncertain && !uncertainties.is_empty() {
                let accepted_times = match lead {
                    // The nearest times would have the same lead.
                    Some(_) => Vec::new(),
                    None => {
                        find_nearest_times(archive, manifests, unix_seconds, Requirement::from_choice(choice)).await
                    }
                };
                return Err(create_uncertainty_error(unix_seconds, &uncertainties, accepted_times));
            }
            selection.diagnostics.warnings = uncertainties;
            if evidence.clock_status == ClockStatus::Unsynchronized {
                selection.diagnostics.warnings.push(
                    "no synchronized clock confirmed that time; it is that of the cluster's only machine, and the result \
                     is off by the error of its clock"
                        .into(),
                );
            }
        } else {
            selection.diagnostics.uncertainties.extend(ambiguity);
        }
        selection.check_header();
        Ok(selection)
    }

    /// Reports that the second may have another name on a right clock.
    pub fn report_wrong_time(&mut self, message: String) {
        let RestoreDiagnostics { warnings, uncertainties } = &mut self.diagnostics;
        if self.is_time_chosen { uncertainties } else { warnings }.push(message);
    }

    fn check_header(&mut self) {
        let header = self.manifest.header.as_ref();
        if let Some(lead) = header.and_then(|header| header.clock_disagreements.get(&self.point.unix_seconds)) {
            self.report_wrong_time(describe_dispute(self.point.unix_seconds, *lead));
        }
        if self.manifest.header.as_ref().is_some_and(|header| header.lacks_earlier_tokens) {
            self.diagnostics.warnings.push(
                "that second precedes the first scan of the transaction tokens after an upgrade, so it can lack some \
                 from before the upgrade"
                    .into(),
            );
        }
        if self.manifest.is_unconfirmed() {
            self.diagnostics.warnings.push(
                "this history began with another cluster key, or after disks were copied or rolled back, and nobody had \
                 confirmed it with `coppice backup start` by that time, so it may be that of a copy; the seconds that a \
                 confirmed history has are restorable with --time"
                    .into(),
            );
        }
    }
}
