# Bug 937: the base scans of one seed exceeded the phase of its restores

**Found by** simulator seed 807660 at commit 4e9c4ccc: `no progress: phase=restores exceeded 180s`. It is a fault of that phase's timeout, and not of the nodes.

**Symptom.** Both restores were right, and the backup kept advancing. The phase waited 72 s for the first base, and its last 80 s for a second one, which the check of the retention needs.

**Cause.** A task of a base scan reads at the cluster's migration rate, and this seed drew 3,296 bytes/s. The first scan read 186 KB. The second also covers the restored tables, and had read 537 KB at the timeout.
The timeout is fixed, whereas that of the last phase grows with the data and that rate.

**A wrong guess.** The trace has 531 warnings that a group does not answer, because the seed's round interval of 32 ms is near its latencies. With 100 ms there were six, and the phase still timed out.

**Not changed.** It failed one seed of about 16,000, and no committed seed. [Bug 571](7571-five-restores-exceed-their-phase.md) ends with the same message, for another cause.
