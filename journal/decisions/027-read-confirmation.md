# Read confirmation

## Problem

A read must not be answered by a leader that has been replaced, even if its machine was frozen together with its clock.
That rules out leases as the default, and leaves a quorum check on the path of every read.

## Options

- **Raft's ReadIndex.** In `raft` 0.7 a reused context confirms stale reads, and a request before the term's first commit is
  dropped silently. Not built here.
- **Our own round.** One message with a term and a counter to each voter, answered without the disk. The reads of a turn
  share it, and the commit of a later entry counts as well. A rejoining replica does not answer.
- **A witness.** A gateway that hosts a voter reads that voter's term after the request arrived, and sends it along. That is
  the same evidence as an answer to a round, taken one message earlier.

Measured with three hosts on one thread, a release build and a busy AMD EPYC machine. CPU is for all three replicas and
excludes sockets, which cost more than all of it; the message count is the figure that matters.

| Confirmation | CPU per read, three runs | Messages per read |
| --- | --- | --- |
| Round, 1 read per turn | 750, 786, 762 ns | 4 |
| Round, 32 reads per turn | 30, 29, 31 ns | 0.125 |
| Witness | 68, 86, 71 ns | 0 |

## Decision

Use the witness where the gateway has one, and the round otherwise. On three nodes a witness serves each read that
enters through a follower. A read that enters at the leader, at a node without a replica, or in a group of five needs a round.

A round goes to every voter. Asking only one follower would halve the messages, but would stall reads when that follower
fails; it was not measured.

## What the tests missed

With confirmation removed, and again with the witness's term ignored, all 100 random seeds still passed. A deposed leader
must serve a read after its successor's first write and before it sees any message, and a cut-off leader steps down at about
the time that its successor is elected. Directed scenarios with an isolated and a paused leader catch both.
