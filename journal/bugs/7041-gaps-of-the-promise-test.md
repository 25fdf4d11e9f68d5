# Bug 41: the test of the promises left out several kinds of fault

**Found by** a reading of `tests/promises`.

**Symptom.** It never overlapped faults, resent a request or deleted a table, so it missed bugs 1 and 4. The logs of a failure stayed in a directory that CI discards.

**Fix.** All are additions, and the seed still gives the earlier faults their order.

- Two faults overlap three others each.
- Of the writes whose first attempt is abandoned, half are resent with the same number and the headers of .NET or C++.
- `recreation.py` retries each kind of write after its table's deletion, and again after a crash and the table's creation.
- A failed run prints the last warnings and errors of each node.
- Each data node's wall clock steps 12 minutes ahead and then behind, under load, while a client checks time to live. The test reads each step back from the node.

`--outage-seconds` extends P6 only for a run on separate machines, which has faults that cost a quorum for that long. This test passes 0.

**Cost.** A little over a minute.
