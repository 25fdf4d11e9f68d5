# A full follower keeps its store while another voter is being repaired

## Problem

Seed 1918 of the simulator left a group without a serving leader for good. One follower had lost its store and was being repaired. The other had a full disk, and deleted its store to make room for a snapshot.
The leader then rebooted, and the two incomplete replicas elected one of themselves and committed one entry. A power loss emptied their logs in memory. The intact replica now needed a snapshot, which an incomplete leader cannot send,
and their repair needed the intact one at their own index. One lost disk had become two incomplete replicas through the product's own action.

## Options

| Option | Verdict |
| --- | --- |
| **Delete no store while another voter is incomplete** | Chosen. A voter that is incomplete and full itself is exempt, because its repair waits for space too. |
| An incomplete replica spills its entries at each checkpoint | It would also cover two replicas that are both damaged, but a full disk drops spill files. Not built. |

## Left

Two replicas that are incomplete for other reasons could still reach that state, until [bug 480](../bugs/7480-incomplete-majority-restarts.md) was fixed.
