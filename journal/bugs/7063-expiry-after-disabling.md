# Bug 63: time to live deleted a page of items after it was disabled

**Found by** the independent test of open leads.

**Symptom.** A node was paused for 2 s while it expired items. Time to live was disabled, and a Scan listed the items. The node resumed and deleted 100 of them.

**Cause.** The node checked the setting, and then sent deletions with a new deadline of 5 s.

**Fix.** The deletions' deadline is 2 s after the check began, and UpdateTimeToLive waits that long after it has disabled the setting. Any check that saw the old setting began before the change.
Unlike a setting that every group logs, this needs no data group to be available.

**Cost.** Disabling takes 2.1 s. A page whose check and deletions take over 2 s is left to the next pass.

**Test.** `test_no_item_is_deleted_after_disabling_has_returned`.
