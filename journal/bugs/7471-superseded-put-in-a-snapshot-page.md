# A snapshot page showed half a transaction after a superseded put

## Symptom

Two items belong to Alice. One transaction puts both to Bob, and a second puts both back. With delays of under 0.4 s and no fault, a snapshot page of an index on the owner
showed one item as Alice's and the other as Bob's. An independent test found it in two runs of two, 15 minutes after indexes had been added. No release has it.

## Cause

Puts of a hot item could follow each other without waiting, and the later one superseded the earlier. On the first item, the put to Bob was therefore never applied. The put back to Alice
equalled the stored entry and queued nothing, so no version in the page rose. On the second item the first transaction was applied. A snapshot page relies on every committed change
leaving a version, and a superseded put leaves none.

The design had disabled such puts for streams and kept them for indexes, on the argument that an index needs only the latest state. That holds for consistent reads and not for snapshot pages.
The simulator missed it, because each of its pairs has one sequential writer.

## Fix

A put no longer follows a prepared put on any table with a feed. Always queuing the entries of a superseding put was the cheaper option, and is wrong: a page that covers only Bob's key
would still lack the first item. The cost is the one that a running backup already has: transactions that put one hot item wait for each other's commit.

`test_put_follows_no_prepared_put_on_a_table_with_a_feed` and the planted bug `feed-allows-ordered-puts` cover it.
