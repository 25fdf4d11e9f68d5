# A test for each seed that failed

## Problem

Any change of the code gives a seed another schedule, so a regression seed soon stops reaching its fault. Planted bugs were built one by
one, and only 14 of 32 were run again after the last change.

## Decision

Each bug that a seed found has a directed test, and a planted bug that reverts its fix and names that test. The old seeds still run.

| Seed | Planted bugs; `crates/sim/planted-bugs.toml` names their tests | Test |
| --- | --- | --- |
| 16 | `sealed-source-holds-deletion` | Existed |
| 14 | `records-multiply` | Existed |
| 1562 | `catalog-call-has-no-record`, `catalog-call-has-no-deadline` | The second is new |
| 181, 207 | `younger-holder-not-wounded` | Existed |
| 126 and 16 others | `item-wait-not-discounted` | New |
| 1014, 1127 | `pause-counts-as-congestion` | New |
| 7779 | `clock-ignores-attempt-floor` | Existed |
| Four below 200 (entry 088) | `scan-step-ends-at-last-owned-key` | New |
| 107 | `grid-frame-hides-silent-link` | New |
| 207 (entry 121) | `migration-restarts-recovery-delay` | Existed |
| 3311 | `release-overtakes-prepare` | Existed |
| The replica crate's random faults (entry 026) | `removed-voters-excuse-placement`, `floor-outlives-its-log`, `other-replica-does-not-answer` | The last two are new |
| 577 | `lost-pull-backs-off` | New |
| 298, 795 | `saturation-sustains-itself` | New |
| 0 | `idle-detour-prevents-relaying` | New |
| 24, 390, 1583, 1352 | None: the check was wrong (entry 050) | |
| 42 | None: the mechanism was removed | |

## Three new bugs

| Seed | Found by | Bug | Fix |
| --- | --- | --- | --- |
| 577 at 6fc1749 | A scan was refused three times | An emptied node had not joined 3.8 s after its links healed. Its pulls of the map back off up to 4 s, which is meant for an overloaded source. | A closed connection ends the backoff. |
| 298 at 96ba5b8 | Contention bursts | A frozen peer raised a node's median queueing delay to 600 ms, so its peers held their frames. The median fell by 1% for each frame, and seven arrived in a second: after 28 s it was 71 ms, with samples of 22 ms. | While it is reported, a lower sample counts once for each 10 ms. Doing so at any delay moved the ordinary median, and failed its test. |
| 0, shortly before fb20f63 | `check-replicas` got no answer | The only common peer of two nodes still had a detour to one of them from an earlier partition. It had no traffic for that node, so it never probed, and it refused to relay. | A refusal starts a direct probe. |

Each seed passes at its commit with only its fix. Seeds 0..3000 pass at fb20f63.

Seed 577 first showed as the catch of a planted bug that had nothing to do with it. `scripts/plant-bugs` now also requires that the seed
or the test passes without the bug.

## One build for all planted bugs

The script puts each mutation and the original into the branches of an `if` on an environment variable, in a temporary copy. At fb20f63 it
caught all 60 bugs in 11 minutes from an empty build directory, with ten simulator threads on cores that other work shared, and used 34
CPU-minutes. The slowest were `no-attempt-floor` (seed 708, 126 s), `migration-discards-on-timeout` (343, 54 s),
`superseded-disk-trusted` (179, 38 s) and `item-wait-counts-as-congestion` (161, 31 s). Every other one needed a seed below 75.

## Two cores

`make test` at 858e7d5, confined to two cores, with the builds done beforehand and temporary files on tmpfs:

| Step | Seconds |
| --- | --- |
| Linters, already cached | 3 |
| `cargo test`: processes 79, 400 seeds and the regression seeds 138, the generator 46 | 313 |
| Clients; console; promises; archive | 23; 41; 102; 2 |
| Total | 484 |

Nothing failed for lack of cores. One deterministic test failed on a merge bug, which 65f6743 fixed, so the last row of steps was started
by hand. The build was not timed on two cores; RocksDB alone takes 35 CPU-minutes or more.
