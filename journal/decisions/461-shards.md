# Shards: one node for a whole machine

**Problem.** One thread ran all replicas of a node. With six cores each, three nodes of commit 9f9835b used 8.8 of their 18 cores, and served 1.3 times the
rate of two cores each. Several nodes on a machine helped, but multiplied connections and processes.

## Design

A shard is an unchanged `Node` with its own id, log and store, so replication, rejoin and placement needed almost no new rule. An older directory is shard 0, and the
planner spreads its replicas. A shard beyond `--threads` reports itself as gateway-only, is evacuated, and deletes its directory.

| Sharing of connections | Verdict |
| --- | --- |
| A connection for each pair of shards | 42,600 item writes/s against 42,100 with two shards. The writes of a turn grow with the shard count. |
| One network thread | Not built. Each frame would cross two more threads, and by calculation that thread saturates at about ten cores. It would send the fewest packets. |
| **One connection for each remote shard** | Chosen. Raft frames between equal indexes cross no thread. Any other frame crosses one, without a copy. |

Each shard kept its own agent. Folding their status is less code than one agent for several nodes, but the map and the controller's reports grow with the shards.

## Threads for each shard

The first version (commit 4fcd194) ran a shard on every thread, served each request on the thread that had accepted it, and had no balancer and no pinning.
These are closed loops of `purlane` with 3,000 players on an idle 32-core machine, in thousand item writes/s: plain release builds, 8 s for each figure.

| Variant | Two cores a node | Six cores a node |
| --- | --- | --- |
| 9f9835b, plaintext between nodes | 55.2 | |
| 9f9835b, TLS between nodes, as in all further rows | 50.6, 43.6 | 64.5 |
| A shard on every thread | 42.1, 38.6 | 90.9 |
| The same, each pinned to a core | 43.0 | 97.9 |
| One led group for each shard, not two | 42.7 | |
| Sockets polled after 255 tasks, not 61 | 42.2 | 101.6, with the previous row |
| Five shards | | 91.0 |
| Without the allocator cache | 40.1 | |

**The wrong guess** was that hand-offs between threads are the first cost, because one-thread nodes took less CPU for a request. They had a third of the
shards, and so larger batches. With two shards on two cores, syncs doubled (0.053 a request against 0.026), half as many requests had a local leader or a witness, and
a request took 67-72 us against 57-65. At 36,000 item writes/s, the p99 was 82 ms against 12.

So a shard now has two threads (commit 97813c6), and the balancer and the reserved cores are back. The allocator cache stays. Polling stays deleted.

## Result

Closed loops of `purlane` with 4,000 players and `make optimized`, alternating on an idle 32-core VM, in thousand item writes/s. [Entry 463](463-cpu-for-each-request.md) has the later changes.

| Commit | Two cores a node | Six cores a node | CPU us for a request |
| --- | --- | --- | --- |
| 9f9835b, plaintext between nodes | 58, 59, 57 | 66 | 50-51; 65 |
| 4de2443, TLS between nodes | 57, 54, 55 | 109, 108, 117 | 47-50; 69-75 |
| Three separate clusters of it at once, on the same 18 cores | 27 + 26 + 29 | | 84-89 |

Three times the cores give 1.9-2.1 times the rate, against a target of 2.4. The last row suggests that the machine is the limit: clusters that share no software slow each other down more.
Whether its hyperthreads, its memory or its one disk cause that was not separated. With six cores, 200 us between turns changed the rate by +0.9%, one uncommitted entry by +1.6%, and 1 ms between syncs by -1.4%.

## What the tests found

- Detours were found for each pair of shards in turn, so a transaction under a partial partition missed its deadline three times. A shard now probes a process's other shards through the relay that it knows.
- After shard 0 was replaced, its siblings registered the new process id one by one, and the planner gave a group two of them. Placement now compares process addresses.
- A move within a process put two of four voters on one disk; see entry [462](462-joint-consensus.md).
