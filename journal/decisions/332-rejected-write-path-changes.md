# Changes to the write path that were not kept

Commit 67417c3 has all but the last. The method is that of entry 060, and a share is one of the core threads' samples under 4-item transactions.

| Option | Measured | Why not |
| --- | --- | --- |
| The write buffer appends writes unsorted until the first read, up to 32,768 in a space. The checkpoint sorts them | Inserting 6.6-6.9%, then 4.4%, and 0.6% more on the checkpoint thread | At the limit, or at a leader's first cache miss, the core thread sorts for about 5 ms, estimated from the samples. That is too much for 1.7% |
| The same up to 16,384 | Inserting 6.0%. In `purlane`, 3.1-3.8%, then 2.5% | The transactions' few groups passed the limit early |
| A frame of over 16 KB is written with `writev`, without a copy | That copy 1.0-1.2%, then 0.7% | A second path through the transport for under 0.5% |
| A frame reserves twice the size of the previous one | Growing vectors 1.3-1.4%, then 1.0-1.2% | Within the noise |
| `twox-hash`, which selects AVX2 at run time and gives the same XXH3 values | 12 KB in 299 ns, against 449. Never built into the server | A second hash library for an estimated 0.8% of a transaction, and 0.4% of `purlane` |

Without a limit, the unsorted writes would move the whole pause to a new leader's first read, where it grows with the buffer.

## Wrong guess

That a hash table would make the write buffer cheaper than its tree, as entry 210 estimated. A search of the tree took about 600 ns, and a lookup in
the item cache's hash table up to 900. Both are a few cache misses in sequence. The table wins only if lookups overlap (entry 330).
