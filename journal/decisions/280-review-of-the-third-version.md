# Review of the changes from c26f42f to 8af3fa2

A model that wrote none of the code read the changes to the crates, tests and scripts in five passes: first for correctness, then for
loosened tests, then for design. It found no way to lose data, to answer wrongly or to apply a retry twice. The commits after c3bcf26
were read only after the code was final, so nothing was run or changed for them. `docs/reference/performance.md` and most journal entries were not read.

## Findings

| Finding | How it was shown | Result |
| --- | --- | --- |
| One slow reply, or an overload long ago, limited a quiet gateway of a large cluster to one call. A healthy burst then needed about 14 s to reach 1,000 calls. | By reading | Fixed with tests in 8ce4580 |
| A prefetch that a checkpoint overtook was repeated without bound, so none ended while the queue was longer than the time between checkpoints. | By reading | Fixed with a test in 850b33d |
| No test opened a data directory of format version 2. | The only archive was of version 1. | An archive that 02cdc8d wrote is committed (b2a966a). |
| The availability table omitted that a first attempt on a recreated table needs every group. | By reading | Documented in fb20f63 |
| The manuals omitted polling and `--no-polling`. | By reading | Documented in e7b2efa |

The review saw that more scans than prefetch windows could evict each other's windows, and wrongly judged it too unlikely to report. The
simulator then met it (5c909af).

Left open, all by reading:

- `find_locked_key` visits every lock of the group for each step of a Query. The cost with thousands of intents in doubt was not measured.
- P5's conditions now exclude a `ResourceNotFoundException` for a table that is created later. The behaviour is old, but the promise as written is narrower.
- `ItemCache::delete_range` and `keep_values` each copy a value that they could move. `NodeRecord::from_id` serves only tests.

## Suspicions that did not hold

| Suspicion | Evidence |
| --- | --- |
| Data of 02cdc8d does not open whole | Three nodes of that commit were killed under `purlane`. Copies that were opened by it, and by 858e7d5 with `--direct-io`, gave equal Scans of 114,014 items. A further run was verified, and the 21 replicas were equal. This preceded the changes to RocksDB's filters, indexes and levels. |
| The allocator's cache returns a block that is too small, or has two owners | By reading: every thread rounds a layout to its class, `realloc` included, and the thread-local has no destructor. |
| mimalloc's options are set wrongly | In the source of libmimalloc-sys 3.7.3, setting a default only stores a number, and the product of the purge delay is checked for overflow. |
| A direct write leaves padding in a table | The file is truncated to the appended bytes before its sync. |
| Inline keys change an order, an encoding or a token's digest | They compare and serialize like their bytes, and the archive's tokens still match. |
| A late reply completes another call | Only a try of the same call is accepted, and a split creates new calls. |
| Skipping the fence lookup misses a fence | Loaded, logged and imported fences all raise the latest attempt time. |
| A validation confirms an uncommitted value | It waits for the same entry as a read of one round does. |
| A snapshot misses a change that it collected during a pause | Its cursor advances only when every applied entry's changes are sent, and deletions precede values. |
| A node whose syncs are slow never leads, so a slow cluster has no leader | It only campaigns later, and hands off only to a willing voter. |
| A response is never woken through the relaying API thread | The wakers are queued before that thread is woken. |

The search for repeated runs of six lines, at 858e7d5, found one test's set-up and a list of constants.

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| Scale scenario, final reads | 2 s between the three tries of a read | **Looser.** A missing item failed as before, but the cluster could refuse reads for 4 s. The delay was removed after this review. |
| Scale scenario, otherwise | No intent may be 30 s old; an overload phase | Stricter |
| `test_old_disk_does_not_vote_twice_in_a_term` | Neither candidate may win the term | As strict: it failed when the rejoin's vote for itself was removed. |
| Two congestion tests of the router | 40 calls, not 10 | As strict, by calculation: the limit becomes 19, which 38 calls exceed, and the asserted range has the same width. |
| Request limit | New shares of admissions; recovery also needs a low latency | As strict for the new policy |
| Compaction rates | New expected rates | As strict for the new policy |
| The generator's mock server | Drops the request of a disconnected client | The assertions are unchanged. The mock no longer applies a write after its client has read it back, which P7 forbids. |
| Simulator | A copy of a disk runs; the try that reaches a recreated table is the first or the second | Stricter. Each order has its own counter. |
| Regression seeds, planted bugs | Only added or reworded | None removed |
| `tests/promises` | All nodes restart twice on full disks | Stricter |
| RocksDB model check | Alternates buffered and direct I/O, over six starts | Stricter |
| `stale_routes.py` | Repeats a throttled request, and counts it | More tolerant of refusals; the limits on redirects are the same. |
| `overload.py` | Twice the memory, another peak, and a backlog of 20 ms, not 100 | Its figures are not comparable with earlier ones. Delayed refusals also keep part of the offered load from reaching the nodes, which it prints. |
