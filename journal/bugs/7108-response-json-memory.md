# Bug 108: a response's JSON could be 45 times the size that was admitted

**Found by** the independent test of guards and limits.

**Symptom.** A BatchGetItem of 745 bytes built a response of 734 MB from lists of `1e125`, and four connections took a node with `--memory 512MB` to 1.8 GB.

**Cause.** Limits and admission used the items' stored size. The JSON was counted only when it was sent, and every admitted request could build one.

**Fix.** A page or a batch ends once its JSON has 24 MB, and a transaction's response is limited to 40 MB. After encoding, in the same step that counts it, a large response is
replaced with a retryable error if the budget is exhausted. A thread thus exceeds the budget by at most one response.

**Cost.** A refused response was encoded in vain. A transaction cannot return 4 MB of numbers with large exponents.

**Tests.** `test_size_of_one_response_is_limited_in_json` and `test_simultaneous_responses_are_admitted_by_their_json_size`.
