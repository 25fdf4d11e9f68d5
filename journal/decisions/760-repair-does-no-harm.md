# When a repair starts, where it may copy to, and when it is canceled

## Problem

A node that was silent for 30 s lost its replicas to any node that the failure domains allowed, and nothing ever took such a move back. Three runs of 7d50ad21, on 12 nodes in three zones, showed the cost.

| Event | Result |
| --- | --- |
| Three of a zone's four nodes die, on disks that are 30% full | Repair filled the fourth. Under-replicated groups rose from 19 to 25 of 25. |
| One node stops for 60 s | It missed about 22 MB, and 1,212 MB were copied: away from it, and then back. |
| A zone is silent for 120 s | 2.97 GB were copied for 1.82 GB of data. |

## Decisions

**Admission.** One rule, in `planner/volumes.rs`, decides for every move and for `status`. The volume must keep 15% free after twice the item bytes of all replicas that are arriving at the process.

- The earlier rule only ranked destinations, so a repair took one without space if there was no other. It also counted each shard alone, although shards share their volume, and took a node that had not reported to a new controller as empty.
- The factor was 1.5 at first, from the size of a filled store. The sizing rule allows 2 under steady writes, so admission does too.
- The planner samples six nodes of a zone, by replica count. With unequal disks that can miss the only one with space, while `status` would show nothing as blocked. A repair therefore falls back to all nodes. Optional moves do not, because they would scan in every round.
- A temporary replica in another zone was not built. It would put a majority of the group into one zone, and it is a second full copy once the zone is back.
- Admission does not foresee growth. A node that has taken more groups also receives more writes, and can fill later like any other.

**Timeouts.** 30 s after a failure, 10 minutes after a clean stop, 30 minutes in a zone outage.

- The stop is a record of the map, because the stopping node can lead the controller, whose memory is then lost.
- "Over a tenth of a zone" alone would make each crash in a zone of under ten machines an outage, so it also takes two machines.
- A node keeps the zone's timeout until it returns. Otherwise the last machine of a returning zone is replaced at once (the planted bug `zone-outage-ends-before-its-last-node-returns`).
- The timeouts are set by an admin command. Flags that are read at the bootstrap would have been of no use to an existing cluster.
- "A second impaired member" first included one that the map has as down. It is now only what the group's leader reports, because a node that merely cannot reach the controller still holds its replica.

**Cancellation.** A move is taken back once the leader reports the returned voter as caught up. Canceling at the node's first report would let a node that crashes every minute prevent its repair for good, and would trust an old disk.
The price is that a voter that needs a snapshot races with its replacement, so that group is copied twice.

## The cost of two copies for longer

These figures are calculated, for disks that fail independently at 2% a year. Only a node that does not return costs anything, since one that returns is whole sooner than its repair would be.

| | 30 s | 10 minutes | 30 minutes |
| --- | --- | --- | --- |
| Time with two copies, with a repair of 10 minutes | 10.5 min | 20 min | 40 min |
| One of a node's 12 peers loses its disk meanwhile | 5 in a million | 9 in a million | 18 in a million |
| Of 1,000 machines a zone is down, and one of the other 667 loses its disk | 0.03% | 0.05% | 0.1% |

Such a second loss leaves some groups with one copy and no quorum, which takes a salvage. A crash or a reboot of a peer is far more likely than a lost disk, and stops their common groups until one of the two is back.
That exposure grows by the same factors, 2 and 4. With exactly three zones, a whole zone cannot be repaired anyway. `remove-node` ends any wait.

## Results

These are single runs on four cores of a busy machine. Each run under load was verified, and no call failed.

| Event | Result |
| --- | --- |
| Three of a zone's four nodes die | Nothing is copied in 130 s. The survivor keeps 50% free, and 19 groups stay under-replicated. |
| The same, with a zone timeout of 30 s, and admission by free space alone | **The survivor still filled**, to 2% free, and all 25 groups were under-replicated for a while. |
| The same, with resident replicas counted as twice their item bytes | It takes 7 replicas and keeps 30% free. The other 12 are reported as blocked. |
| A node with 98 MB stops for 60 s | No snapshot is sent. |
| The manual's rolling reboot and its returning zone, on 6 idle nodes | No replica moves. |

The second row was the wrong guess. Logs and compactions made the free part of a volume of 1.4 GB swing by a fifth of it, so copies were admitted whenever it peaked, and a new replica starts smaller than it will be.
The price of the fix is that a node gets no replica beyond 42% of its volume in item bytes, even if its data is cold and takes little more than that.
