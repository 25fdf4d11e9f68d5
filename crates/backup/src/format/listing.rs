//! Lists and deletes the objects of backups, which it tells by their whole names; see `docs/internals/formats.md`.
//!
//! Invariant: no other object is read, counted or deleted. File managers, synchronization tools and operators leave
//! metadata files, directory markers and copies in a destination.

use crate::format::block::REQUEST_CONCURRENCY;
use crate::format::manifest::{
    DATA_DIRECTORY, LEASE_DIRECTORY, MANIFEST_DIRECTORY, MARKER_DIRECTORY, TEMPORARY_DIRECTORY, parse_name_numbers,
};
use crate::{Archive, ObjectInfo, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::pin::pin;

fn is_decimal(field: &str, min_length: usize) -> bool {
    field.parse::<u64>().is_ok_and(|value| format!("{value:0min_length$}") == field)
}

fn is_hexadecimal(field: &str, min_length: usize) -> bool {
    u64::from_str_radix(field, 16).is_ok_and(|value| format!("{value:0min_length$x}") == field)
}

fn is_id(field: &str) -> bool {
    is_hexadecimal(field, 16)
}

fn is_backup_name(name: &str) -> bool {
    let fields: Vec<_> = name.split('-').collect();
    matches!(fields[..], [cluster_id, number, id] if is_id(cluster_id) && is_hexadecimal(number, 8) && is_id(id))
}

/// Returns whether `file_name` is a manifest number, a label of `directory` and an id.
fn is_numbered_file(directory: &str, file_name: &str) -> bool {
    let fields: Vec<_> = file_name.split('-').collect();
    let [number, label @ .., id] = &fields[..] else { return false };
    let is_valid_label = match (directory, label) {
        (MANIFEST_DIRECTORY, ["none"]) => true,
        (MANIFEST_DIRECTORY, [first, last]) => is_decimal(first, 1) && is_decimal(last, 1),
        (DATA_DIRECTORY, [kind]) => kind.bytes().all(|byte| byte.is_ascii_lowercase()),
        (LEASE_DIRECTORY, [expiry, lease_id, TEMPORARY_DIRECTORY]) => is_decimal(expiry, 1) && is_id(lease_id),
        _ => false,
    };
    is_valid_label && is_decimal(number, 12) && is_id(id)
}

fn is_own_object(name: &str) -> bool {
    match name.split('/').collect::<Vec<_>>()[..] {
        [MARKER_DIRECTORY, backup_name] => is_backup_name(backup_name),
        [TEMPORARY_DIRECTORY, job_id, id] => is_id(job_id) && is_id(id),
        [directory, backup_name, file_name] => is_backup_name(backup_name) && is_numbered_file(directory, file_name),
        _ => false,
    }
}

/// Returns the objects below `directory` that a backup or a job has written, and whose names are greater than `after`.
pub(crate) async fn list_own_objects(archive: &impl Archive, directory: &str, after: &str) -> Result<Vec<ObjectInfo>> {
    let mut objects = archive.list_objects_after(directory, after, is_backup_name).await?;
    objects.retain(|object| is_own_object(&object.name));
    Ok(objects)
}

/// Returns `name` without the suffix `#NUMBER`, which a file has until its upload to a directory completes.
fn strip_upload_suffix(name: &str) -> &str {
    name.rsplit_once('#').filter(|(_, number)| is_decimal(number, 1)).map_or(name, |(name, _)| name)
}

/// Deletes those results of [`list_own_objects`] whose name is selected, and the interrupted uploads of such names.
pub(crate) async fn delete_objects(
    archive: &impl Archive,
    directory: &str,
    is_selected: impl Fn(&str) -> bool,
) -> Result<()> {
    delete_listed_objects(archive, directory, is_selected, false).await
}

/// Like [`delete_objects`], for those of one history's `directory` whose manifest number is below `end_number`.
pub(crate) async fn delete_objects_before(archive: &impl Archive, directory: &str, end_number: u64) -> Result<()> {
    let is_selected = |name: &str| parse_name_numbers(name).next().is_some_and(|number| number < end_number);
    delete_listed_objects(archive, directory, is_selected, true).await
}

/// Holds one page in memory. With `selects_prefix`, the selected names precede all others, so a sorted listing ends at the
/// first other one.
async fn delete_listed_objects(
    archive: &impl Archive,
    directory: &str,
    is_selected: impl Fn(&str) -> bool,
    selects_prefix: bool,
) -> Result<()> {
    let mut pages = pin!(archive.list_pages_after(directory, "", is_backup_name));
    while let Some(page) = pages.try_next().await? {
        let names = page.objects.iter().map(|object| object.name.as_str());
        let (selected_names, other_names): (Vec<_>, Vec<_>) = names
            .filter(|name| is_own_object(strip_upload_suffix(name)))
            .partition(|name| is_selected(strip_upload_suffix(name)));
        let deletions = stream::iter(selected_names).map(|name| archive.delete_object(name));
        deletions.buffered(REQUEST_CONCURRENCY).try_collect::<()>().await?;
        if selects_prefix && page.is_sorted && !other_names.is_empty() {
            break;
        }
    }
    Ok(())
}
