# Bug 31: large batches from many connections made almost no progress, and the load test could wait for ever

**Found by** the measurements of [entry 133](../decisions/133-large-writes.md), and by reading the load test's barriers.

**Symptom.** With 512 connections, most batches of 10 MB were refused for memory near the end of their upload. `scripts/load-test` never ended once the cluster or most machines were gone.

**Cause.** A request's buffer grows as its bytes arrive, and every step had the same limit. The first steps of new uploads kept the memory full, so the last steps failed.
The script's retries and barriers had no deadline.

**Fix.** An upload must leave headroom that shrinks with its progress, so new ones are refused first. In the API's test, 70 uploads now succeed in the second in which 7 did.
The script ends any wait without progress after `--stall-timeout`.

**Cost.** While the memory is over half full, a new upload of several megabytes can be refused although it would have fitted. A refused body is still received and discarded.

One run of `scripts/measure/width.py --parts interference`, with a development build on three cores of a loaded machine, finished 4 batches of 10 MB a second from 512 connections and 17 from 32.
So they make progress, and the discarded bodies still cost most of the rate. No small read was refused.

**Tests.** `test_large_uploads_finish_although_many_more_keep_starting` and `tests/fleet/test_stalls.py`.
