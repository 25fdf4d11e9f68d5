# The request path on the native store

## Problem

A request of `purlane` takes 60-70 us of CPU in memory, against a target of 53. [Entry 824](824-the-request-path-beyond-memory.md) also left open whether reads had become slower since 7d50ad21.

## Method

The machine was an Intel VM that other work kept busy, with up to 45% of steal. Two clusters therefore ran on the same six cores, and their closed loops were resumed in turn for 125 ms each.
A ratio compares the CPU for a request of the request and log threads, in windows of 2 s. The ratios of consecutive windows differed by about 1%, or by 3% beside a busy compiler.

## Profile

These are shares of the samples of a plain release build at the peak, with the data in memory.

| Work | Share, % |
| --- | --- |
| HTTP in user space, with signatures (4) and JSON (7) | 31 |
| Leaders | 14 |
| Frames: encoding, TLS, sockets and decoding | 15 |
| Client sockets | 14 |
| Applying entries on three replicas, and Raft | 7 |
| Router | 4 |
| Log, checkpoints and merges | 6 |

Copies have 12%, spread over all of these, and no caller has over 0.5%. Clock reads have 1%, and the metrics with the slow request log under 0.5%. At half of the peak a request takes twice the CPU, in almost the same shares.

## Changes

| Change | Effect | Kept |
| --- | --- | --- |
| A large frame is written from the buffer in which it was encoded, and frames and input buffers grow less often | The copies fell from 1.8% to 1.2% of the samples | Yes |
| The write buffer has chunks of 32 KiB. mimalloc gave each of 256 KiB a block of 320 | 20 and 58 MiB less resident memory at the end of two runs, but no lower peak | Yes |
| Results reach their connections through a slab, without a channel for each | 1.1% to 1.0% of the samples, for 100 lines | No |
| The program's code is copied to huge pages at the start | Ratios of 0.98, 0.99, 0.97, 1.00 and 0.99 | No. It unshares the code between processes and hides its symbols from profilers, and a profile-guided build should gain less. |
| `make optimized` trains on `new-keys`, with direct I/O and data beyond the cache | Not measured | Yes |

The first three together had ratios of 0.94-1.00, with a mean of 0.97. Beyond memory, the noise of merges hid any difference.

**Huge pages for the heap matter more than any of these.** Without them the ratio was 1.10-1.11. A node gives them up for good when it nears its memory limit ([entry 426](426-resident-memory.md)), which one with
`--memory 512MB` did in the longest of five runs. Of its 460 MiB, about 210 were live blocks and 33 the program. Returning every free page at once, without huge pages, still left 380.

With the smaller chunks, nine such nodes with 2 GB of data peaked at 445-492 MiB in a closed loop, and all kept their huge pages. Setting aside 32 MiB more lowered the peaks to 450-477, and 64 MiB to 445-462,
but each step raised the cold reads of a request by 6-7%. The setting was left as it is, so a long run or a burst can still cross the limit.

## Against 7d50ad21 and PostgreSQL

Both builds and PostgreSQL ran alternately on an idle AMD EPYC VM of family 25. [performance.md](../../docs/reference/performance.md#rate-for-each-core) has the method and the ratios. Rates are thousands/s with a p99 in limit.

| Operation | 7d50ad21 | Now | CPU us: then; now |
| --- | --- | --- | --- |
| Consistent read | 196, 159, 186 | 180, 170, 181 | 30, 37, 31; 32, 35, 32 |
| Conditional put | 35, 59, 60 | 62, 62, 51 | 129, 90, 89; 89, 87, 102 |
| 4-item transaction | 12.0, 16.2, 15.7 | 14.1, 14.3, 18.8 | 344, 290, 307; 305, 313, 255 |
| Hot item | 24, 37, 35 | 39, 40, 40 | 170, 144, 157; 127, 123, 124 |

So reads have not become slower, as far as runs that differ by a fifth can show. The host delayed this VM's CPUs for 3-15 s in each of the later build's runs, which include those on 18 cores below, and for under 1 s in the others.

## Six cores for each node

The peak was 2.47, 2.2 and 2.1 times that of two cores, and the nodes kept 17 of their 18 cores busy. A request took 85-91 us in place of 62-69. It made 0.09-0.10 socket writes to peers in place of 0.08, and 0.02 syncs in both.
The HTTP threads, whose work is the same, slowed down as much as the shards: from 25-27 to 35-37 us. Neither frames nor syncs are therefore the limit of three nodes. The machine's shared caches and hyperthreads probably are, as in [entry 461](461-shards.md).

## Each operation, cached and cold

One client timed the operations of `width.py` on two busy cores, and again as the first request after a restart with direct I/O. These are single runs, so only the large differences count.

| Cold, ms | 7d50ad21 | Native store |
| --- | --- | --- |
| Backward Query of 1 MB, with items of 100 B; 4 KB; 400 KB | 70; 49; 34 | 30; 14; 7 |
| Forward | 19; 15; 5 | 28; 7; 13 |
| BatchGetItem of 100, with items of 100 B; 4 KB | 17; 14 | 3; 8 |
| Scan of 1 MB | 5 | 14 |

After a million deletions at the head of one hash key, a Query with `Limit` 1 had a median of 0.8 ms on busy cores, and 0.6-0.9 ms after each of three failovers, a checkpoint and a restart of all nodes. The first Query
after each of those took 1.4-4.7 ms. **The first one after the deletions took 309 ms**, since it passes every deleted key once. In an earlier run beside another cluster it took 1 s, and the medians were 8-17 ms while that cluster ran.

## Wrong guesses

- That the state of hundreds of connections misses the processor's cache, so that preloading it would help. Its functions take the same time for a request with a tenth as many in flight.
- That a flat profile leaves ten gains of a few percent. Most candidates were worth 0.1-0.5%.
