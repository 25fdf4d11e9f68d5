# Closing the gaps of the independent checker

**Problem.** [082](082-faults-on-separate-machines.md) ended with five keys of evidence for P7 and one read-back for P6. The workload
never recreated a key, no two transactions put the same item at once, and no partition demanded progress. The last three are where
cached queries, ordered puts and relaying could fail. No check was loosened, and the earlier operations keep their weights.

| Gap | Options | Chosen |
| --- | --- | --- |
| Recreated keys, and repeated Query | A companion list would order the writes of a key, but only in transactions. A search for a linearization is exponential in unknown outcomes. | *Slots*: one thread at a time writes a key, and nobody does after an unknown outcome, so the order is that of the calls. Every client queries the hash key, which lasts 60 s. An absent item is judged unless its read overlaps a creation. |
| Overlapping puts | Appending to a list in the same transaction shows the order, but makes the transactions wait for each other. | *Registers*: transactions that start in the same instant put two registers and create an object, which shows that they applied. No two values may each have to precede the other, and a snapshot must show the pair equal. |
| Few timeouts | Longer pauses do not help: the clients avoid a silent node, as a load balancer does, and retry three writes in four. | A third client with `--provoke-timeouts` has hundreds of threads, does not avoid silent nodes, waits 6.5 s and retries one write in four. |
| Partial partitions | The load's own errors say little, because its retries move to another node. | `client.py probe` keeps one thread on each node, which sends transactions over 24 random keys. None may fail after four tries. |

The checker allowed a write 10 s of life after a closed connection, although the documented bound has been 6 s since
[095](095-deadline-from-receive-time.md). It now allows 6.5 s.

**Controls.** `test_checker.py` has twelve more records, of which nine are doctored. The probe fails on four of five nodes with the
build before relaying (0daaf36). One local run counted 5,351 queries answered from the cache, of which `purlane` can account for about 180.

**Limits.** Registers are checked by pairs of values and are no part of the dependency graph. A slot never has two writers at once.
No counter says how many puts followed a prepared transaction.

**Mistake.** A run that ends early has no final Scan. The first version then took each unknown delete of a slot as applied, and
reported 438 violations of P7 for five deletes that no read ever showed. It now infers the delete from the reads. The kept record
passes, and `test_late_delete_of_slot_violates_p7` shows that a late delete is still reported.
