# A seal that could never be sent

## Problem

Two members of the ledger's group were paused, 18 transactions of 4 MB were sent to one leaf, and the leaf was migrated. The seal
logged all their intents in one entry, larger than a frame of 64 MiB. Each append closed the connection. After one member returned
and the other was replaced, the group was still unavailable 25 s later, with 305 closed connections.

The simulator had no limit on frames, and its items were far smaller than any limit.

## Everything that had no bound

| Source | Largest size before | Now |
| --- | --- | --- |
| A seal's intents and leaf records | Any | 8 MB. The seal waits, and after 10 s the migration is aborted. |
| Writes that waited for one item, served by one commit | 4,096 items | A request that writes waits for the next entry once the batch has 1 MB |
| The commit of 100 small updates to large items | 80 MB, because an encoded item can have twice its counted size | It stops between keys; the rest stay locked |
| Old intents that are logged again; saves, splits and merges of leaves | In proportion to their number | They stop at a full batch, and a merge takes 64 leaves |
| Deleting a table's leaves, or a range's departures | In proportion to their number | One range deletion |
| The reply to a read of 100 keys | 80 MB | 32 keys a request |
| A vote with the items of 100 failed conditions | 80 MB | 32 MB, and then a reason that names the limit |
| An inspection | In proportion to the leaves | 32 MB, and then an error |
| The cluster map, with 50 tags on 10,000 tables | 190 MB | Tags are refused beyond 24 MB |

Only the first row was reproduced with processes. The others were found by reading every loop that writes, and every reply.

## Options

| Option | Why not |
| --- | --- |
| Divide a large message among frames | The entry must still fit the send queue and the memory of three nodes, and stalls its group for seconds |
| Cut the open batch into several entries afterwards | The store does not know where an atomic change ends, and barriers already hold the entry's index |
| Copy intents in chunks before the seal | A second protocol for changes, for a case in which waiting costs nothing but balance |
| Hold new prepares until the handoff fits | With the ledger down, that stops the range for the whole timeout |
| **Start no change in a full batch, and bound each single change** | Chosen |

The same steps now end with a write that succeeds at once, and the migration finishes when the intents are resolved.

The simulator draws a handoff limit of 2-30 KB and puts of up to 4 KB, and fails if an entry or a message exceeds the bound that follows
from its limits. In 200 seeds, 7,837 tries waited for the next entry and 7 seals waited for intents. Seed 1208 then found a loop that
the reading had missed: the resolution of an old intent deleted every later bundle of the intent log in one entry.
Few seeds come near the bound: without the check for a full batch, 200 still passed, so its planted bug names a directed test.
