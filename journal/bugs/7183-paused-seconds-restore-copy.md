# Bug 183: The paused seconds of an original restored its copy's data

**Found by** the independent test of the operator's tools. `backup start` on a copy took the backup from the running original. After the documented remedy, the original's paused seconds restored the copy's state, with exit status 0.

**Cause.** A confirmation started a new chain although the other one was growing. A new chain also discarded the pending points.

**Fix.** A confirmed cluster watches the other manifests for 20 s too, and stays paused if they grow. So does a new backup if the destination has manifests that its predecessor did not write. A cluster whose addresses or directories have changed publishes no paused second, since that would hide the original's. The independent test of the first fix found both cases. A paused original [continues from its own last manifest](7066-restore-of-another-history.md).

**Cost.** A confirmation takes 20 s if another history exists.

**Test.** `histories.rs` in `crates/sim/src/backup/tests/`.
