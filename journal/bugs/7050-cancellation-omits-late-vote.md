# Bug 50: a cancellation reported `None` for a false condition

**Found by** the review of barriers and bounds.

**Symptom.** With one leader paused for 150 ms, a repeated purchase got `[None, ConditionalCheckFailed]` although both conditions were false.

**Cause.** The coordinator waited 50 ms after the first no, ignored conflicts and lost votes from then on, and reported each missing vote as a pass.

**Fix.** A cancellation needs every vote. A conflict or a lost vote starts another attempt, as it does before a commit.

That fix also kept every passed item locked until the last vote, the ledger's included, which was needless. After a no vote, an action that cannot fail is now released at
once, and a passed condition at the last *data* vote. The reasons describe that instant: the no votes are validated after it, and the later probe of the ledger's intent shows that
recovery had released nothing and that the token was unused. An attempt with a no vote never commits, so no release is unsafe.

**Cost.** A transaction with a false condition holds the items of its other conditions until the last data vote, or for the 2.5 s of a try. If one of its groups is unavailable, it gets a retryable error and no cancellation.

**Tests.** `test_cancellation_waits_for_a_late_vote` fails on the commit before the fix, with the reasons `[ConditionFailed, None]`. It replaces `test_cancellation_waits_briefly_for_other_reasons`, which demanded that `None`
after 50 ms. No bound below the deadline can be right, since a late vote can be a yes or a no. `test_cancellation_waits_for_a_missing_vote_only_until_its_try_times_out` asserts the bounds that remain: a try for the locks, and the deadline for the answer.
`test_no_vote_waits_for_ledger` and `test_no_vote_with_lost_ledger_vote_starts_new_attempt` have their original assertions, and `test_no_vote_keeps_only_the_intents_of_conditions_until_the_last_data_vote` covers a third group.
