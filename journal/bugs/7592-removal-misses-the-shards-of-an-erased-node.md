# Bug 592: groups wait for the shards of a removed node (open)

**Found by** simulator seed 201475 ([entry 1080](../decisions/1080-the-last-campaign.md)). Six groups had no leader from about second 10 to the end.

**The trace shows** that the disk of a node with three shards was erased at 5.2 s, and that two other nodes lost power between 8.3 and 10.6 s. Their rejoins awaited the erased node's second and third shards.
The operator removed that node at 9.5 s, and 210 more times. Each request reported success, but `status` still listed the node as down, under the address of its second shard.

**The cause was not traced.** The removal seems to have reached only the node's first shard. The test replays the seed, so a change that alters the seed's draws needs a directed test in its place.
