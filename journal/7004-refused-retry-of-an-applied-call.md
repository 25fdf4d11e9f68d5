# Bug 4: a retry was refused although an attempt applied

**Found by** a reading of the conditions of P5, and shown on real processes by the independent test of histories.

**Symptom.** A retry got `ResourceNotFoundException` although its first attempt had applied before the table was deleted, or applied after the table was created.

**Cause.** The gateway reported the result of resolving the name, which says nothing about other tries. An authentication error had the same fault.

**Fix.** A possible retry reports a missing table, or keys that do not fit it, only after a check (`api/src/operations/earlier_tries.rs`). Otherwise its outcome is unknown.

| Request | Check |
| --- | --- |
| Transaction | It fences its call at the ledger. That excludes earlier and delayed tries. |
| Plain write or batch with an attempt number above 1 | None can exclude a delayed try, so the outcome is unknown. |
| Other plain writes and batches | If the controller remembers a deleted table with that name, every group is asked for the call's records (`node/src/write_lookups.rs`). |
| Write with an attempt number above 1 that fails authentication | It may look nothing up, so the outcome is unknown. |

The simulator now judges "table not found" as a refusal for every try (bug 40).

**What remains.** A request that states no attempt number above 1, as from Ruby, can be a first attempt, and must then learn that its table is missing or its key is wrong.
If it was a retry, a delayed earlier try of a plain write can still apply to a table that is created later. Closing that needs a fence in the catalog that every write to a new
table consults, which was not built. An authentication error of such a request cannot be improved, since it must not cause a lookup.

**Cost.** If the first attempt of a plain write is throttled and its table is missing or its key invalid, the call ends with 500, whose message names the table.

**Tests.** `test_table_error_is_reported_only_if_no_try_applies`, `test_delayed_try_does_not_apply_after_its_retry_reported_a_missing_table` and
`test_retry_of_a_write_that_fails_authentication_has_an_unknown_outcome`. `test_delayed_unnumbered_try_does_not_apply_to_a_table_that_was_created_after_its_retry` is expected to fail.
