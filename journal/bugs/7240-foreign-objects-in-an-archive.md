# Bug 240: Foreign objects were taken for a backup's own

**Found by** the independent test of the operator's tools. A foreign file beside the manifests paused a running backup, and a directory marker or `.DS_Store` in `backups/` made `backup start` refuse an empty destination.
A review of the other listings found more:

- After a copy of `manifests/NAME` to `manifests/NAME_old`, a restore without `--time` took the copy's last second, and so lacked the later writes.
- The retention and a job's cleanup deleted foreign files.
- An import refused a source with `._manifest-summary.json` or a `.snapshot` directory.
- One name with a control character, invalid UTF-8 or `//` failed its whole listing.

**Cause.** Each listing tested only the part of a name that it needed. The library's listing fails on any name that it cannot represent.

**Fix.** Every listing and deletion in a destination goes through `listing.rs`, which accepts only whole names of the archive's layout. An import needs the summary's exact file name, outside the directories of file servers.
A directory listing does not enter foreign subdirectories. A bucket listing halves a page with an invalid key until it has only that key, and continues after it.

An unreadable directory with a backup's name still fails the listing, since it may have the latest manifests. So does an invalid key on a server that ignores `start-after`.

**Cost.** Up to about 20 more requests in a bucket listing for each invalid key.

**Tests.** `foreign_objects.rs` in `crates/sim/src/backup/tests/`, `test_import_ignores_foreign_files_in_its_source`, and in `crates/object-store`, `test_bucket_listing_skips_only_invalid_keys` and `test_directory_listing_skips_invalid_names_and_unneeded_directories`.
The other cluster's manifests in `histories.rs` now have valid names.
