# Noisy machines, and dials to the controller

## Healthy nodes were degraded

A node's CPU was judged by the latest timer of each second. Beside two busy loops that was 10 ms, 1.0-1.1 times the limit. One stall in a second gives a healthy machine the same value,
so six of seven equal servers were degraded at some time in [entry 501](501-faults-on-separate-machines-fifth-version.md).

| Signal of one second | Healthy peers | Beside two busy loops | Verdict |
| --- | --- | --- | --- |
| The maximum lateness | 3 ms | 10 ms | Too close |
| The sum of the lateness beyond 2 ms | 1 ms | 176-229 ms | Not built. By calculation, it would miss one pause of 100 ms among machines that lose 50 ms in short waits. |
| The root of the sum of squares | | | Chosen, with a margin of 15 ms in place of 4 |

The norm equals the maximum for one stall, and grows with the number of short ones. On a saturated machine it grows only with the root of the lateness, since longer turns are fewer.
Such a machine is now an outlier at four times the lateness of its saturated peers, not twice.

With it, six four-core machines degraded no healthy node in about 25 minutes of load, fills and overloads, and found both busy loops and pauses in 5 s. Five times the peak degraded one of 100 machines, and one of twice 50.
On 100 machines that are 90% busy, neither busy loops nor pauses degrade a node any more, and p99 through the others rose by at most a fifth.

The `network` and `disk` signals are unchanged. With the old rule, a bulk fill of 30 one-core machines degraded one node, for a round trip of 163 ms against 32.

## Dials to the controller's leader

A node that saw a newer map version in a frame pulled the change from the frame's sender, also if the frame had come through the grid. A pull never takes the grid, so it dialed. The controller's
leader has each version first, and answers every node. A node now ignores the version of a frame from the grid, and pulls from the relay a round trip later.

[Entry 401](401-slow-nodes.md) had dropped this change, because the simulator's connection counts hardly moved. Counting each first frame to an unconnected peer by its cause shows the effect.

| | Before | After |
| --- | --- | --- |
| 600 simulated nodes: pulls that dialed the new leader in the 5 s after an election | 36 | 0 |
| Dials for control plane messages outside a node's row and column, in the first 15 s of load | 2,374 | 0 |
| 49 nodes that all ask the controller just after a change: nodes that send to it directly | 45 | 23 |
