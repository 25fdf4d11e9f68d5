# Quick refusals starved the new batches of a fill

**Symptom.** Two tests of `workload/tests/bench/fills.rs` failed in CI: a fill beside refused players had not written all the others.

**A wrong guess.** The tests have wall-clock deadlines, so the load of the machine was blamed. But they passed 24 of 24 times when starved of CPU, and one failed 14 of 18 times otherwise.

**Cause.** The generator limited the *pending* batches that repeat failed writes. A client that waits after a failure has none pending, so quick refusals never reached that limit, and every client chose a repetition.
Whether that slowed the fill of [entry 1002](../decisions/1002-terabytes-on-a-thousand-machines.md) is unknown; a gateway retries a refused item after 200 ms, so its refusals were slower.

**Fix.** While new slots remain, they get at least every second batch. The two tests are unchanged, and then passed 18 of 18 times.
`test_fill_continues_if_each_failure_precedes_the_next_batch` has no clock, and wrote 250 of 6,750 items before the fix.
