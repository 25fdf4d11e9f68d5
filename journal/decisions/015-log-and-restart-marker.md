# A chained log, and a marker that also covers checkpoints

## Problem

Overwriting a written file syncs 3-5 times faster than appending, so segments are reused and hold stale frames. Recovery
has to tell those, a torn tail and real damage apart. It also has to tell a process restart from a restored copy.
These choices were reasoned and tested, not timed.

## Decisions

- **Each header holds the previous frame's checksum**, in place of a segment generation. One value then rejects stale
  frames, orders the segments without renaming them, and is the running checksum that the marker needs.
- **One unsynced frame at a time**, never sharing a block. A valid header beyond a gap therefore proves damage. The price
  is 4 KiB for the smallest batch, and one more sync where a batch crosses segments.
- **A checkpoint is reported durable only after a log frame names it.** A marker with only the log position is wrong: a
  snapshot is installed by a checkpoint with no record, so a copy from before it would pass as current. The frame also
  exposes an engine that lost its last checkpoint, and keeps the marker to one writer.
- **A nonce in every frame.** Two restores of one copy can write the same bytes, and must not vouch for each other.
- **The marker is named by disk identity, not by path**, so running a copy elsewhere outdates the original.
- **`pwrite`, not a mapping.** A kill cannot tear it, and it needs no `unsafe`.
- **Startup prewrites nothing.** The log begins in a growing file and leaves it once the checkpoint thread has a segment
  ready. Opening a new directory on tmpfs took 6-9 ms.

## Evidence

10,000 seeds of the crash test pass, with eight crashes each. Each of five deliberate bugs failed a test: no sync, no
directory sync, no sync during recovery, a checkpoint ahead of the log, and a constant nonce.
