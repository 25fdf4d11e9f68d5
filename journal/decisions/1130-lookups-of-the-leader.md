# The lookups of a leader beyond memory

## Method

Three nodes with `--memory 384MB --direct-io` ran `purlane --variant new-keys` on 3,840 MB, on six cores of a 32-core EPYC VM whose other cores and disk were busy.
The builds had no link-time optimization. At a fixed rate a node spends spare time on smaller turns, so the CPU for a request did not show these changes: it was 123 to 126 us with and without them.
The table therefore has shares of all `perf` samples at 3,600 item writes/s for each core. The shard's thread has half of those samples. Each cell lists single runs of 5 or 6 s.

## Changes

| Change | Before, % | After, % | Kept |
| --- | --- | --- | --- |
| A Bloom filter of each write buffer's keys, with its upkeep. Most reads beyond memory miss both buffers. | 1.51, 1.43 | 0.8 | Superseded |
| The same without the spaces that have insertions, which are most of the keys and none of the reads | | 0.55 to 0.6 | Yes |
| The filters of the record logs are preloaded when a request arrives, and a hash that all exclude is remembered | 2.03 | 1.11 | No. The lines left the cache during the cold read. |
| The same, and probed at once | | 0.70 | No, for its code |
| They are preloaded within the lookup | | 0.74 | Yes |
| A waiter is boxed, and enters the sorted timeouts only if it still waits near its deadline | 0.63 | 0.31 to 0.45 | Yes |
| The record indexes have filters of 3 bytes for a record in place of 4, and table entries of 12 bytes in place of 16 | | | Yes |

The last row is by calculation. At 4,200 item writes/s for each core a node holds about 11 million records after 21 minutes, so it returns about 14 MB to an item cache of at most 81 MB.
It costs about 0.0015 reads of index pages for a request.

## Filters that stayed small

A leader halves its filters when the node's records exceed their memory limit, and builds smaller ones. A node that had briefly led the groups of others, as after a restart or a failover, kept those filters until
their records expired, for up to 26 minutes. It now builds them again, one at a time, once they fit. These are the reads of index pages on such a node, 8 s after a restart of all nodes, in alternating runs:

| Build | Page reads/s | Memory of its indexes, MB |
| --- | --- | --- |
| Before | 5,000; 3,100 | 10; 8 |
| After | 90; 30 | 17; 16 |

The cluster's disk reads for a request were 0.80 and 0.79 before, and 0.77 and 0.73 after.

## What the fixes of format 10 cost

| Fix | Cost on the main job |
| --- | --- |
| [Replay records](../bugs/7127-retry-without-identity.md) | 0.5% of the samples, and about half of the filter probes. They are 4.5% of the logged bytes, and four fifths of the indexed records. Without TLS, release 0.2.0 has them too. |
| [The check for lost items](../bugs/7024-one-lost-key-ends-a-group.md) | 0.03% of the samples, with all other tests for lost keys |
| [The stamps that detect a rollback](../bugs/7420-rollback-omits-a-node.md) | 0.05% and 0.07% of the samples |

The other logged bytes are items with 75%, the events of intents with 14%, and retry records, tokens and index blocks with 5%. An entry had only 2 to 3 item writes.

## What did not pay

One process switched between these settings every 200 ms for 16 s, at 3,300 item writes/s for each core.

| Setting | Applying entries, % | The whole turn, % |
| --- | --- | --- |
| As before | 3.48 | 24.46 |
| A follower applies the entries of 10 ms together, and preloads their keys together | 3.32 | 24.56 |
| The leader too | 3.21 | 24.31 |
| Followers only, and the bundles of the intent log are deleted 16 at a time | 3.40 | 24.55 |

The guess was that small entries leave the maps cold, and that batches would halve that cost. It was wrong, and none of this code stayed.

## What stands in the way

At the peak, the leaders and the replicas have 19% of the samples, and no function of theirs has 1%. The largest part is the record indexes, with 1.6 to 2.1% once each log has its 20 segments.
Merging the filters of four segments was expected to save 0.7%. It was built, and removed again. In two alternating pairs, 9 s after a restart, the probes fell from 1.31% and 1.18% to 0.87% and 1.01%,
but the indexes as a whole took 1.72% and 1.84% against 1.82% and 1.67%. The nodes had also read 24,000 and 275,000 pages against 14,000 and 16,000. It was not measured long after a restart.

A transaction with a token leaves three replay records and the token, all with the leader of its ledger key. After 20 minutes the indexes took 32 MB on one node and 16 MB on each other one, probably for that reason,
and its item cache had 18 MB against their 34. The record of a requested token is read only until the commit, and could move into the ledger intent under a new format.
