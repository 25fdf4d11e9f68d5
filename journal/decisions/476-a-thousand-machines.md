# Purlane's peak on 1,000 machines

## The run

A plain release build of commit 8e0cfec ran once on 1,000 one-core machines, each with a node and a generator. Starting the machines and copying the files took 15 minutes, the test 14, and the whole 527 core-hours.

```sh
scripts/load-test ... --machine-count 1000 --time-limit 900 \
    --phases fill,search,hold,viral,hot-item,coordinator-loss:40,machine-loss:80,verify,controller-loss:30,new-table:50
```

| Phase | Item writes/s | Failed or dropped | GetItem p50 / p99, ms | Longest intent so far |
| --- | --- | --- | --- | --- |
| Fill: 35 GB and 190,000 leaves in 65 s | | | | |
| The peak for 120 s; at least 110,900 leaves took traffic | 249,900 | 0.006% | 114 / 326 | 1.7 s |
| A guild bank rises to half of all writes | **155,100** | **23%** | 96 / 373 | 3.0 s |
| 200 more transactions/s on one item | 248,500 | Under 0.001% | 119 / 365 | 3.0 s |
| The nodes of ten machines are killed and restarted | 248,100 | 0.005% | 125 / 403 | 5.4 s |
| Ten machines are destroyed, with their generators | 246,400 | 0.004% | 124 / 393 | 6.3 s |
| Verification | | | | |
| Two of the controller's machines are killed | 245,400 | Under 0.001% | 121 / 410 | 6.3 s |
| A new table is offered 250,000 writes/s for 50 s | **2,700** in complete batches | **98%** of the batches | | 6.3 s |

The verification was complete: 19,358,189 items had one owner each, and the currency of 265,202 accounts was conserved. The two phases after it were not verified.
After the destruction, p99 recovered in 7 s and all groups were replicated in 58 s. Latencies are those of the 990 machines whose results survived.

## The misses

**Latency.** On 96 machines, a program that sends the same messages with no database behind them had 12 / 65 ms at 73% of the core, and 760 item writes/s in a closed loop. CoppiceDB, minutes later, had
58 / 181 ms at 90%, and 561. The node itself takes 20% of the core; the host steals 21%, and most of the rest is the network tunnel. At 1,000 machines most frames also pass a relay, so a request costs
4.3 frames, not 3.2. Entries [443](443-fewer-hops-and-frames.md) and [432](432-bare-acknowledgments.md) have the options that were tried.

**One key range takes too long to reach 1,000 machines.** The new table was on 25 machines after 11 s, 402 after 30 s and 810 after 43 s, when its leaders counted 178,000 writes/s. The busiest machine stayed at 5,500-8,000
throughout, and a batch of 25 fails if one of its items waits for such a machine. The guild bank had the same shape: its busiest machine stayed at 3,800-6,500 writes/s, and the waiting requests took the
generators' connections from other keys. On 96 machines, the new table was served from second 5 and the guild bank lost 0.03% of the requests.

The likely cause is that splits and the balancer see the writes that a leader *serves*. Flow control keeps that near its capacity, whether twice or thirty times as much waits at the gateways, so each
round spreads a range by a small factor only. That was not tested. The next step is to report the refused and waiting requests of each leaf, and to split and move by that demand.

## 200 cores

Commit d5f27f0 ran on 50 four-core machines, whose cores also ran the generators. A first search dropped 0.26% of the requests at 250,000 item writes/s, and held 175,000 for 20 s at 46 / 173 ms. A second cluster
was offered 250,000 for five minutes. It served 249,600 at 88 / 1,114 ms, dropped 0.15% and verified. Three machines had four fifths of the drops; the median generator's p99 was 292 ms.
The machines were 85% busy, 34% in the nodes.

## Six four-core machines

With five more machines as clients, 12,000 item writes/s had a p99 of 28 ms for GetItem and 34 for PutItem, against a limit of 16. Half that rate was no better. Through gateway-only nodes on the
clients it was 16.2 and 19.7 ms, and the closed-loop rate rose from 31,400 to 59,300: the servers then sent 0.9 packets for a request, not 3.3. The program without a database has 7 ms at 10,000, with no hop from a client.
