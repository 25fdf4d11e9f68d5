# Bug 43: six behaviours had no test

**Found by** a reading of the tests. Writing the missing ones showed no defect.

| Behaviour | Test |
| --- | --- |
| Directory syncs, and cached pages after a failed sync | `crates/rocksdb/tests/damage/durability.rs`. Both tests fail if the sync or the eviction is removed. |
| A salvage from a minority under load | `crates/coppicedb/tests/process/salvage.rs` |
| A killed restore, and retention | `jobs.rs` and `retention.rs` in `crates/sim/src/backup/tests/` |
| Both proxy files under a rolling restart | `test_rolling_restart_fails_and_repeats_no_call` in `tests/clients` |

The load test still cannot see the last seconds of a generator that is lost. [Entry 470](../decisions/470-verifying-lost-generators.md) shows that no verifier can.
