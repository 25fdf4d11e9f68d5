# An unattended load test

## Problem

Two large runs ended without a verdict. On 1,000 machines, 398 generators did not finish their fill, because each had one gateway and a
timeout. On 50, the script's own timeouts ended the generators (entries 161 and 482). A fixed schedule must guess how slow the cluster can
be, and cannot lower a rate that is not held.

## Options

| Option | Result |
| --- | --- |
| A fixed schedule with more slack | Not built. A minute of 1,000 machines costs 17 core-hours, and no slack is safe. |
| One machine directs the others | Not built. It needs a channel of its own, and its loss ends the test. |
| **Barriers in a table of the cluster** | Chosen. A step costs 9-15 s beyond its load on 100 machines. If the cluster stays down, the script waits for ever. |

The results of 1,000 machines should be small, so each second's latencies are kept in four buckets for each doubling. The earlier merge took the worst
p99 of any process, which on a fleet shows only its slowest machine.

## Mistakes

- Machines took over a missing share at random, so two could fill it at once. The second marked it as unfinished and was then cancelled, and every later run
  would have waited. This was found by reading. A takeover now needs a claim, and a finished fill stays finished.
- Each admin command was tried on every gateway in turn. After `init` had timed out, only another node's "already in a cluster" was logged, and a wait
  of 60 s took ten minutes.
- Recovery from overload required under 0.1% failures, which the step before the overload did not meet either.
- A closed loop of 128 requests for each machine is not the peak: overload then showed a goodput of 144-173%.

## The first run on 100 one-core machines

The server was that of commit 0402784, before the new flow control and shards. It had 200 players a machine, and shortened phases. One machine was
destroyed with its generator. The verification was complete: 1,770,578 items and all currency.

| Phase | Result |
| --- | --- |
| 25,000 item writes/s for 30 s | Held, with 21 failed calls. GetItem 65 / 212 ms. The median machine was 94% busy: 20% in the node and 22% stolen. |
| For each request | 5.2 packets, 3.6 frames, 7.5 messages and 0.40 syncs; in a closed loop 2.2 packets, at 530 item writes/s a machine |
| Viral guild bank | A leaf was over its limit for 1.0 s, and a machine hot for 10.6 s, during a ramp of 8 s. 0.18% of the calls failed. |
| Destroyed machine | The earlier p99 after 3 s; fully replicated after 39 s |
| New table | Served from second 10 |
| Oldest intent, sampled every 3 s | 2.5 s |
