# Where the slowest requests of the recommended cluster wait

## The question

At 250,000 item writes/s on 24 eight-core machines, GetItem had a p99 of over a second while the nodes used a quarter of their cores ([entry 951](951-the-recommended-cluster.md)).
On which machines and in which queue do those requests wait, and what p99 do the same messages have with no database behind them?

One machine cannot answer that, because its loopback network has no queue. Fewer machines cannot either: the packets of a machine grow with the number of its peers, and the slowest of 64 machines sets the tail.

## Method

Each machine recorded once a second its CPU time, stolen time, packets and TCP counters, and sent 50 UDP pings a second to random peers. The gateways' [slow request lines](895-explaining-slow-requests.md) give the stage and the leader.
The **floor** is a throwaway program with one thread and no database, HTTP, TLS, locks or disk. It sends the same pattern on one connection for each pair: a read from client to follower to leader to client, and a write to three replicas.
It sent 82 MB/s from each server, where the database sends about 115. All machines are virtual AMD EPYC ones with a least round trip of 2 ms, so the limit for p99 is 56 ms. Four sets of machines were used, and their hosts differed much.

## The floor

These are the latencies of reads on the first set, 24 servers and 40 four-core clients, in steps of 6-7 s. The hosts took about half of the CPU of the slowest few.

| At 250,000 item writes/s | Thousand packets/s that a server sends | Tunnel, % of a core | p50, ms | p99 of each step, ms |
| --- | --- | --- | --- | --- |
| A write every 4 ms | 16 | 58 | 23-27 | 304, 215 |
| Every 8 ms | 8.6 | 44 | 23 | 128 |
| Every 8 ms, on all connections at once | 8.7 | 42 | 23-27 | 91, 181, 108, 128 |
| Every 4 ms at once, or twice the link's delay | 12-14 | 51 | 19-23 | 91, 108 |
| The same, and no request goes to the four slowest servers | 11-13 | 49 | 19-23 | 128, 76 |
| A twentieth of the rate, with no interval, and CUBIC | 3.9 | 28 | 5 | 64 |

**No step without a database met the limit on those machines, not even one at a twentieth of the rate.** The floor was not run on the other sets.

## Where the requests wait

| Queue | Finding |
| --- | --- |
| A client machine without idle CPU | In the layout of entry 951, 0.83% of the requests were dropped unsent, and none failed. Three clients had 97% of the drops. A gateway, a generator and the tunnel need 2.5 of a client's four cores, and the hosts took 36-51%. |
| The generator's connections | It had 2,048 for 13,000 requests/s, which is 157 ms of them. A few slow groups then delay all its requests. The limit is now 2,048 for each thread. |
| The tunnel of a slow machine | Pings took 17-30 ms at p50 and 110-140 at p99 on the three slowest loaded servers, against 4-7 and 50 on most. A tunnel's cost follows its packets more than its bytes. |
| A leader on a slow machine | On the second set, two of 24 servers led 38% of the GetItems over 100 ms. The slowest server led nothing, and cost nothing. |
| A shard that leads several groups | A shard with one group is half busy. After slow machines had handed off theirs, shards of two machines, with turn delays of 70-160 ms, held the closed loop at 200,000 item writes/s for 30 s, and it rose to over 400,000 afterwards. |
| Another transaction's intent | It was the longest stage of 17-20% of the slow GetItems. The leader or the network was that of 78-83%. |
| Credits | 2.3% of the requests waited for one on the first set, and under 0.2% on the others. |
| Drops, retransmissions and congestion control | The tunnel's interface dropped nothing, and a typical server retransmitted 2 of 9,500 packets a second. BBR was a wrong guess ([entry 1151](1151-write-intervals-for-each-link.md)). |
| Pure acknowledgments | They and the further segments of large writes are 30% of a server's packets. No way was found to suppress them, because the kernel sends them before the node reads. |

[Entry 1151](1151-write-intervals-for-each-link.md) has what was built in the network, and [entry 1152](1152-the-recommended-cluster-again.md) the result.
