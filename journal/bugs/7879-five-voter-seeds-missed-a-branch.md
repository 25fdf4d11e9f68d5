# Bug 879: the seeds with five voters missed a branch by chance

**Found by** a run of `test_five_voter_seeds_pass` after changes to the nodes had altered the schedules of its seeds.

**Symptom.** All 15 seeds passed, but none destroyed a machine, which the test requires.

**Cause.** The next 60 seeds destroyed 6 machines. At that rate, about one change to the nodes in five fails the test.

**Fix.** The test runs the same 15 seeds and requires the same branches. While one is missing, it runs 15 further seeds, up to 75, each of which must pass too. No seed's faults or checks have changed.

[An independent review](../decisions/1390-review-of-relaxed-checks.md#further-seeds-with-five-voters) accepted that.
