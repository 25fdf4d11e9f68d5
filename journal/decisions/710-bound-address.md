# A data directory is bound to its advertised address

**Problem.** Peers took a known node id at a new address for a node that had moved ([bug 278](../bugs/7278-copy-merged-with-its-original.md)). A probe of the previous address caught a copy only while its
original was running. A copy of three nodes that started while the originals were stopped captured their gateway, and the original lacked every write that the gateway then acknowledged.

| Option | Result |
| --- | --- |
| Probe again later | Rejected. When both processes run, neither can tell which must exit: after a real move, the one at the old address is the stale one. |
| Bind the directory to an inode, a machine id or an IP address | Rejected. Each changes when a pod is created again on the same volume, which must need no operator. A block-level copy keeps the first two. |
| Bind it to the text of `--advertise`, and let the operator state a move | Chosen. An ordinary restart never changes that text, and a copy that runs beside its original must. |

`--moved-from` names the previous address instead of being a switch. A switch that stays in an environment file would admit every later copy. A stale address admits no copy of the moved directory.

**Details.**

- The address is in its own file. The stored map, which the probe used, lacks a waiting node, and shows a new address only after the node has joined there.
- An absent or damaged file falls back to the stored map. That opens directories of version 8 without a command, and a flipped bit cannot stop a node. For the same reason, a full disk does not stop the first start after an upgrade.
- A waiting node is bound too, since a machine image of it would give many nodes one id. That alone would refuse `coppice cluster` with another `--port` after a port conflict at its first start, so that command passes the flag itself until it has founded its cluster.
- The probe stays, because copies are started with the flag.

## The limit

These two executions give every node the same input up to the moment at which it must serve:

1. Node A stops permanently. Its directory is moved to address B, and starts with `--moved-from A`.
2. Node A stops for an hour. Its directory is copied to address B, and starts with `--moved-from A` and the same cluster key.

The first must serve, so the second does too, and its writes are lost if the copy is discarded. The remedy is a new cluster key for a copy, which
`test_copy_with_a_new_key_stays_separate_while_its_original_is_down` tests.
