# 720: Proven bounds for restore points

**Problem.** A restore point is a hybrid timestamp with the name of a second. Without a confirmed pause, two detectors guessed whether some group's clock had been far from it: one compared offsets between hybrid and wall clocks, and one collected reports of clock jumps from all nodes.
They were 464 lines with 13 constants, had needed four fixes ([246](../bugs/7246-fast-clock-in-a-partition.md), [235](../bugs/7235-step-hides-a-fast-clock.md), [248](../bugs/7248-elections-dispute-backup-seconds.md)), and still let a restore of the wrong state exit with 0, as three expected-failure tests showed.

**Decision.** Both are deleted. Each group issues a durable timestamp once a second, and the times of those requests and answers bound each point; [the manual](../../docs/internals/backup.md#the-real-time-of-a-restore-point) has the argument. A chosen time whose bounds are over 10 s away is refused before a job starts.

## Where the answers are kept

| Option | Result |
| --- | --- |
| In the coordinator's memory; a successor uses the lower bound of the last archived point | Not built. That point is 5-10 s old before the election starts, so an ordinary failover would give refused seconds, and a restart would void every pending point of an outage of the destination. |
| Every answer in the log of points | Not built: 1,000 entries a second at 1,000 groups. |
| One summary with each point: earliest request, highest answer, latest arrival, lowest answer | Chosen. The lower bound equals that from all answers. The upper bound is up to a second wider, because only the next point carries it. |

The marks of a round could also give an upper bound. That is a second path, with its own reading of a clock that may have been suspended. Instead an unordered point waits for the next point, which delays it by a second.

Coverage is checked against the map that the controller returns after the point, not against the versions in the answers. That map is at least as new, and also has a group that only a new table's root uses.

A standby sends the requests only while the controller does not answer it. Always sending them would triple the requests, and never sending them would refuse every second of a long outage of the controller.

**A wrong guess.** The test of a 90 s outage of the controller was expected to pass unchanged. In five of its cases the two stopped machines also held a data group's quorum, so its seconds are now refused, rightly: nothing shows that the group was down and not just cut off. The test has gained the case without such a group, which is accepted.

**What users lose.** A network partition of over 10 s with right clocks used to restore with exit status 0, and now needs `--allow-uncertain`. Its contents are the same as before.

## Naming the bounds

A time is read when the request is sent, and computed again from the query of the wall clocks that confirmed the point. The wider of the two applies, so a step or a suspension between them widens the interval.
No bound is carried across a backward step; it is unknown instead. Other machines report whole seconds, so an error of under about a second in the coordinator's own clock shifts the printed bounds undetected.

## The budget of the pause

The first design metered the pause at the coordinator. It knows only round trips, must charge 50 ms for each unconfirmed pause, and forgets its account at a failover. Each leader measures its own pauses exactly, and can refuse the probe that already precedes a pause, so the bucket is there.
It refills 360 ms a minute and holds 66 ms; with one overdraft of 50 ms that is below 0.8%. Pauses of up to 5.9 ms are never skipped, and one of 50 ms recurs about every 9 s. A new leader starts with a full bucket.
A sliding window was rejected, because it allows nine slow pauses in a row and then none for 51 s.

## The index of the log

A group owns scattered ranges, so one range for each segment would exclude almost nothing. A segment is therefore sorted by hash key and cut into blocks of at most 64 KB, and also at its widest gaps between keys, once for each 16 KB.
An entry takes about 34 bytes, which is at most about 0.3% of a large segment. The sort decodes each record once more, off the shard's thread; its cost is not measured. No command reads the index yet. It is written now so that a restore of one hash key needs no further format.

## Tests

The simulator checks both bounds of every restore against the true start and acknowledgment times of its writes. `crates/sim/src/backup/tests/bounds.rs` does so for each second of network partitions with fast and suspended groups, and checks the refusal.
`crates/partition/tests/partition/pause.rs` checks the budget. `planted-bugs.toml` has a bug for each bound, for the coverage, for the refusal and for the budget.
