# Bug 480: two incomplete replicas restart, and their group never serves again

## Symptom

Two replicas of a group have lost the same keys, and the intact one is behind them. After a restart of those two, the group has no serving leader for good.
No answer is wrong. [Entry 852](../decisions/852-keep-a-store-during-a-repair.md) removed one way into this state, and left the others.

## Cause

A checkpoint kept applied entries only if the replica had already spilled some. The intact replica then needed a snapshot, which an incomplete leader cannot send.
The repair of the other two needed the intact one at their own index. The missing entry could be as little as the empty one with which an incomplete leader starts its term.

## Fix

There were four ways to lose those entries.

| The entries were lost because | Now |
| --- | --- |
| No checkpoint held them | Each checkpoint of an incomplete replica spills the entries that another member lacks. |
| The limit of two thirds of the store is zero for a lost store, and a full disk drops spill files | An incomplete replica has a limit of at least 1 GiB, and one small file may use the disk's reserve. |
| The intact member's disk was full, so the leader chose to send it a snapshot | An incomplete leader sends it the spilled entries, and lets no member drop them. |
| Only the incomplete voter that did not lead had them | After two election timeouts, the leader tells another caught-up voter to campaign. |

An alternative was that an incomplete replica applies no entry, since checkpoints hold the unapplied ones. It does not cover the entries that were applied before the damage was found.

Two tests in `crates/replica/tests/cluster/repair.rs` timed out before the fix.

## Left

If both replicas were still intact when a restart emptied their logs, and then lose the same key, no replica has that key's current value. The group stays unavailable, as when all three have lost it.
