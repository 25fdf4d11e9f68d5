# A backlog in the stream archive drains at one block per page

## Symptom

At commit 6f865758, simulator seed 1635 failed with `no progress: phase=recovery exceeded 77.87s`. A stream was disabled at 26 s, and its consumer reached the end at 80.1 s.
It advanced with every poll, and no record was lost or skipped.

## Cause

A page from the stream archive had one block, whatever the reader's limit. The simulator's blocks are a few hundred bytes at most, and often hold one record, so each shard drained at about seven records per second.
In a real cluster most blocks hold 512 KiB or 1,000 records. Only the last block of an object can be small, and it gave a needlessly short page.

## Fix

A page continues with the next block while its blocks have less than 16 KiB, up to 16 blocks and the reader's limit. The size counts whole blocks, so a reader of full blocks still fetches each once.
An error in a later block ends the page, and the next page reports it. Neither the simulator's timeouts nor its consumer have changed.

`test_page_joins_small_blocks_up_to_its_limits` and `test_page_ends_before_an_unreadable_or_expired_block` fail without the fix.
At 6f865758 with the fix, the seed passes. With the fix enabled only after the faults, which leaves the same backlog, its recovery phase takes 39.8 s.
