# Bug 261: a gateway that failed in a token check left the token locked

**Found** by reading the fix of [bug 223](7223-repeated-token-refused-in-an-outage.md). In a scripted cluster the intents were still there after 30 s.

**Cause.** The check was an ordinary prepare of the ledger key, whose intent listed the data keys. Recovery had to probe those, and a check runs only while their group has no quorum.

**Fix.** The prepare says that it is a check, and the ledger key's owner votes no where it would have voted yes. No intent exists that anybody must release.

**Why it is safe.** The checks before the vote are unchanged: it waits for an earlier attempt's intent, answers from a used token, fences the call's earlier tries, and leaves behind a durable barrier.
A no vote therefore proves what the yes vote proved. An attempt without a ledger intent cannot commit, whatever crashes. Intents that an earlier build logged are recovered as before.

**Cost.** One more field in a prepare's message. A check saves the release and its log entry.

**Test.** `test_gateway_that_fails_in_a_token_check_leaves_no_token_locked` in `node/tests/cluster/lost_ledger.rs`.
