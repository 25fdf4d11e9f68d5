# The planner at 60 TB

The planner's model was grown to 240 processes of eight shards in three zones, and 14,401 groups of 4 GB. Times are of one run, on a core that it shared with another program.

| Measure | Result |
| --- | --- |
| Replicas on a shard; most peers; size of the nodes and groups in the map | 22-23; 11; 750 KB |
| Replicas copied during the growth from 1,921 groups | 74 |
| Loss of a machine | 15 rounds, and 292 copies for its 180 or so replicas |
| One placement round; one load round | 80-100 ms; 75-90 ms |
| A placement round while a zone is down | 210 ms |
| The same while half a zone is lost and no volume has space | 680 ms |

The plans are right at this size. **The limit is the time of a round**, which runs on the thread of the controller's leader about twice a second. The data groups of that one shard wait for it, so their p99 misses its limit.
The remedies are to give that shard no data group, or to plan on another thread. Neither was built.

Routes and backups were not simulated at this size. A backup has no ordered restore points above 2,048 groups, by a constant. Each shard still keeps its own route cache.
