# Check histories of list appends, without a search

## Problem

The simulator and the fault tests need strict serializability checked on histories of up to millions of operations,
with multi-key transactions and unknown outcomes. Checking plain registers needs a search, which is exponential in the
worst case.

## Decision

Every write appends a unique id to a list, so one read gives the order of all earlier writes, and the check is a search
for cycles in a dependency graph. No other checker was built.

- Real-time order is a chain of connector nodes sorted by completion, so it adds a linear number of edges.
- Lists would make the history quadratic in size, so a group of registers is retired after 128 planned appends.
- An unknown write counts only once a read shows it. Its transaction's other writes then count too, which finds a partial
  commit.
- A timeout is not a real-time edge. The guarantee is only that the write does not apply after a later *read* missed it;
  it may still follow a later write. That is a separate check, and applies only to timeouts that the server reported.
- A false condition says only that the length differed. It becomes a dependency only if an earlier read proved that the
  list was at least that long.

Deletes and overwrites are not covered, because they destroy the order. The `purlane` checks cover them for one writer.

## Measured

Sequential store with eight overlapping operations, one thread of a shared AMD EPYC virtual machine, three runs each:

| Operations | Check time |
| --- | --- |
| 10,000 | 7-20 ms |
| 100,000 | 149-168 ms |
| 1,000,000 | 1.9-2.4 s |

300 seeded histories of a correct store with refusals, timeouts and lost answers give no anomaly.
