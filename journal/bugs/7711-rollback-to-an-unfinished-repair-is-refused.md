# A correct rollback was refused if its snapshots had an unfinished repair

**Found by** the independent test of disk space and rollbacks, in the fix of [420](7420-rollback-omits-a-node.md). Release 0.2.0 does not have this bug.

**Symptom.** At the time of the snapshots, one node ran on an old disk, and the peer with its latest stamp was down. After a rollback to them with `--history`, that node refused, and every group was unavailable, in 3 of 3 runs.

**Cause.** The peer still has the proof of the earlier loss, and `has_new_history` takes it for a part of the rollback. A repair used to erase such proofs, which let snapshots of different times mix.

**Fix.** A stamp has the start time of its run, which grows over the runs of a directory even if the clock steps back. A directory stores that time of its last run before a new name.
Whatever a rollback to that run has lost is of the same run or a later one. So a missing stamp of an earlier run was lost before the snapshots, and the peer is judged as a single old disk.

That alone would accept a rollback that gets its name only at a second start, where the losses also precede the name. So the exception holds only once most processes have shown their stamps, and never for a second name.

| Option | Why it was not chosen |
| --- | --- |
| Check whether the stamp's run is an earlier one in the directory's list. | The node can have restarted after the old copy was taken, and the list then lacks that run. |
| Compare the counters of the repairs. | No repair is recorded if no running peer has a proof. |
| Put all run ids in each stamp. | That is up to 512 bytes for each of 256 stamps, twice a second. |

**Cost.** Six bytes in each stamp. The node record has a new name, so the directories of earlier builds of the unreleased format 10 start without stamps.
A wrong clock cannot hide a rollback. If it has stepped back behind the run of the lost stamp, or if half of the nodes ran on old disks, the rollback is still refused, and needs `--accept-mixed-disks`.

**Tests.** `test_named_rollback_to_the_time_of_an_unfinished_repair_stops_no_node` failed without the fix, and now runs three orders of the starts. `test_omitted_node_undoes_no_rollback_that_gets_its_name_at_a_second_start` checks the limit of the exception.
The finder's script passes with and without its control.
`test_named_rollback_to_an_unfinished_repair_with_a_clock_that_stepped_back_stops_no_node` and `test_named_rollback_to_an_unfinished_repair_of_most_nodes_stops_no_node` are expected to fail.

**Why both remain.** Each has the input of a rollback that must be refused.

- Node 0 has two runs that do not know of each other, one with node 1 and one with node 2, and the snapshots follow the latter. If the run with node 1 came first, the rollback is correct. If it came later, node 1 was left out.
  Only the clock orders the two runs, so one that has stepped back gives the stamps of the second case.
  An attempt took every stamp that is not of the snapshot's own run for an earlier loss. The expected failure passed, and `test_omitted_node_undoes_no_rollback_to_a_run_that_preceded_its_own` failed.
- Half of the nodes on old disks are the rollback of `test_omitted_node_undoes_no_rollback_that_gets_its_name_at_a_second_start`. In both tests, two nodes run on old disks for some seconds while the third is down, and all three then start on those disks with a new name.
  One test expects the third node's values and the other a refusal, so no rule passes both. The refusal loses nothing, and `--accept-mixed-disks` ends it.
