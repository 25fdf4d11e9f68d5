# Bug 897: a fifth voter left no safe way back to three

**Found by** simulator seed 652 at commit d01167e5: `group_id=2 no longer survives the loss of a failure domain`.

**Cause.** A changed placement had left a group with two voters on each of two hosts. Its learner on the third host became a fifth voter, so the group survived the loss of any host.
But every removal from those five leaves two of four voters on one host, so the group lost that tolerance again until the next removal. No data was at risk, since no host was a quorum.

**Fix.** If a plain promotion would leave no removal that keeps the fault tolerance, and every voter is live, the learner takes the place of a surplus voter in an exchange.

**Not taken.** The check could have exempted this case, because the group was no worse off than before its fifth voter. But the module states the invariant without that exception.
An exchange for every even number of voters was not taken either, since its larger quorums can stop a group that has a silent voter. With a silent voter, the group therefore behaves as before.

**Tests.** `test_group_with_two_voters_on_each_of_two_machines_keeps_the_fault_tolerance_that_it_gains` fails without the fix, and the seed passes with it. The fix has had no independent test.
