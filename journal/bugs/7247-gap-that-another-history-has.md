# Bug 247: the manual said that every second of a gap is refused

**Found by** the independent test of backups. A copy of a stopped cluster wrote an unconfirmed history to its destination. The restarted original listed those seconds as "Not restorable",
and a restore of one gave the copy's state, with a warning and exit status 0.

**Cause.** Gaps describe the running cluster's own history, and a restore reads every history of the destination. That is intended: it keeps a rolled-back history restorable.

**Fix.** Only texts change. The manual and P12 name the exception, the status says "Not restorable from this cluster's history", and the warning no longer implies that an earlier history has the second.
