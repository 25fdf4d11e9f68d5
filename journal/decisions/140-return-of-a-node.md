# Give a returning node its own groups back

All runs are `scripts/measure/failover.py` with three nodes on three cores, on tmpfs, with every node's metrics and thread
times sampled twice a second. Compilers and other clusters used the rest of the VM, and its host took up to 18% of the CPU
time. The peak of one build varied between 20,000 and 48,000 requests/s, so single runs show little.

## Problem

At 19,400 requests/s, 15,457 calls failed in one run and 429 in another. None failed before the node returned. The metrics
showed three causes, and none was the catch-up that [089](089-paced-catch-up.md) had suspected first.

- **Leaderships were balanced by count, and the load was not.** The load balancer evens out nodes, so three or four of the
  twelve groups held nearly all of the table. The controller forgot the preferred leader of a node that was down, and on its
  return chose any four groups. In one run the returned node then sent 90 MB/s and ran 25 turns a second, while a node with five
  groups sent 4 MB/s and ran 1,500.
- **The same search moved groups between the survivors.** It emptied the first survivor on paper, and refilled it from the second.
  Those transfers did not wait for the catch-up. One survivor led 8 of 13 groups for 7 s, at 15 turns a second.
- **The load balancer then migrated leaves** to repair that imbalance, 11 times in the run with the most failures.

## Change

A node that is down stays the preferred leader until it is replaced or drained. Its return then restores the placement for
which the leaves were balanced, and the counts never become uneven. The load balancer attributes a group to its preferred leader as
soon as that node is up.

| At 19,500 requests/s | Failed calls after a crash | Worst second's median after the return |
| --- | --- | --- |
| Before | 15,457; 429 | 410, 148 ms |
| After | 0; 8,605 | 43, 1,704 ms |

In the second run after the change, the cluster was already saturated before the fault, with a median of 344 ms. That run led to
[141](141-shedding-after-a-failover.md). The script now measures the peak before each fault, after the table has spread.

## The other suspects

| Suspect | Finding |
| --- | --- |
| Catch-up by snapshot | None occurred: 8 s of writes were 130-200 MB, and the log may use 232 MB of a 2 GB node. About half of a survivor's log belongs to groups that it does not lead, so those logs now shrink first. That was reasoned, not measured. Serving entries from the disk was not built. |
| Cold caches | A new leader read RocksDB about 4,000 times a second, which took under 3% of all samples. Unchanged. |
| The returned node's gateway | It refused nothing until the leaders were saturated. Its log replay takes a core for 1 s, which the survivors miss only when they share cores. With one core for each node, the worst median after the return was 17 and 37 ms. |
| Paced catch-up | Kept. One cluster at 24,000 requests/s had eight crashes, with the limit on and off in turn. The longest time without any acknowledged write after the return was 48, 8, 83 and 56 ms with it, and 242, 289, 238 and 275 ms without. An earlier series gave 40, 41, 70 and 60 against 26, 41, 299 and 106. Both series were often saturated, so their failed calls say nothing. |
| Older data | A new leader indexes the retry records of the last minutes before it serves. It now sorts them by shard, and builds each shard at once: 67-132 ms instead of 131-198 ms for 1.5 million random keys in a stand-alone loop. |

## Left

The follower that gets entries first has the longest log and wins the election, and it tends to be the same node for all groups
of a leader. One survivor therefore often takes all of a lost node's groups. Handing half of them on was not tried.
