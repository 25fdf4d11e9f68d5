# The console's history omitted outages, misdated requests and hid slow rows

**Found by** the independent test of the console.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two of three nodes were down for 65 s, which failed 700 requests, and no event showed it. | Events were differences between two maps, and the map does not change without a quorum. | Failed requests that are at most a minute apart make one event with their count. A change of the node's readiness is an event too, so an outage without requests shows. |
| A pause and a stopped backup had no event. | The same. Only users' tables were compared. | A collection that is over 1.5 s late is an event. So is the creation or deletion of the backup's table of restore points. |
| After a restart of the serving node, the page showed a clean "Last hour". | The history is in memory, and the page did not say when it began. | The start is an event, and the page names its first minute. An open tab keeps the earlier events, as it kept the samples. |
| "Last day" dated a slow request up to 11 minutes early. | It used the start of the chart's column. | It uses the request's minute, and a column's tooltip has its range. |
| The row of a slow Scan was hidden under "and 2 more". | The list was cut at the 8 busiest rows. | The 3 slowest are always shown too, and "All rows" shows the others and all events. |
| "Busiest table" missed a viral key that another node served. | It counted this node's requests, and did not say so. | The page names the busiest table of the node and that of the cluster. |

A pause of another node that ends before the controller marks it as down is an event only in that node's own history.

**Cost.** Each shard answers one more local health request each second.

**Tests.** `test_minute_in_which_every_request_fails_has_an_event` and `test_outage_has_one_event_for_its_failures_in_the_order_of_time` in `coppicedb/src/runtime/history.rs`, and the last three tests of `tests/console/history.test.js`, in Chromium.
