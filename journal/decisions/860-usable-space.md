# Headroom follows the space that a node can use

## Problem

[Admission](760-repair-does-no-harm.md) kept 15% of a volume's capacity free. On a volume of 252 GB that other programs had filled to over 85%, no replica could move, not even one of 100 KB.
Five process tests failed on such a machine. On a sparse ext4 image of 252 GB with 22 GB free, four of them failed in one run.

## Decision

Nodes report the bytes of their own files. Their usable space is those plus the free bytes, and the headroom and the planner's reserve are fractions of that. On a dedicated volume, nothing changes.

The reserve needs a lower bound, or a node with few bytes on a volume that others have filled would never shed them. It is 512 MiB, above the storage's own reserve for small memory budgets.

The other rules that read the capacity are the storage's reserve, the write buffer, the checkpoint threshold and the start reserve. Each is an absolute size that only a small volume lowers, so foreign files do not affect them.

## A second bug in the same rule

Each shard reports its share of the volume, but the rule compared that with the replicas of the whole process. A process with eight shards therefore refused copies at an eighth of the intended fill. The shares are now summed.
