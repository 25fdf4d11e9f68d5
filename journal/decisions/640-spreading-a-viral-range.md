# Spreading a viral range

## Problem

On 1,000 machines, neither a viral hash key nor a new table spread within 50 s ([entry 476](476-a-thousand-machines.md)). On 100, the key left a machine hot for 18-28 s.
The planner's model had predicted 7 s for 1,000 nodes, because its migrations take 0.6 s whatever their source is doing.

## Roofline

A one-core leader serves about 6,000 writes/s, so 250,000 need at least 42 machines, and about 150 with uneven parts. A round is about 2 s of detection, the copy of those seconds' writes
(24 MB at 32 MB/s) and three round trips: 3 s. Two rounds of 32 destinations suffice, or three of seven, so 6-9 s. The large run had multiplied its machines by 25 in 11 s, and then by 16 in 19 s.

## Causes

The scale scenario got both loads (`--surges`), and a temporary patch printed every plan and every step of a migration.

| Cause | Evidence in the simulator | Change |
| --- | --- | --- |
| A saturated source cannot finish a copy. 1,000 gateways keep at least 4,000 calls in flight, each step waits behind them, and it ends with as many changes as it sent. Then the leader changes, which aborts every migration. | Steps were 1.5 s apart. None of the new table's first 15 migrations had finished after 15 s. | The source suspends the requests for its migrating leaves. They keep their credits, so it has only the copy to do. A late turn runs up to eight steps. |
| A retry record named only its hash key. Each part of a viral key took the records of all other parts along, so they spread to every group. | On 100 nodes, a move took 2 s at first and 5-9 s later. | The record of a range leaf holds its key. |
| The remainder of each move was made up of cold leaves, in up to five more migrations. | The limit of 16 migrations was often reached after three to five destinations. | A move may miss by 30%, and later moves share the difference. The limits are 32 destinations and 64 migrations. |
| On 1,000 nodes, a hot node reported at most every 3.3 s, and then rested for up to 4 s. | Plans were 4-6 s apart. | The hottest nodes report twice a second. Migrating leaves do not count, so they need no rest. The source scales a plan to its present load. |

A promoted hash key is now also divided in the same window, and idle destinations are chosen in random order, because adjacent ones share their groups. Neither was measured alone.

## Real machines

`scripts/load-test --phases fill,viral,verify,new-table` ran on one-core machines, with plain release builds. Old is 40d8802, and new is 2198b37, which also has other changes to flow control and storage.
The first two new runs on 100 machines were intermediate builds, the first without the suspension. Each old run directly followed a new one. The three later new runs verified every item; the others had no verification.

| | 100 machines, old | New | 250 machines, old | New |
| --- | --- | --- | --- | --- |
| Viral key: longest time with a hot machine, s | 21.5, 26.0 | 1.7, 1.1, 1.1 | 36.6 | 8.2 |
| Failed requests | 214, 1,850 | 0, 0, 0 | 1,531 | 0 |
| p99 of its writes, ms | 5,210, 6,619 | 251, 215, 218 | 6,717 | 848 |
| Migrations | 921, 884 | 297, 314, 308 | 2,615 | 970 |
| New table: served from second | 10, 9 | 5, 6, 4 | 20 | 6 |
| Failed batches | 1,707, 2,955 | 829, 1,492, 838 | 33,028 | 5,571 |

A new table at 800 writes/s for each of 100 machines shows the suspension by itself. Within 25 s it was not served by the old build (32,300 failed batches), nor by the first
intermediate one (37,100). With the suspension it was served from second 8 (12,100).

## A thousand simulated nodes

```sh
coppicedb-sim scale --nodes 1000 --slow-machine-percent 0 --slow-connection-percent 0 --start-seconds 2 --leaves-per-node 1 --write-rate 1 \
    --split-write-rate 500 --load-seconds 4 --report-seconds 1 --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start \
    --surges viral-key --surge-item-bytes 400 --network-latency-us 10000 --surge-seconds 26
# New table: --surges new-table --surge-write-rate 250 --surge-item-bytes 200 --network-latency-us 2000. A run needs over 20 GB and half an hour.
```

The cluster is otherwise almost idle, and clients do not retry. The simulator is harsher than the real run was: the old code still served under 5% of either load after 40 s.

| Share of the full rate that failed, in one run of 2198b37 | Second 8 | 12 | 16 | 20 | 26 |
| --- | --- | --- | --- | --- | --- |
| Viral key, which reaches 125,000 writes/s at second 10 | 29% | 22% | 8% | 9% | 5% |
| New table | 41% | 18% | 11% | 11% | Not run |

**Both targets are still missed at this size.** Most nodes had a part after 13 s, but one to six stayed hot. Their cause was not traced. The viral run had one to three elections a second
meanwhile, each of which aborts a group's migrations. With e581371, the same run was at 0.4% after 16 s, so one run says little about that tail.

## Each change by itself

Mechanisms were disabled by editing the source of e581371. These are single runs of the viral key on 100 simulated nodes, with `--write-rate 125 --leaves-per-node 100 --load-seconds 15`.

| Build | A node is hot until, s | Failed requests |
| --- | --- | --- |
| Old | 19.0 | 13,271 |
| All changes | 3.0 | 0 |
| Without keys in records | 4.5 | 0 |
| Without new plans for a migrating source | 5.0 | 26 |
| With seven destinations | 4.0 | 137 |
| With migrations for remainders | 5.0 | 289 |
| Without the suspension | 21.0 | 71,538 |

In the last run the scenario's own tables had not spread when the key went viral: a saturated source took 31 s for 64 migrations. **A wide plan without the suspension is worse than a narrow one.**
Without the frequent reports, 1,000 nodes still refused 46% of the viral writes at second 24.

## Costs elsewhere

The new build is here e581371, on an eight-core VM or on 20 one-core machines.

| Measure | Old | New |
| --- | --- | --- |
| A fill of 7 GB with 64 MB leaves: seconds; migrations in its first 80 s | 93; 70 | 92; 49 |
| Migrations in the next 30 s of `purlane` | 7 | 8 |
| `migration.py`: the slowest write, ms | 15, 53, 21 | 18, 18, 15 |
| `hot_range.py`: seconds until the load is spread | 2.5, 2.6, 2.7 | 2.7, 3.0, 2.9 |
| Its p99 of item operations, ms | 6.1, 10.0, 8.0 | 8.2, 11.6, 11.5 |

A write to a range leaf keeps its key, up to 160 bytes, for five more minutes. A suspended range is unavailable for up to 5 s if a destination does not answer.

## Wrong guesses

- **That splits must see the refused requests** (entry 476). The served load already has 10-30 parts. The time went into rounds that did not end, so a signal of demand was not built.
- **That wide plans would do.** They met the target on 100 real machines. On 1,000 simulated nodes the first round still took 8 s, or never ended.
- **A suspension of 2 s.** It ended just before the seals, and the source was saturated again. It now lasts up to 5 s, and refuses the waiting requests before their tries time out.
- **That full logs were why the simulation needs so much memory.** Smaller ones saved little.

## What remains

- The last hot nodes of 1,000, above. A faster way to reach them in the simulator comes first: founding the cluster alone takes minutes.
- A few migrations of a wide plan take 4-11 s where the others take 2. Probably gateways learn the first new routes, take their credits back and saturate the source again. Sealing all at once was not tried.
- Each migration still reads all retry records of its group, and one of cold leaves copies 64 KB for each round trip.
- No run had a range that goes viral by reads alone, or one that already holds much data.
