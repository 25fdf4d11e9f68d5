# A page showed an item state that never existed

## Problem

A transaction added 100 to an item and was acknowledged. An UpdateItem through another gateway then subtracted 100. Queries of that
900 KB hash key showed -100: in 85 of 3,133 calls where it was first seen, and in 2 of 3,752 when it was repeated on a busy machine.

A scan waited only for intents that were prepared before it arrived. A later transaction is concurrent with the scan, so the
value before that transaction is a valid answer. But the stored value is that value only while the lock is exclusive. Commuting
writes apply beside the holders, and holders commit in any order. A page that takes several turns, or waits for an earlier key,
could read such a mixture.

GetItem, read transactions, returned items and failed conditions all wait until the item has no intent, and were right.

## Options

| Option | Why not |
| --- | --- |
| A scan waits for every intent | A page over a busy range would wait once for each locked key, again and again |
| The lock keeps the value from before its first holder | On a hot item the lock outlives the scan's arrival, so that value is too old |
| **A scan also waits for every item that is shared** | Chosen |

A hot item is shared all the time, so waiting alone would starve the scan. A waiting scan now stops new prepares, as a waiting
read does. It wounds nobody, so it leaves one item's queue before it joins the next; otherwise it could close a cycle of waits.

## Why the checkers missed it

The simulator scanned only tables without commuting updates. Its bank now reads pages, half of its branches share a hash key, and
each state must be a prefix in real time as well as in timestamp order. Before the fix, 14 of 60 seeds failed.

`tests/promises` already checked the accounts in pages, but its pages took one turn. It now also queries an account behind 20,000
items while other threads deposit and withdraw. With 2% of the operations for each, 20 s against the old binary found nothing. With 5%
queries and 3% writes, 20 s found the negative balance and the dependency cycle.
