# Sort keys that are never reused

## Problem

`purlane` rewrites 75 sort keys for each player, so a delete is soon covered by a put. Real item ids are always new, and leave tombstones.

## Options

| Option | Result |
| --- | --- |
| The item id alone as the sort key | Not built. A later phase could find a shard's items only by scanning everything (entry 020). |
| A new key only when an empty slot is refilled | Not built. Crafts and swaps replace items in place, and would keep their keys. |
| **The slot, followed by a random suffix for each item that enters it** | Chosen. A Query with `begins_with` finds a slot, and tombstones lie between the live keys. |

Replacing an item now takes a delete and a put. To keep 48 item writes in 100 requests, a craft no longer wears a tool, and a barter has one
swap in place of two. The fill writes no suffixes, so the variant runs on any loaded table, and the verification queries only the changed slots.

The keys of a Query are separate reads, so it may rightly return two items for a slot whose key changes, or none. Checks are therefore made
for each key. The final verification also queries each inventory, to find a key that no shard remembers.
