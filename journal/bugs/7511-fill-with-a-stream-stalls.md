# Bug 511: a bulk fill of tables with a new stream stalls on 100 machines

**Found by** the run of [entry 1003](../decisions/1003-indexes-and-streams-on-many-machines.md) with `COPPICE_BENCH_STREAM=both-images`, once, on 100 one-core machines with `--memory 256MB`. The same fill without a stream took 137 s.
The run was stopped after 11 minutes and not verified, so nothing is known about its data.

**It was observed** that:

- One sampled generator had written 96% after about 200 s. When the run was stopped, about a third of the shares were complete, and the others lacked under 1%. Generators had ended with an error eight times.
- Half of the nodes reported a stream lag of over 600 s, so some changes from the first minute were never delivered. Their backlogs were small: 30 MB at most, and 460 MB in all.
- From the first minute on, three nodes were found unreachable about 18,000 times. Each won over 20 elections, and each was marked down more than once while its process ran.
- Nodes reached up to 770 MB of resident memory, with a median of 295. Those three had between 539 and 770 MB.
- The gateways refused 587,000 requests for a leaderless group, and none for a stream's backlog. Most of the sampled machines were idle.

One machine was lost about six to ten minutes into the fill, after the stall had begun. Another was lost later while nothing ran on it, so the loss was probably not caused by the database.

**It is inferred** that the new streams' first shards were in one group or a few, that the deliveries of 100 groups saturated their members, and that those groups then kept changing their leader, as in [bug 510](7510-leadership-returns-to-a-saturated-node.md),
and so could not spread their shards. The placement of the shards was not recorded, and none of this was tested.

**Fix.** A new stream [is spread before it is loaded](7780-new-shards-flood-one-group.md), and its owners [grant the bytes that they take](7660-backfill-floods-one-node.md). The run on 100 machines has not been repeated.

**Test.** In `test_bulk_load_of_all_nodes_does_not_flood_the_group_of_a_new_stream`, 24 nodes with capped links deliver to one group of a new stream at once. Without grants, that group applies at most 15% of what its link carries,
and its clients' writes take about 3 s. That supports the inferred flood. The test does not show the elections of the original run.
