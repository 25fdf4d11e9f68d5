# Three terabytes after the fixes

## The question

The run of [entry 1170](1170-three-terabytes-after-the-speed-changes.md) was never verified, and it showed bugs [790](../bugs/7790-leader-executes-abandoned-reads.md), [791](../bugs/7791-parts-of-a-viral-key-stay-on-three-machines.md) and [792](../bugs/7792-repair-waits-although-the-zone-has-space.md).
With their fixes, and with the new limits on memory and load, does the same run verify every item, spread the viral key and finish its repair?

A smaller cluster cannot answer that. Bug 790 needs the 15,840 concurrent Queries of 500 generators, 791 needs half of 250,000 writes/s on one key, and 792 needs disks that are two thirds full.
