# Bug 263: a repeat with a token was canceled, and the earlier call then committed

**Found by** the independent test of clients. A node paused for 2 s, the client timed out, and its repeat through another node was canceled.
The buyer then received gold, the node resumed, and the first call committed.

**Cause.** A cancellation fenced only the tries with its own invocation id. Nothing was recorded under the token.

**Fix.** The attempt that precedes the report of a cancellation also logs a fence of the token. The ledger answers a later prepare with a lower bound of the fence's age.
The gateway compares it with the age of the request, which it now always takes from the kernel for a write transaction. A younger request starts again and names the fence.
An older one is evaluated with a no vote of the ledger, so it is canceled or gets a retryable error. A first try with an earlier `X-Amz-Date` counts as older, which covers a delay in a proxy.

The independent test of this fix showed that a transaction of 200 KB or more on a busy connection still passed, since the kernel was not asked for the age of its first bytes. It now always is.

**Open.** Any other request that reaches a gateway only after the cancellation cannot be told from a new call. That is part of known issue 3.

**Cost.** One lookup in the index of retry records and one `getsockopt` for each transaction, and one record for each cancellation. A cancellation without an invocation id takes one more round,
and so does a call whose token was canceled in the last 320 s.

**Tests.** `crates/node/tests/cluster/canceled_tokens.rs`, `test_transaction_is_dated_by_the_kernel_also_on_a_busy_connection`, and the simulator's client, which delivers an earlier call after a quarter of the cancellations.
