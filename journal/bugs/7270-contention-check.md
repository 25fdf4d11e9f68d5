# Bug 270: the simulator took a documented refusal for starvation

**Found by** the simulator's seeds: 1758 at commit c78a5c5, and 2714 at commit 5072891. About one seed in 2,000 failed the check of contention, and any change of timing chose another.

**Cause.** The check was wrong. It forbade every refusal, but a node must shed writes once its write buffer exceeds 5/4 of its size during a checkpoint. The simulator's buffers start at 20 KB,
which one burst can overfill. A real node has at least 1 MiB. On three machines with the slowest disks and no fault, 2 of 212 seeds failed with 20 KB, both with `storage_backlog`, and none of 879 with 30 to 100 KB.
These counts include the fifth of the seeds that skip the check.

**Fix.** With a buffer under 48 KB, a transaction that meets `storage_backlog` is retried, as an SDK would do. It must still commit before the burst's original deadline.
Any other refusal, and that one with a larger buffer, fails the check as before. The bursts, deadlines, profiles and seeds are unchanged.

**Cost.** None.

**Tests.** Those in `crates/sim/src/workloads/contention.rs`.
