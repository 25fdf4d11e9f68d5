# Cold reads on the shard's thread

## The problem

With data of ten times the memory, about half of the requests read a block. The shard's thread passed each such read to a prefetch thread, which slept for the disk and
passed the value back. At 2,500 item writes/s for each core, the prefetch threads of three nodes used 0.37 cores, but waited for a CPU for 1.05 s in each second.
They have a low priority, and waited twice for each batch. That was on a busy machine.

## Options

| Option | Verdict |
| --- | --- |
| A higher priority, or a shorter time slice, for those threads | No consistent gain in [entry 822](822-an-interval-between-wake-ups.md). |
| io_uring on the shard's thread | Not built. Container runtimes refuse it by default, so `io_submit` would have to stay as well. |
| **`io_submit` with `RWF_NOWAIT` on the shard's thread** | Chosen. An eventfd wakes the thread's event loop, and the next turn has the value. |

The store does no I/O for such a lookup. `Engine::start_lookup` returns either the value or the block that it needs, and the blocking lookup shares that search.
Anything unusual goes to the threads as before: a job with over 32 keys, a block over 32 KiB, more than 128 reads in flight, a read that would block, and any error or
wrong checksum. The reports of damage thus have one path. Buffered files always use the threads, because `io_submit` blocks on them. So do Queries.

## Measurements

Three nodes on six cores of an idle AMD EPYC VM had `--memory 512MB --direct-io` and 5 GB. One build switched between both ways at random every 2 s, at 3,150 item writes/s for each core.
Each of three runs had 10 s of each way. Latencies are the geometric means of the seconds' figures, over all requests.

| | Threads | The shard's thread |
| --- | --- | --- |
| p50, ms | 2.9, 3.0, 2.6 | 2.7, 2.4, 2.3 |
| p99, ms | 9.8, 9.0, 7.9 | 8.9, 7.8, 8.5 |
| CPU for each request, us | 142, 143, 141 | 142, 142, 141 |
| Of that, on the shard's and the prefetch threads | 78, 77, 77 | 75, 75, 75 |

In one closed loop of 8 s, with one core for each node, a request took 86 us in place of 90.

## Wrong guess

We expected to save half of the 12 us that the prefetch threads took. The shard's thread took over 9 to 10 of them, so the hand-off was the smaller part, and the file system,
the doorbell and the checksum the larger. The gain is in the median. The p99 follows the merges, which is [entry 901](901-even-merges.md).
