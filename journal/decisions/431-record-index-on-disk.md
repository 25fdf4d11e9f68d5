# The index of retry records moves to the store

## The problem

Records were already stored, but a leader kept a hash table of all of them: about 32 bytes for each write of the last 5.5 minutes and
each transaction of the last 11. A node refused writes at a quarter of `--memory`. A failover adds a node's records to its
successor's, which [refused for 37-42 s](340-faults-on-separate-machines-fourth-version.md), and a new leader built the whole table before it served.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Why not |
| --- | --- |
| One store key for each record | It undoes [the bundles](120-bundles-and-the-intent-log.md): an insertion and its compactions on three replicas for each write. |
| One table of 4-byte fingerprints | Its memory still has no bound, and a new leader must still build it. |
| First tries look only at the records that retries wrote | It needs a third log, and does nothing for tokens or unnumbered tries. |
| Segments of sorted pages, each behind a Bloom filter | Chosen |

A segment closes with each expiry step, at 218,453 records, or when its table reaches its share of the memory. Its pages go through Raft, so
every replica has them. Filters are not stored. A missing filter passes every hash, so a new leader and a node that is short of memory take the same
path: they read pages, on the prefetch threads if the store is cold. The blocks of version 3 are the log of the open segment, so an old directory needs no conversion.

## The log alone

One log with an in-memory store, in virtual time, after 330 s of writes; thread CPU time on an AMD EPYC virtual machine. The first two rows are three alternating runs.

| Index, writes/s of the group | Memory | Lookup and insert | Logged bytes | Page reads a lookup | A new leader serves after |
| --- | --- | --- | --- | --- | --- |
| Hash table, 8,000 | 71 MB | 0.44, 0.54, 0.61 us | 58.5 | 0 | 80, 94, 144 ms |
| Segments, 8,000 | 14.5 MB | 0.85, 0.98, 1.14 us | 66.7 | 0.0003 | 2.0, 2.8, 4.6 ms |
| Segments, limit of 8 MB | 7.3 MB | 1.3 us | 64.8 | 0.08 | 2.9 ms |
| Segments, limit of 3 MB | 2.7 MB | 9.2 us | 66.2 | 14 | 1.0 ms |
| Hash table, 30,000 | 285 MB | 0.55 us | 58.5 | 0 | 636 ms |
| Segments, 30,000 | 42 MB | 1.9 us | 65.7 | 0.001 | 7.7 ms |

So a write costs 0.4 us and 8 bytes more. The guess that the cache misses of 21 filters would overlap and cost as much as one was wrong:
they are half of the time. Near one byte for a record, lookups become expensive, which slows the node and refuses nothing.

A new leader's writes cost 13-19 us until it has its filters, 27 steps of 1 ms later. They first cost 44 us for 42 steps. A page is now searched
from an interpolated position, and a step does as much work as the lookups have spent since the previous one.

The slowest import of a chunk whose records the log already has took 4.2-11.7 ms, against 3.2-3.7 ms. On a cold store its pages and
records are prefetched; that case was not timed.

## Three nodes on six cores

`scripts/measure/retry_records.py`, on a machine whose disk and caches other work shared.

| | Hash table | Segments |
| --- | --- | --- |
| CPU for each request at 15,000/s, three alternating runs of 20 s | 151, 157, 141 us | 165, 159, 174 us |
| The same on cores of their own, with 60 players | 230, 227, 255 us | 238, 255, 268 us |
| Requests/s in a closed loop of 512, four alternating runs of 16 s | 45,600, 44,900, 44,100, 44,200 | 43,600, 44,000, 44,900, 44,000 |
| Bytes to peers for each request | 5,909-6,020 | 5,941-6,111 |
| `--memory 128MB`, 20,000 requests/s for 120 s with a kill near the end; one run | 13,501/s answered; 780,000 failed or never sent | All answered and verified; 4-7 MiB of index on each node |

The peak is 1.3% lower. At the fixed rate, segments took more CPU in all six pairs, by 1-23%, although the log and its index were 0.3% of a profile.
That difference is unexplained.

After the kill, the slowest request took 497 ms in the first second and 58 ms in the next.
