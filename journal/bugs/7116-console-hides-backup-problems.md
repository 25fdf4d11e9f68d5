# Bug 116: the console stayed "Healthy" while the backup failed

**Found by** the independent test of the console in Chromium, with a destination that failed, one that hung, and a stopped backup.

**Cause.** The page used the backup's problem only for the colour of a time, which it showed in the browser's zone without naming it. It had no card for a stopped or unknown backup.

**Fix.** A problem is the header's condition and has a banner with its cause; a hang is one since bug 72. A stopped backup, an unknown state and the latest gap have cards. Times are in UTC.

**Tests.** `tests/console/backup.test.js`.
