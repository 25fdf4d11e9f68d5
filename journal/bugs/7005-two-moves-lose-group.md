# Bug 5: with two moves in one group, the loss of one machine ends it

Known from the journal, and shown on real processes by the independent test of suspected losses: it drained one node on each of three machines,
and lost a machine while a group had two of its four voters there.

**Cause.** An exchange is a joint consensus that survives the loss of both its ends. While its outgoing voter led, and so could not be
removed, the leader went on to the next learner. That ended the exchange with both ends as plain voters: 4, 5, 4 and then 3 voters.

**Fix.** `choose_step` takes the first step that keeps the group's tolerance of the loss of any one process, machine and zone
(`ClusterView::keeps_fault_tolerance`). If there is none, it waits while a safe removal only lacks a leader transfer. Otherwise the placement
itself has fewer domains, or an older release left such a configuration, and the step is taken. Either end of an exchange may now be
removed, and hands off if it leads, so that a placement that changes in the middle of a move cannot block it.
The simulator's new check then showed that a group which had lost a voter, and so had no tolerance to keep, could still grow to five voters, with no safe way back.
So while one end of an exchange is about to leave, the only step is the removal of an end.

**Cost.** The second move of a group waits for one leader transfer.

**Tests.** `crates/replica/tests/cluster/concurrent_moves.rs`. The simulator checks every change of the voters of an active group (`sim/src/world/configurations.rs`), and
finds the planted bug `move-ignores-failure-domains` within 300 seeds.

The test on real processes paused a machine only when it saw five voters, which no longer occur, so it must pause at four (`--min-voters=4`). In that form, an independent run lost two groups
before the fix, and none in 31 pauses after it. In its first form it is now inconclusive.

The simulator's check also showed a fault of the planner. With a placement of two after a removal, it spent the only new node on replacing a full voter, and the leader dropped that voter
as soon as the group had three. The check was first loosened for this, which an independent review rejected. The planner now fills a short placement first, and replaces no running member until it is
complete (`test_only_spare_node_fills_a_short_placement_instead_of_replacing_a_full_voter`). The simulator also checks that no placement shrinks without a removal.
The same held for a placement whose unfinished copy shared a machine with a member: a new machine now takes that copy first (`test_new_machine_replaces_a_colocated_copy_instead_of_a_full_voter`).
