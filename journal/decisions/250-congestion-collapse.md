# The congestion collapse of large clusters

## Problem

Entry 113 left a sustained overload able to keep transactions in doubt for ever. The scale scenario got an overload phase that destroys
machines, cores that ten nodes share, and a check of the oldest intent every 250 ms. Ages count from the attempt's start, because the age on
a leader restarts with every election and migration. With shared cores the real failure of entry 162 appeared at once, and at 60 nodes.

Counting messages by kind showed the cause. Of 240 nodes that served 500 requests/s, 4,200 messages a second were requests, and
**61,000 were `GetLeader` probes and their answers**. Every call that took over 200 ms asked two members for the leader every 200 ms, so
slowness multiplied the work by 15. Recovery was a quarter of the requests, and not the cause. No limit for one group could help: a gateway of
1,000 meets each group about once a minute.

## Options

Cells are the requests served each second during the overload, and the oldest intent of the run. Each is one deterministic run.

| Option | 60 nodes on 6 cores, 1,500 offered | 90 nodes on 9 cores, 5% slow, 2,250 offered |
| --- | --- | --- |
| Before | 2; 194 s | 2; 226 s |
| Only: the timeouts of probes and of the coordinator check follow the median round trip | 1,021; 19 s | 60; 218 s |
| Only: one limit on all calls of a gateway, which commits and recoveries use first | 413; 4.7 s | 395; 13 s |
| Only: peers hold their frames for a saturated node | 83; 86 s | 1; 227 s |
| The first two | 557; 1.8 s | 580; 13 s |
| **All three, with the later changes of this entry and of 251** | 688; 2.1 s | 931; 3.9 s |

Each "only" row also has the doubling probe interval. The limit costs goodput where the timeouts alone suffice, since deep queues fill frames.
It is kept because it alone bounds the work in doubt, whatever else multiplies it.

| Cluster, with the commands of docs/reference/performance.md | Offered | Before | After |
| --- | --- | --- | --- |
| 990 nodes on 99 cores | 12,400 | 6; 176 s and rising | 4,890; 6.5 s |
| 240 nodes on 24 cores | 4,000 | 434; 51 s and rising | 1,727; 4.7 s |
| 60 nodes, 5% slow | 25,000 | 19,832; 219 s | 22,192; 5.0 s |
| 30 nodes, 5% slow | 25,000 | 22,516; 71 s | 24,998; 3.3 s |

Other changes to the node lie between these two builds too. In the last two rows, one slow node caused the age. The holds alone took them from over 60 s
to 16 and 3.5 s.

On nine real one-core machines with ten nodes each, 2,400 item writes/s were offered for 60 s and one machine's nodes were killed. The old binary
served 1,227 with 10,361 failed calls and up to 294 transactions in doubt. The new one served 1,510 with 2,900 and at most one; its oldest intent was 3.1 s. That is one run
each, and the old binary did not collapse at this size.

## Tried and removed

- **A saturated leader refuses prepares while it has overdue attempts.** The oldest intent of the 60 slow nodes went from 15.6 to 16.1 s. At seed 42
  an idle leader took itself for saturated. Overdue attempts alone are no reason either: one group without a quorum would close all others.
- **The coordinator also vouches for an attempt that it is committing**, to save duplicate recoveries. In four clusters the oldest intent was 4.6-11.6 s
  with it and 5.1-9.2 s without. A slow coordinator keeps faster nodes from finishing its work.
- **Holds of up to 400 ms, for a peer twice as slow.** With 10% slow machines, the oldest intent rose from 6.7 to 21.7 s. Now it is 200 ms and three times.
  Accepting the late reply to an abandoned try had 13 s in that case, in a run that was cut 15 s short, and is kept.
- **Failing reads that already wait for a group without a leader.** In `lost_quorum.py`, 75-80% were answered after `SIGKILL` against 83-91% before this work, and
  42-77% after `SIGSTOP` against 40-80%, in three runs each with 17-22% of the leaves unavailable. Writes that may have been executed must wait for their
  deadline, and after `SIGSTOP` the generator still stalled.

## Mistakes

- One slow reply on a quiet gateway set its limit to one, which then took 14 s to reach a thousand. A review found that. The limit now needs a slow
  median too, grows fourfold while replies are fast, and ends with the traffic.
- The scenario's final reads tried three times without a pause, and a gateway that they overloaded refused all three (entry 113 has the same failure).
  A pause of 2 s between the tries was added, which loosened the test. It is removed again: at 8af3fa2 the three scale tests pass without it.
  The larger runs above had the pause.
