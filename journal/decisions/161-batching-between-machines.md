# Holding frames, and routing them over a grid

## Problem

The rate per core fell by 58% from 10 to 100 one-core machines. On 64 of them at saturation, a node sent 2,560 frames a
second for 1,150 client requests, in 164 turns. So each turn had 15 frames, for 15 different peers. Only a tenth were
Raft's.

## Method

One binary read its settings from a file, and every node switched to the next ones each 8-9 s during one continuous run.
The first 2 s of each step are left out. The two clusters ran at the same time. Where two values are given, the whole
sequence ran twice. All rows but the first also raised the limit of the late-quorum timer from 10 to 100 ms.

`purlane` in a closed loop, item writes/s:

| Variant | 64 one-core machines, 128 in flight each | 20 four-core machines, 307 in flight each | The same, 819 in flight |
| --- | --- | --- | --- |
| Before | 35,500, 34,400 | 76,800, 77,200 | |
| The longer late-quorum timer alone | 35,500, 34,700 | 76,400, 76,900 | 94,200 |
| Grid, always | 39,500, 41,000 | 72,700, 70,300 | |
| Hold for the median queueing delay | 37,900, 37,600 | 78,200, 79,100 | 99,100 |
| The same, Raft's frames too | 37,300, 36,400 | 74,800, 76,300 | |
| Hold for twice that delay | | | 109,800 |
| The same, Raft's frames too | | | 100,600 |
| Grid, and hold for the delay | 45,000, 44,700 | 73,100, 73,600 | 100,200 |
| Grid, and hold every frame for twice the delay | 48,700 | | |
| Whole turns one delay apart | 37,600, 35,800 | 55,700, 53,000 | |
| Grid, and whole turns one delay apart | 49,500, 45,000 | 53,600, 52,100 | |

At 250 item writes/s on each small machine, the median was 45-57 ms in all of these variants. At 40,000 on the large ones,
holding changed the median from 20.5 to 19.5 ms and the p99 from 59 to 45 ms.

## Decision

Hold frames other than Raft's for twice the queueing delay, and use the grid only for a batch of many frames with few
messages each. Neither gains much alone: without the grid a held frame still finds no second message, and without holding a
turn has too few frames for the grid.

- The grid lost 5-8% on the large machines, whose frames already had several messages, and whose core thread then also copies
  the forwarded bytes. Hence the limit of 2.5 messages for each frame.
- Delaying whole turns was as good on one core, and cost 30% on four. A read crosses about seven turns.
- The longer late-quorum timer saved a quarter of Raft's frames and gained nothing, so it was not kept.

## The limit on four-core machines

The earlier run of 50 machines stopped with a third of each machine idle. On 20, the generators were half idle and gateway
pacing was off. The core thread was 51-86% busy, and wrote to sockets 7,000 times a second. Weighted by time, a turn took
4-5 ms, against a TCP round trip of 3-4 ms. A read crosses about seven turns and took 33 ms, so the closed loop was bound by
its concurrency, and by the slowest core thread. With 2.7 times the concurrency it reached 22% more.

## Not built

- **Suppressing bare TCP acknowledgments.** A node sent 1.4 packets for each frame. Linux delays an acknowledgment by 40 ms, and
  no socket option extends that. With the grid and holding it was 1.3.
- **Fewer confirmation frames.** All of Raft was 10-14% of the frames at saturation.
- **Less idle traffic.** Heartbeats are 80 of the 96 frames a second, 1.4% of a core. They also carry the slower follower's entries,
  and set the failover time.

## Wrong guesses

- That the machines' BBR congestion control delayed bursts. Its pacing rate was 3 Gbit/s.
- That the late-quorum timer, which fired 33 times a second on each small machine, fed the overload.

## With the final rules

Old and new ran at the same time on different machines, once: 11,428 against 11,916 and 12,318 item writes/s on 10, and 21,932
against 27,043 on 30. On 100, the new code reached 54,383, where an earlier run had 43,698. Other changes to the node lie between
those commits too.

Fifty four-core machines served 198,000 of 200,000 for 20 s, where the earlier closed loop had stopped at 147,000. A closed loop with 700
requests in flight for each node started at 184,000 and fell to 103,000, with a p99 of seconds and idle cores. The pauses of gateway pacing,
which begin at replies of 30 ms, are the first suspect; they were not switched off to check. The timeouts of the test script were too
short for that tail and ended the generators, so this run has no verification. The earlier run did verify.
