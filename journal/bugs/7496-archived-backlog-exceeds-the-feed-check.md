# Bug 496: an archived backlog exceeded the timeout of the simulator's feed check

**Found by** simulator seed 1998 at commit 6f865758, before any release: `no progress: phase=feeds exceeded 60s`. No record was lost or skipped.

**Cause.** It is that of [bug 495](7495-archived-backlog-drains-one-block-per-page.md): a page from the stream archive had one block, and the simulator's blocks often hold one record.
The phase read 1,431 blocks of four generations, at 7 to 14 per second for each shard, and a child shard starts only after its parent. It was still advancing at the timeout.
The watermarks and empty pages at the end of the trace suggested a stalled watermark, but they came from the other shards, which had no backlog.

**Fix.** A page joins small blocks. The simulator is unchanged.

**Test.** The fix changes the schedule of these seeds, so a pass alone proves little. A temporary switch on 6f865758 therefore enabled it only after the faults, which keeps the backlog the same.
The table shows simulated time.

| Seed and phase | Without the fix | With the fix after the faults | With the fix from the start |
| --- | --- | --- | --- |
| 1998, `feeds` | Timeout after 60 s | 8.0 s | 7.8 s |
| 1635, `recovery` | Timeout after 77.9 s | 39.8 s | 30.6 s |

`test_page_joins_small_blocks_up_to_its_limits` is the directed test.
