# The console: a bounded tree, and signing without WebCrypto

## The tree

The console must stay usable at 200,000 leaves. `tree` returns every partition, and `tree_summary` has no hierarchy.
Measured on 150,000 hash leaves and 50,000 range leaves of one key, synthetic, without hash key text:

| Option | JSON bytes | Verdict |
| --- | --- | --- |
| Send all leaves and fold them in the browser | 43,122,629 | Too large to poll |
| Page through the split history by parent id | Not built | `tree` lists only recent forwarders, and a merged leaf has several parents, so the history is not a complete tree |
| One request per expanded row | Not built | Each request inspects every group, so the cost would grow with the open rows |
| One request with all expanded ids, grouped by key range | 7,476 collapsed; 126,818 at 272 rows; 186,120 at the limit of 400 | Chosen |

Rows must stay expanded while leaves split, so boundaries cannot be every Nth leaf. Hash ranges divide at 4-bit prefixes.
The leaves of one hash key divide at the 15 start keys with the lowest hashes.

The first version sorted the leaves after the last group answered, in one turn of the thread that also replicates. I had
guessed that this was negligible. Four alternating runs, leaves interleaved over 2,000 groups, dev profile (optimized),
load average 37 on 32 cores:

| Version | Last turn, ms | Spread over the 2,000 replies, ms |
| --- | --- | --- |
| Sort at the end | 90, 80, 75, 126 | 0 |
| Insert into a B-tree as replies arrive (chosen) | 34, 35, 52, 36 | 152, 108, 121, 113 |

The B-tree costs more in total and stalls the node for less than half as long. Decoding is not included. Groups still send
all their leaves, four times per refresh; folding in each group would remove that. No real cluster of this size was
measured, and the polling intervals are estimates.

## Signing

Browsers provide `crypto.subtle` only on HTTPS and loopback, and nodes serve plain HTTP by default. A session cookie would
add a second authentication scheme and a CSRF defence to the server. WebCrypto with a fallback would leave two code paths.
The page has its own SHA-256 of about 60 lines, which a test compares with OpenSSL at lengths 0 to 299.

## What the screenshots changed

- With the color scale ending at the busiest cell, an even load was entirely in the hottest colors. The scale now ends at
  no less than 8 times the mean.
- Repeating the hash key in each of its leaves pushed the sort key and the leaf id out of the column.
- A hash leaf beside a promoted key can be narrower than a double resolves, and printed as `27.59820191–27.59820191%`.
