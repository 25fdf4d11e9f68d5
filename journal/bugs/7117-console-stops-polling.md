# Bug 117: the console showed "Healthy" for 22 s after its node had died

**Found by** the independent test of the console in Chromium: the node was paused for 25 s, resumed, and killed 3 s later.

**Cause.** The wait after a refresh is at least as long as that refresh, and the page probed its node only during a refresh. The header still said "every 1 s".

**Fix.** The probes go on during such a longer wait, and the header states the real interval.

**Test.** `test_failure_after_a_slow_refresh_is_marked_before_the_next_refresh` in `tests/console/cluster.test.js`.
