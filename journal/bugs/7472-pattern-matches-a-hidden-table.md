# Bug 472: a table pattern matched another table's index

**Found by** an independent test, before any release.

**Symptom.** A key with `tables = s*` ran `hot-keys system:feed:2`, and saw keys of an index of a table that it may not use. It could also change that index's split limits.

**Cause.** DynamoDB's operations refuse such names before the check, but admin requests accept them.

**Fix.** A pattern matches only valid table names. A limited key therefore cannot inspect the partitions of its own indexes either.

**Test.** `test_pattern_matches_no_hidden_table`.
