# Bug 39: The restore checks accepted any gap

**Found by** a reading of the tests' history. Both checks passed although every failover lost seconds.

**Cause.** The simulator moved on to the next restorable second, and the fault test accepted a refusal of the second before its crash.

**Fix.** The simulator requires that a refused second is a reported gap, and directed runs require no gap at all after a failover, a new key, a long outage or a full disk. The fault test now must restore the second before it kills all nodes.

**Cost.** None.

**Test.** `points.rs` in `crates/sim/src/backup/tests/`, and `read_restores` in `tests/promises/faults.py`.
