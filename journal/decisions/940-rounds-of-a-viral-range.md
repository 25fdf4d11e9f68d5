# The rounds of a viral range on 1,000 nodes

## Problem

A new table that gets 250,000 writes/s, or a hash key that gets half of them, must be served within 10 s. [Entry 864](864-spreading-by-demand.md) ended with 7.9% of the writes failing in second 10, and with the advice to shorten a round.
On the commit at which this work began, the same simulation was far worse: the table never left its first group, and nearly all writes failed for the whole 12 s.

## What bounded the rounds

A temporary patch printed every traffic window, plan, migration step, election and refusal. The runs use the commands of [entry 640](640-spreading-a-viral-range.md).

| Cause | Evidence | Change |
| --- | --- | --- |
| The gateways pause together and then send together. The source executed such a wave in one turn, and its replies reported the delay of the idle time before it, so the windows grew. | One turn had about 12,000 writes and took 1.4 s. The group then elected another leader, which aborted all 33 migrations, and met the next wave. | From 65 nodes on, a turn executes at most 512 clients' requests. The wait of the others counts as queueing delay. |
| A hot node waited 0.6 s and a second report for its plan. | The first plan came at 1.2 s on 300 nodes, and at 1.9 s on 1,000. | A node with five times the mean load and three times the write limit is *viral*, and is planned at its first report. |
| A suspended source got further plans for the leaves that it had kept. It redirects nobody until all migrations have ended. | Entry 864 | It refuses them. |
| The first nodes of the second round took all cool nodes. | On 300 nodes, the last ones got one destination each, and failed until second 9. | The destinations of a wide plan divide the cool nodes. |
| The first contacts of 1,000 gateways saturate a node with frames. For up to 1.5 s it serves about 500 writes/s, and then 4,000. | Plans for that low rate had one to four destinations, each of which needed another round. | From 128 nodes on, the first plan of a node that is not viral waits 2 s. |
| Twenty parts of 12,000 writes/s each saturate their nodes, and so do many of their own parts. | The third round began in second 7. | With 128 cool nodes, a viral group is divided into 64 equal parts. |
| A suspension of a node that could serve its load was the only cause of its refusals. | In seconds 8-10, most failures were those of suspended nodes with 1,500-2,400 writes/s. | From 128 nodes on, only the source and the destinations of a wide plan suspend at five times the mean, and any other node at ten times. |

Reports, splits, stale routes and the creation of groups bounded nothing.

## Results

Each row is one run on 1,000 simulated nodes, and gives the share of the full rate that failed. The builds also differ in other changes, which shift every timing.

| New table | Second 6 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- |
| The first three changes, and an early form of the fourth | 79% | 41% | 32% | Not run | |
| With wide plans, and no narrow plan for their destinations for 5 s | 29% | 0.5% | 0.4% | 0.3% | Not run |
| With the wait of 2 s instead, and suspensions at ten times the mean for every narrow plan | 38% | 28% | Not run | | |
| **The destinations of a wide plan suspend at five times again** | 38% | 4.1% | 1.9% | 0.15% | 0.12% |

The viral key ran on the build of the fourth row. Of its 125,000 writes/s, 4.6% failed in second 8, and then 1.0%, 0.13%, 0.32%, 0.12% and 0.06%. **Both still miss the target of 0.1% after 10 s, narrowly.**
The remaining failures were not traced on the last build. The new table keeps the median node over 90% busy. On 300 nodes, the build of the second row cut the failed writes from 190,000 to 94,000.

## Options that were not built

| Option | Why not |
| --- | --- |
| One round to 250 destinations | Each migration reads all retry records of its source. On a busy group, that is several seconds for 250 of them. A shared pass would remove that cost. |
| The queueing delay in the reports, as the sign of saturation | The rate that a plan can divide is still the measured one, and the true rate showed within 1.5 s in every trace. |
| The limit of a turn on every cluster | The windows of few gateways already bound a turn, and the behaviour of small clusters under overload was tuned without it. |

## Costs

- On a cluster of 128 nodes or more, a moderately hot node is relieved 1.4 s later.
- A wide plan makes up to 64 leaves of 30 writes/s or more. If the range was offered no more than it served, they are cold, and merge after a minute.
