# Bug 40: the simulator exempted three bugs, and missed two

**Found by** a reading of the simulator's checks.

| Gap | Now |
| --- | --- |
| One frozen clock ended the check of late writes (bug 3) | The client waits for the frozen time that can have extended a deadline, and then judges the write. |
| "Table not found" was not judged (bug 4) | It counts as a refusal of every try. |
| A stale read from a deposed leader passed (bug 44) | Each read is checked against the entries that unlocked its items. The planted bugs `read-omits-unlocking-entry` and `page-omits-unlocking-entry` show that. |
| Two moves could cost a group its tolerance (bug 5) | Every change of a group's voters is checked. |
| No write was ever withdrawn, although a disconnection does that in production | One write in 16 of the fault phase is withdrawn within 0.5 s, and its response is judged like any other. |
| The operator runs `remove-node` by itself (bug 17) | Unchanged. It does so only for a node whose data is gone and which `status` names as awaited. That is the manual's procedure for as long as bug 17 is open. |

The check of contention was wrong for the smallest write buffers: see [bug 270](7270-contention-check.md).

**Cost.** None.

**Test.** `scripts/plant-bugs`.
