# A follower deleted intact stores while another program filled its volume

**Found by** the independent test of disk space, in the fix of [740](7740-follower-never-frees-its-disk.md). Release 0.2.0 does not have this bug.

**Symptom.** Another program kept one volume at 3 MB free for 45 s, under light writes. The follower deleted three or four stores, and that program took the space. After another node was killed, 2 and 6 of 12 tables were unreadable in two runs. No write was lost.

**Cause.** After 10 s of refusals a follower requested a snapshot, which deletes its store. It did not ask whether the snapshot was any smaller than that store.

**Fix.** The request names the largest size that is worth a deletion, and the leader grants it only while its store is within that size. Both sides measure their store once a second, with the write buffers and without the buffered range deletions.
The size is encoded in the reserved values of `window_bytes`, which a leader of 0.2.0 reads as no limit, so no format has changed.

| Option | Why it was not chosen |
| --- | --- |
| Request nothing while other data takes most of the volume. | Bug 740 would return for nodes that share one, and this bug would stay on a volume that is mostly the node's. |
| Stop once a deletion has gained nothing. | The first store is still lost, and another shard that takes the space looks the same as another program. |
| The leader compares its size with that at the start of the refusals. | A new leader does not have that size, and would never grant the request. |
| Delete only if the copy then fits. | A deleted table can be spread over many stores, none of which is as large as the reserve. |

**Result.** The finder's script deleted no store, and read all 12 tables. After the deletion of a table or the expiry of a stream, the smaller disk of bug 740 was free after 10 s. Those ran once each.

**Offers that the follower did not request.** As in 0.2.0, a follower with a full disk also deleted a store whose missed entries had left the leader's memory, whatever the size of the snapshot.
It now refuses the first such offer, and reports a size in the same way. The leader's later offers permit the deletion only while its store is within that size.
The required gain is the store's share of what the reserve lacks, if that is less than the usual fraction. With a fixed fraction, many stores that had each shrunk a little would all have stayed, although together they would have fitted.
A copy that has filled the disk by itself still deletes the old store at once. The cost is one more offer, about 2 s, before a deletion frees such a follower.

**What remains.** A store is still deleted if its group has shrunk, or if the follower holds that many overwritten values, and the other program can then take the space.
A deletion of less than the required share frees nothing on that follower until its missed entries leave the leader's memory.

**Tests.** `test_follower_keeps_its_store_while_another_program_takes_all_free_space` failed without the fix. `test_follower_deletes_only_the_store_that_has_shrunk` checks that a request which was not granted blocks no other.
`test_follower_keeps_a_store_whose_missed_entries_have_left_the_leaders_memory` failed without the second fix.
Two tests of what remains are expected to fail: `test_follower_keeps_a_shrunk_store_while_another_program_takes_all_free_space`
and `test_small_deletion_frees_space_on_an_exhausted_follower`. The case of overwritten values has none.

The same test of disk space ran mixed releases. They lost nothing, but a small disk is freed only once all nodes are upgraded.
