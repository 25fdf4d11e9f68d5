# A follower deletes intact stores while another program fills its volume

**Found by** the independent test of disk space, in the fix of [740](7740-follower-never-frees-its-disk.md). Release 0.2.0 does not have this bug. It is open.

**Symptom.** Another program kept one volume at 3 MB free for 45 s, under light writes. The follower deleted three or four stores, and that program took the space. After another node was killed, 2 and 6 of 12 tables were unreadable in two runs. No write was lost.

**Cause.** After 10 s of refusals a follower requests a snapshot, which deletes its store, whoever has filled the volume.

**No fix was tried.** Requesting nothing while other data takes most of the volume would bring bug 740 back for nodes that share one. That bug needs no fault and does not end, so its fix stays. A node should stop once a deletion has gained it nothing.

**Test.** `test_follower_keeps_its_store_while_another_program_takes_all_free_space` is expected to fail.

The same test of disk space ran mixed releases. They lost nothing, but a small disk is freed only once all nodes are upgraded.
