# What broke on 6 to 1,000 real machines

All machines had one core and 4 GiB, and ran a load generator beside the node. Entry 005 explains why a frame costs
about 300 us on them. Entries 090-092 cover what the simulation of 1,000 nodes found first.

## 100 machines: a new table never spread

100 generators filled a new table. After seven minutes it was still in one group, at 4,600 writes/s, with 16 migrations
running, 39 aborted and none finished. Three causes worked together:

- Each gateway allowed a congested group 256 calls. That suits three gateways. With 100, the leader had seconds of work
  queued, and every step of a migration waited behind it.
- A step that got no reply within 3 s aborted its migration.
- A chunk had 256 KB and took one round trip. At a round trip of a second, the range grew faster than it was copied.

The gateway's limit now halves with each slow round trip, down to one call. A step is repeated for 10 s. A chunk grows by
four times the bytes that were written during the previous round trip. The three were changed together, so their separate
gains are unknown. The same fill then reached 97 machines in 10 s and 117,000 writes/s in 15 s.

The first version of the limit had two faults of its own, which the simulator found: it took time in an item's queue,
and a gateway's own pause, for congestion of the whole group.

## 6 machines: balancing took three quarters of the capacity

A closed-loop bulk load started at 14,000 writes/s. At 6 GB it had fallen to 3,000, with 58 migrations running and 12 GB
on a disk for 3 GB of replicas. Saturated nodes report noisy rates, so some node was always hot, and each correction copied
up to a gigabyte to move a few hundred writes a second.

A node without a hot leaf must now stay hot for a time that is proportional to the bytes that it would copy, and a group
starts no migration while 128 MB are migrating. At the same size the load then ran at 13,600 writes/s, and at 19 GB at
10,000. One thing remains: under such a load the slower follower can fall behind the retained log and need a snapshot.

## 1,000 nodes on 100 machines: the generator stalled

Founding took 9.6 s. The fill then reported almost no progress: the generator treated a batch with unprocessed items as an
unknown outcome, and waited 6 s to read it back. Unprocessed items are known not to be applied, so it now writes them again.

## Mistakes in the test itself

- One rehearsal reported thousands of missing wallets. The script had skipped the phase that writes them.
- One rehearsal started new nodes while nodes of the previous cluster were still running elsewhere. A waiting node joins
  the first cluster that contacts it, so they joined the dying one. Stop every old node before reusing addresses.

## 1,000 machines: partial connectivity

The same scripts had just passed on 100 machines. On 1,000, founding took 6.6 s, the fill reached 265,000 writes/s after
50 s, and 1,058 elections in all for 1,001 groups show that failure detection stayed calm. Then the fill's rate decayed.

The network's own monitor listed five machines with missing links, and about twenty that many peers could not reach. Those
machines still reached their followers and the controller, so every group looked healthy and no leadership moved. A
gateway that cannot reach a leader has no other path. Each generator's set-up needs every one of its keys, so one
unreachable group stops it, and 14 generators never wrote all their wallets. The others then met missing wallets, which the
checker reports as violations. All 54 violations that name a player belong to nine of those 14 generators.

The wrong assumption was that reachability is transitive. The simulator has one-way partitions, but it demands progress
only after they heal. Journal 160 has the fix. Two remedies were considered at the time:

- A gateway that cannot reach a leader sends the request through one of its followers.
- Gateways report unreachable nodes, and the controller moves leaderships away from one that many of them name.

The load test should also stop everywhere when one fill fails, so that missing set-up data cannot look like lost data.

Even with a whole network, the peak would have saturated these machines: 100 of them were 95% busy at the same rate
for each, with more batching.
