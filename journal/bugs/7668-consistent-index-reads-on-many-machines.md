# Consistent reads of a global index are slow on many machines

**Found by** the independent test on 96 machines. This bug is open.

**Symptom.** With 97 groups, a consistent Query took 1.7 s in the median and 3.1 s at p99. Its deadline is 5 s, and 6 TB have 1,500 groups.

**Cause, from reading.** Such a read waits for several rounds of marks, and each round waits for the slowest group. `mark_groups` also copies the watermarks of every feed for every group. Neither share was measured.

**No fix was tried, and there is no test.** The time comes from the slowest of many loaded machines. A small test would only return the delays that it had injected, and a count of the copies would assert a cause that nobody has confirmed.
