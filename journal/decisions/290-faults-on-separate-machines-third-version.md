# Faults on separate machines, for the third version

**Result.** With the optimized build of 8af3fa2, P1 to P11 held and the six criteria of entry [182](182-faults-on-separate-machines-again.md) were met, in one run of 760 s.

**The run is less independent than that of entry 182.** Its plan, criteria, client and checker are that entry's, written without reading the implementation.
But an author of the code ran them, and added the two changes below. A model that had read no code then judged the clients' records again, with the same
verdicts, and listed the changed promises. It had no server logs, so what is said here about those rests on that author.

## Changes to the plan

- Two of the seven servers used `--direct-io`. Each of them lost power while it wrote a table file.
- After the last fault, two more generators offered 10,000 requests/s each for 45 s, on tables of their own. A server was killed after about 15 s, and
  started again 12 s later. `coppice_oldest_intent_milliseconds` of every server was read about once a second.

A restart on a completely full disk and the return of a directory whose copy has run are tested only on one machine and in simulation.

## Verdicts

The checker judged 177,958 calls, of which 2,475 started a migration.

| | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | 68,863 acknowledged writes; 1,257 unacknowledged writes that were read |
| P2 | Held | Items read: 28,809 by GetItem, 14,644 by BatchGetItem, 500,990 by Query, 60,183 by Scan, 66,237 by TransactGetItems |
| P3 | Held | 35,282 applied transactions; 124,266 operations in the graph, with 248,517 real-time edges between clients |
| P4 | Held | 8,180 applied and 7,219 failed conditions; 15,894 balances; 10,518 objects with one deleter |
| P5 | Held | 9,815 refused writes |
| P6 | Held | Read back: 300 after a timeout, 476 after a 500, 1,080 after a lost connection, 1,444 after an abandoned call |
| P7 | Held | Keys read: 704 after a timeout (28 applied), 900 after a 500 (23), 2,225 after a lost connection (30) |
| P8 | Held | 2,485 applied writes that were retried after an unknown outcome |
| P9 | Held | 3,803 applied transactions sent in two calls; 1,422 tokens reused with other actions |
| P10 | Held | 20,774 Query and 170 Scan calls |
| P11 | Held | One comparison of all replicas, at the end |

| `purlane` | Verified | Violations | History operations (unknown outcome) | Failed calls | Dropped requests | Longest write gap |
| --- | --- | --- | --- | --- | --- | --- |
| First client | Yes | 0 | 21,732 (180) | 16,533 | 198,935 | 9.7 s |
| Second client | Yes | 0 | 22,088 (153) | 16,499 | 206,699 | 9.7 s |

Both probes of the partial partitions passed, and time to live behaved as required. No server logged an error. After each late fault, replication was full at the
first check, 6-8 s after the server's start.

The overload was mild: 8,892 and 9,418 requests/s were answered, with a p99 of 1.1-12 s, and 15,933 calls failed. Both tables verified. Until the kill, nearly all of the load was served. The oldest
intent in that phase was 0.98 s. That says nothing about the 1,000 nodes of entry 251.

**The slowest read-back of an in-doubt transaction took 26.5 s, against P6's 30 s;** the median was 39 ms. It followed that kill. Since no intent was old,
refused or delayed reads are the likely cause, which was not confirmed. Each `purlane` also failed or dropped about 730 requests while the destroyed
server was away, and the status once showed four groups as unavailable just before. Entry 182's first client had no failure in that part.

## Changes to the promises since 02cdc8d

The list comes from the README, the changelog, `docs/reference/guarantees.md`, `docs/reference/cli.md`, `docs/guide/operations.md` and the restart and overload sections of
the other manuals, without reading the implementation. [180](180-promise-audit-of-the-second-version.md) has the rest.

| Promise | Change |
| --- | --- |
| P1-P5 | Stronger. They now hold when a data directory returns with a valid restart marker after its copy ran elsewhere. Two restores are excluded: memory that is rolled back with the disk, and a backup of a one-node cluster that never had `--join`. |
| P5 | Reworded. `ResourceNotFoundException` says nothing about an earlier or later table of that name. An overloaded node can delay a refusal by up to 4 s. |
| P6 | Its known violation is now 146 s on 1,000 overloaded nodes, and the fix has not run at that size. `coppice_oldest_intent_milliseconds` is new. |
| P8 | Stronger. Attempts need not arrive in order across the deletion and creation of a table. |
| Full disk | Stronger. A node starts, and serves reads, on a full disk. |
| Two replicas down | Weaker. A write to any key can fail if another table had its table's name in the last 310 s. |
| Slow disk | New. A leader whose syncs keep taking over 200 ms hands off its groups before it refuses writes. |
| `--direct-io` | New. Table files bypass the page cache, and `--memory` is all that a node uses. |
| Relays | New. A node that once needed a relay to a peer can be a relay to it after the link heals. |
| Restores and upgrades | New. A one-node cluster remembers its `--join` addresses. Older directories are upgraded to version 3. |
| Overload above 32 nodes | New. The cluster does not collapse. |
