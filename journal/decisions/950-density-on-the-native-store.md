# Density on the native store

## The questions

One machine cannot answer these, because its nodes share one page cache, one disk and a loopback network, and because it cannot lose its unsynced writes.

| Question | Machines |
| --- | --- |
| Does a one-core machine with 4 GiB take its share of 6 TB on 1,000 machines, which is 6 GB of items and 18 GB of replicas? The full run needs at most 22 GB on the fullest disk, an unattended fill of 5 MB/s and a verification of 7,000 items/s for each machine. | 24 with one core |
| Does every acknowledged write survive a power loss of one node, a zone and all nodes, also during the conversion of a RocksDB directory? | 6 with one core, and a client |
| With 4 GB of items on each machine, what do a reboot and a silent zone copy, does the loss of three quarters of a zone fill a disk, and how long does a repair take? | 12 with one core, the fewest that have four in each zone |

## 6 GB of items on each machine

```sh
scripts/load-test ... --machine-count 24 --players 40000 --small-leaf-size 64MB --fill-warm-rate 2500 --fill-concurrency 24 --phases fill,hold,verify
```

Both fills of 147 GB ended by itself, and all 72 million items were verified. A mistake weakens these figures: the 320-350 cores of [entry 951](951-the-recommended-cluster.md) ran meanwhile, probably on the same hosts.
That was for a third of the first fill, and for everything after the second.

| | 25ba8a6a, with 16 batches in flight | 0b039d3f, with 24 |
| --- | --- | --- |
| Fill, MB/s for each machine | 3.8 | 5.1 |
| The first, the median and the last generator ended after, s | 1,045; 1,336; 1,636 | 775; 888; 1,213 |
| Fullest disk of 25 GB at any time; after the verification | 20.7; 17.9 | 24.4; 19.5 |
| Mean disk after the verification, GB | 16.0 | 16.7 |
| 250 item writes/s each: failed or dropped; GetItem p50 / p99, ms | 0.11%; 37 / 244 | 1.2%; 63 / 5,374 |
| Verification, items/s for each machine | 9,900 | 7,300 |

The first fill ran at 6.5 MB/s until the disks were half full, and at 1.3 in its last minutes. These causes were changed together, so none was measured by itself.

| Cause | Change |
| --- | --- |
| A generator repeated a refused batch first, so all its requests soon waited for the slowest group | At most four batches repeat at a time, and the others write new slots |
| It read back each batch with an unknown outcome. Those reads count as clients' traffic, so the nodes held their batch writes to a tenth of a core. | A fill's items are deterministic, so it writes them again |
| A gateway sent each refused item six times in 200 ms. The tunnel of a leader that was behind took a third of its core, while its merges wrote 15 MB/s. | It sends a batch item once more, after 200 ms |

The second fill's peak of 24.4 GB was a follower that received a snapshot of 7.5 GB beside its old replica, probably through [bug 491](../bugs/7491-other-files-cause-snapshots.md).
**What remains** is the last quarter of the time, in which a few slow machines finish their shares. Also, further groups are created only once the mean has 4 GiB, so the fill ends with groups of 7 GB beside empty ones, and migrations run during the measurement.

On the slowest machines, a stall made the generator open 2,048 TLS connections, and its node then served almost nothing for 15 s. The load test now allows the connections for one second of requests.

### A third fill was slower

Commit 6501cad5 ran with `--compression always`, and its first 13 minutes were beside the large machines. It made **3.1 MB/s**: the shares ended after 1,206, 1,338 and 1,992 s, and the fullest disk had **23.5 GB**. Compressing from the start showed no gain.

Postponing refused batches had a cost that was overlooked. Six generators were left with only one slow group's batches, had none acknowledged for 30 s, and ended. A fill continues from its oldest unacknowledged batch, which for one of them was at 13%.
The other 18 had finished after 1,518 s. The load test now allows 240 s without progress. It also takes over a lost machine's share once its claim has expired; before, it waited for a pause in the completions, which 1,000 machines would not have.
**Neither change has run on separate machines**, and a fill that does restart still repeats most of its share. Storing the postponed batches in the checkpoint would fix that.

**That fill is not verified.** All nodes were killed and restarted, and the verification was stopped after 450 s, for lack of time, so it made under 6,700 items/s. One group still refused single writes for its backlog a minute after the restart.

So 6 TB on 1,000 machines needs 20-33 minutes for its fill at best, and can fill the fullest disks. 4 TB leaves room in both.

## 4 GB on each of 12 machines

The build had the snapshots of 37c24a64. The fill made 6.3 MB/s. The load was 175-250 item writes/s for each machine, which saturates the slowest, so up to 1.7% of the requests failed or were dropped in these phases. The final verification was complete.

| Fault | Result |
| --- | --- |
| A clean reboot of 60 s | No snapshot. The node had caught up 20 s after its start, with 191 MB of log. |
| A zone is silent for 160 s | p99 was back at 150 ms after 3 s. **Two of 25 groups needed a snapshot**, through bug 491. |
| A machine with 12 GB is destroyed | **244 s** until full replication, against 120. The timeout took 30 s, and two of the zone's three other machines were degraded. |
| Two more of that zone are destroyed, during the verification | The survivor took one more replica, and kept 7.6 GB free. That copy started only after `remove-node`, probably because the planner counted the files of nodes that were down (bug 485). |

## Power loss

Six machines lost their unsynced writes, while a client on a seventh knew every acknowledged write and recorded a history. The restart markers were deleted too. The build was 25ba8a6a, and 6d2c931f for the last row.

| Data on each machine | Power losses | Result |
| --- | --- | --- |
| 1 GB of items that 7d50ad21 had written | All machines under 7d50ad21; all again, five of them in the middle of the conversion; two single machines, a zone, and all | Verified, with a history of 11,968 operations |
| 1.5 GB, during the fill of the last third and a closed loop | Five times all machines, and eight single ones | Verified, and `check-replicas` found all 39 replicas equal |
| 1.5 GB, during the fill, a closed loop of `new-keys` and the verification | Eight times all machines, and six single ones | Verified, with a history of 4,446 operations |
