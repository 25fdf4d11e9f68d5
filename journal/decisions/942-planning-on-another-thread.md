# The controller plans on another thread

## Problem

A round of the planner ran in the turn of the controller's leader, about twice a second. At 60 TB it took 80-680 ms ([entry 867](867-the-planner-at-60-terabytes.md)), for which that shard's data groups and clients waited.

## Options

Only the last one was built.

| Option | Result |
| --- | --- |
| Incremental rounds | Shares of bytes, leader chains and peer counts each depend on all groups. Their indexes would have to follow every report and every change of the map. |
| A planner that yields after a bounded step | It needs a copy of the state too, and still takes a third of the shard's thread. |
| No data group on the controller's shard | The shard is still a gateway and a relay, and three or five shards would be excluded from every balance. |
| **A job with a copy of the map, the reports and the balancer** | The planner stays one function. The turn pays for the copy. |

The core starts no thread: its configuration has a function that runs the job. The simulator's runs it at once, and the result is still applied at a later tick, so seeds cover plans that are out of date.
A move is dropped if its group's record has changed, or if its new member can no longer receive replicas. Below 128 groups a round takes about a millisecond and stays in the turn, since those clusters have a round every 5 ms.

## Result

A temporary test gave a controller a synthetic map and ran seven rounds with placement. The table has the CPU time of its thread, in a development build on a busy machine.

| Cluster | In the turn | With a job: the turn that starts it; the one that applies it |
| --- | --- | --- |
| 6 TB: 999 nodes, 1,400 groups | 8-16 ms | 0.9-1.4; 0.4 |
| The same with a zone down | 6-12 ms | 1.2-1.4; 0.3 |
| 60 TB: 1,920 shards, 14,400 groups | 77-102 ms | 6-13; 2-3 |
| The same with a zone down | 74-95 ms | 9-21; 2 |

At 60 TB the copy still exceeds the p99 limit in some rounds, for about 2% of one shard's time. It does not grow with the difficulty of the plan.
