# Review of assumptions and defaults

## Problem

The simulator does not run the API, the transport, RocksDB or the threads, and much changed after its campaigns. An
independent review went through those parts, the router, the item queues, fan-out, prefetch and streamed snapshots,
and through the docs and options.

## Faults

| Fault | Evidence | Fix | Test |
| --- | --- | --- | --- |
| A retried write to several tables got `ResourceNotFoundException` after one of them was deleted, although its effects on the others remained. | Reading | The outcome is reported as unknown. | `test_retry_is_not_refused_after_one_of_its_tables_is_deleted` |
| If that table was created again, a committed transaction's retry got `IdempotentParameterMismatchException`, because the digest covered table ids. | Reading | The digest covers table names. The unreleased data archive was written again. | The same |
| A retry whose body arrived too slowly got 408, which denies the earlier attempts. | Reading | It gets 500. The HTTP fuzz test now allows exactly this 500. | `test_incomplete_retry_does_not_deny_earlier_attempts` |
| Nothing bounded the results of GetItem, and a full send queue closes the connection that carries Raft. | Below | A leader refuses large results while 32 MB wait for the gateway. The API checks its memory limit again before it encodes a large item. | `test_large_reads_do_not_fill_the_connection_to_a_peer`, `test_peer_is_backlogged_until_it_has_read_its_frames`, `test_simultaneous_reads_of_a_large_item_stay_within_the_memory_limit` |
| A backup of a one-node cluster that later grew led alone and served old values, while its peers were up. | The new test failed | A sole voter waits 2 s for a newer map before it ends a rejoin. | `test_backup_of_one_node_cluster_that_later_grew_serves_no_old_value` |
| With the usual umask, every user of the machine could read `log/` and `store/`. | Reading | They are created with mode 700. | `test_other_users_cannot_read_the_data` |

The feared second execution of a cross-table transaction cannot happen: the token's key does not depend on the tables,
and a coordinator that has lost a vote obtains a logged abort before it reports `TableDropped`.

2,000 connections read one 400 KB item at once, through each of three nodes with `--memory 512MB` in turn. These are
single runs of a debug build on a busy machine.

| Limit | Peak memory of the leader | Peer connections closed | Throttled, of 2,000 through a follower |
| --- | --- | --- | --- |
| None | 1,369 MB | 46 | 0 |
| 8 MB | 148 MB | 0 | 1,314 and 1,395 |
| 32 MB (chosen) | 236 MB | 0 | 285 and 397 |

`test_requests_splits_and_failover_continue_without_controller` is new, and found no fault.

## Left as it is

Entry 170 later closed all of these but the authentication error.

- The wait of a sole voter is a mitigation. A restored one-node backup that no peer reaches in 2 s cannot be told from a
  rebooted one-node cluster. It costs such a cluster 2 s after a reboot.
- An authentication error says nothing about earlier attempts. SDKs correct their clocks only after that error type.
- The retry of a plain write applies again if its table was deleted and created again. The first effect is gone by then.
- Items in the replies to writes (`ReturnValues`, failed conditions) are not limited by the backlog, because such a
  reply cannot be turned into a refusal. This was not measured.
- Time to live uses the wall clock of the node that scans, so a clock that is ahead deletes items early.

## No mismatch found

botocore's service model was compared by script: input members, error members and list limits. Five members for global
tables and protection settings get the general error for an unknown member.

RocksDB 11.8's source confirms that ingestion syncs the file and its directory, respects snapshots and leaves the file
unchanged, that range deletions may be added in any order, and that skipped deletions are counted by default. A missing
`CURRENT` file might have made it create an empty store and delete the tables; a new test shows that it does not.

HTTP framing, log syncs, raw public keys in rustls, `tcpi_last_data_recv` and the translation of Raft messages were read
against their known behaviour, and not against the source.

After the fixes, simulator seeds 0..400 and `tests/promises/run --seed 4` passed.

## Checks that were changed after they were written

| Change | Verdict |
| --- | --- |
| The contention bursts start 6 s later (entry 050) | Accepted. They check deadlock and starvation, and still allow no refusal. A retryable refusal soon after a fault is within P5. The delay is computed from the try timeout, so a limit that lasts longer still fails. |
| A Query with an unsent page is not checked (53036f3) | Right about the missing page, but it dropped the received ones, as the checker already did after an error. Their items, their order and the keys that a Query skipped are now checked. The same commit's bound on the final reads hides nothing: an in-doubt transaction that is never read back violates P6. |
| The planner may move 3 more leaves (5b77589) | Too loose: with 30 leaves it allowed a tenth of them to move every minute. The same bound now holds for 31 minutes, which is stricter per minute than the original. The most in ten cases was 3 moves, so the planner is unchanged. |
| 120 s instead of 90 s for the last merges (d238778) | Accepted. No promise names a time, and exactly one leaf must still remain. |
| A give-way after 110 ms (98ada4a), one group a node above 16 nodes (d1d78db), a second route in a redirect (1b6df22) | Accepted. Each follows an intended change and is as exact as before. |
| The benchmark's progress is no longer compared with its timeline (2ac1108) | Looser, and accepted. It concerns only the display, and the test now verifies the run. |

## Mutations that the simulator missed

The three of entry 051 were planted together, and exactly these tests of `coppicedb-partition` failed.

| Mutation | Test |
| --- | --- |
| A commit does not raise the high-water mark | `test_write_after_restart_is_stamped_above_commit_from_faster_clock`, which is new |
| A scan passes an intent that a migration brought in | `test_waiting_scan_does_not_pass_intent_that_migration_brings` |
| A sealed source holds the requests that a deletion needs | `test_source_redirects_while_destination_resolves_intents_on_deleted_table` |
