# Bug 401: a migration of the ledger extended a token's life

**Found by** an independent test of tokens. Three nodes joined 560 s after 100 commits. After 13 minutes, 52 equal transactions with those tokens got 200 and did not apply.

**Cause.** The log of tokens drops whole segments in order. An imported token kept its expiry time, but lay behind newer ones, and no lookup read that time. A restore loads tokens in the same way.

| Option | Result |
| --- | --- |
| Import into segments by expiry | Sequence numbers must ascend, and expiry is one range deletion. |
| Ignore every expired record in lookups | Retry records and fences are only safer when they last longer. |
| **A prepare ignores a client's token after its own expiry time** | Chosen |

Ignoring it is not enough. A reuse hides the old record, so a recovery would be told that the old attempt was aborted. And a new leader resumes from the saved elapsed time, by which the token can be alive again, so it could
refuse a retry of the transaction that reuses it. The prepare therefore raises the attempt floor and saves the time, as the drop of a segment does.

An import also skipped a token that the group still had from an earlier stay, although that copy had aged through an outage of the other group. It now takes the later expiry
(`test_token_that_returns_to_a_group_keeps_the_time_of_an_outage_elsewhere`).

**Cost.** A token now ends after exactly 620 s of its group's time, where it had up to a minute more.

**Tests.** `test_migration_neither_shortens_nor_extends_the_lifetime_of_a_token` and `test_new_leader_does_not_revive_a_token_that_is_being_reused`.
Their first set-up passed without the fix: it committed the newer token after the migration, when the imported segment was already closed.
