# Refuse at once for a group without a leader

## Problem

In [082](082-faults-on-separate-machines.md), nearly all calls failed for 15 s while only some groups lacked a quorum.
`scripts/measure/lost_quorum.py` reproduces that: seven nodes, 400 requests/s from a generator with 256 requests in flight, and two
nodes away for 20 s, so that a fifth of the leaves have no quorum. After 3-5 s, almost nothing was answered, and about 400
requests a second were never sent. So the guess was right. Each try for those leaves waits for its deadline of 5 s, and four
tries hold one of the generator's slots for 20 s. Any client with a bounded pool is affected in the same way.

## Change

A gateway that has found no leader of a group for 2 s refuses further requests for it at once. Two calls still wait, and their
retries notice the group's return. The price: in an outage of 2-7 s, a request that would have waited and succeeded is
refused, and depends on the SDK's retries.

| Build | Answered during the outage: `SIGKILL` | `SIGSTOP` |
| --- | --- | --- |
| Before | 23% | 11% |
| Only refusals and closed connections count as evidence | 69% | 15% |
| **Unanswered questions for the leader count too** | 51% | 42% |

Each cell is one run, with another placement. The first version missed silent members, because a try waits 2.5 s for each.
Silence alone is no evidence either: all of a gateway's calls may be waiting for a locked item. A member that names a leader
therefore ends the outage.

The first 5-7 s still stall the generator, until the calls from before the decision have timed out. After them, 55-80% are
answered. A transaction needs about five groups, and the intents of those in doubt lock items in the available groups.
