# Moving connections between threads

With the equal share of entry 046, `purlane` saturated the three core threads (2.88 cores) while the other HTTP threads used
1.14. Reads need the equal share, since HTTP is four fifths of them. The acceptor now compares the threads' busy time every
100 ms, and the busiest gives up connections between requests.

Commit 710dbd0 selects the alternatives by variables. Idle VM, one run each; `purlane` is 10 s at 30,000 writes/s.

| Option | `purlane` GetItem p50 ms | Puts, thousands/s | Transactions | Reads |
| --- | --- | --- | --- | --- |
| **Balanced** | 4.2, with 2.2 and 2.1 cores | Not measured | Not measured | Not measured |
| Equal share (`NO_BALANCE`) | 447, with 2.8 and 1.1 cores | 46.3 | 9.6 | 197 |
| Balanced, one group for each thread (`GROUPS_PER_THREAD`) | 7.8, then it fell behind | 43.6 | 11.7 | 203 |
| Balanced, at least 400 us between turns (`TURN_US`) | 7.3 | 40.4 | 7.7 | 137 |

Balancing has a price, since more requests cross threads. In three pairs on a busy machine it made 35, 35 and 44 thousand puts/s
against 37, 44 and 46, and 6.9, 7.3 and 7.0 thousand transactions against 6.0, 8.0 and 9.8. A closed loop of `purlane` there was
equal (21,450 and 21,380). It is kept for the open loop of the main workload, on the evidence of one run.

Waiting between turns saved 12% of a put's CPU and lost a third of the reads. One group for each thread saved 8% of a
transaction's CPU against another VM's run, which is too little evidence to make load balancing coarser.
