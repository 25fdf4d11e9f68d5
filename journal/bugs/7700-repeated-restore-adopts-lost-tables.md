# A restore that is repeated after `recover-group` has items of the interrupted one

Found by the independent test of the operator's tools.

## Symptom

The survivor of the group with the jobs' state was down when a restore started, and the other two replicas were lost during it. The repeated restore exited with 0 and printed "Items written: 300".
Its tables had 500, among them items that were deleted before its first bound.

## Cause

The recovery set the job counter back, so the next job got the lost job's id. A hidden table is named by that id, and is created "unless it exists", so the new job adopted the half-loaded tables.
Imports and salvages had the same fault. Without a next job, nothing deleted those tables, because their id was above the counter.

## Fix

A job's id is above the stored one and above those of all hidden tables in a current map. A job first deletes the tables of all earlier ones, which frees their space and their reserved names.
An idle coordinator that sees a hidden table with a higher id records that job as failed, after which the usual deletion applies.

The report proposed to delete every hidden table that is not the running job's. But a salvage creates a table before it saves its state, and a coordinator's copy of the state can be outdated.
So the coordinator waits 20 s for a change of the state, and then takes the id by a compare-and-set, which a slower start loses.

## Tests and cost

The first three tests of `lost_states.rs` in `crates/sim/src/backup/tests/`. They write the earlier state back instead of recovering its group, which the finder's script does.

The start of a job costs one more request to the controller.
