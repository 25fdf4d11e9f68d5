# Bug 222: an admin request said that a new table does not exist

**Found by** `tests/promises`, once: `set_limits` got 404 through one node, just after CreateTable had succeeded through another.

**Cause.** Every admin request that names a table looked it up in its node's map, which can be outdated.

**Fix.** If the map lacks the table, the node asks the controller. It then waits up to 5 s for a map that has the table, or answers 404. Without an answer of the controller, it answers 503.

**Cost.** One request to the controller for a table that does not exist.

**Test.** `test_node_with_an_outdated_map_does_not_report_a_new_table_as_missing`.
