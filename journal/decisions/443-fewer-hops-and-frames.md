# Fewer hops, frames and syncs

## Problem

On 100 one-core machines at 250 item writes/s each, GetItem took 68 ms at the median and 215 ms at p99. A request cost 5.0 packets, 3.5
frames and 0.38 syncs. A program that sends such messages with no database behind them takes 11 and 68 ms, and 5 and 51 ms with three hops and one
notice after a transaction's votes.

## Options

| Name | Change | Kept |
| --- | --- | --- |
| Cleanup | After the votes, only the data commits cause frames. Their replies and the ledger's commit wait up to 100 ms for other traffic, not 10. | Yes |
| Withholding | The third replica's acknowledgment no longer fetches the next entries, which caused another sync and acknowledgment | Yes |
| Late quorum | The second follower is asked after 5-50 ms, not 2-10, which a busy quorum often exceeded | Yes |
| Reads | Gateway, follower, leader, gateway. The follower adds its term. | Yes |
| Writes | Once the leader has synced an entry, it passes the reply to a follower, which sends it after its own sync | No |
| One entry | A group has one uncommitted entry, not eight | While frames are held |
| Late commit | The data commits wait 100 ms too | No |

Watermarks in place of the replies and releases were not built. They would save bytes, and frames are the cost. Delays alone leave the
order of the commit protocol as it is, so a lost or redirected commit needs no new rule.

`replica/tests/three_hop_model.rs` explores Raft with four terms, and with two membership changes. With both three-hop paths it had 1.3
million states and no stale read, and found one when any of six rules was left out. It first missed the rule that a follower answers only in the
entry's term, because its appends copied whole logs and its deposed leaders never campaigned. A leader that ignores the follower's term
survived 200 seeds of the simulator, so that planted bug names a directed test.

## Method

Commit 445c1b5 has every option, and a file selects them inside one running cluster. Settings alternated, each for 3 s of warm-up and 6 s of
`purlane`. Both clusters were verified afterwards, and no request failed. A cell is the range of its runs. The machines' network tunnel runs on their own cores,
and speeds vary between runs and machines. *Small three* is the first three options together.

## 100 one-core machines, 250 item writes/s each

| Setting | Runs | GetItem p50, ms | GetItem p99 | PutItem p50 | Packets | Frames | Syncs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 6 | 65-70 | 205-238 | 67-72 | 4.94-5.10 | 3.48-3.58 | 0.38-0.40 |
| Cleanup | 2 | 65-71 | 266-332 | 67-72 | 4.85-5.01 | 3.40-3.50 | 0.38-0.39 |
| Withholding | 1 | 67 | 214 | 69 | 4.99 | 3.50 | 0.37 |
| Withholding, late quorum of 2-50 ms | 3 | 64-66 | 204-223 | 67-69 | 4.91-4.99 | 3.42-3.47 | 0.37-0.38 |
| Reads, second hop sent at once | 3 | 65-70 | 203-221 | 68-72 | 4.92-5.05 | 3.45-3.52 | 0.38-0.40 |
| Writes | 3 | 74-76 | 215-225 | 68-70 | 5.16-5.19 | 3.68-3.70 | 0.37 |
| Small three | 3 | 61-65 | 189-213 | 64-68 | 4.83-4.93 | 3.34-3.41 | 0.37-0.38 |
| Small three, late commit | 1 | 63 | 208 | 65 | 4.79 | 3.31 | 0.38 |
| Small three, no frame held | 2 | 64-66 | 215-231 | 68-70 | 5.09 | 3.47 | 0.32-0.33 |
| Small three, one entry | 2 | 56-58 | 199-214 | 63-65 | 4.89-4.93 | 3.36-3.37 | 0.26 |
| Small three, reads | 5 | 59-61 | 198-226 | 64-66 | 4.81-4.84 | 3.29-3.31 | 0.38-0.39 |
| Small three, reads, two entries | 3 | 56-57 | 192-209 | 63-64 | 4.81-4.85 | 3.25-3.29 | 0.32-0.33 |
| **Small three, reads, one entry** | 3 | 53-54 | 184-197 | 62-63 | 4.83-4.84 | 3.26-3.27 | 0.27-0.28 |

