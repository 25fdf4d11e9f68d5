# No alert reported lost redundancy while the missing node ran

**Found by** the independent test of daily use.

**Symptom.** One node of three ran outside the cluster. Every group had two replicas, and no alert was pending.

**Cause.** The only rule for redundancy was `up == 0`.

**Fix.** `/metrics` has the two verdicts of `/health`, as `coppice_ready` and `coppice_fully_replicated`. Five rules were added: for those two, for the lag of indexes and of streams, and for a failing stream archive.

**Tests.** `test_member_with_wrong_cluster_key_is_not_ready` reads the gauges, and `promtool` checks each rule.

**Cost.** `coppice_fully_replicated` is also 0 while replicas move, so a rebalancing of over 15 minutes raises its warning.
