# Bug 641: a directory of format 8 never joined nodes that it did not know

**Found by** the independent test of upgrades, in two ways. A node was down while all its peers were replaced, and then all nodes were upgraded. And a one-node cluster was upgraded and grew, and its first disk was then restored to the snapshot from before the upgrade.
In both cases the node stayed outside the cluster, whereas a directory of format 9 joined within seconds.

**Cause.** A map of format 8 has no [disk state](../decisions/700-known-nodes.md), and was opened as `Active`, because it could be an old copy that had led alone. Such a node takes no unknown node's map, and only a controller that it knows ends that state.

**Fix.** A map with an epoch is opened as `Confirmed`, and becomes `Rejoining` without a restart marker, like any other. A copy that has led alone has started an epoch of its own, so the cluster's map does not descend from its map. A map from before format 8 has no epoch, and stays `Active`.

Letting every `Active` node take a map in which its known nodes are removed was rejected. It would not cover the second case, and would weaken the rule for current directories too.

**What remains.** Format 8 stored a new epoch lazily. An old copy that led alone under that release, and was stopped between its first write and the storing of its epoch, is not recognized. That release did not protect against such a copy at all.
A directory that release 0.2.0 has already opened, and has stored as `Active`, keeps that state. Its remedy is an empty directory.

**Test.** `test_copy_of_directory_version_8_opens_as_confirmed`.
