# Bug 194: the translation of one legacy request took 200 MB

**Found by** the independent test of clients.

**Symptom.** A GetItem with 520,000 `AttributesToGet` blocked its shard for 0.7 s. A valid PutItem with `Expected` and 2.7 MB of JSON was refused. An error message about a string of 16 MB took 0.6 s.

**Cause.** Only the body was bounded, at 2 MB, and each element got a placeholder before the expression's limit was checked. The messages escaped the whole string.

**Fix.** Each list and map is bounded while it is decoded, so the body can have 4 MB. Those messages quote an excerpt.

**Tests.** `api/tests/protocol/legacy_limits.rs`.
