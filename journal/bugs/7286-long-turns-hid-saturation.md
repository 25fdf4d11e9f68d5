# Bug 286: a node with long turns stopped reporting its saturation

**Found by** the simulator, after other fixes had changed its schedules. In `test_saturated_nodes_of_an_unpaced_cluster_resolve_transactions`, a slow node's turns grew to 4 s, and stayed there after the overload had ended.
A group that had lost another machine then had no leader, and a transaction was in doubt for over 30 s.

**Cause.** Each frame moves the estimate of the queueing delay by 1%. A turn's frames are sampled from the oldest to the newest, so the estimate rose to 756 ms within one turn, and ended it at 17 ms.
The node therefore stopped reporting saturation. Its peers stopped batching its frames, it answered each of their probes in a frame of its own, and those probes alone kept it saturated.

**A first attempt failed.** Pausing the search for relays after a late probe made the test's seed pass, but was no better on other seeds, so it was dropped.

**Fix.** Within a turn, the estimate keeps half of its peak. Of the test's seeds 0-47, three failed before, two of them with a second node down, and none does now. The test is unchanged.

**Cost.** After a long turn, peers can delay the node's frames for somewhat longer.

**A lead remains.** One of those seeds still reaches 29 s. With `--frame-cost-us 1500` in place of 1200, seed 3 of 0-27 exceeds 30 s during the overload, without a second node down. None of the 28 did before, when the highest was 27 s. That cause was not examined.

**Tests.** That test, and `test_long_turns_report_saturation_although_their_last_frames_are_new` in `crates/network/src/batching.rs`.
