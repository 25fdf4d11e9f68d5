# Review of the fourth version

A model that had written none of the code read `5be5f3b..8425ded` for bugs, for assumptions about libraries, and for duplication. It built and ran none of that code.

**Read:** every change to the crates' sources, and the docs that describe them. RocksDB 11.8.1's `FSRandomAccessFile`, footer reading and `open_files_async` default were compared with the new table reader.

**Not read:** most changed tests of the router, controller, partition and storage, and journal entries 060, 310, 311 and 330-332. The use of tokio and of Linux's `io_submit` and `RWF_NOWAIT` was judged without their
sources, and so was RocksDB's handling of a failed read. The use of `raft` did not change.

## Findings

None loses data, gives a wrong answer, or weakens P5 or P7.

| | Finding | Outcome |
| --- | --- | --- |
| B1 | API threads that share a queue took each other's target as their base latency. In a model of the limit, latency rose from 46 to 450 ms within a minute. | Fixed; entry 301 |
| B2 | Large requests held permits while they waited for their own capacity, so small ones queued behind them. | Fixed |
| B3 | Failed multi-item reads counted as empty results, which cut the reservation to a sixteenth. | Fixed |
| B4 | Commit 8425ded caps the base latency at 150 ms. In the model, a round trip of 250 ms then holds each limited thread at 64 requests, against 1,600-1,900 before. It also raised a test's bound on a shared queue from 100 to 250 ms. | The cap is 300 ms and the bound 100 ms again, and the test passes |
| L1 | Closed connections and invalid requests counted as fast answers. | Fixed |
| L2 | Refusals for the router's memory are no longer delayed, which no doc said. | Documented |
| L3 | A read can wait for 3 s and then run for 5 s, while a shutdown drains for 6 s. | Left; the client retries |
| L4 | `read_data` makes a `&mut [u8]` of RocksDB's uninitialized buffer. | Left; it is only written |
| L5 | A deferred read is also recorded as two fast ones, so reads count as cold from 1 in 14, not 1 in 16. | Left |
| L6 | The table reader relies on RocksDB's defaults for `max_open_files` and `open_files_async`, which `options.rs` does not name. | Left |
| L7 | The overload message was written twice. Two crates have a type `Admission`. | The message is shared |
| L8 | `docs/reference/performance.md` names the removed `--prompt-refusals`, and no doc said that retries can keep all first tries out. | Fixed |
| L9 | Windows without answers raise the limit, so it grows if answers come in bursts 300 ms apart. This is arithmetic, not a measurement. | Left |
| L10 | Multi-item reads alone never start the limit, and two files decide who keeps a permit. | Left; their reservation bounds them |

A search for repeated code found five pairs of the same shape, none of which shares logic.

## Wrong guesses

- The review's first proposal for B1 learned a distant round trip too slowly for its test. Its second, which led to 8425ded, was passed on before it was modelled.
- That 8425ded lets a shared queue settle near 227 ms. That was inferred from the test's new bound, and the model stays at 51 ms. The test's own value was not measured.
