# Time to live runs on the leaders

## Problem

Each node scanned its share of the hash space through the client's interface, and sent one conditional DeleteItem for each expired item, at a fixed 500 items/s.
Beside 8,000 insertions/s on six nodes it deleted 449 items/s, so such a table grows without bound. By calculation, one pass over 6 TB on 24 machines took 69 hours.
Every item crossed the network, every deletion left a retry record for five minutes, and a pass read everything even if nothing was due. Two of the four files existed only
because the scanner was not the owner: one skipped groups without a quorum, and one kept the cursors of shares that changed with the membership.

## Options

| Option | Result |
| --- | --- |
| Raise the fixed rate | Keeps all those costs, and nothing tells it when the game suffers. |
| A stored index by expiry time | No scans, but one more write and one more deletion for each item, on the foreground's path, and a backfill when the setting is enabled. |
| Drop expired items in merges | Free, but each replica would drop them at another time, which breaks the replica checksums, and indexes, streams and backups would not see the deletion. |
| Store the earliest expiry in each leaf's record | Saves a new leader's first pass. It changes a stored format, and a write that lowers it must log the record. |
| **The earliest expiry of each leaf in the leader's memory** | Chosen. Losing it costs one scan, never an item. A leaf that splits or migrates is scanned again, as it is for the split itself. |

With random keys and continuous expiry, every leaf is always due. An unlimited scan would then use all idle capacity to find a few items in each pass. So unexpired bytes have a rate of
their own, which makes the pass longer and the expired fraction larger, while deletions are limited only by [the budget](840-one-background-budget.md).

## Safety

The conditional deletion became unnecessary: the leader reads and deletes in one call, and skips locked items. The two checks that were requests are now one permit for each node, with the
same rules: the agreed time of synchronized clocks, and a confirmation by the controller that is less than 2 s old. The confirmation is the version of the controller's map instead of one
Describe for each table, so its cost does not depend on the number of tables or groups.

A value that is over five years old is ignored, so the bound depends on the time of its scan. If the agreed time later falls back by over an hour, the leaf is scanned again.
Without that rule, a time far in the future would hide live expiries until the next election.

`Writer::try_expire_item` is the only deletion by time to live, so a stream can mark its records there.

## Result

Three one-core nodes took 8,000 insertions/s of items that expire after 2 s. After 30 s, 42,000 items remained, which are those of one interval between passes.
