# The promises during and after the third group of fixes

Independent tests recorded clients' requests under one to three concurrent faults, as in [681](681-promises-after-the-second-fixes.md), and checked the records with checkers that share no code with the product.

| Commit | Counted runs | Record | Faults drawn | Verdict |
| --- | --- | --- | --- | --- |
| cae3edfa | 8 of 15 | 232,849 events, 1,426 histories | 387, with 148 simulated power losses | Held, except known issue 1 (288 times) and P9 (bug 264). 125 restores matched. The other runs ended without a verdict, mostly by errors of their harness. |
| bb789f09 | 12 of 16, on 3-5 data nodes | 1,314,005 attempts, 2,576 histories | 630 | Every history was valid, except for known issue 1 (79 times). The oldest intent lived 18.5 s, and 3 restores matched. A directed test broke P7 (bug 267). |
| 36fa86da | 8 of 10, on 3-5 data nodes | 768,323 attempts, 1,217 histories | 374 | Every history was valid, except for known issue 1 (32 times). The oldest intent lived 6.2 s, and 158 restores matched. Another 25 exited with 1, 13 of them for a reported gap. |

At bb789f09, six counted runs failed a check other than that of their histories. Two repairs took 67 s and 71 s against the harness's 60 s, which is no promise. Twice the checker took rebalancing for under-replication, and once a node got a signal from the shell.
**One failure is unexplained:** with 256 MB for each shard, large items and overloaded cores, the cluster was not fully replicated 180 s after its last fault. Followers may have fallen behind the retained log again after each snapshot. It did not repeat at 36fa86da.
Two of its nodes had retired shards, which leaves each about 3 MB of log.
Three of the four other runs saved no histories, and one was a control without faults.

The record at bb789f09 does not judge the loss of the page cache, the times of availability, security, formats, resource limits or most of the operator's tools. Directed tests of that build, chosen by reading the code, found bugs 233-237, 267-269 and 272-274.

At 36fa86da, two of the refused copies had met the fence of a canceled token, which known issue 1 now lists. Two runs were stopped for their disk use. Repeated restarts of the controller's members left one reported gap of 26 s whose cause was not examined.
That record has no full or damaged disks, and it precedes the follow-up fixes of bugs 237, 238, 248 and 267.
