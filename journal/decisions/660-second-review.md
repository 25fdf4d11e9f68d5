# Second review: dependencies, the whole change and the caveats

A model that had written none of the code continued [510](510-review-of-interactions.md) and [520](520-review-of-structure-and-style.md). It read the product's code at 40d8802, with the planner, the load generator and the metrics.
It did not read the simulator, the tests, the scripts, the console, the admin reports, the slowness monitor, or the batching and the grid of the network.
It then read the changes to the product's code in every commit up to **bd1c53c**, but not their tests or measurements.

## Faults

Each has a test. The user tests of another model found the first three.

| Fault | Change |
| --- | --- |
| `backup start` without `--retention`, as for a new S3 key, reset the retention to 7 days and so deleted older times | The retention stays, and the status shows it |
| A salvage from one node lacked a whole leaf if that leaf had migrated in the last 100 ms. The node had the source's deletion, while the destination's leader still withheld the activation from it. | The activation goes to every follower at once. A node that lags for another reason can still lack it, which the salvage reports. |
| `coppice status` advised a salvage where removing an awaited node restores service | It does so only if a group lacks a majority or waits for no node |
| The age of a call included its wait for a contended item, so large writes to one item shrank the window of its whole group | The age omits that wait |
| A format upgrade wrote the first table of a store that had replaced a lost one. After a crash in that start, the next one would have trusted the empty store. | Only the copy of the metadata is upgraded then |
| The seconds before a failover of the controller were not restorable, and the reads of a restore grew with the square of the log | [661](661-backup-gaps-and-long-logs.md) |

## Assumptions that were compared with the sources

| Dependency | What the code relies on | Result |
| --- | --- | --- |
| httparse 1.10.1 | `parse_chunk_size` | It accepts an empty size, and a bare line feed in an extension. The server checks both itself. |
| hyper | Nothing in the server | Only the S3 client uses it |
| rustls 0.23.49, tokio-rustls 0.26.6 | Key updates on long connections, raw public keys, wake-ups after a flush or a partial read | Hold |
| RocksDB 11.8.1 | Deletion counts, the iterator's internal key, backward seeks with a bound, trivial moves | Hold. The counts of all files are loaded only because `max_open_files` is -1. |
| fsync | The order of file and directory syncs of the log, its spare segments, the metadata copy and a quarantine | Holds |
| botocore 1.45.13 | Nested input members, enumerations, limits, and the case of each error's message member | Match |

The use of `raft` was reasoned through again, without a finding.

## Structure

`duplicates` lists 79 pairs since 9f9835b. They are lists of constants or fields, trait signatures and the setup of tests. No dependency and no public item is unused.

## The later commits

Reading found no fault of safety in the table reader, the snapshots that outlast a restart, `KeyMap`, the retry records of range leaves, or the replies that a gateway releases.
A pause for credits could outlast the longest wait for them, which 09e3d5b corrected. Two risks of e6843b1 were found by reading, and not reproduced:

- A repair whose receiver has a full disk does not count as paused, so it stops the moves of its sender until it gets another target.
- A move of a group without writes sends nothing while its sender repairs another group. After 30 s, its receiver discards the copy.

## Left as it is

- A backup's scan of a range starts again after each change of its group's leader. In one run on starved machines, a first scan of 30 MB did not end in 250 s. Its cause was not determined.
- Placement still has `thread_count`, which is in a stored format and is 1 for every shard.
- The manifests between the start of a base and its adoption stay listed after the previous base has expired. A restore of such a time, which is outside the retention period, fails with the name of a missing object.
- `coppice_latest_restorable_time_seconds` is absent while the backup's state is unavailable.
