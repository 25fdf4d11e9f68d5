# One flow control

## Problem

Five controllers decided whether a request waited, each added after an incident: gateway pacing, two congestion limits in the router, and the API's
admission and request limit. Four judged absolute latency, so they took distance for a queue. With 250 ms added to every round trip, an otherwise idle
simulated cluster served a tenth of its load. The API's part ran in no simulation.

## Designs

Both new designs use one signal, the lateness of a node's timers, and one queue for each destination at the gateway.

- **Windows.** Each reply carries the signal, and each gateway sizes its own window for each group.
- **Grants.** A leader sizes one pool of credits and divides it among its recent senders. Commit dd42d7a has both, behind `--receiver-driven`.

Each cell is one deterministic run: requests served each second, and p99 in ms. It covers the second 5 s of a disturbance and omits the latencies of the disturbed
machines' own clients. The old commits ran with the scenario changes of d9a34e5. The last column, 119ef29, also has three-hop reads and [handoffs](401-slow-nodes.md).

| Scenario | Offered | Five controllers (c311dcd) | Windows | Grants | Windows, final |
| --- | --- | --- | --- | --- | --- |
| New tables under 200 gateways, first 5 s | 20,800 | 17,339; 2,152 | 12,943; 2,290 | 12,355; 2,634 | 15,576; 2,030 |
| The same, next 5 s | 20,800 | 20,520; 1,090 | 19,698; 1,902 | 23,855; 1,809 | 21,805; 1,633 |
| Moderate overload | 11,250 | 6,782; 2,286 | 5,598; 2,235 | 5,231; 1,587 | 8,771; 2,361 |
| Severe overload | 26,250 | 5,247; 2,399 | 2,498; 1,588 | 2,657; 763 | 5,766; 2,536 |
| Three leaders three times slower | 7,500 | 7,504; 58 | 7,495; 55 | 7,501; 55 | 7,501; 10 |
| Three leaders 150 ms away | 7,500 | 6,862; 455 | 7,501; 346 | 7,505; 567 | 7,542; 112 |
| Every round trip 250 ms longer | 7,500 | **738**; 2,723 | 7,467; 2,001 | 7,526; 1,789 | 7,545; 1,886 |
| A dead group | 7,500 | 7,199; 234 | 7,350; 56 | 7,294; 573 | 7,169; 55 |
| One write in twenty has 64 KB | 7,500 | 7,499; 11 | 7,498; 11 | 7,501; 11 | 7,500; 11 |

```sh
coppicedb-sim scale --slow-machine-percent 0 --slow-connection-percent 0 --start-seconds 2 --leaves-per-node 100 \
    --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start \
    --nodes 36 --frame-cost-us 150 --write-rate 100 --load-seconds 15 --disturbances long-round-trip,distant-leaders
# Overloads: --nodes-per-core 6 --write-rate 50. New tables: --nodes 200 --write-rate 50 --frame-cost-us 300 --load-seconds 10.
```

The simulator charges at most 8 KB of a frame, so the last row shows little.

**Windows were kept**, because grants do no better and need a message and state at the leader. The message of 749f0ea says that grants served under two thirds as much on a new
table. That did not repeat with these settings: they start more slowly and catch up sooner. The old pacing is still the best in a new table's first seconds.

## Later changes, each by itself

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Waiting requests pause after a slow reply | New tables: refusals in 10 s; oldest intent | 24,400; 1.8 s | 21,200; 0.9 s |
| A reserved window of 512 x (target / delay)^3 calls | Served in the moderate and the severe overload | 5,445; 2,692 | 9,314; 6,834 |
| That reserve shrinks as the median round trip nears 1 s | The same | 9,314; 6,834 | 8,771; 5,766 |
| | Oldest intent of 60 nodes on six cores | 17 s | 8.8 s; 5.9 and 6.5 s with other seeds |
| A request that has passed one group's queue goes first in the next | Item writes for each request served by 96 overloaded nodes, of 0.48 offered | 0.41 | 0.43 |

The first design halved the goodput of a severe overload. A gateway that is busy refusing requests, or that leads a hot group, has a delay above the target whatever
its own window is, so that window fell to four calls. The reserve makes the target soft for small windows. It costs time in doubt: without it, the oldest intent of those 60 nodes is 3.5-4.6 s.

| Rejected form of the reserve | Moderate; severe overload | Oldest intent of the 60 nodes, at a lower load (3.8 s without a reserve, 8.9 s with the cube) |
| --- | --- | --- |
| 512 x (target / delay)^2 | 9,541; 7,285 | 19 s |
| 128 x (target / delay)^2 | 5,775; 3,610 | 9.1 s |
| The first, and eight times the reserve for groups | 7,748; 4,121 | 16 s |
| The first, and a target of 90 ms | 10,386; 12,425 | 20 s |

## Real machines

docs/reference/performance.md has the goodput. On 96 one-core machines it was 59% at commit 088723a, with 8,192 connections for each generator. That many can each be refused every 2 s, and the generator
shares the node's core. The later run had 2,048 connections and the reserve, so it does not show which of the two helped. Recovery takes as long as the backlog of the busiest groups, which serve little more than they are offered.

With the priority for requests that have passed a queue, 50 machines kept 0.46-0.47 item writes for each request. Without it, 100 machines kept 0.35-0.37. The sizes differ, so that is no clean comparison.

Two runs of `overload.py` on a VM whose CPUs waited 0.4-0.7 s for the host for each second that they ran gave 143% and 137%, with one recovery of over 10 s, and 85% and 75%. Their peaks varied fourfold.

## Size

| | Files | Lines without tests | Constants |
| --- | --- | --- | --- |
| 9f9835b | `api/{admission,request_limit}.rs`, `router/{admission,congestion,pacing}.rs` | 847 | 46 |
| 7d57f2a | `router/{flow/*,outages,round_trips}.rs`, `node/queueing_delay.rs` | 692 | 13, and 4 settings |

Two additions had no counterpart: the types that name a refusal's limit (115 lines), and the [bound on recoveries](474-recovery-storms.md) (54). With both, the total is 861.
The longer flush delay for a saturated peer was meant to go too. It stays, because it also covers probes and relayed frames, which take no credits.
