# Adding an index and a stream under load, on 24 machines

## The question

With [grants](1200-receivers-grant-deliveries.md), does adding an index and then a stream fail at most 0.1% of the main job's calls on 24 nodes, at half of its peak? Does the backfill's rate grow with the nodes?

One machine cannot answer that. Its 24 processes share a few cores and one disk, so their peak and their backfill measure that machine. The smallest cluster that can has 24 one-core servers and one client.
