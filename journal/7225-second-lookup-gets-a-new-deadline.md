# Bug 225: a write's second lookup of its table gets a new deadline

**Found by** the independent record of requests under faults. It is in commit 213604a too. **Open;** no fix was tried.

**Symptom.** A transaction waited 1.2 s for the ledger and met a token mismatch while the controller lost its quorum. It was refused after 6.2 s, against the promised 5 s. The refusal was true.

**Cause.** An error that a stale table cache could explain makes the API execute the call again, with a lookup in the catalog. That lookup's deadline starts with it, and not with the request.

**Test.** `test_second_lookup_of_a_table_gets_no_new_deadline` is expected to fail.
