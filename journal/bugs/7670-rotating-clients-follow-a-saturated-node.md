# Bug 670: clients that rotate over all nodes fall to the pace of a saturated one

**Found by** the independent test of many machines, as a p99 of up to 5.8 s, against 0.4 s at 7d50ad21.

It is the same bug as [540](7540-clients-collect-on-a-saturated-node.md), whose entry has the cause, the attempts and the test. It is open.
