# Keep a short queue, and delay refusals that outnumber admissions

Unless stated, three nodes share two cores, the generator has two, the data is on tmpfs, and each figure is one run. The VM had a
load average of 30-120, and the closed-loop peak varied between 25,000 and 46,000 requests/s.

## Problem

The limit of [142](142-overload.md) admitted every second excess request. Admitted requests waited 600 ms, all 16,000 connections
were cold, goodput at twice the peak was 62-67%, and recovery took up to 5 s.

## The roofline of a refusal

A C program that only calls `epoll_wait`, `recv` and `send` took 9.7, 10.9, 12.2 and 15.1 us for each message with 64, 1,000, 4,000
and 15,000 connections. A whole request took 57-85 us, since two thirds of them are cached reads. With r as the ratio, answering
every request at m times the peak leaves (1 - m r) / (1 - r). The C program's 0.16 gives about 80% at 2x and 24% at 5x.

A node's refusal took 16 us on one core that did little else, two thirds of it in the kernel. Between admitted requests, profiles
gave r = 0.21-0.38. Refusals are now decided right after the head is parsed, and use a shared buffer and no allocation. The gain of that
was below the noise. So no node that refuses everything at once reaches the targets on this machine.

## Options

| Option | Goodput at 2x | At 5x | Share of 2x that reached the nodes |
| --- | --- | --- | --- |
| Short queue, every refusal at once | 77%, 94%; 74%, 52% on one core | 2-4% on one core | 100% |
| The same, with refusals written at the end of a pass | 49% | | 98% |
| `--prompt-refusals`: the same, but every fourth request is admitted | 67% | 54%, median 557 ms | 94% |
| Delay refusals beyond a share of the thread's time, onset after 0.2 s | 76%, 105% | 69% | 58%, 67% |
| Delay once refusals outnumber admissions, evenly up to 4 s | 64%, beside two other clusters | 68% | 52% |
| The same with a mean delay of 3.2 s | 90% | 98%, but 43% of TransactGetItems | 64% |
| **The same, and a long queue counts as slow** (02c1ed0) | 89%, every class at least 89% | 70%, every class at least 68% | 60% |

The last row had a median of 72 and 82 ms, of which up to 20 ms is the wait for a connection. Failures ended within 1 s at both multiples. At 5x the
median then stayed at 20-32 ms for 7 s, which the script counts as a recovery of 8 s; the cause is not known. The four overloads of the two rows
before it recovered in 1 s. With four tries for each call, the row before it gave 106% at 2x, a median of 201 ms and a recovery of 2 s.

**The goodput comes from back-pressure.** Delayed refusals occupy the generator's 16,000 connections, so the nodes see only 1.0-1.3 times
the peak, and the rest fails unsent. SDKs have such pools. A client with unlimited connections would get at most the goodput of
`--prompt-refusals`. The script prints that share, and takes that switch.

## Failures and wrong guesses

- Starting after 0.2 s of rising latency, with delays by a time budget, broke failovers: write gaps of 5-11 s. A returning node causes the same
  signal. The onset is 1.5 s again, and delays need a ratio of refusals that retried calls do not reach.
- Without an admission after a run of refusals, clients without retries had gaps of 1.6-2.3 s after a node's return.
- With the onset of 1.5 s, two crashes and two pauses on three cores had no failed call, and gaps of 0.12-0.25 s and 1.3-1.5 s. That was before the
  last two rows. With 02c1ed0, one pause passed (1.4 s); see "Left" for its crashes.
- A generator that polls, to spare the nodes its wake-ups, showed no gain and was removed.
- Goodput above 100% was a changed mix. A multi-item read reserves its largest possible result, so `--memory 1GB` allows about 17 at once, and a long
  queue starves them. The script now prints the least served class, and uses the 2 GB of the other measurements. Dropping the reservation
  for few keys was not built: partial results could then accumulate behind a dead group.

## Left

- Two crashes with 02c1ed0 on two shared cores failed calls. One was saturated before its fault (12,912 calls). The other, at 22,000 requests/s, was
  not, and failed 1,075 after the node's return, with a write gap of 3.7 s. Whether the host or this change caused that is not known.
- Above the capacity, at 36,000 requests/s, a crash failed 3,833 calls, and 4,096 before this change. After the return, the new code
  answered about 17,000 requests/s and the old about 25,000, in one run each.
- On six cores, 16,000 connections are a queue of only 130 ms. Before the rule for long queues, the nodes hardly refused, and served a quarter of the
  multi-item reads with 1 GB. That layout was not run again.
