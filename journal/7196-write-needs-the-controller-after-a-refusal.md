# Bug 196: a write needs the controller if a later-dated one found its table missing

**Found by** the independent test of the fix of [bug 4](7004-refused-retry-of-an-applied-call.md), which caused it. **Open.**

**Symptom.** A client whose clock was 120 s ahead got `ResourceNotFoundException`, and the table was created. After the controller had lost its quorum, the writes of a client with the right clock got `ThrottlingException`.

**Cause.** The map has only the latest date of the refused writes. Any write that is not dated later can be one of them, and only the controller knows.

**Not built.** The map could also carry fingerprints of a few refused tries. The fence stays, because without it a refused write applies.

**Test.** `test_write_that_is_dated_before_another_calls_refusal_needs_no_controller` is expected to fail.
