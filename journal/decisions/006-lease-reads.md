# Lease reads against quorum-confirmed reads

## Problem

Two thirds of Purlane's requests are reads. Confirming leadership costs each of them a round trip, unless its gateway is
a follower of the same group.

## Experiment

Commit d80bec3 answers reads under a 500 ms lease, which a confirmation round renews. Followers then cannot campaign as
soon as a connection closes. It is complete enough to time, but lacks the vote delay after a restart and the revocation
at a leader transfer. Four clusters of ten one-core machines ran `purlane` at the same time, two with each design.

| | Quorum | Quorum | Lease | Lease, one machine starved by its host |
| --- | --- | --- | --- | --- |
| Frames/s of the median node at 50 item writes/s each | 672 | 675 | 593 | 653 |
| GetItem p50 / p99 there, ms | 5.1 / 26 | 4.4 / 23 | 3.4 / 20 | 4.9 / 141 |
| GetItem p50 / p99 at 250 item writes/s each, ms | 19 / 95 | 15 / 76 | 13 / 77 | 20 / 811 |
| Closed-loop item writes/s | 9,962 | 10,831 | 11,230 | 8,572 |

## Decision

Leases save about a millisecond and 12% of the frames, and the throughput is within the spread between machines. They
would make reads wrong on a machine that is frozen together with its clock, and turn a failover after a crash from
milliseconds into a second. No user should accept that for this gain, so there is no switch: commit 233d358 removes it.
