# The console's history omits outages, misdates requests and hides slow rows

**Found by** the independent test of the console. This bug is open.

| Symptom | Cause, from reading |
| --- | --- |
| Two of three nodes were down for 65 s, which failed 700 requests, and no event shows it. Nor does one show a pause or a stopped backup. | Events are differences between two maps, and the map does not change without a quorum. |
| After a restart of the serving node, the page shows a clean "Last hour". | The history is in memory, and the page does not say when it began. |
| "Last day" dates a slow request up to 11 minutes early. | It uses the start of the chart's column. |
| The row of a slow Scan is hidden under "and 2 more". | The list is cut at 8 rows, and cannot be opened. |
| "Busiest table" misses a viral key that another node serves. | It counts this node's requests. |

**No fix was tried.**

**Test.** `test_minute_in_which_every_request_fails_has_an_event` is expected to fail. It covers the first row only.
