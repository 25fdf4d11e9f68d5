# A million item writes a second

## The question

Do 800 server cores hold 1,000,000 item writes/s with their reads for two minutes, with at most 0.1% failed and every item verified? If not, which rate do they hold, and what limits it?

Fewer machines cannot answer that: 50 four-core machines served a quarter of that rate ([entry 476](476-a-thousand-machines.md)), but four times as many peers share fewer packets.
The run has 200 four-core machines with the generators on the servers, and data that fits in memory.

## The run

The optimized build of commit 7cf37bb3 ran once, with 31 GB of items and without TLS. It took 118 core-hours, and all 14,985,254 items were verified.

```sh
scripts/load-test ... --machine-count 200 --allow-plain-http --players 1000 --small-leaf-size 64MB --fill-warm-rate 5000 --fill-concurrency 16 \
    --write-rate 5000 --concurrency 1024 --generator-threads 2 --phases fill,peak:15,hold:120,search:20,verify
```

| Offered item writes/s | Closed loop, 15 s | 1,000,000 for 120 s | 700,000 for 20 s | 490,000 for 20 s | 343,000 for 20 s |
| --- | --- | --- | --- | --- | --- |
| Served | 785,500 | **938,300** | 698,300 | 490,400 | 341,000 |
| Failed or dropped | Under 0.001% | **6.1%** | **0.33%** | **0.12%** | 0.035% |
| The same on the machines that lost under 20% to the host | Under 0.001% | 3.4% | 0.003% | Under 0.001% | 0.003% |
| Share of the three worst machines in the failures | 55% | 14% | 79% | 100% | 93% |
| GetItem p50 / p99, ms | 82 / 498 | 223 / 1,556 | 78 / 1,171 | 58 / 791 | 40 / 602 |
| CPU %: nodes; generators | 31; 6.7 | 33; 9.9 | 29; 8.6 | 26; 7.2 | 23; 6.0 |
| CPU %: the network tunnel and other processes; kernel threads | 28; 2.9 | 27; 2.7 | 29; 3.1 | 28; 1.7 | 27; 1.1 |
| CPU %: stolen; idle | 11; 20 | 12; 15 | 10; 20 | 14; 23 | 16; 27 |
| Packets for a request; MB/s that a node sends to its peers | 1.87; 46 | 1.31; 54 | 2.09; 41 | 2.82; 29 | 3.62; 21 |
| Slower machines among the 20 with the highest p99 | 17 | 19 | 17 | 17 | 19 |

## The answer

**The target is missed.** The cluster served 94% of the million, which is 1,170 item writes/s for each core with the generators on the same cores. The highest rate that it held was 343,000, in steps of 70%.

- **At a million, the network is the limit.** The nodes use a third of the cores. The tunnel is one thread, and it takes a whole core of the four at every rate, because the nodes batch more as it queues. It carried 13,000 packets and 54 MB a second each way.
- **Below that, a few machines decide.** At 700,000, 12 of the 200 generators had any failure, and at 490,000 three had. The host took about half of those machines' CPU. Their nodes had handed off nearly all their groups, but each generator sends only
  through its own machine, and drops a request that waits a second for a connection. A load balancer that avoids degraded nodes would move those clients, but not a generator that is itself short of CPU. That was not run.

The closed loop served less than the overload because it had half as many requests in flight. Migrations never stopped: 533 finished during the two minutes, and leaders changed 113 times, as machines became degraded and recovered.
