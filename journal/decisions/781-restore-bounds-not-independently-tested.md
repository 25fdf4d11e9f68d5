# The restore bounds have no independent test yet

## Problem

P12 says that a restore has every write that was acknowledged before `includes_writes_before_ms`, and none that began
after `excludes_writes_after_ms`. An independent test was to check this, and P1 to P11, on five processes with a running
backup, under kills, pauses, network partitions, canceled repairs, old or empty disks, and one skewed clock.

## Result

**No promise was judged.** The only run, on commit 88231baf, ended before any client request. Its script passed
`--memory=192MB`, and the node exited with status 2 and "a node needs at least 256MB". The run was not repeated.

Reading `compute_bounds`, `GroupClocks` and `publish_points` showed no defect. That is no evidence for the leaders' side
of the proof or for the agreed clock, which were not read.

## What remains to test

- Restore each second within the faults, and compare it with the clients' record, without a tolerance. The project's
  checker allows 0.5 s, but the bounds of an ordered point are 1 ms apart.
- Skew one clock by less than a second, and move the backup's coordinator to and from that machine. `compute_bounds`
  detects a backward step only if the points' whole seconds descend.
- Cancel repairs by restarting a node just after the timeout of `coppice admin set-repair-timeouts`.
