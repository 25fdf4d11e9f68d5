# A damaged log is an old disk

## Problem

A flipped bit in the logs of two stopped nodes made both start as new nodes, although the third had every entry.

## Options

| Option | Verdict |
| --- | --- |
| Skip the frame, and replay the rest | The frame can hold an installation or a vote. Every record kind would need a rule for a gap. |
| Try each bit until the checksum matches | Quadratic in the frame's size, and no help for a bad sector. |
| Truncate and rejoin | Right for one node. With two, a write that only they had acknowledged vanishes silently. |
| **The same, with the readable later positions as vote floors** | Chosen |

A truncated replica votes for no log behind the last position that it can still read after the damage. Two truncated replicas take the higher of their floors,
because the entry can lie in the damaged frame of one. An intact replica takes neither: the first design let it, and one node's uncommitted entries
would then have blocked every election.

The floors are in the first frame after the truncation, so no crash separates the two. That frame's number skips those of the abandoned frames, which therefore
need no erasing.

## Left

If two logs are truncated under load and the third was lagging, the group waits although the missing entries may be readable after the damage. A salvage does not use them either.
