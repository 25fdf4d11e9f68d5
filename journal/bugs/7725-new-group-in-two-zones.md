# Bug 725: a new group was placed in two of three zones

**Found by** simulator seed 700767, in the campaign of [bug 696](7696-size-check-of-lists.md).

**The trace shows** that a machine joined while the only node of one zone was restarting. That node's shard 1 had registered again, and its shard 0 was 25 ms later. In between, the planner created a group on three first shards, two of which shared a zone.

**Cause.** The test whether a new group can be spread counted the nodes of every shard index, but its followers were chosen only among those with the leader's index.
The group was inactive and empty, and got a better target 43 ms later. If a shard stays down while another of its process runs, the group would have taken data in two zones.

**Fix.** A follower has another shard index than its leader if that shares fewer failure domains. The planner aligns it once it can.
Skipping such a group was rejected, because the same leader would be chosen and skipped in every round.

**Test.** `test_new_group_takes_another_shard_index_to_reach_a_zone`.
