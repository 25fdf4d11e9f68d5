# Review of the code's structure and style

A model that had written none of the code reviewed commit 088723a. It read `partition`, `replica`, `protocol` and `controller` whole, and
most of `node`, `router`, `network` and the binary's runtime. The other crates, the tests and the Python scripts were only searched, for duplicates,
unused names and dependencies, and the patterns below.

## Can a newcomer follow a write?

Not from `docs/internals/architecture.md` as it was. Its table named files of up to 590 lines and no function, and skipped the two places where a write
waits: flow control and the barrier queue. Glob imports hid which crate a name came from. The table now names a function for each of
eleven steps.

## What changed

| Measure, without tests | 088723a | After |
| --- | --- | --- |
| Glob imports | 57 | 0, and clippy refuses new ones |
| Assertions in `partition`, `replica` and `node` | 10 | 21 |
| Fields of the replicas' `Context` | 33 | 24 |
| Fields of `PartitionLeader`, and files that extend it | 21, 21 | 18, 19 |

Over 500 statements of the form `let (a, b) = (x, y)` or `(a, b) = (x, y)`, tests included, became one statement for each value.
With the explicit imports this made the code about a thousand lines longer.

| Finding | Change |
| --- | --- |
| The operations and the migration all built record ids and chose between the two retention logs themselves. Salvage repeated the lookup of a token. | `RetainedRecords` owns both logs. `RecordId` and `Retained` do not leave its module. |
| `intents.rs` had the stored records, their table and the rules for sharing an item | `intents/record.rs`, `Intents` and `ItemLocks` |
| `SplitMergeScheduler` was two timers and an unrelated scan. Splits needed only the tree, but were methods of the leader. | `PeriodicTimer`, `SizeSplitter`, and methods of `Tree` |
| `migration/source.rs` had the protocol's phases and the sizing of chunks | `source.rs` and `copy.rs` |
| `Context` had five mechanisms in loose fields | `Outbox`, `DiskMonitor`, `CatchUpLimiter`, `Generations` and `ClusterView` |
| `node/src/groups.rs` had leaderships, barriers and the rules for refusals. "Task" meant two things in that crate. | `groups/mod.rs`, `executor.rs` and `context.rs` |
| `router.rs` had admission, the loop of operations and the queries to coordinators | `router/admission.rs`, `router/operations.rs` and `AttemptChecks` |
| `Links` chose paths, and also kept the flush delays of saturated peers | `FlushDelays` |
| The limit on a node's own calls was defined twice, and two refusals named no limit | One check. The refusals are `retry_lookup_count` and `new_table_write_count`. |
| `NodeConfig::thread_count` has been 1 since shards, but the manual still gave groups per thread | Removed, and the manual corrected |
| **`scripts/plant-bugs` did not compile**, so no planted bug could run. Two search texts were not whole expressions. | Corrected. `make test` checks only that each text matches, so this can happen again. |

The simulator is deterministic, which gives a cheap check of a refactoring: all its counters, summed over seeds 0 to 39, were the same
before and after the restructuring of the leader, the replicas and the node. Seeds 0 to 29 showed the same for the router.

One step went wrong. Clippy's replacements for glob imports include traits that the file does not need, and the script that pruned them
dropped the warnings that it could not fix. Main failed the lint for ten minutes.

## What stayed, and why

- **`PartitionLeader` still spans the operations and the migration.** A try uses the tree, the locks, the queues, the records and the change
  log, and a seal must retry the waiters. Separate types would each borrow nearly all of them.
- **`router/src/calls.rs` and `network/src/links.rs` have over 500 lines.** Each is one state machine.
- **Commands return `Result<String, String>`, and `FailureCause::Other` has a fixed text.** No caller branches on either.
- **Switches.** `--fail-fast-conflicts` and `--freeze-routes` are for comparisons, `--direct-io` and `--rejoin-timeout` are real trade-offs, and
  `--no-polling` is accepted so that an old command line still starts.
- **Names that users or their scripts see:** `founded.json`, the message of `coppice init`, and `coppice_give_ways_total`.
- **Duplicates.** The search found 129 pairs of six or more similar lines. Of the 60 longest, nearly all are signatures of trait methods, or lists of
  fields or constants. `scripts/fleet` and `scripts/measure` share two one-line functions, and no module.

No dependency is unused, and no public Rust function is without a caller.
