# Bug 18: an election of the controller made all nodes dial its new leader

**Found by** a run of 1,000 overloaded nodes, in which an intent lived 30.3 s.

**Cause and fix** are in [entry 633](../decisions/633-noisy-machines-and-dials.md): a node pulled the map from the sender of a frame that had come through the grid. It now pulls from the relay.
On 600 simulated nodes, the dials of the new leader fell from 36 to 0.

**It no longer reproduces.** This command overloads 1,000 simulated nodes on 100 cores, so that over half of the requests fail, and then stops the controller's leader:

```sh
coppicedb-sim scale --nodes 1000 --nodes-per-core 10 --leaves-per-node 10 --write-rate 8 --frame-cost-us 350 --slow-machine-percent 0 \
    --start-seconds 10 --load-seconds 15 --disturbances controller-election --disturbance-seconds 30 \
    --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start
```

With seeds 0 and 1, the oldest intent after the election was 10.5 s and 17.3 s, against 9.0 s and 11.0 s before it, and both runs verified. A temporary count of first frames in seed 0 found at most 4 nodes that dialed either surviving voter. No real cluster of that size was run.

The phase `controller-down` does exceed 30 s under that load. It stops all three of the controller's machines for 15 s. On 180 nodes, where intents reached 27 s, that took the quorum of two data groups, whose intents were resolved up to 10 s after their return.
On 1,000 nodes one was still unresolved 15 s after the return, when its age ended the run. That is within P6, which counts from the quorum, and a later trace confirmed the cause:

| That command with `controller-down` in place of the disturbance | Oldest intent | Resolved after the machines' return |
| --- | --- | --- |
| Seed 0, after the fix of [665](7665-hot-item-collapses.md) | 27.7 s | Within 15 s |
| Seed 1, on e957beb0 with a temporary trace and a limit of 90 s | 30.2 s, in one of the two data groups that had lost their quorum | After 9 s, and every other of over 20 s within 11 s |

Neither run was verified. The simulator's limit counts the time without a quorum too, so it is stricter than P6, and seed 1 still fails by it.
The other observation under this number, a group that kept refusing writes after a dense fill, is [bug 830](7830-light-writes-wait-for-the-backlog.md).

**The controller's test with `COPPICE_TEST_NODE_COUNT=1000`** failed for two faults of its own. It allowed 4 s for a map that, without data traffic, reaches a node with the reply to its next report, due every 5 s; it takes 4.97 s.
And its ten lost nodes included two voters of the controller. The timeout now follows the report interval, and the lost nodes share no group. Neither changes at the default of 100 nodes.
