# Bug 246: a fast clock in a partition gave a restore another second's contents

**Found by** the independent test of the fix of bug 244. During a partition of 20 s, a node of the minority side restarted with its wall clock 30 s ahead. Restores of those seconds
exited with 0. They lacked up to 17 s of that side's writes, or, if the points came from a standby on that side, had writes from up to 18 s later. The first case is old; the fix of 244 exposed the second.

**Cause.** A hybrid clock starts at the wall clock, and spreads only to the nodes that it reaches. A point without a pause was compared with one leader, and never with the other side's groups.

**Fix.** A pause and a complete round both exchange clocks with every group. The hybrid clock's lead over the agreed wall clock at the exchanges before and after a point thus bounds
that of all groups at the point. If the point's own lead is over 5 s from either bound, the manifest lists the second as disputed, and a restore with `--time` exits with 1.
The archive's format is unchanged.

**Cost.** When a node starts with a fast clock or all wall clocks are set back, the nearby seconds without a pause are disputed even without a partition. They stay restorable.
The random simulations demanded a restore without caveats, which that contradicts. They accept this one dispute, for a second without a pause, and still check its contents.
An independent check tried to allow it only with wrong or frozen wall clocks. Six of the first 1,380 seeds then failed with leads of 5-12 s, which a series of elections gives hybrid clocks too. Those seconds are as uncertain, so the exemption stays.

**What that left.** The bounds assume that no hybrid clock loses time. One does if all machines of a side are suspended, or all restart while the cluster's hybrid clock is ahead of their wall clocks.
It catches up at the first message after the partition, which leaves no evidence. A difference of up to about 5 s is not reported either. A limit of 1.5 s disputed ordinary
partitions and restarts, because each new leader continues from its group's high-water mark, which was up to a second ahead until [bug 248](7248-elections-dispute-backup-seconds.md).

**Second fix.** `backup/src/clock_jumps.rs`. Whichever side was behind sees its hybrid clocks jump against its monotonic clocks when the partition ends. Every node compares the two four times a second while a backup runs,
and stores each jump of 1 s or more in an item of the backup's system table. A round disputes the points without a pause between the last pause and the jump. No wall clock takes part, so this covers
a side that lost time, a gain below 5 s and the rest of [bug 235](7235-step-hides-a-fast-clock.md). The items of such a second are still off, but its restore exits with 1. The archive's format is unchanged.

On seven real processes, a gain of 3 s in a partition gave exit status 0 in 5 of 5 restores before this fix, and 1 in 7 of 7 after it. Two partitions without a gain still gave 0.

**Its cost.** A round with a point without a pause waits 1 s for the reports, or 3 s if it has 12 such points. The jump of a node that wrote nothing, such as one briefly suspended machine, disputes those points too.

**A regression.** `tests/promises` then failed once: all nodes were killed, and the restore of the last second before that exited with 1. Its disks had a reported jump of 1 s at the first election, 1.2 s after the restart, when the processes caught up with the cluster's hybrid clock.
A process now starts to watch 1 s after the backup's group has answered it, and its jumps dispute no earlier point.
An independent test got that dispute in 6 of 6 directed kills before this, and in 0 of 6 after it. Reports that the commits between the two fixes stored are no longer read, which stalls their backup.

**What both left.** A difference below 1 s is not reported, because each election adds up to 50 ms. Only the first fix applies if no report arrives: if all nodes that were behind restart before they store it,
or need longer than the round waits. The item keeps the latest 64 jumps.

**Final fix.** [720](../decisions/720-proven-bounds-for-restore-points.md) replaces both detectors by bounds that hold for any difference between the clocks.

**Tests.** `crates/sim/src/backup/tests/bounds.rs`, which includes a loss of 0.9 s and a suspended side that restarts.
