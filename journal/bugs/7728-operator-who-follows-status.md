# The simulator's operator now follows what `status` advises

**The problem.** Bugs 592 to 594, 636 to 639, 641 and 642 were all waits that only the waiter could end. The simulator missed most of them, because each of its faults undoes itself. An absent machine always returned, and ended every wait.

**The test.** `test_advice_of_status_leads_back_to_full_replication` keeps one machine absent while the others lose power and reboot. An operator trusts disks and removes lost nodes only where `status` names an awaited or blocking node.
The machine then returns with its disk, returns empty, is replaced, or is removed and started again, while a second one can be absent. Every group must get all its replicas back, with every acknowledged write and equal checksums.
In half of the seeds, every group must also serve before that machine returns.

**Results.** A first version, without the removal and the replacement, passed 1,300 seeds. With them, one of 1,100 seeds failed, which is [bug 727](7727-removal-that-no-node-stores.md).
At first every seed with a removal failed, but the test was wrong: it waited for `status` to list the node as removed, and that omits a removed node without replicas.
Seven of 1,500 further seeds failed because the operator did not repeat a removal that a waiting node had refused. It now does.

**Not covered.** The operator knows which disks are current and which are lost. These seeds have no `recover-group`, no rollback, no controller of five replicas and no node of an older release.
The independent test of the operator's tools found three further waits in fences, two of them with such a controller or such a node ([bug 636](7636-fence-stops-two-intact-replicas.md)).
