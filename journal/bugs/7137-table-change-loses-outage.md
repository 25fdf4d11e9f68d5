# Bug 137: A table change made a new key lose the outage

**Found by** the independent test of the operator's tools. With one TagResource during an outage, `backup start` still made its earlier seconds a gap.

**Cause.** A restarted coordinator discarded every sample whose tables differed from the current ones.

**Fix.** That of bugs [7](7007-failover-leaves-gap.md) and [70](7070-new-key-loses-outage.md): samples are confirmed when they are taken, and stored.

**Cost.** None.

**Test.** `test_seconds_of_an_outage_outlast_new_settings_and_a_restart_of_all_nodes` in `crates/sim/src/backup/tests/`.
