# An older request meets a younger intent

## Problem

`coppice bench hot-item --variant non-commuting` made 124 transactions/s with a p99 of 1.9 s on a saturated machine, and got
slower with more clients. Transactions of `coppice bench history` had a p99 of about 1 s.

Prepares go to their groups in parallel, so a younger transaction sometimes takes a wallet just before an older one. The older
one then gave way after three average lock hold times, at most 50 ms. One 5 s run had 78 give-ways, and 78 times 50 ms is 3.9 s.

1. The younger transaction holds the wallet, and is at the back of the hot item's queue.
2. The older one reaches the head, takes the hot item, and holds it idle for the whole delay. The average hold time includes
   time in queues, so a long queue drives the delay to its bound.
3. It gives way, and its retry keeps its age, so it returns to the head at once. The queue advances by a few entries a cycle.
4. After 250 ms, recovery aborts an attempt that blocks a request, although its coordinator is alive. Its wallet goes to a
   younger transaction, and its retry starts the next inversion.

Giving way breaks the cycle, but removes the wrong transaction. The gateway's backoff and lost releases, which I also suspected,
needed no change.

## Options

- **Timed give-way**, as above. It is on main up to the parent of 98ada4a, for example at 3320b36.
- **Wound the younger holder if it is waiting itself** (98ada4a). The leader tells the holder's coordinator, which withdraws
  its queued prepares. A withdrawn prepare is an ordinary no, so no verdict is logged and no rule of the commit protocol changes.
  A holder that waits nowhere commits. The retry queues before the old attempt is released, so that its other items do not pass
  to still younger transactions. Giving way remains, after 100 ms, for a lost wound. In the same commit, recovery first asks the
  coordinator and waits 50 ms for its answer; I did not measure the two parts separately.

Three nodes on loopback and tmpfs, four cores, 5 s a run, alternating. The second binary also has 25 minutes of other changes.

| Clients | Give-way: requests/s | p99 of transactions, ms | Wound: requests/s | p99, ms |
| --- | --- | --- | --- | --- |
| 4, non-commuting | 2,134, 2,492, 2,476 | 2.2-2.5 | 1,839, 2,265, 1,921 | 3.1-3.3 |
| 64, non-commuting | 672, 1,655, 1,983 | 68-1,073 | 1,968, 1,984, 1,845 | 37-45 |
| 512, non-commuting | 456, 283, 197 | 8,061-9,437 | 1,834, 1,792, 1,978 | 309-375 |
| 64, `history` | 4,704, 5,454, 4,204 | 348-754 | 14,015, 14,237, 15,666 | 24-41 |

Wounding keeps the rate of 4 clients with 512, and a 5 s run needs about 30 wounds and no give-way, against about 5,400 give-ways
and 3,400 recoveries in the first run of the other. With 4 clients it was 9-22% slower. Those runs had one wound or none, so I
suspect the other changes or the noise of the machine, but did not isolate the cause.

## Cost

Recovery starts 50 ms later. A coordinator that is alive but cannot reach one participant now keeps its other intents until it
abandons that try, after at most 2.5 s. Each transaction costs its gateway one more hash map entry.
