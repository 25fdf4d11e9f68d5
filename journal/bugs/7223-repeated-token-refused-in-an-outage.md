# Bug 223: the repeat of a committed token was refused while one of its items had no quorum

**Found by** the independent test of the fix of [bug 20](7020-dead-group-blocks-others.md). It is older than that fix.

**Symptom.** Four clients read a key of a group without a quorum. Through the same gateway, 20 of 20 repeats of a committed transaction on that group got `ThrottlingException`, although the token's group was available.
The message "not applied" was true of the repeat, and could be misread as a statement about the token. Nothing applied twice.

**Cause.** A gateway refused a request before any coordinator asked the ledger: at once if two calls already waited for one of its groups, and after 1-2 s if that group had no credit.

**Fix.** If the refusing group is unresponsive and is not the ledger's, the gateway admits the transaction again, for the ledger's group alone. Its coordinator asks only the ledger key's owner. It answers from a used token, and otherwise reports the refusal.
Such an attempt never commits, whatever crashes: it [logs no intent](7261-token-check-locks-the-token.md).

**The other refusals.** Under overload, with a full disk or without the ledger's quorum, nobody can read the token. A refusal is still true there, because P5 is about the tries of one call, and DynamoDB throttles a repeat too.
SDKs give every transaction a token, so answering 500 would withdraw P5 from all transactions under overload. The message now says that another call with the token may have been applied.

**Cost.** Each such refusal takes a round to the ledger and at most one log entry there. A numbered retry gets `ThrottlingException` in place of 500, since the check fences its earlier tries.

**Tests.** `router/tests/scripted/token_checks.rs` and `test_refusal_makes_no_claim_about_other_calls_with_its_token`.