The high p99 of cleanup alone is unexplained; the rows that combine it with the other two do not have it. In a closed loop, the small three
raised a machine's rate from 531-546 to 547-561 item writes/s.

## Six four-core machines with four shards each, 9,000 item writes/s

Three runs each. The whole cluster became about a fifth faster during the test, so only differences within a round mean much.

| Setting | GetItem p50, ms | GetItem p99 | PutItem p50 | Packets | Frames | Syncs |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 19-24 | 43-55 | 20-26 | 4.24-4.53 | 3.05-3.23 | 0.44-0.51 |
| Cleanup | 22-25 | 48-59 | 24-27 | 4.11-4.28 | 2.92-3.06 | 0.41-0.47 |
| Withholding | 20-26 | 42-60 | 21-28 | 4.09-4.34 | 2.90-3.07 | 0.40-0.48 |
| Late quorum | 21-27 | 46-79 | 23-29 | 4.14-4.27 | 2.85-3.05 | 0.40-0.47 |
| Reads | 15-21 | 39-61 | 20-28 | 4.14-4.32 | 2.95-3.10 | 0.41-0.50 |
| Writes | 20-28 | 47-67 | 20-27 | 4.36-4.69 | 3.22-3.46 | 0.39-0.50 |
| One entry | 19-26 | 42-59 | 22-31 | 4.04-4.34 | 2.81-3.04 | 0.34-0.43 |
| **Small three, reads** | 16-20 | 39-54 | 21-27 | 4.01-4.18 | 2.82-2.93 | 0.41-0.48 |
| Cleanup, withholding, reads, writes | 14-21 | 37-47 | 17-24 | 4.28-4.55 | 3.09-3.24 | 0.43-0.51 |

The closed-loop rate was 17,700-19,300 before, 18,700-19,100 with the kept options, and 18,300-20,900 with the last row.

## Loopback and the simulator

Three nodes on loopback at 750 item writes/s, three runs of 3 s. Other programs used the disk, so write latencies say nothing, and syncs little.
The simulator had 60 machines at 150 item writes/s each and 100 us for a frame, in two intervals of one run.

| Setting | Loopback: frames | Syncs | Simulator: frames/s of the median machine | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Before | 2.75-2.77 | 0.59-0.72 | 3,364-3,469 | 4 / 66-67 |
| Cleanup | 2.74-2.78 | 0.62-0.72 | 3,334-3,398 | 4 / 60-74 |
| Withholding | 2.68-2.74 | 0.56-0.59 | 3,442-3,450 | 4 / 49-63 |
| Reads | Every gateway has a voter | | 3,145-3,176 | 3 / 81-90 |
| Writes | 2.71-2.78, answered by the gateway's replica | 0.62-0.64 | 3,920-3,970 | 4 / 120-127 |
| One entry | 2.55-2.67 | 0.54-0.65 | Not run | |

## Decisions

Three-hop reads lower the median by about a fifth on six machines. They have a cost: a confirmation round turns to the other follower within
milliseconds, and a read through a slow follower only after 100 ms. That is the likely cause of the simulator's higher p99, where 5% of the machines are
saturated. Gateways now avoid degraded followers, which the measured commit did not.

Three-hop writes shorten a write on six machines by a tenth, but the proof of the leader's sync is one more frame. On 100 machines
they gained nothing and slowed reads by a tenth. They are worth another look for clusters whose round trips are long and whose cores are idle.

One entry at a time lengthens writes on a cluster that is not saturated. So an entry waits for the previous one only as long as the
node holds its frames, at most 30 ms. That combination was not measured by itself.

## Wrong guesses

- That the third replica took a third of the syncs. Withholding saved almost nothing; the leader's own small entries were the cost.
- That three-hop reads save a frame for each read. Three reads already shared a round.
- That fewer frames would end the saturation. The cores stay at 90%: whatever is saved shortens the queues, so batches shrink until the frames are back.
  Only a cut far larger than these would leave that state. Three packets in ten carry no frame, and a gateway's 2.8 unbatched frames for a request are untouched.
