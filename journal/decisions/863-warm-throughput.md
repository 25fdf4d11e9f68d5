# Warm throughput

## Problem

A new table starts in one group. Offered 250,000 writes/s on 1,000 simulated nodes, it refuses over a million writes before it has spread. An operator who knows the launch date could do nothing about that.

## Options

Only the last one was built.

| Option | Result |
| --- | --- |
| A standing limit on each group's share of the hashes, as for the ledger | The ledger's factor of 6 spreads nothing on a small cluster. A tight one would undo the balancer's moves for ever. |
| A job that places each range, as a restore does | It needs an owner that survives failures, and would reshuffle a large table that is already spread. |
| A flag in the table's record, which each group works off once | The groups need no new stored state, and the flag is the status that DescribeTable reports. |

## Decision

Setting `WarmThroughput` sets the flag. The hashes are divided into one part for each 60% of a leaf's rate limits, up to the number of groups. A group with over 1.5 parts sends ranges to their assigned groups,
and reports the version of the map at which it had none left. The controller clears the flag once all groups have reported the version of the table's record.

The parts are not split further in advance, because a split takes half a second and refuses nothing. What would undo the spread is the migration of idle leaves to their left neighbours, so that is off for the table's hash leaves.

DynamoDB refuses to lower the values. Here they can be lowered, since that is the only way to let the table merge again.

## Limits

- A table that already has data can keep up to 2.5 parts in one group.
- Nodes that join later get leaves only by load and bytes, until the value is set again.
- Each range costs its source one pass over its retry records, so spreading from a busy group takes longer.

## Result

On 1,000 simulated nodes, a table with 250,000 writes/s was spread 13 s after its creation. It was then offered that rate for 4 s, and none of its 1,002,000 writes failed. That is one run.
