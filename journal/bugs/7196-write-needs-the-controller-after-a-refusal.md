# Bug 196: a write needed the controller if a later-dated one found its table missing

**Found by** the independent test of the fix of [bug 4](7004-refused-retry-of-an-applied-call.md), which caused it.

**Symptom.** A client whose clock was 120 s ahead got `ResourceNotFoundException`, and the table was created. After the controller had lost its quorum, the writes of a client with the right clock got `ThrottlingException`.

**Cause.** The map had only the latest date of the refused writes. Any write that was not dated later could be one of them, and only the controller knew.

**Fix.** The map also has a 32-bit fingerprint of each refused try (`protocol/src/refused_tries.rs`). A write asks the controller only if its date and its fingerprint match. The list is stored and published with the date, in the same entries, so it is a superset of the refused tries whenever the date was.
A date that version 6 stored is read as a date without a list.

**Cost.** Up to 1.3 KB in the map for each such table, and in the controller's log for each refusal.

**What remains.** After more than 256 refusals for one name, with no gap of 320 s between them, the list is dropped and the date decides alone. Every node holds the map, so the list needs a limit. The fence stays, because without it a refused write applies.

**Tests.** `test_write_that_is_dated_before_another_calls_refusal_needs_no_controller` and `test_refusal_is_published_with_the_next_table_until_its_record_expires`. `test_write_that_is_dated_before_hundreds_of_refusals_needs_no_controller` is expected to fail.
