# Large writes beside small reads

## Problem

Beside BatchWriteItem requests of 10 MB, a small GetItem took up to a second (entry 088). There were three causes.

- A node submitted every buffered batch at once, up to its memory limit. Those bytes queued in turns, peer connections and logs, ahead of
  small requests, and the slow replies made the router refuse some.
- Hashing and decoding a body was one step of the API thread, which can be the core thread.
- The full second, with 512 connections, came from the script. Its timed client shared cores with 512 sending threads. With a core of its own, the
  old build's maximum there was 40-228 ms. The script also serialized the large request in the timed process.

## Decision

The queue now stands at the gateway. A node has 2 MiB of the writes of large requests in the cluster, and the others wait in arrival
order. A write gives its share back after 100 ms, so that a dead group does not hold it, and is submitted anyway after 2 s. Refusing
it instead would need a new kind of partial failure of a batch. A thread of lower priority hashes any body from 512 KB on, and decodes
that of a BatchWriteItem. A large item in a response now also waits for its turn, like a page.

Two alternating runs of `width.py --parts interference`, three nodes on three cores and tmpfs. The two measures were not timed separately.

| Small GetItem: median, maximum ms | d31ca9e | 6193849 |
| --- | --- | --- |
| 32 connections, 10 MB | 55, 580; 19, 345, with 62 refused | 2.9, 105; 3.3, 91 |
| 512 connections, 10 MB | 4.5, 105; 3.6, 228 | 5.1, 143; 3.7, 24 |
| 32 connections, 15 MB of small attributes | 110, 331; 60, 229 | 2.4, 37; 3.8, 38 |
| 512 connections, 15 MB of small attributes | 10, 367; 3.0, 169 | 4.4, 166; 4.1, 41 |
| 512 connections that read a 400 KB item, one run of the old script | 36, 321, with 11 refused | 2.7, 18 |
| Batches of 10 MB a second, 32 connections | 35; 20 | 19; 29 |
| Peak RSS, MiB | 684; 643 | 493; 551 |

## Left

The remaining maxima were not explained; in one that was examined, the gateway had no turn over 50 ms. A TransactWriteItems of up to 4 MB is still decoded on the API
thread, because its parameters borrow from the body. A small update of a large item is not counted as large. With 512 connections most
batches are refused for memory after their upload, and only 6-9 succeed each second.
