# The control plane at 1,000 slow nodes

## Problem

On the machines of entry 005, a frame costs about 300 us of CPU to send and as much to receive, so one node handles about 3,300 a
second. `coppicedb-sim scale` charges that time. Every figure here is one run.

With 1,000 nodes starting within 10 s, the founder received map pulls, greetings, reports and leader probes at several
times its capacity. The map stayed at version 8 from 35 s to 105 s, the controller lost its leadership repeatedly, and
after 115 s only 1,677 of 2,001 groups were active and 2 healthy nodes were marked down. 300 nodes at 100 us a frame were founded in 11 s.

## A wrong first model

The first model charged one receive for each peer in a turn, as TCP would if frames queued in a socket. An overloaded node
then batches its way out, and founding finished in 40 s, with the founder sending 17 MB/s of maps. But the cost on the real
machines is paid for each packet, before the socket. Charging each frame showed the collapse.

## Changes

They were made together, so their separate gains are not known. Founding then took 27 s, with the founder at most 52% busy.

| Traffic to one node | Before | After |
| --- | --- | --- |
| Greetings of waiting nodes | 1-10 a second from each: 1,935 frames/s with 500 waiting | The join address answers with a delay: 393 frames/s |
| First map | The founder invited every node, and each pulled again after 500 ms: 36 MB/s | A tree of degree 16, and a timeout that doubles: 7.5 MB/s |
| Greetings of unregistered members | Twice a second | Once a report interval |
| Reply to a report | Brought the change, and its header started a pull of the same change | No pull |
| Routine reports | 333 a second; 838 frames/s on the idle controller | 200 a second; 571 frames/s. `down` takes 17 s in place of 11 s |
| Early reports, and reports that the balancer awaits | Up to 5,000 and 2,000 a second | 300 a second each |
| Retries and leader probes | Every 64 and 100 ms from each node, so a slow controller got slower | Slower by nodes / 100 |

## Found afterwards

- **Each version copied the whole map** on every node, about 7,000 allocations. It was the top of the simulator's profile.
  A node now keeps the previous version, and replays the changes on it once its readers are gone. The median node's time
  while founding fell from 13 to 2 ms/s, on a noisy host. A persistent tree would do the same, but changes a type that
  every crate uses. The whole map is still written to disk, at most every 8 s at this size.
- **The ledger's root was chosen among the first active groups,** and the next roots in id order, with no regard to the nodes that
  they share with the controller. With a controller three times slower, half of all requests still failed after 10 s, and
  there were 1,988 leaves. With roots on separate nodes, and the last change of journal/091, 4% failed and there were 15,698.
- **`status` showed 19 of 1,000 healthy nodes as not answering,** and `tree` lacked 10 groups, because their calls timed out
  after 3 s while first packets took up to 4 s. The timeouts now grow by 5 ms for each node. At 300 nodes that is 2.5 s, and
  `status` still missed 5; at 1,000 it was not run again.

## Left as it is

- Slow first packets and slow nodes caused no `down` mark and no replica move, and at most 5 elections in 1,001 groups.
- The controller's node leads a data group like any other, and pays 13-30% of a core for reports on top.
- The controller's replicas can share two nodes with a data group. Stopping all three stopped 2% of the requests at 100 nodes.
- Each migration adds about one route to every cache, and routes do not merge. With split limits of a few writes a second,
  noise keeps the balancer moving: 150 migrations a second at 1,000 nodes and 3 writes/s for each, and 45 at 12 writes/s.
