# Bug 186: After the upgrade, a restore lacked the earlier tokens without a warning

**Found by** the independent test of the backup's fixes. Twenty trades from before the upgrade applied twice after a restore of a later second.

**Cause.** The base of 40d8802 has no tokens and stayed in use, while the new manifests passed for complete.

**Fix.** The upgrade starts a scan. The manifests before its end are marked, and their restores warn.

**Cost.** One scan.

**Test.** `test_upgrade_starts_a_scan_of_the_tokens_and_reports_the_seconds_before_its_end` in `crates/sim/src/backup/tests/`.
