# Bug 639: `recover-group` could not finish beside a gateway, or near a catalog limit

**Found by** the independent tests of membership and of the seams between features, on real processes.

## A gateway-only node had a newer map

**Symptom.** The survivor was down for 6 s when its peers were lost. Every attempt failed with "does not have the newest map yet", until the gateway was stopped.

**Cause.** A recovered controller must continue from the newest map of any node, and a data node never pulls from a gateway, whose map outlives a rollback of all disks.

**Fix.** Once removals have ended the controller's quorum, a data node takes a gateway's map that descends from its own. Leaving gateways out of the comparison, which the report also suggested, would lose the tables that only the gateway knows.
A gateway with another history still blocks the command, and the refusal now names it.

**Test.** `test_recovered_controller_has_the_table_that_only_a_gateway_knows`.

## The replaced streams did not fit the catalog

**Symptom.** With 3,400 streams, or one table with 40, the groups served, but the command failed and left 200 streams unreplaced. Its message only asked for a repetition.

**Cause.** The replacement of a stream or an index was checked like a new one, while the old one still counts. The command also dropped the reason of the refusal.

**Fix.** A replacement may take both counts to twice their limits, which is enough for any catalog that was within them. An exemption without a bound would let repetitions grow the map without one.
A failure names its reason, and the command that prints the report.

**Test.** `test_stream_is_replaced_although_the_catalog_is_full`.

**Cost.** While the catalog is above its limit, CreateTable is refused until the old streams have expired, or `coppice admin delete-streams` has deleted them. A repetition with `--accept-data-loss` still replaces every stream again.
