# After `recover-group`, the backup never advances again

Found by the independent test of the operator's tools.

## Symptom

The survivor of the group with the backup's state lagged by exactly one round. After the recovery every round failed with "another coordinator may have taken over", and `backup start` did not help.

## Cause

The state returned to manifest N, while the intact groups had freed their logs up to N+1. They refuse a mark with an earlier position, and each failed round copied that position into its manifest.
A lag of two rounds starts a new history, but a single further manifest looks like that of a deposed coordinator.

## Fix

If a group refuses the position, the coordinator marks the log without one, and treats the group like one that has dropped its changes: the backup has a gap until the end of a new scan.
A deposed coordinator gets the same refusal. It then writes a manifest without a base or a point, and cannot save its state, so it frees nothing.

The report proposed that the refusal carry the group's position. That needs a new message, and the position is of no use, since the records before it are gone.

## Test and cost

`test_backup_advances_after_a_gap_if_its_state_has_lost_one_round`. The fix costs nothing in other rounds.
