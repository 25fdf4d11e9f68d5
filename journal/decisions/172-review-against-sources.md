# Review of libraries and system calls against their sources

## Problem

Entry 100 read `raft`, rustls, HTTP framing and the syncs only against their known behaviour. This review read the code against
the sources of `raft` 0.7.0, rustls 0.23.49, tokio-rustls 0.26.6 and httparse 1.10.1, the manual pages of `fsync`, `open`, `rename`
and `posix_fadvise`, and the retry code of AWS SDKs that the client tests do not run. It also reread the caveats and options in the docs.

## Faults

| Fault | Found by | Fix | Test |
| --- | --- | --- | --- |
| A retry of the SDKs for PHP and Android applied twice. They send `aws-sdk-invocation-id`. | Asking which SDKs meet the condition of P8 | That name counts too. | `test_retry_headers_of_every_sdk_identify_the_call_and_its_attempt` |
| Those SDKs and older ones for Java number their attempts in `aws-sdk-retry` or `amz-sdk-retry`, so a refused retry denied the earlier attempts. | The same | Both are read. | The same |
| httparse passes repeated headers on, and the last `Host` won. An HTTP/1.0 request could get `100 Continue`. | httparse | 400; the expectation is ignored. | `test_invalid_http_is_refused_and_closes_the_connection`, for `Host` |
| The entries of the key files were not synced, nor those of `log/` and `store/` if a process was killed right after creating them. | `fsync(2)` | Their directories are synced. | None: a killed process keeps its page cache. |
| Without direct I/O, a restart after a failed sync could recover a frame from cached pages that the disk lacks. | Reading | Opening such a segment drops its clean pages. | None |

The PHP and Android SDKs were not run; the test sends the headers that their source builds.

## No mismatch found

| Subject | What the source confirms |
| --- | --- |
| `become_leader` asserts a synced log | Vote requests wait for the sync, and a sole voter checks it itself. |
| `commit_to` panics beyond the log | A heartbeat's commit is capped by `matched`, which is 0 for another incarnation. |
| `term()` is 0 outside the log, so term 0 matches anywhere | Both direct callers require a term above 0. An append to a compacted index fails on its entries first. |
| `hup` and `maybe_commit_by_vote` read entries and panic on an error | Only reads for appends can be postponed by the catch-up limit. |
| A late `on_persist_entries` for overwritten entries | It is checked by term, and a follower's `persisted` only delays applying. |
| The refusal to vote while a leader is known | It reads `leader_id` and `election_elapsed`, which the wrapper sets. A transfer bypasses it. |
| Client authentication in rustls | It is mandatory by default, an empty certificate list is refused, and the signature is verified against the compared key. No ticket is sent, so no session skips it. |
| Long TLS 1.3 connections | rustls updates the keys at the cipher's limit. |
| `poll_write` of tokio-rustls accepts bytes that it has not sent | Both users flush, and a pending flush wakes the same peer. |
| httparse | It refuses folded lines and a space before the colon, and trims values. The signature covers every repetition of a signed header. |
| Log segments | `fdatasync` covers a growing file's size, the directory is synced after a creation, frames end on block boundaries, and a failed sync is fatal. |

## Left as it is

- A client that sends no invocation id cannot be recognized when it retries.
- A restart marker stays valid on a machine while a copy of its data directory runs on another. Going back to the first copy without
  a reboot skips the rejoin, unless a leader contradicts it. `docs/reference/guarantees.md` now says so.
- Successful responses have no `Date` header.
