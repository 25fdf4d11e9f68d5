//! Finds the manifests that exist only for their part of the log.
//!
//! The retention keeps the manifests from the start of a base's scan on. The points of those that were written during that
//! scan need the previous base, which is deleted.

use crate::format::manifest::{Manifest, parse_name_numbers};
use crate::jobs::histories::parse_history_id;
use crate::{Archive, BackupError, Result};
use std::collections::BTreeSet;

/// Returns those of `history`, the names of one history, whose base has expired.
async fn find_expired_prefix<'a>(
    archive: &impl Archive,
    all_names: &[String],
    history: &'a [String],
) -> Result<&'a [String]> {
    let first = Manifest::read_object(archive, &history[0]).await?;
    if first.previous_name.is_none_or(|name| all_names.binary_search(&name).is_ok()) {
        return Ok(&[]);
    }
    // A manifest without points can lack a base.
    let indexes = (0..history.len()).filter(|&index| parse_name_numbers(&history[index]).nth(2).is_some());
    let indexes = Vec::from_iter(indexes);
    let (mut candidates, mut expired_count) = (&indexes[..], 0);
    while let Some(&index) = candidates.get(candidates.len() / 2) {
        let base = Manifest::read_object(archive, &history[index]).await?.base;
        let base_number = base.map_or(0, |base| base.first_manifest_number);
        if base_number < first.number {
            candidates = &candidates[candidates.len() / 2 + 1..];
        } else {
            candidates = &candidates[..candidates.len() / 2];
            // Unless a base starts with the first manifest, objects were lost, and a restore must name them.
            expired_count = if base_number == first.number { index } else { 0 };
        }
    }
    Ok(&history[..expired_count])
}

/// Returns those of `names`, which are all manifests in ascending order, whose points have expired.
pub(crate) async fn find_expired_manifests(archive: &impl Archive, names: &[String]) -> Result<BTreeSet<String>> {
    let mut expired_names = BTreeSet::new();
    for history in names.chunk_by(|left, right| parse_history_id(left) == parse_history_id(right)) {
        match find_expired_prefix(archive, names, history).await {
            // A damaged or concurrently deleted manifest must fail only the restores that need it.
            Err(BackupError::Permanent(_)) => {}
            result => expired_names.extend(result?.iter().cloned()),
        }
    }
    Ok(expired_names)
}
