# The native store in the simulator

## The problem

The simulator's nodes kept their checkpoints in a map in memory. A checkpoint was one atomic step, damage was a range of
keys that the map pretended not to have, and nothing was ever merged. No seed could find a bug of a storage engine.

## The decision

Each simulated shard now runs `crates/store` on a directory in memory, which tears and reorders unsynced sectors, lengths
and names at a loss of power. The log and the tables share one capacity. Block sizes and merge thresholds are random.
Each tick runs a random number of steps of two merges and of the scrubber, and a stopping process continues its merges
until its disk fails, so crashes also interrupt commits. Damage is now real: changed bytes, unreadable sectors, and
truncated or missing files. The map in memory remains for the unit tests of the crates below the simulator.

**A cluster hides the bugs of its store.** A node that has removed a needed file reports damage and copies the keys from a
peer, and every check of the clients passes. The simulated disk therefore records which tables a fault has touched, and
fails the seed if the store suspects any other.

| Planted bug | Caught by |
| --- | --- |
| The manifest is committed before the names of its tables are synced | Seed 0, through that record |
| A checkpoint keeps the previous metadata | Seed 0 |
| A merge above the base drops tombstones | Seed 0 |
| A damage report omits keys | Seed 10 |
| A file that a snapshot has is removed | No seed in four minutes, since most snapshots end within one turn. A directed test has it. |

## The cost

The first version took twice the CPU time for 24 seeds (174 s against 90 s, on a busy machine). The guess was the tiny
blocks and the frequent merges, but checkpoints and merges were only 9% of the profile. Scans were 25%: every seed limits
a step of a scan to two keys, which the map had ignored, and each step positions a cursor in every table. One store in 16
keeps that limit, and the others may pass 256 keys. The write buffers keep it in every seed.
After that, 100 other seeds took 5.0 s each, against 3.7 s for the first 24 without the store. The two figures are not paired.

## What the planted bugs showed about the tests

The removal of the tables of a failed commit was first caught by nothing. A commit lacks space only while the manifest's
files grow, and no test had a manifest of over 8 KiB. The tests of crashes and full volumes now use growing metadata.
