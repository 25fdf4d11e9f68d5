# Bug 268: a canceled token committed if a short pause started during the upload

**Found by** the independent test of clients. A gateway read the head of a 300 KB transaction and was stopped for 0.7 s. A repeat through another node was canceled meanwhile, and the first call then committed.

**Cause.** The token's fence was compared with the start of the deadline. That start includes the gateway's waits for the rest of an upload ([bug 275](7275-large-write-outlasts-a-pause.md)), and a pause of up to 1 s
looks like such a wait. So the request was dated after the fence.

**Fix.** The fence is compared with the arrival of the request's first bytes, which no wait moves. `WriteTransaction::upload_duration` carries the difference to the coordinator. The deadline, the stored data and the peer protocol are unchanged.

**Cost.** A call whose upload spans a cancellation with its token gets a retryable error in place of a commit, also if its client was merely slow.

**Tests.** `test_transaction_states_the_time_since_its_first_bytes_whatever_delayed_the_others` and `test_call_commits_only_if_its_upload_started_after_the_cancellation`.
