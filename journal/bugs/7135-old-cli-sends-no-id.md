# Bug 135: the manual promised P8 for releases that send no invocation id

**Found by** the independent test of clients.

**Symptom.** After one lost response, the retry of AWS CLI 2.9.19 applied an `ADD` twice. Version 2.36.47 applied it once.

**Cause.** The older release sends no invocation id, which is [bug 127](7127-retry-without-identity.md). The manual listed the CLI without a version, and CI runs only version 1.

**Fix.** `docs/reference/compatibility.md` says that old releases send no id, and how to check a client. The server cannot recognize such a retry.
