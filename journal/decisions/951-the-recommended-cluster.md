# The recommended cluster

## The question

Do 24 eight-core machines serve 250,000 item writes/s with a GetItem p99 of 50 ms, and does each of their cores reach 70% of the closed-loop rate that it has among three such machines?
How does commit 7d50ad21 compare on the same machines?

One machine cannot answer that. It has 32 cores, not 192, and the cost of a request grows with the number of shards that exchange frames over a real network.

## The runs

```sh
scripts/load-test ... --machine-count 64 --client-count 40 --gateway-only --allow-plain-http --players 3000 --small-leaf-size 64MB --generator-threads 2 \
    --fill-concurrency 24 --fill-warm-rate 10417 --write-rate 10417 --concurrency 1024 --phases fill,peak:20,hold:30,verify
```

The clients had four cores. The rows are in the order in which they ran, each with fresh data. *No trunks* is the native store before [entry 930](930-trunks.md). The first two held the rate for 45 s. Each run was verified, except the third, which had no such phase.

| Build | Closed loop, thousand item writes/s | Packets; server CPU us for a request | Served of 250,000 | Failed or dropped | GetItem p50 / p99, ms | Median generator's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| c2dd5a5a | 229 | 1.10; 106 | 212 | 13% | 651 / 2,523 | 2,515 |
| 7d50ad21 | 189 | 1.96; 115 | 241 | 4.0% | 266 / 1,483 | 1,397 |
| No trunks | 227 | 1.86; 88 | 249 | 0.4% | 74 / 1,163 | 571 |
| c2dd5a5a | 258 | 1.04; 91 | 249 | 0.4% | 35 / 1,130 | 300 |
| No trunks | 211 | 1.95; 93 | 241 | 3.4% | 87 / 1,335 | 463 |

The first row almost got trunks reverted. It ran on machines whose memory had never been touched, which [entry 632](632-six-four-core-machines.md) had also found slower. That cause was not tested, so discard the first run on new machines, and repeat it.

Sets of three servers with six clients served 58,900 and 47,500 item writes/s, and 51,700 and 54,800 with 7d50ad21. A core of the large cluster thus has 54% and 61% of their mean, against 44% before.

**Both targets are missed.** The nodes used a quarter of their cores. Each machine's network is one thread that carries about 25,000 packets a second, and the hosts took 50-60% of the CPU of a few machines. In the fourth row, one such client had 92% of the drops.

## Clients without a gateway of their own

Each request then costs its own packets, five to eight in all. Clients rotate over the nodes, so their connections collect on the slowest one.
The closed loop served 19,000 and 43,000 item writes/s, against 44,000 without trunks and 48,000 with 7d50ad21. GetItem p99 was 5.8, 1.8, 1.1 and 0.4 s. The generator of 7d50ad21 skips busy nodes, which explains the difference ([bug 540](../bugs/7540-clients-collect-on-a-saturated-node.md)).
Three machines served 11,000, and 9,600 with 7d50ad21. Offering the whole rate this way delayed packets by up to 32 s, and **failed its verification**, through an assumption of the generator ([bug 490](../bugs/7490-abandoned-request-arrives-late.md)).

## Why a million writes/s were not tried

On 800 server cores they need 1,250 for each core, with at most 0.1% failed. The best closed loop had 1,340, and 1,300 lost 0.4%. Four times as many machines would have four times as many peers, so fewer frames would share a packet, and more of them would be slow.
With its 640 cores of clients, the run would have cost about 220 core-hours to show that.
