# 1,000 nodes on 100 one-core machines

Ten nodes shared each core, and their heartbeats alone took 35% of it. Some machines were cut from half of the others before
the fill, for good. `scripts/load-test` passed at the fifth attempt. Several things changed between attempts, so their
separate gains are not known.

| | Cut machines | What happened | Change afterwards |
| --- | --- | --- | --- |
| 1 | 5 | The fill fell to 261 writes/s, and a node had 571 connections after 90 s. Handshakes delayed replies, which started probes, which dialed more relays. | Above 200 nodes, frames take the grid in place of a dial. Relays are chosen among connected nodes. |
| 2 | 5 | No storm, and the fill stayed at 3,400 writes/s on 49 nodes. Paced gateways held each leader below the 200 writes/s at which the balancer calls it hot. | Lower split rates for these tenths of a core, and 100 players a machine in place of 250 |
| 3 | 5 | 219 leaders, 1,056 writes/s, and saturated machines. A reply took the other corner of the grid, so each hop looked silent and was probed. Each failed hop made its senders dial the receiver. | Both directions use one relay. A hop can take a detour. A failed relay is replaced by the other corner. Split rates of 100 and 300. |
| 4 | 2 | The fill passed with 80 connections a node. At 4,000 item writes/s the machines were 89% busy; two were destroyed, and the cluster collapsed. | See below. The rate became 1,800. |
| 5 | 2 | Passed and verified; docs/reference/performance.md has the figures. | |

Two machines are 20 nodes, as many as had lost links in the run on 1,000 machines. Five were not tried again.

## The collapse of the fourth attempt

Within 15 s of the loss, the median latency passed a second. Goodput fell to 40% of the offered rate, and stayed there.
Transactions were left in doubt faster than they were recovered. `status` counted 112,000 a minute and a half after the
load had ended, and 52,000 after another 90 s, with the machines still saturated. **That is far beyond the 30 s in which
in-doubt transactions are promised to be resolved.** The generators were ended by their timeout, so that attempt was not verified.

A node sent about as many frames through the grid each second as it had overdue intents. Each one asked its coordinator again every
second, even while its recovery was running, and no longer does. The overload was not repeated with that change, so it is not known
to be enough. Admission looks at one group at a time, and nothing slows new transactions when old ones are not being finished.

## Other findings

- The controller's nodes shared data groups, because placement prefers existing peers. Stopping two of them in the fifth attempt
  stopped a data group too, and 9 calls failed. The controller now grows onto other nodes. In simulation at 100 nodes, that
  took the failures while it is down from 40 a second to none. A first version steered the data groups instead, which did
  nothing on real machines, where they are placed first.
- `init` took 23 s. In the one attempt whose log was read, the controller abandoned and recreated 93 empty groups that had not reported.
- The balancer's threshold is a rate, so it does not relieve a node that saturates below it. That is left as it is.
