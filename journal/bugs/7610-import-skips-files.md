# An import skipped files and exited with 0

**Found by** the independent test of restores and imports.

**Symptom.** Of two CSV files, one had an S3 key with `//`, a name in Latin-1, or was a link without a target. The import wrote 100 of 200 rows and reported success. It also read the files below Spark's `_temporary/`, and joined the rows of a tab-separated file between two stray quotes.

**Cause.** The import shared its listing with the backup, which must skip foreign names (bug 240). The listing did not say what it had skipped.

**Fix.** A listing returns the skipped names too, and an import of bare files fails if it would have selected one.

- Skipping every directory that starts with `_` was the first idea for `_temporary/`. It would have silently dropped a directory such as `_year=2026/`, which is this bug again. Only `_temporary` is special, and it is refused, because the job that wrote it may have left the other files incomplete.
- A tab-separated file with quotes is ambiguous: spreadsheets quote, and many programs do not. Joined rows always put a tab and a line break into one field, which a real cell almost never has, so that case is refused. A file with one column has no tab, and is still read as quoted.

**Tests.** `test_import_of_bare_files_names_a_file_that_it_would_skip`, `test_bucket_listing_skips_only_invalid_keys` and `test_invalid_file_names_the_cause`.

**Cost.** A directory with such a file no longer imports until the file is renamed or removed.
