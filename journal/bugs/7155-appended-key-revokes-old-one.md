# Bug 155: appending a key to a file without a final newline revoked the key in use

**Found by** the independent test of the fix of bug 36, which caused it. No release had this bug.

**Cause.** The manual's `cat new-credentials >> credentials` gave the line `... = SECRET[default]`. The file was unusable, and a secret counted as present only at the end of a line.

**Fix.** A value counts wherever no letter or digit adjoins it. `keygen` starts its file with an empty line, so that the result is also usable. A revocation by an unusable file is logged.

**Test.** A case of `test_unusable_file_revokes_the_keys_that_it_lacks` in `api/src/credentials.rs`.
