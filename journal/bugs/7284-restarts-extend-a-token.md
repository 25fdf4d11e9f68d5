# Bug 284: restarts keep a token beyond its lifetime

**Found by** the independent test of clients. All three nodes of an idle cluster restarted every 20 s or 120 s. A token that was used again after 700-960 s got 200, and its transaction did not apply. Without restarts it applied from 640 s on.

**Cause.** Tokens expire by the monotonic time that their group's leaders have counted, so that no wrong wall clock ends one early. An idle group saved that count only every 30 s, so shorter terms counted nothing.

**Fix.** While a group has tokens, its leader also saves the count whenever an eighth of its term, and at least 1 s, is unsaved.

**Cost.** An idle group with tokens logs about 35 more small entries in the first four minutes of a term. A busy one already saved the count with its timestamps. No format changes.

**Still open.** Time without a leader is not counted, nor are terms under 1 s. To restarted nodes, an outage of 11 minutes looks the same as one of a second after which their clocks are 11 minutes ahead.
Ending the token in the second case duplicates a trade, and so does it in the first if a client repeats its trade until the cluster is back. The token therefore stays.

**Tests,** in `crates/partition/tests/partition/transactions.rs`: `test_token_expires_although_its_group_changes_its_leader_often`, and the expected failure `test_token_expires_while_its_group_has_no_leader`.

P9 now states the open case as a [limit](../decisions/732-limits-of-calls-and-tokens.md), and a test of that promise replaces the expected failure.
