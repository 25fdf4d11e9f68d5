# Bug 77: An import refused the cluster's own export

**Found by** the independent test of backups. An item with 80,000 numbers of `1E-120` exceeded the limit of 8 MB for a line.

**Cause.** Numbers are written without an exponent, which the limit ignored.

**Fix.** The limit is 32 MB, above 400 KB of such numbers. Lines of ordinary size are still decoded in small batches.

**Cost.** None.

**Test.** `test_import_reads_an_item_whose_numbers_have_no_exponent` in `tests/clients/test_backup.py`.
