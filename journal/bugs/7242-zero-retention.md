# Bug 242: A retention of zero was accepted

**Found by** the independent test of the operator's tools. `backup start --retention 0s` succeeded. An operator who means "no limit" by it loses every earlier second.

**Cause.** Nothing checked the value, and the command rounds a duration below one second down to zero.

**Fix.** The node refuses `retention_seconds=0` before it changes anything, so the admin API is covered too.

**Cost.** None. A backup that already has that retention keeps it until `--retention` is given.

**Test.** `test_retention_below_one_second_is_refused`. The random simulations now expire their bases with a retention of 1 s in place of 0.
