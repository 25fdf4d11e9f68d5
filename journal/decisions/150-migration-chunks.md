# What a migration costs the requests beside it

Between machines, the slowest write of `scripts/measure/migration.py` took 118-179 ms at the default rate. Entry 072 had ended
with "migration itself needed no change", which was wrong.

## Method

A temporary patch logged every turn and log sync over 4 ms with its CPU time and page faults, every late frame, every step of a
migration and every request over 20 ms. `perf record -k CLOCK_REALTIME` named the code inside each such interval. A real-time
thread on each CPU recorded stalls of the virtual machine.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A chunk of 256 KB held about 7,000 retry records. When a range returned to a group, the import read each one from the engine to skip duplicates. | Turns of 50-97 ms, nearly all CPU, at the end of each later migration; slowest writes of 170 and 188 ms on loopback | Records are bundled (0f39304, made for another reason), and chunks are a quarter of the size |
| Requests wait behind a chunk in the connection and in the log | Between machines, p99 31 ms and slowest write 47 ms with 256 KB; 16-22 and 26-37 ms with 64 KB (one and three runs) | A chunk holds 2 ms of the rate limit: 64 KB by default |
| The last chunk went into the handoff whatever its size, and a busy range's chunks grow | Requests were held for 390 ms behind a handoff of 2,494 KB, 110 ms behind 779 KB and 70 ms behind 307 KB; about 10-40 ms behind small ones | A last chunk above 32 KB is sent as an ordinary one, up to three times. At 10,000 requests/s on loopback, handoffs then had at most 32 KB, where they had up to 304 KB |
| The item cache's index was allocated and never touched. A new leader's first reads faulted in its huge pages together, at 8 ms each on memory that the host had not supplied yet. | One turn of 51 ms with 6 faults; slowest writes of 50 and 52 ms | The index is written at start: 22 and 27 ms |
| The prefault thread (entry 062) missed whole 32 MB chunks of mimalloc | 62 and 94 huge page faults on the core and log threads of three nodes in a run with `--memory 4GB`, and 30 with 1 GB | It populates whole chunks and the gap behind a burst: 4 and 9 faults, and 8 with 1 GB. RSS is about 60 MB higher with 4 GB |

Smaller chunks have a price. One chunk is in flight, and it takes two round trips, so between machines a migration copied 7 MB/s
where it had copied 13. A higher `--migration-rate` brings back the large chunks. Several small chunks in flight would keep the
speed, but would also bring back the load on the network; I did not build that. A chunk now collects retry records over several
steps, or the records of other ranges would have cost a round trip for every 4,096.

## Wrong guesses

- **That the controller moved 261-394 MB where 65 would do.** The script does that: it keeps migrating for 20 s. It found the
  first cause only because its ranges return.
- **That the source's clean-up, the survey or a checkpoint made the long turns.** None was the main part of the longest turns.
- **That huge pages should be off.** With `MIMALLOC_ALLOW_THP=0`, the slowest write was 37 ms against 29, in one run each.
- **That aligning the prefault thread's block was enough.** That alone left 92 faults. The others were in chunks that a burst had
  started while the thread was busy.
- **Deferring the seal for as long as the last chunk shrinks.** A burst of writes makes it grow once, and the test then saw a
  handoff of 39 KB with chunks of 2 KB. A fixed count is simpler.
- **Shorter steps in the export of retry records.** Charging 48 bytes for a skipped record, not 16, gave a put p99 of 10, 27 and
  23 ms against 61, 13 and 7, with three concurrent migrations from a group with about 400,000 writes behind it, on a busy machine.
  It was not committed. The export still reads all of a group's records, in steps of about 2 ms.

## Not built

Where two groups have the same nodes, a leader transfer moves load without a copy. It moves a whole group, though, and a viral
range is a part of one; in the runs of entry 151 such a range moved in 0.1-0.7 s.
