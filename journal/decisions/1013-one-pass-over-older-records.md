# One pass over older retry records

## Problem

A migration takes the retry records of its range along, and finds them by reading all records of its group, at about 130 ns each ([entry 241](241-pacing-of-migrations.md)). A wide plan starts 63 migrations at once.
The simulations of a viral range began on an idle cluster, whose groups had no older records. A group at Purlane's rate has 75,000, and for five minutes after a fill about 900,000. By calculation, the plan then costs
its source 0.6 s or 7 s of a fast core, while the range is suspended.

## Decision

All parts of a viral hash key, or of a new table, need only the records of that key or table, which is their *scope*. A migration notes each run of at least 64 records outside its scope, and the other migrations of that scope skip it.
They run in turns, so each reads a different part of the log. The notes are in memory only, and are dropped when a migration starts while no other runs.

| Option | Why not |
| --- | --- |
| One reader that divides the records among all migrations | Each has its own chunk in flight and its own pace, so the reader would buffer records or wait for the slowest destination. |
| Only the number of the scope's first record | A real guild bank has had a few writes before it goes viral. |
| An index of the records by key | Every write would pay for it. |

The migrations of the hash leaves of one old table gain nothing, because nearly all records are in their scope. Each part of a viral key still reads the records of the other parts.

## Result

In the first form of the partition's test, the parts of a hash key with 3,000 writes/s migrate at once. The times are virtual, and count the pauses between steps but no CPU time.

| Older records | Before, ms | After, ms |
| --- | --- | --- |
| 20,000 | 230 | 200 |
| 600,000 | 640 | 170 |

It has not run on separate machines or on 1,000 simulated nodes.

## Wrong guesses

The first version measured a run within one step of the store's scan. The test's store has steps of 50 records, so it found none, and only the comparison with the old code showed that.

That test also missed a planted run that was one record too long. All its parts had one destination, and each part takes along the records that were written before its hash key was promoted. It now promotes the key first.
