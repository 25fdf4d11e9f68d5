# Faults on separate machines, for the fourth version

**Result.** At commit 9d9007a, P1 to P11 held and the six criteria of entry [182](182-faults-on-separate-machines-again.md) were met, in one run of 760 s.
The plan was that of entry 182, with the two additions of entry [290](290-faults-on-separate-machines-third-version.md). A model that had read no code wrote its scripts
again, ran them and judged the records and logs. The client and checker are unchanged. **Availability with one server away was far worse than in entry 290;** see below.
**The repetition on the last commit failed one criterion;** see the end.

## Changes to the promises since 8af3fa2

The list comes from the README, the changelog and `docs/`. The wording of P1 to P11 and of the availability table is the same.

| Promise | Change | Checked |
| --- | --- | --- |
| Overload (P5) | An excess request waits for up to 3 s and is then refused; a refusal could be delayed by 4 s before. Later tries go first, so enough retries can keep all first tries out. `--prompt-refusals` is gone. | Two such refusals that were examined took 3.01 s. |
| Backlog after a failover or restart | New. It is served, not refused. | Not by itself. Calls failed after the kill under overload. |
| Small multi-item reads | New. They do not wait for memory while a group is slow. | No |
| `--direct-io` | Reads are submitted in batches through `io_submit`. | Two servers had the switch; their data fitted the machines' memory. |
| Rejoins, damaged disks | Stronger. A removed replica does not wait for ever for a replaced member. A commit that meets a damaged disk stops the node without a panic. | No |
| Balancing, migration, bulk loads | New. A leaf that is too large for a move is split, a leaf that migrates back does not stall its node, and fewer writes are refused after a bulk load. | Only that P1 to P11 hold over at least 2,453 splits and 4,925 migrations |

## Verdicts

The checker judged 175,793 calls, of which 2,234 started a migration.

| | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | 65,124 acknowledged writes; 1,106 unacknowledged writes that were read |
| P2 | Held | Items read: 28,793 by GetItem, 14,943 by BatchGetItem, 521,694 by Query, 51,112 by Scan, 67,994 by TransactGetItems |
| P3 | Held | 32,823 applied transactions; 121,482 operations in the graph, with 242,939 real-time edges between clients |
| P4 | Held | 7,367 applied and 7,872 failed conditions; 15,988 balances; 9,553 objects with one deleter |
| P5 | Held | 11,805 refused writes |
| P6 | Held | Read back: 316 after a timeout, 823 after a 500, 1,023 after a lost connection, 1,424 after an abandoned call |
| P7 | Held | Keys read: 613 after a timeout (6 applied), 1,607 after a 500 (13), 2,187 after a lost connection (12) |
| P8 | Held | 2,307 applied writes that were retried after an unknown outcome |
| P9 | Held | 3,587 applied transactions sent in two calls; 1,262 tokens reused with other actions |
| P10 | Held | 20,493 Query and 123 Scan calls |
| P11 | Held | One comparison of all replicas, at the end |

| `purlane` | Verified | Violations | History operations (unknown outcome) | Failed calls | Dropped requests | Longest write gap |
| --- | --- | --- | --- | --- | --- | --- |
| First client | Yes | 0 | 21,859 (512) | 28,998 | 247,693 | 16.2 s |
| Second client | Yes | 0 | 21,645 (604) | 31,405 | 242,599 | 16.5 s |

Both probes passed, and time to live behaved as required. No server logged an error or exited by itself. Replication was full within 11 s of the server's
start after each late fault. Power was lost during 5 checkpoints and 3 compactions. In the overload, 8,448 and 9,134 of 10,000 requests/s were answered, 4,973 calls
failed and 97,142 requests were dropped. Both of its tables verified.

## What a read-back waits for

The 26.5 s of entry 290 did not recur. Of 245 read-backs during and after the overload, the slowest took 3.6 s, and no intent was older than 2.3 s. Two of the four slowest
waited 3.0 s for admission, got "the node is overloaded", and were served within 0.4 s more; the other two were served on their first try. Admission has changed since, so this does not show what that run waited for.

The median of all 3,586 read-backs was 80 ms, and the slowest took 23.4 s and 22.5 s. Those waited for a quorum: through the partition of all zones and the power loss
after it, and through the return of the old disk. Most of their time went to tries that ended at the 5 s deadline without an answer from a group.

## Findings outside the criteria

- **With one server destroyed, over half of `purlane`'s requests failed or were dropped for 42 s:** 56,570 and 54,268, against about 730 in entry 290. One survivor won three of the four
  elections and led 7 of 29 groups. Its retry index grew from 13 to 23 MiB, and it logged that it refused writes, at 672,412 records. The recording client's reads were served. The survivor gave
  up no group for 35 s, although the others led four or five and had 15 MiB at most. The limit is documented, and `--memory 128MB` is small. But the documented rate scales to
  2,500 writes/s, and seven groups had about 800. Records that migrations copy are a possible cause, which was not confirmed. Servers logged that warning seven more times.
- **`coppice_oldest_intent_milliseconds` gave false readings of 293 s and 303 s,** for a second or two after two restarts: one under the clock skew of 300 s, and one 32 s after its end. The load
  had not run for that long. The documented alert would fire.
- After the partition around the old disk healed, groups stayed unavailable for 8 s more, and an intent reached 27 s. Its groups probably lacked a quorum for all but the last seconds.

## Limits of this run

It is one run. The population of the earlier runs was not recorded; each table here had 200 players. Slow steps delayed the later faults by up to 17 s, and the second power loss of all
lasted for up to 18 s with the stop before it, so failure counts are not strictly comparable. The server with the full disk freed 133 MB by itself within 7 s. Few writes that timed out or got a 500 had applied: 19 keys.
The overload was mild, and says nothing about 1,000 nodes. The limits of entry 182 on power loss and time to live apply too.

## Repeated at cccc7bf

Another model that had read no code ran the same scripts on the last commit. **P1 to P11 held over 169,490 calls, but criterion 4 failed.** The run was not repeated, and nothing is fixed.

- **Time to live.** At 265 s, 9 of the 100 expired items still existed, 74 s after they were written. No live item was deleted early, and none was left at the end. One server's clock had been 300 s behind
  until 3.7 s before the check, and a pass starts at most every 5 s, so that server probably had not yet deleted its share. The check records no keys, so this is not confirmed. If it holds, the criterion
  races with documented behaviour, and needs a replacement that is as strict.
- After a timeout or a 500, 1,261 transactions were read back and 2,390 keys were read. Both `purlane` runs and both overload tables verified, both probes passed, and replication was full within 10 s of each late start.
- All three findings recurred. With one server destroyed, 48,509 and 46,514 requests failed or were dropped in 37 s, and five servers logged the limit on retry records. The false readings were 291 s and 315 s. An intent reached 26 s,
  and the slowest read-back took 17.9 s.
