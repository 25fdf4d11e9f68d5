# A correct rollback is refused if its snapshots have an unfinished repair

**Found by** the independent test of disk space and rollbacks, in the fix of [420](7420-rollback-omits-a-node.md). Release 0.2.0 does not have this bug. It is open.

**Symptom.** At the time of the snapshots, one node ran on an old disk, and the peer with its latest stamp was down. After a rollback to them with `--history`, that node refused, and every group was unavailable, in 3 of 3 runs.

**Cause, from reading.** The peer still has the proof of the earlier loss, and `has_new_history` takes it for a part of the rollback. A repair used to erase such proofs, which let snapshots of different times mix.

**No fix was tried.** A new name with `--accept-mixed-disks` starts the cluster, which the finder has tested.

**Test.** `test_named_rollback_to_the_time_of_an_unfinished_repair_stops_no_node` is expected to fail.
