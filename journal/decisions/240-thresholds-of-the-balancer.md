# Thresholds of the balancer

## Problem

In runs of `hot_range.py` at 2,500-5,000 requests/s, a node led over 1.5 times the mean for 10-53 s. On three nodes under plain
`purlane`, one led 1.09-1.14 times the mean for the whole run. The controller's log showed no command in those periods.

- The least excess was 200 writes/s. At those rates that is 30-70% of the mean.
- The other threshold was 10% of a mean that included following. On three nodes, a node that leads more also follows less, so that
  was 30% of the led load.
- A node whose peers' leaves were in groups without it followed little, and could lead twice the mean without being hot.
- The wait for cold leaves went by bytes for each unit of load, and not by the bytes that would move: 2.5 s for 4 MB.

Late reports, which I also suspected, were no cause: they come every 0.5 s up to 100 nodes.

## Options

In the planner's model, 12 leaves a node of 5-45 writes/s start in a few groups, with 15% noise on each reported rate. The table has the
seeds, of 40 each on 3, 5 and 7 nodes, in which a node leads over 1.5 times the mean after 8 s. Each row includes the second.

| Rule | Seeds |
| --- | --- |
| Before | 27, 26, 27 |
| The least excess is three times the square root of the mean, and a twentieth of the mean led load | 0, 12, 12 |
| A bound on the credit for following little | 0, 8, 12 |
| Following weighs 0.1 | 0, 3, 5 |
| Following weighs 0.2 | 0, 3, 10 |
| **That, a wait by the bytes to copy, and a confirmation that falls with the square of the excess** | 0, 0, 0 |

- The bound on the credit made a single leaf of 490 writes/s move ten times in 20 s. The loads were then no longer those whose
  squares a move lowers.
- With a weight of 0.1, a viral range on 100 nodes missed the model's limit, which charges a follower its real 0.4.
- With a confirmation that fell only in proportion to the excess, one seed was at 1.68 after 8 s. Noise shrinks with the root of
  the time, so the square is the better rule, and the smallest excess can wait longer.
- With 2.5 square roots instead of 3, noise moved 14-28 of 1,000 leaves in a minute on 100 nodes. With 3 it moved 1-6.

## Result

| Model | Before | After |
| --- | --- | --- |
| Three busy nodes, one at 1.13 times the mean | It stays | 1.03-1.05 after 5 or 6 moves, then none in ten minutes |
| A viral range on five nodes, to 1.2 times the mean | 3.2-5.2 s | 1.6-3.3 s |
| A new table on 1,000 nodes, to 1.25 times the mean | 15.0 s | 11.7 s |
| Leaves that noise moves in the minute after converging, 100 nodes | 0-3 | 1-8 |

What remains is the size of a leaf. At 2,500 requests/s the mean is 300-450 writes/s, and a viral leaf just under its limit of
500 cannot be divided.

## A leaf that never merged

The new moves made `test_hour_of_viral_ranges_leaves_bounded_leaves_and_routes` end with two leaves. The fault was older: an idle
leaf asked the route cache for its left neighbour's group, and keys that have never migrated have no route. The partition tests'
cache answered with the root group, which the real one does not.
