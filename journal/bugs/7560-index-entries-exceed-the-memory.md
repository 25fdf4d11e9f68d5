# Large writes to a table with many indexes exceeded the memory

**Status.** Fixed with [bug 661](7661-small-transaction-exceeds-the-memory.md), which has the fix and its tests. No run lost a write or gave a wrong answer, and every index equaled its table where that was compared.

## Symptom

Three nodes of 7cf37bb3 with one shard and `--memory 512MB` received transactions of ten items of 399 KB. All indexes projected every attribute. Each figure is one run on a busy machine.

| Indexes | Concurrent transactions | Peak resident memory of the largest node, MiB |
| --- | --- | --- |
| None | 4; 16 | 153; 483 |
| 5 | 16 | 551 |
| 20 | 4 | 1,124; 774 |
| 25, and a stream | 4 | 2,222 |

Plain puts of such items reached 607 MiB with 20 indexes, and items of 20 KB reached 284 MiB with 5. A node in a container of that size would be killed.

## Cause

This is from reading the code, not from a profile. Admission counts the bytes of a request, but its log entry also has one copy of each item for each index, so a transaction of 4 MB becomes 100 MB.
The queue limit of 256 MiB and the dispatcher's 32 batches in flight apply to each index, and not to their sum.

A change and its queue records must be one log entry, and a commit must never be refused. A fix therefore has to admit prepares and writes by their size with all entries, and to bound the deliveries of a node in bytes.

## Test

The first test asserted on resident memory, and was expected to fail: with `--memory 256MB`, one transaction reached 516 to 582 MiB in six runs, and 91 to 102 MiB with `KEYS_ONLY` indexes.
Resident memory depends on the machine's load, so `test_transactions_on_a_table_with_many_indexes_stay_within_the_memory_for_unapplied_writes` asserts on the leader's own peaks instead, on three nodes in virtual time. `test_every_index_gets_the_whole_items_of_the_largest_transaction` in `tests/clients` keeps the workload, and compares every index's items.
