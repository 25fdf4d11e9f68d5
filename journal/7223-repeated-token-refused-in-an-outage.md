# Bug 223: the repeat of a committed token is refused while one of its items has no quorum

**Found by** the independent test of the fix of [bug 20](7020-dead-group-blocks-others.md). It is older than that fix. **Open;** no fix was tried.

**Symptom.** Four clients read a key of a group without a quorum. Through the same gateway, 20 of 20 repeats of a committed transaction on that group got `ThrottlingException`, although the token's group was available.
The message "not applied" is true of the repeat, and can be misread as a statement about the token. Nothing applies twice.

**Cause.** A gateway refuses a request at once if two calls already wait for one of its groups, so no coordinator asks the ledger. It could admit such a transaction for its check of the token alone.

**Test.** `test_used_token_is_answered_while_other_calls_wait_for_its_item` is expected to fail.
