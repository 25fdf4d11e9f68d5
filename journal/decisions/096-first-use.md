# What a first use found

The README and docs/guide/operations.md were run command by command, the latter on five hosts in network namespaces.

| Finding | Cause | Change |
| --- | --- | --- |
| The demo's 26 leaves stayed in one group. | To keep the fill from splitting by heat, the demo founded its cluster with an unlimited write rate. The controller derives the load of a hot node from that same setting. | The cluster has the low limit, and only the table is exempt during the fill. At the same point, 28 leaves were in 5 groups and the nodes led 298, 417 and 340 writes/s. |
| Two groups that served nothing showed as under-replicated, and no log had a warning. | Each had a leader and a follower that answered it, which is all that `status` looked at. | Each node reports a group that has had no leader, or committed no pending entry, for 10 s: in the log, a metric and `status`. |
| A second `start-node` overwrote the pid file of the running node. | | It skips a node that is running. |
| `coppice bench` at a wrong address printed nothing for 60 s. | Set-up calls are retried, so that they outlast faults. | The create phase fails at once if every endpoint refuses connections. |
| A rotation needed a new access key, but `keygen` insisted on a new cluster key too. | | `--access-key-only` |

A stalled leader could instead have reported its followers as unhealthy. The controller's repairs act on that list, so the
stall is a separate field that only `status` reads.

Ten variants of each key file, with other line ends, blank lines and paths, were tried. Nine gave the same result, and
the empty file was refused with its cause.
