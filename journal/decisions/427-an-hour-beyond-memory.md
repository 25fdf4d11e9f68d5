# An hour with data at ten times the memory

## The run

Three nodes on six cores, each with 640 MB and 6,253 MiB of items, were offered `new-keys` at 12,600 item writes/s for an hour. That is 70% of the target. The build was optimized, with the storage code of
commit 1ea33a0. Builds and simulations loaded the machine's other cores. Every item verified and no call failed, but **the generator dropped 633,650 of 94.5 million requests**, each after waiting a second for a connection.

| Minutes | Event | Dropped | Write p99 of five minutes, ms | Largest node: resident MiB; store and log over data |
| --- | --- | --- | --- | --- |
| 0-15 | | 0 | 68, 17, 47 | 593-606; 1.54-1.69 |
| 15-25 | A rolling restart; ready after 1.1-1.4 s | 0 | 404, 23 | 601-612; 1.55-1.64 |
| 25-35 | A node is killed and started empty; replicated after 513 s | 449,501 | 1,221, 1,270 | 604-617; 1.77-1.88 |
| 35-60 | Nodes are degraded five times | 184,149 | 150-1,237 | 599-615; 1.65-1.81 |

Memory and disk space level off. Spare files take up to another 0.27 of the data.

## Causes

- Two survivors must serve 3,150 item writes/s for each core, which is more than the target, with cold caches and while they send snapshots. A rehearsal left the node down for 24 s and
  dropped 13,854 requests meanwhile. The script was then changed to start the replacement at once.
- The new node took a group from the less loaded survivor, whose snapshots finished first. The other stayed overloaded for 280 s, because only fully replicated groups could change their leader.
- Each [needless degradation](421-stalls-beyond-memory.md) left two nodes with all the load.

## After two changes

Commit d5f27f0 balances leaders during a repair, and has a wider margin for slowness beside cold reads. A plain release build ran for 16 minutes on the same directories and the same busy machine.

| Load | Result |
| --- | --- |
| 18,000 item writes/s for five minutes | No drop for 257 s; then 152,749 were dropped. No node was degraded. |
| 12,600 with a replaced disk, for ten minutes | No node was degraded, and the leaders were even after the second snapshot. **1,326,728 were dropped**, and the refill took 670 s, until after the load had ended. Every item verified. |

So both changes do what they should, and **the run was worse all the same**. Its build, its store's age and the machine's load differed, and which of them mattered is not known. The hour was not repeated.

In both runs, the same load cost more after the refill than before: point reads took 1.2-1.3 cores instead of 0.9-1.0. The thread that returns memory then took 0.1 cores instead of 0.01-0.03, so the nodes were
[purging all the time](426-resident-memory.md), and faulting those pages in again. That is a likely part of the cause, and was not tested apart.

## Left

A saturated sender yields to requests, although only its snapshots can relieve it. Sending first the groups that the new node will lead, without yielding, is the next option. A cluster that must survive
such a refill needs a lower load, or more than three nodes.
