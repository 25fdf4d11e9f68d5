# Bug 50: a cancellation reported `None` for a false condition

**Found by** the review of barriers and bounds.

**Symptom.** With one leader paused for 150 ms, a repeated purchase got `[None, ConditionalCheckFailed]` although both conditions were false.

**Cause.** The coordinator waited 50 ms after the first no, ignored conflicts and lost votes from then on, and reported each missing vote as a pass.

**Fix.** A cancellation needs every vote. A conflict or a lost vote starts another attempt, as it does before a commit.

**Cost.** A transaction with a false condition holds its other items until the last vote. If one of its groups is unavailable, it gets a retryable error and no cancellation.

**Tests.** `test_cancellation_waits_for_a_late_vote` replaces `test_cancellation_waits_briefly_for_other_reasons`, which demanded the wrong `None`.
`test_no_vote_with_a_missing_vote_starts_new_attempt` extends the test of a lost ledger vote to data votes and conflicts. `test_no_vote_waits_for_ledger` now expects the release after the last vote.
