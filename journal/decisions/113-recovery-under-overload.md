# Recovery under overload

## Problem

An overloaded cluster of 1,000 nodes kept 52,000 transactions in doubt for minutes after its load had ended (entry 162). That run was
then passed at a lower rate, which says nothing about the failure. `coppicedb-sim scale` now requires that nothing is in doubt 30 s
after its load ends, and an overload reproduced the failure in two of nine configurations:

```sh
REST="--leaves-per-node 300 --start-seconds 3 --load-seconds 25 --slow-connection-percent 0
      --skip machine-loss,inspection,controller-down,partial-partition,zone-loss,cold-start"
coppicedb-sim scale --nodes 30 --write-rate 300 --frame-cost-us 300 $REST    # A
coppicedb-sim scale --nodes 60 --write-rate 200 --frame-cost-us 600 $REST    # B
```

In both, two slow machines shared a group and stayed saturated without any client. Counting their messages showed `Decide` requests of
thousands of recoveries, and then `GetLeader` probes. The group could not answer, so none of these ever ended.

## Options

Cells are the seconds from the end of the load until nothing was in doubt, to the next 5 s, in one deterministic run each.

| Option | A | B |
| --- | --- | --- |
| Before | Over 30 | Over 30 |
| At most four concurrent recoveries on a node (commit 89062e7) | 15, and goodput fell from 6,100 to 800 requests/s | Over 30, with twice as many in doubt |
| Background tries take turns while the group is known to have no leader | Over 30 | Over 30 |
| **The same once its leader has not answered for 2 s** | 10 | Over 30 |
| **And probes once a second after 3 s** | 20 | Over 30 |
| **And an interval that grows with the node count** | 20 | 25 |

The last three are kept. The probes' gain by itself is not shown; afterwards they were still a sixth of a slow node's messages in B.

## Wrong guesses

- That too many recoveries ran at once. Each of them retried every 64 ms for 5 s, so even a few new ones a second added up.
- That the router knows when a group is unavailable. The followers of a saturated leader keep naming it.

## What remains

Entries 250 and 251 continue from here.

- The real overload was not repeated, so it is not known that this was its cause.
- Nothing slows new transactions while old ones are in doubt. During a sustained overload they stay in doubt for as long as their groups
  cannot answer, and simulated goodput can fall to almost nothing. The simulator has no API threads, which shed first on real nodes.
- In B, the final read of all items then overloaded the cluster again, and one read failed three tries.

## A release that overtakes its prepare

The campaign after this change failed at seed 3311: a contended transaction waited 1.5 s without a fault. A trace of its gateway showed that the
release of its first attempt was answered, and that attempt's prepare never was. Relayed frames can pass each other, so the prepare had probably arrived last, and left an
intent until recovery. A leader now remembers the last 64 attempts that were released without an intent, and refuses their prepares.
`test_prepare_that_its_release_has_overtaken_leaves_no_intent` covers that order.

Any change of the code alters the schedule of every seed. An old regression seed still runs, but need not reach its fault again.
