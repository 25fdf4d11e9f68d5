# Bug 697, first half: no check compared a stream's order with real time

**Found by** the independent tests, when they explained how [bug 602](7602-update-passes-an-acknowledged-transaction.md) had passed every check.

**Cause.** The checks of streams required chained images and whole transactions, which hold in any order of application. Their writers also paused between writes for far longer than the 10 ms in which a commit can be passed.

**Fix.** Two checks now send commuting writes back to back, as transactions and as plain updates, through changing gateways. Each write adds its id to a number, so a record's two images identify it.
No record may follow one whose write began after its own acknowledgment, and an item's commit timestamps must ascend. Padding and small split limits make the partition keys span groups.

| Check | Without the fixes |
| --- | --- |
| `sim/src/feeds/write_order.rs`, in the seeds with feeds | 16 of the first 60 seeds failed, and only two seeds in five have feeds. |
| `tests/promises/order.py`, beside the other clients under faults | It failed within 15 s on three nodes without faults, and also with only bug 602 fixed. |

The ordinary seeds ran as a release without format version 10, so they would not have reached the part of [bug 613's fix](7613-partition-key-order.md) that needs it. The seeds with feeds now try to activate that version first.
The first version of the check did so during the faults, which failed in 11 of 15 seeds, and left the leaves to the random operator. 120 seeds then missed the planted bug `write-asks-no-other-owner-of-its-hash-key`.
With the activation before the faults and migrations of its own, 9 of 60 seeds catch it.
`upgrades.py` omits the check, because the leaders of release 0.2.0 have these bugs.
