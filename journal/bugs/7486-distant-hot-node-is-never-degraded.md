# Bug 486: a distant node kept its groups once it was hot

**Found by** `test_distant_nodes_hand_off_their_leaderships`, after an unrelated change had altered the placement. Of three nodes with 150 ms of added delay, one still led its groups after 10 s.

**Cause.** The two others were degraded first, and handed it some of their groups. It then had over 1.5 times the median requests, and such a node was exempt from every verdict, because its load slows its CPU and its disk.
The first guess was that its two degraded peers kept it from half of the verdicts. Printing the verdicts showed that its healthy peers gave none either.

**Fix.** A hot node is still slow if its round trip exceeds twice the median by 50 ms, and by four times the lateness of its own timers, which covers its queue.
