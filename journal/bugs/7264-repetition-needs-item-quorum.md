# Bug 264: the repetition of an acknowledged transaction needed the quorum of its item

**Found by** the independent test of the core. It killed two replicas of an item's group right after an acknowledgment. The repetitions of the last transactions then failed until the quorum returned.

**Cause.** The ledger key commits after every data key, so the token was still an undecided intent. A repetition waited behind it, and recovery had to probe the lost group.

**Fix.** The coordinator proposes its verdict to the ledger when a leader asks about the overdue attempt, or when the commit of a data key fails. It is the verdict that any recoverer would reach.
A ledger intent with a verdict answers a prepare as a committed token does. The order of the commit is unchanged.

**Open.** If the coordinator fails first, or cannot reach the token's group for 15 s, only the lost group knows whether it voted yes. The repetition then gets a retryable error until that group returns.

**A fix that was built and not kept.** The coordinator logged its verdict before it acknowledged. The expected failure then passed, but every transaction took a second replicated round:
in the node tests' cluster, the mean latency of 200 sequential ones rose from 1.07 to 2.26 ms. That is too much for a retryable error after two failures within milliseconds of each other.
No cheaper fix is complete. Unless a group other than the item's has logged the outcome before the acknowledgment, the reachable groups cannot tell this case from a prepare that never arrived.

**Cost.** One map entry for each commit in progress, and one request for each overdue commit.

**Tests.** `test_repetition_of_an_acknowledged_transaction_needs_no_quorum_of_its_item`, `test_verdict_is_sent_once_if_the_commit_of_a_data_key_is_overdue_or_fails`,
and the expected failure `test_repetition_needs_no_quorum_of_its_item_after_the_loss_of_its_coordinator`.
