# Placement by bytes

## Problem

The planner gave every node equally many replicas, and evened out group sizes to within a quarter. After a cluster of 12 nodes had doubled, the fullest node held 1.33-1.44 times the mean, and the busiest leader first got 1.3-1.5 times its earlier writes.
Unequal disks were not considered. Admission assumed that a replica takes twice its item bytes, so it refused repairs once items were 42% of a volume, whatever the store really needed.

## Decision

| Subject | Rule | Alternative, and why not |
| --- | --- | --- |
| Amplification | All nodes' file bytes over their item bytes, plus a tenth, and at most 2 | Each node's own ratio is lowest just after it has received copies, which is when it matters. |
| Shares | Equal until a volume is half full, then in proportion to the usable space | Equal fractions at any fill would give a large disk most of the work in a nearly empty cluster. |
| Replicas | Counts in proportion to the shares | Replica moves by their bytes cannot reach 1.1 with four or five replicas on a node, and would compete with the leaf moves. |
| Leaves | Moves that lower one cost over volumes and group sizes | Equal groups leave a node with five replicas at 1.19 times a mean of 4.2. |
| Growth | The new replica takes over the leadership of the one that it replaces. No transfer for even counts exceeds the load of the busiest leader. | A follower led the group beside its own ones until its copy had finished. |

The alternatives were rejected by this reasoning, and not built.

## Results

Twelve one-thread nodes in three zones became 24, and nine were then drained. They had 600 MB in 2 MB leaves and 6,000 requests/s, on seven cores of a busy machine. Each figure is one run; both were verified, and no call failed.

| Measure | Before | After |
| --- | --- | --- |
| Fullest node over the mean: before growth; 97 s after it; after the drain | 1.12; 1.44; 1.25 | 1.04; 1.05; 1.04 |
| Writes of the busiest leader over the earlier mean: before growth; 8 s after it | 1.10; 1.39 | 1.24; 1.21 |
| Median p99 of a second during the growth; during the drain, ms | 13.3; 9.7 | 14.8; 17.4 |

The write rates of one status report vary by about a fifth at this load. The p99 may be a cost of the further migrations, but the machine's other load differed between the runs.

In the planner's model, 24 and 102 nodes with four or five replicas each end at 1.04 times the mean, after about 11 migrated leaves for each node, and then move nothing. Volumes of 44 and 88 GiB end at equal fractions by replica moves alone.
