# Bug 190: DescribeTimeToLive showed DISABLED while items could still be deleted

**Found by** reading `api/src/expiry`.

**Symptom.** A deletion can apply for 2 s after its table's setting was checked. UpdateTimeToLive waits for that, but another client, or one that had lost its response, could read `DISABLED` at once, write an expired item and lose it.

**Fix.** Before it answers `DISABLED`, the gateway asks the controller how long ago any table's time to live was disabled, and waits for the rest of the 2.1 s. A new controller leader counts from its start,
which follows every check that its predecessor confirmed.

**Cost.** One more request to the controller, and up to 2.1 s after a disabling or an election.

**Tests.** `test_disabled_time_to_live_is_reported_after_its_last_deletion` and `test_controller_reports_how_long_expiry_can_still_delete`.
