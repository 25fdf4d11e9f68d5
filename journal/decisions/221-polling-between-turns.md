# Polling between the turns of a light load

## Problem

One client's put took 0.8 ms, although a sync takes 0.14, and its transaction was slower than PostgreSQL's. A trace of the system calls
of one forwarded write, on a busy machine, shows where the time goes:

| us | Event |
| --- | --- |
| 0 | The client sends |
| 52, 179, 300 | The gateway, the leader and the follower wake in turn |
| 395 | The follower's log thread wakes |
| 650 | Its write and its flush have completed; it slept in each |
| 689, 736, 798 | The follower, the leader and the gateway wake in turn |
| 868 | The client receives |

That is ten wake-ups in sequence. A hop between nodes takes about 50 us, of which the sender spends 20-30 in its system call, largely to
interrupt an idle virtual CPU. No step waits for a timer or a batch, and a lone client's requests already cross no API thread.

## Options

Three nodes on six cores of an idle machine, with its disk, and one client of `purlane --writes-only`. The variants alternated every 0.2 s, as in
entry 220. Mean latency in the gateway:

| Variant | Put, us | Transaction, us | CPU of all nodes |
| --- | --- | --- | --- |
| Before | 710, 665, 667 | 1,047, 968, 974 | 1 |
| No thread pinned, as in `baseline` | 724, 709, 663 | 1,091, 1,090, 1,059 | 0.9-1.0 |
| The log thread on the core thread's CPU, woken after the socket writes | 629, 586, 625 | 1,002, 919, 958 | 0.85-0.9 |
| The core thread polls for 100 us before it sleeps | 682, 587, 630 | 1,044, 926, 942 | 1.7 |
| For 500 us | 582, 500, 522 | 858, 749, 804 | 2.5 |
| For 500 us, and the log thread polls too | 535, 456, 470 | 804, 705, 739 | 3.2 |
| **For 500 us, with the log thread on its CPU** | 499, 432, 469 | 732, 661, 674 | 2.0 |

The guess that pinning had made the put slower than `baseline`'s was wrong. Polling for 1 ms gained 1-4% more.

The driver of the comparison with other databases then ran alternately, for 2 s each. Median, ms:

| | Before | With polling | PostgreSQL |
| --- | --- | --- | --- |
| Conditional put | 0.85, 0.80, 0.81 | 0.64, 0.64, 0.54 | 0.98, 1.01, 0.89 |
| 4-item transaction | 1.16, 1.05, 1.05 | 0.98, 1.06, 1.00 | 1.22, 1.17, 1.01 |

That build polled up to a utilization of 0.4, and the transactions were near it, so the limit is now 0.5. With that limit, and with
entries going first to the gateway, a transaction took 785, 946 and 854 us in the gateway, against 936, 1,115 and 1,083 without polling.

## Cost, and its limits

Polling fills the core thread's CPU. One client's transactions take 2.7-2.9 cores on three nodes instead of 1.3-1.4. At 3,000 item writes/s,
a request took 360-390 us of core thread instead of 220-260 in the two runs of three that polled, for a PutItem of 707 us instead of 853-1,201.
So a node polls only where that CPU would be idle:

- It has reserved the CPU (entry 112). A container with a CPU quota on a larger machine has not.
- Its request threads use 0.05 to 0.5 cores. An idle node stays at 1% of a core. At 30,000 item writes/s, polling for 300 us cost 6% more CPU.
- No other program uses that CPU. The first version missed this: each yield gave a whole time slice to a busy loop on the same CPU, and the
  median GetItem of one node rose from 0.19 to 1.72 ms. With polling suspended after four such yields in 100 ms, it was 0.22.

`--no-polling` is for machines whose CPU time is billed or watched by an autoscaler.

## Not kept

A transaction has entries in several groups, which reach a log within 0.1 ms of each other and take two syncs in sequence. A polling leader can
delay its own sync precisely, since its follower is a hop behind anyway. A delay of 120 us first gained 9-17%. Once entries went first to the
gateway, 180 us gained only 13%, 4% and 3%, and made a put 11%, 16% and 9% slower.
