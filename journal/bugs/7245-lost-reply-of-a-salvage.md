# Bug 245: a salvage published its tables without printing its report

**Found by** a review of what `coppice salvage` does when the reply to its last step is lost.

**Cause.** The command treated the connection's error as a failure of the step, sent an abort, ignored its reply and exited with 1. The cluster had accepted the step, so it published
the tables, which the manual excluded for a failure before the report. Only that report names the incomplete transactions, and a repeat of the command was refused.

**Fix.** The reply to the abort tells whether the last step has taken effect, and if so the command continues. If the abort fails too, the command prints its report,
says that the tables may still appear, and exits with 1.

**Cost.** None.

**Test.** `crates/coppicedb/tests/process/salvage_replies.rs` drops the request, its reply, or the reply and all later requests.
