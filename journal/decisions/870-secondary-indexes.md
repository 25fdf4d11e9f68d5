# Secondary indexes as asynchronous feeds

## Problem

Purlane's auction house, its leaderboard and "who owns this item" need indexes, and models of ElectroDB and PynamoDB failed at CreateTable.
The game also wants a player to see an offer that they have just made, which DynamoDB's global indexes do not promise.

## Options

| Option | For | Against |
| --- | --- | --- |
| Write the entries in the item's transaction | Every read is current, and unique indexes are possible | Each plain write becomes a read and a two-phase commit. Commuting updates could no longer share an item, because an entry's key depends on the result: about 29,000 commits/s on a hot item would fall to about 200. These are estimates; it was not built. |
| Store local entries beside their items | A local index is current without a wait | The two sort orders of one partition key cannot split at one boundary. That is the reason for DynamoDB's limit of 10 GB, and it would stop a viral key from splitting. |
| **Queue the entries in the item's log entry, deliver them in batches, and let a reader wait** | A write gains no round trip. One mechanism serves both kinds of index, and later streams. | A consistent read of a global index depends on every group. |

[feeds.md](../../docs/internals/feeds.md) describes the chosen design.

## Choices within it

- **A table's settings list its indexes, and the controller derives the feeds.** The alternative was a separate catalog of indexes, which backups, their log of restore points, salvage
  and DescribeTable would each have had to learn. With the settings as the one statement, a restore needed only a final wait. The cost was a change of a stored type that is embedded in four formats.
  Its encoding began with a boolean, so the values 0 and 1 now select the old layout and 2 the new one, and no container changed.
- **A reader waits at its table's root group, not at the node that runs the rounds.** That node is a task without an address in the protocol. The root group issues a timestamp, and the watermark `visible`
  is expressed in that group's timestamps, so the order of the two needs no clock. A gateway that ran its own rounds would answer one round sooner, at a message to every group for each read.
- **A snapshot page is validated by a second pass** that returns only the highest version. Returning it with the page would save that pass, and change the reply of every scan.
- **The owner of an item validates index keys, and the gateway does not**, except in a batch. A retry of an applied write then gets its recorded result, even if an index that forbids it was added meanwhile.

## What the review of the first version found

The first version logged the feed version only when it captured a change or answered a mark. Two holes followed. A leader could create the root of a new table for a read, and its successor, with an older map,
would then take writes without capturing them. And after a deletion, a successor with an older map would report the abandoned index as complete. A leader now logs the version before it executes any request, and a deletion raises it.

The first 150 simulator seeds had two failures. Both were in the simulator's client, which did not number the tries of the new catalog calls.
