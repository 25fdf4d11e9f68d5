# Bugs that the simulator work found

A seed names a run only at the commit where it failed. Each bug therefore also has a focused test or a planted bug.

## In the system

| Seed | Found by | Bug | Fix |
| --- | --- | --- | --- |
| 16 at 3021b9a | Progress: a deleted table kept its name | Deadlock. A destination refused to finish an activation while it had an intent on a deleted table. A restart had lost the route, so the release went to the sealed source, which held it until the activation finished. | The first fix published the route again. That leaves a held range of a live table in the same transaction, so the destination now answers `Resolving`, and the source redirects from then on. |
| None | Reading the code to decide what the workloads must reach; a test confirmed it | Stale read. A waiting scan passes intents that are newer than its arrival. Intents that a migration brought in looked new, although their transactions could be acknowledged. | Imported intents count as older than every scan. Whole-table scans were added to the workload. |
| 14 at 5728a77 (slow, not failed) | Reading the code; that seed's profile was led by record decoding | Retry records multiplied when a range returned to a group that still had them. Eight moves of one range sent 9.7, 9.7, 11.9, 14.1, 18.4, 24.9, 35.7 and 52.9 KB. | The import skips records that it has, and the export sends each fence once. |
| 1562 at a9fe857 | Progress: a table could not be created | A try of `CreateTable` sat in a stalled connection for 3.8 s and brought back a table that had been created and deleted meanwhile. A delayed `DeleteTable` could likewise delete a successor with its data, and a retried one answered "not found". | The controller records each change's response by call id. Its requests carry a deadline in its own clock. |
| 181 and 207 at f4361da | Contention bursts, with recovery slowed to 7 s | Livelock without any fault. The youngest of four transactions held one item and waited, rightly, for the rest. The three older ones kept giving way to it and taking turns on those other items. Only recovery ended it, after 250 ms with the default settings. | An older request wounds a younger holder (98ada4a). |
| 126 and 16 more below 910, at c75123b | Contention bursts | An idle gateway refused writes. Sixteen transactions queued for one item, so their replies took over 200 ms. Admission took that for a congested group and lowered the group's limit towards one call. | The leader reports how long a request waited for an item, and admission leaves that time out. |
| 1014 and 1127 at d8ae989 | Contention bursts | A gateway that had been paused for 7 or 8 s took the pause for latency, and limited its calls for twice that long afterwards. | The latency that extends a limit is capped at the try timeout. |
| 7779 at bce7c9a | Contention bursts | A group refused every prepare. It had fenced an attempt while the clocks ran 26 hours ahead, and a fence does not raise the logged high-water mark. Power cuts of all nodes set the clocks back. When the fence expired, the attempt floor rose 26 hours above every clock: 5,071 prepares in 5 s got a conflict vote. Wound-wait and migrations, the first suspects, played no part. | The leader's clock observes the floor when the floor rises and when the leader loads it. Replies carry that clock, so the next attempt is above the floor. The seed still raises the same floor, which now refuses no prepare. |
| 7585 and 8133 at c11aa87 | Progress | A link was cut in one direction. The leader's own frames hid that for 2.5 s, while the lost tries kept all of the gateway's credits. | The link is probed after 500 ms and 16 round trips (aaef826). Only the campaign covers this. |
| 3882 at aaef826 | Progress | All power was cut 44 ms after an erased node's replacement became a voter of the controller. No stored map had the new node, so the removal of its predecessor never reached it, and its rejoin waited forever. It had the longest log, so no other replica was electable. | A node forwards its pending removals to a node of its cluster that its map lacks (cb689f6). |

## In the checks

| Seed | Wrong check | Replacement |
| --- | --- | --- |
| 24 at 5728a77 | It required a deleted table's leaves to be gone 17 ms after the name was free. Groups free a table at their next maintenance step. | The leaves must vanish within the phase's timeout, and then the coverage must be exact. |
| 390 and 1583, before 70a6532 | It took the highest term of any replica for the current one, and waited for a leader of that term. No leader had it. | It takes the highest term in which a leader has served, recorded after every turn. That skips fewer leaders. |
| 1352 at d8ae989 | The bursts began right after the faults, while a gateway's limit from a delayed reply was still in force by design. | They begin 6 s later, after the longest such limit. This is a change of timing; the bursts still allow no refusal. |

## Campaigns

| Commit | Seeds | Failures |
| --- | --- | --- |
| d144ebf | 0..1500 | None |
| a9fe857 | 0..5000 | 1562 |
| d8ae989 | 0..2000 | 1014, 1127 and 1352. With the two changes above, those three pass; the others were not run again. |
| bce7c9a | 0..10000 | 7779. With its fix, that seed and 0..1500 pass; the others were not run again. |
| c5e0d44 | 0..10000 | None |
| c11aa87 | 0..10000 | 7585 and 8133; 2929, 3793, 7030 and 8426, which ed6051b and its parent address |
| aaef826 | 0..10000 | 3882; 4907, like 3793 |
| cb689f6 | 0..10000 | None |
| 3ffe6c9 | 0..10000 | 4907 again |
| b3d0771 | 0..10000 | 8749, **not fixed**. A final read was refused three times within 0.5 ms, by two gateways above that seed's memory limit of 128 KB. The concurrent final reads of other workloads probably held that memory. |

## Known gap

`TableDropped` says "nothing was applied", but a retry also gets it when an earlier try committed before the table was
deleted. The API has no better answer for a name that no longer exists, so the client model treats it as a refusal only
on a first try. Entry 100 closes the gap for writes to several tables.
