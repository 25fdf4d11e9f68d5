# What the second version promises, and does it hold?

The list comes from the project's stated promises, the README, the changelog and `docs/`, without reading the implementation. It is compared
with [080](080-promise-audit.md). [181](181-closing-the-checkers-gaps.md) has the new checks, and [182](182-faults-on-separate-machines-again.md) the run
on separate machines. Results are for commit cbe84ea.

## P1 to P11

All held in 182, and in `tests/promises/run` with seeds 1, 2 and 3 (67,795 calls). Their wording is that of 080, except:

| | Change since 080 | Checked |
| --- | --- | --- |
| P5 | A refusal says nothing about an attempt that applied to a table that has since been deleted. | Not needed: the workload deletes no table. |
| P6 | **Weaker.** It now also needs nodes that are not too overloaded to answer, after [162](162-a-thousand-nodes-on-a-hundred-machines.md). | No run here overloads the cluster, so none tests that failure or its fix. |
| P7 | Stronger. A read is conclusive 6 s after the request's arrival, also through a pause, where 080's probe found a violation. | With 6.5 s, on 669 keys after a client's timeout. |
| P8 | Stronger. It holds across the deletion and creation of a table, and for the headers of the PHP and Android SDKs. | The first; see below. |

## New promises, and new mechanisms under old promises

| Promise | Evidence | Result |
| --- | --- | --- |
| Nodes that cannot reach each other serve every key through a third | Two partial partitions of 18 s and 38 s in 182: 1,020 rounds of three calls, pinned to each of seven nodes. One in each local run. | Held, **after a failure**; see below |
| A Query from the cache is current and ordered | 19,580 Query calls, and 192,933 reads of keys that were written three times or more. The servers answered at least 112,368 range reads from the cache, `purlane`'s included. | Held |
| Puts that follow prepared transactions stay serializable | 11,718 register values, 2,929 pairs and 799 conditional puts. 1,780 of one client's 3,878 such transactions started during another. | Held. How many followed a prepared one is not known. |
| Reused table files survive power loss | Power was lost during 2 checkpoints and 3 compactions, and twice while a deleted spare file was open for writing. There were at least 1,419 checkpoints. | Held; no directory was set aside as damaged |
| One clock that is ahead deletes no live item | 100 items, past their expiry by one server's clock for 64 s | All stayed. They were gone at the end, and 100 expired items went meanwhile. |
| A retry does not apply to a table that was created again | 240 retries of PutItem, UpdateItem, BatchWriteItem and TransactWriteItems, through random nodes; a third after a migration, and a third after killing all nodes | All returned 200, and none applied again |
| `coppice salvage` copies every table | Three of five directories, 3 s after 5,632 calls. The checker judged the new cluster's Scan as the final state. | All 431 items were right. The old cluster was idle; a loss under load promises less, and was not tried. |

The last three were one-off scripts, and are no part of `tests/promises`.

Promised, but not checked by this client: the upgrade of a version 1 directory, the backup of a one-node cluster that grew, frame
batching and the grid (nine nodes or more), the memory limits, `drain-node`, a rolling restart without errors, the 3 s recovery target,
the limits of `compatibility.md`, and `security.md` beyond signed requests and TLS between nodes.

## Failed runs

| Run | Report | Cause |
| --- | --- | --- |
| Seed 3 at 678d228 | Calls failed 4 s into a partial partition that began 1.5 s after a full one | The server. It found a relay after 4.7-5.1 s, and marked two nodes down meanwhile. The timeout before a search grew with the round trips of probes, and a partition had held some for seconds. A script reproduced it 3 times of 3, with 0.7 s in a fresh cluster. After a2b4bd3 it took 0.7 s in all five cases. The check is unchanged. |
| The same record | 438 violations of P7 | The checker, which had no final Scan; see 181. |

The other ten local runs before cbe84ea, on five builds from 5446ba7 to 241447d, passed.
