# The slowest write of a migration between machines

It took 24, 52 and 71 ms, against a limit of 50. A temporary patch logged long turns with their CPU time, slow syncs, late frames, seals and
slow requests on three two-core virtual machines. A bare TCP echo ran between the machines, 50 times a second. The round trip was 2-3 ms.

## The handoff is not the cause

A write that arrives at the seal waits for the source's commit, the call, and the destination's commit: three round trips and two syncs. Its redirect
adds one round trip to the usual three. The hold took 5-25 ms, and up to 40 ms with the handoffs of over 70 KB that the next section explains. A redirect at the
seal would save about 5 ms, and was again not built.

## Retry records

Commit 8af3fa2 let an idle group send chunks of 256 KB. A group counted as idle if it had no write between two steps, a millisecond apart, so
that undid the first change of entry 150 at any moderate rate. A destination that had seen the range before then started one scan for each of
7,000 records, because at a low write rate each bundle holds one. The merges of earlier tables' cold leaves did the same, on the same thread.

An idle group now shortens its pauses and keeps its chunks small, and an import reads nearby records in one scan. I did not measure the two apart.
Entry 351 replaces the shorter pauses.
Five alternating runs of each build, on two clusters that shared the machines:

| | Before | After |
| --- | --- | --- |
| Turns with over 10 ms of CPU | 28 | 3 |
| The longest, ms of CPU | 61, 50, 40 | 15, 13, 11 |
| Largest handoff; longest hold | 110 KB; 40 ms | 45 KB; 19 ms |
| Slowest write of each run, ms | 37, 47, 135, 73, 75 | 65, 78, 145, 55, 37 |

## The machines

The last row did not improve. Each of the new build's 16 episodes with a request over 33 ms coincided with a stall of the bare echo, of 13-135 ms.
Such stalls were most frequent while the processes' memory grew. The first touch of 6 GiB took 22-25 s on these machines and the second 0.5 s.

| Machines, with the new build | Slowest write of each run, ms |
| --- | --- |
| Fresh, data on the root disk | 38, 61, 45, 48, 72 |
| The same machines afterwards, data on a loop device as in all other runs | 72, 36, 158 |
| **Others, whose memory had been touched once** | 32, 28, 21, 23, 41 |

In the last row the slowest echo took 11-20 ms. In the 35 s after that touch, before any node ran, it took up to 208 ms. So these hosts can stall a machine's
network for longer than the limit by themselves. That supplying memory causes it is likely, but one set of machines does not prove it.

## Wrong guesses

- **The pacing of BBR, which these machines use.** Its rate was over 1 Gbit/s on every busy connection.
- **Write-back of the loop device.** The stalls seemed to come every 30 s, but they also occurred without it, and with no burst of disk writes.
