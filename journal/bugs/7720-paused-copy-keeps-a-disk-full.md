# Bug 720: a follower with a smaller disk stayed full after its data was deleted

**Found by** the independent test of clients and connectors, with plain writes.

**Symptom.** Three nodes had volumes of 500, 500 and 400 MB, and a table or a stream was written until writes were refused. After its deletion two nodes were empty within 20 s. The third stayed full, and all its groups under-replicated.

**Cause.** There were two.

1. The third node ran to 0 bytes, and its checkpoint with the deletion waited behind one that did not fit. The fixes of [bug 635](7635-restore-with-indexes-keeps-the-disks-full.md) ended that, and the case with a stream then passed twice.
2. The case with a table still failed in three runs of three. The follower had fallen behind, deleted its old store, and copied the leader's, which filled its disk again. Such a copy pauses until there is space.
   It was of a checkpoint from before the deletion, so it never fitted, and it also kept the deleted tables on its source.

**Fix.** Once in each election timeout, the source of a paused copy compares its current store with the part that the receiver has verified. If the store is smaller, it drops the export, and the copy starts again.
It also requests a checkpoint every 30 s of the pause. Without that, a test of [bug 740](7740-follower-never-frees-its-disk.md) failed, because its deletion stayed in the source's write buffer.
Each such restart is smaller than the last, and a store that still does not fit is not sent again.

**A wrong guess.** The new rule that a full follower lags during a merge was suspected first. But no merge or checkpoint was running, and the source also had 60 to 80 MB less free space than its peer.

**Test.** `test_copy_that_has_filled_the_disk_starts_again_once_the_store_has_shrunk` failed before the fix. With the fix, the case with a table was healthy 10 s after the deletion in four runs of four.
