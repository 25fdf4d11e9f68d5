# Bug 878: `status` said that the repair of a running node waits

**Found by** an earlier independent test as a lead, and shown by a crate test.

**Symptom.** While the controller had no quorum, `status` listed a node as up, said that its repair waits, and advised starting it.

**Cause.** The list of blocked repairs took each node's state from the map. Only the controller records the return of a node.

**Fix.** Without a controller, that list counts a node that answers as up. It is then also a possible destination of the other repairs.

**Test.** `test_status_without_a_controller_names_no_repair_of_a_node_that_answers` fails without the fix.

## A lead that is no bug

A salvage does not copy the warm throughput of a single index, because the JSON of a table's settings omits it. A restore drops it on purpose, since the receiving cluster's format version can lack it.
The same holds for a salvage, whose indexes get their table's values. The operations guide now says so.
