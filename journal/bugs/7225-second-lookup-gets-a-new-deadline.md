# Bug 225: a write's second lookup of its table got a new deadline

**Found by** the independent record of requests under faults. It is in commit 213604a too.

**Symptom.** A transaction waited 1.2 s for the ledger and met a token mismatch while the controller lost its quorum. It was refused after 6.2 s, against the promised 5 s. The refusal was true.

**Cause.** An error that a stale table cache could explain makes the API execute the call again, with a lookup in the catalog. That lookup's deadline started with it, and not with the request. So did that of each further table of a batch or a transaction.

**Fix.** Every lookup that resolves a name ends 5 s after the request's arrival. A later result was already discarded, so this refuses nothing new.

**Test.** `test_second_lookup_of_a_table_gets_no_new_deadline`. Its backend ignored the deadline of every catalog request, to model a pause, and now does so only for one that takes over 5 s.
