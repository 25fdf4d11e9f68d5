# A follower that has run to 0 B never frees its disk

Found by the independent test of clients. Release 0.2.0 has it too.

## Symptom

Three nodes had volumes of 500, 500 and 400 MB, and a table was written until writes were refused. After the table was deleted, two nodes were empty within 20 s.
The third stayed at 0 B, and its groups stayed under-replicated. Neither a restart nor 20 MB more space helped. A stream with a shortened retention did the same.

## Cause

A leader refuses writes only when its majority needs a full disk, so the third node went on accepting entries below its reserve. Three waits followed, which only the node itself could have ended.

1. Its checkpoint no longer fitted, so its log grew until it was blocked. A deletion needs a log record and a checkpoint. Any space that appeared, such as the reserve of a start, went to further entries.
2. It deletes an obsolete store only when it is offered a snapshot. A leader that still had the missed entries in memory offered none.
3. A copy that had filled the disk paused for ever. Its source kept the export, even after the group had deleted that data.

## Fix

1. A follower refuses entries once a checkpoint of its buffers would leave less than a quarter of the reserve, unless a commit needs it. A leader prefers any voters that are in sync to such a member that lags.
2. After 10 s of refusals, the node requests a snapshot for its largest refusing replica, and the leader stops retaining the log for it. Another replica follows every 4 s. If other data takes most of the volume, the delay doubles instead, so a volume that another program has filled costs few stores.
3. A paused copy starts again. A timeout of 30 s did that at first; [bug 720](7720-paused-copy-keeps-a-disk-full.md) replaced it.

No encoding changes. The exhaustion and the request are reserved values of `window_bytes`, which a leader of 0.2.0 reads as a window without a limit. Such a leader ignores the request.

## Rejected designs and wrong guesses

- The refusal alone leaves wait 2, and makes wait 3 more frequent.
- The follower cannot delete a store on its own decision, since only the leader knows whether another voter has lost keys.
- A leader's timeout for all refusing members would make a node delete all its active stores at once.
- The first draft measured the pause of a copy by the silence of its source. The source answers the empty requests of a paused copy, so that timeout never expired. The crate test and a run with real processes both showed it.
- The first commit always doubled the delay. A restore of 8,000 items with 20 indexes onto volumes of 160 MB then left one node full for over 40 s in 3 of 3 runs, where it had been free after 5 s before.
  Its checkpoint did not fit, and the refusal kept the deletions of several groups out. With requests every 4 s, the node was free after at most 15 s in all 9 runs that filled a disk.

## Cost

A follower whose volume another program fills lags at once, instead of when its log is blocked. At first it also deleted stores, which is [bug 741](7741-follower-deletes-intact-stores.md).
A node that has filled its disk can take about 10 s longer to free it after a deletion.

## Tests and what remains

`test_follower_frees_its_full_disk_after_a_deletion` (with and without a restart) and `test_copy_that_does_not_fit_is_replaced_after_a_deletion` fail without the fix.
`test_each_refusing_replica_soon_gets_a_snapshot_if_own_data_fills_the_disk` fails with the doubled delay.
The other tests of `exhausted_disks.rs` check that the refusal blocks no commit, and that a needed or briefly exhausted follower keeps its store.

A follower that the quorum needed at first accepted all that it had missed, because its group would otherwise stop. If that did not fit, the group stopped anyway, and the blocked log stopped the node's other groups and every later deletion.
Entries that further committed ones follow may now take only half of the space that was spare when the exhaustion began. The end of the log is accepted as before, so a deletion still commits.
The cost is that a backlog which needs the other half now waits for another member. `test_follower_that_the_quorum_needs_keeps_the_space_for_a_deletion` failed without that limit,
and `test_exhausted_follower_that_the_quorum_needs_receives_a_backlog_that_fits` checks that it refuses no smaller backlog.

`test_small_deletion_frees_space_on_an_exhausted_follower` is expected to fail, since the fix of 741 grants a snapshot only if the store has shrunk by one part in 32.
