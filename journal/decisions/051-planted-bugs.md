# Planted bugs

## Problem

A clean campaign shows little unless the simulator would have failed on a wrong system.

## Method

`scripts/plant-bugs` replaces one piece of text in a temporary copy of the tree and runs seeds from 0 upwards. The
product has no switch for any of them. The table gives the first failure that the script reported. A is the first
simulator (400 seeds allowed). B has the additions below (up to 1,000 seeds allowed). The bugs that only have a value
for A were not run again under B.

| Bug | A | B | Check |
| --- | --- | --- | --- |
| `acknowledge-before-fsync` | 76 | 4 | Progress (A); a failed assertion (B) |
| `skip-fsync` | 0 | | Damage without a fault |
| `skip-rejoin` | 198 | 43 | Progress (A); a scan lacked acknowledged entries (B) |
| `no-vote-floors` | 31 | | Bank: acknowledged write missing |
| `no-leadership-confirmation` | 13 | | Bank |
| `read-uncommitted-entry` | 29 | | Registers: a timed-out write landed after a read |
| `read-past-intent` | 0 | | Trades: stale owner |
| `scan-past-intent` | 5 | | Registers: a timed-out write landed after a read |
| `no-read-validation` | 0 | | Bank |
| `abort-on-timeout` | 5 | | Registers: refused write applied |
| `commit-ledger-first` | 4 | | Trades: stale owner |
| `last-verdict-wins` | 0 | | Bank: applied twice |
| `resend-prepare` | 8 | | Tries disagree |
| `no-fence-on-probe` | 0 | | Tries disagree |
| `no-attempt-floor` | 14 | | Registers: dependency cycle |
| `earlier-tries-not-barred` | 15 | | Tries disagree |
| `no-retry-record` | 0 | | Tries disagree |
| `no-deadline` | 53 | 5 | Applied twice |
| `no-give-way` | Missed | 3 | Contention bursts |
| `escrow-ignores-holders` | 0 | | A prepared condition was false at commit (panic) |
| `no-high-water-mark` | | 34 | Bank: out of timestamp order |
| `migration-loses-intents` | 0 | | Registers: lost write |
| `migration-loses-changes` | 0 | | Trades: a true condition failed |
| `migration-loses-retry-records` | 0 | | Tries disagree |
| `migration-discards-on-timeout` | Missed | 138 | Ownership: a range had no owner |
| `table-dropped-with-intents` | 3 | | Progress |
| `catalog-call-runs-twice` | | 2 | Catalog |
| `item-wait-counts-as-congestion` | | 155 | Contention bursts (the run started at seed 120) |

## What B added

- Two bugs that lose data showed only as a lack of progress. Disks now usually stall before all power is cut, and half
  of the disk losses come with a lagging replica and then an unreachable one.
- Recovery hid the missing give-way, because it breaks a deadlock too. One seed in ten now delays recovery to 7 s, and
  bursts of conflicting transactions must commit sooner. That check then found two real bugs (entry 050).
- Faults lasted at most 5 s, about the time that a destination needs to time out on its source. They now last up to 8 s.

## Not caught

| Mutation | Result | Why it is not in the list |
| --- | --- | --- |
| A commit does not raise the high-water mark | Missed by A in 400 seeds | Every frame carries the sender's clock, so it probably matters only after a restart of the whole group. `no-high-water-mark` tests the same rule. |
| A scan passes an intent that a migration brought in | Missed by B in 400 seeds | Real bug, with a focused test. It needs two long-lived intents and a migration into the waiting group. |
| A sealed source holds the requests that a deletion needs | Missed by B in 400 seeds | Real bug, with a focused test. It failed one seed by itself, in a different run than the 1,500 clean ones. |
