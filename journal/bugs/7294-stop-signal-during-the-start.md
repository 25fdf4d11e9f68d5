# Bug 294: a stop signal during the start killed the node

**Found by** a review of the promise that SIGTERM makes `coppice node` exit with 0.

**Symptom.** SIGTERM or SIGINT killed a node that was starting, even just after it had logged `node started`. No data was lost.

**Cause.** The handlers were installed only when the node began to accept API connections.

**Fix.** Until its shards have recovered, either signal ends the node at once with status 0. The handlers of the orderly shutdown take over before a port listens.
A signal in the first milliseconds, before the options are parsed and checked, still has its default effect.

**Test.** `test_stop_signal_during_the_start_exits_with_success` in `crates/coppicedb/tests/process/failures.rs`.
