# Bulk jobs in short steps

## Problem

A Scan's pages are 1 MB again ([entry 840](840-one-background-budget.md)). Each was one frame from its leader, one step of over 2 ms on its gateway and one write to the socket. That is a delay by itself,
so the budget stayed near its least share. A follower whose store fell behind did not slow its leader's batch writes either.

## Decision

| Step | Change | Why not otherwise |
| --- | --- | --- |
| The leader's reply | Beside the foreground, it ends after 128 KB and names the remainder. The gateway already continues a page in that way across groups. | Doing so always would cost an idle cluster eight round trips for each page. |
| The encoding | It yields after each 64 KB, and holds the lock of large steps meanwhile. | Without the lock, all pages would be half encoded at once, and take that much memory. |
| The response | It is written 256 KB at a time. | |
| A follower's backlog | The reports beside the Raft messages carry it. The leader then refuses batch writes, for at most 5 s of one backlog. | A follower that is slow for another reason would otherwise stop every load. |

## Result

Six one-core nodes served 9,000 requests/s of the game, in development builds. No run had a quiet machine, so the figures are the game's p99 in the median second under noise.

| Run | Game alone | Scan, 64 segments: ms; items/s | Load, 64 clients: ms; items/s |
| --- | --- | --- | --- |
| Before, on reserved cores of a busy host | 6.1 | 9.2; 109,000 | 38.9; 5,400 |
| After, twice | 4.1 | 9.2; 131,000, and 9.7; 234,000 | 11.8; 9,800, and 12.3; 15,200 |
| Three alternating pairs on cores that a test suite saturated: before | 32.8, 10.2, 10.2 | 172, 31.7, 20.5; 66,000-74,000 | 45.1, 11.3, 9.2; 5,300-6,000 |
| The same: after | 17.4, 8.7, 7.2 | 47.1, 13.8, 9.7; 68,000-73,000 | 17.4, 12.8, 12.8; 5,100-5,500 |

The game alone left 48% of the cores idle. The Scan took half of that in one run and 73% in the other, and the load about 30%. The short steps lower the Scan's p99 at the least share. Nothing here helps a load on tmpfs.

One run of the other jobs, on 217 MB, had 5.4 ms for the game alone. A base scan gave 7.7 ms and took 5.8 s, a doubling of the nodes 10.2 ms, an index backfill 13.3 ms without ending in 14 s, and a restore **26.6 ms** for 13.7 s.
A restore's tasks each keep four chunks of 256 KB in flight, so the longest pause still lets them exceed the share. Smaller chunks are the next thing to try.
