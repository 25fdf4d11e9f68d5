# A backfill floods one node

**Found by** the independent test of limits. This bug is open.

**Symptom.** On 24 nodes, adding an index took one node of release 0.2.0 to five times `--memory`. Under a memory limit its group crashed in a loop, since the queues are durable. [Spreading the index first](7581-index-stays-in-one-group.md) divides that load, and the run has not been repeated since.

**Cause, from reading.** Nothing limits the bytes in flight to one owner. Each queue sends 32 batches of 256 KB, flow control counts no bytes for them, and the owner keeps every request.

**No fix was tried.** The owner has to decide how much it takes, and a refused delivery has to back off.

**Test.** `test_deliveries_in_flight_to_one_group_stay_within_the_memory_budget` is expected to fail.
