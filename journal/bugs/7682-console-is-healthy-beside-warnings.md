# The console said "Healthy" beside warnings of `status`

**Found by** the independent test of the console.

**Cause.** The command and the page each derived their warnings from the status, and the page lacked those for clocks, full disks and streams.

**Fix.** The node sends those lines as `warnings`, from the function that the command prints. The page shows them, and is healthy only without any warning, blocked move or conflict.

**Test.** `test_warning_of_the_status_is_shown_and_is_not_healthy` supplies the member itself, so it covers only the page.
