# Review of the interactions since 9f9835b

**Goal.** Find any way in which the code that was added since 9f9835b loses data, answers wrongly, leaks, hangs or crashes a node.

## Faults

| Fault | Found by | Fix | Test |
| --- | --- | --- | --- |
| **Two clusters with one id.** The initiator resumed its bootstrap if its disk had only the first map. After its log was truncated there, it created every group again and served empty tables. | Seed 1745 of 088723a | It drops that map and waits | `test_initiator_restored_to_any_step_of_the_bootstrap_leads_no_second_controller` |
| **A restore returned old data** and succeeded, once the coordinator's clock had been wrong. Manifests were ordered by their times. | Reading, and a node under libfaketime | They are ordered by name. A slow clock yields to the cluster's agreed time. | `restore-orders-manifests-by-time`, `backup-trusts-slow-clock` |
| **A restore gave a state of up to 60 s before its time** and succeeded, if a failover of the coordinator had lost that second | The promise checker | It is refused, with the two nearest times | The simulator compares both times |
| A restore silently left out a table that no base had read yet | Reading | It names the table and exits with 1 | A process test in `backup.rs` |
| The list of bases outgrew the 400 KB of its item, by calculation at about 6,500 bases | Reading | It keeps 64 for each retention period | A unit test of the backup crate |
| Backups, exports and the copy of a damaged log could be read by other users | Reading | The node sets its umask | `assert_private_entries` |
| A misspelled `role` setting gave its key every right | Reading | The file is refused | `test_invalid_file_names_the_cause_without_the_secret` |
| A new leader or a salvage panicked on a damaged index of over 262,144 retry records | Reading | It stops the scan | `test_any_count_of_records_loads_without_a_readable_index` |
| A link that lost frames in one direction was never probed, because the peer's gossip counted as replies | Seed 272 | The timeout of a try starts a probe | `test_gateway_finds_a_detour_to_a_leader_whose_frames_still_arrive` |
| An idle link stayed suspect after it had healed, so its peer was never tried as the only possible relay | Seed 3108 | A wide search tries one such peer | `test_search_tries_a_peer_that_was_unreachable_when_it_last_had_traffic` |
| Replies kept taking a broken relay of the grid that the requests had left | Seed 3194 | Their hops are watched | `test_silent_relay_is_probed_if_the_receiver_of_a_reply_does_not_use_it` |
| The seal of a record index ignored the size limit of an entry | Seeds 6496, 7481 and 8949 of 2c8f294 | It pauses when the batch is full | `test_seal_pauses_once_the_batch_is_full` |
| A search for a relay drew shards at random, and for 5 s found none of the only usable machine | Seed 2181 of 80b984e | It tries the connected processes in turn | `test_search_tries_every_connected_peer_before_it_repeats_one` |
| `KeyConditions` with a `FilterExpression` was refused. Java's DynamoDBMapper sends that. | Its source | It is accepted | `test_boto3_legacy.py` |
| The free space of a node was that of one shard | Use | The shares are added | `test_node_with_shards_reports_its_whole_volume` |
| PEM files with a byte order mark were refused | Use | It is skipped | Every process test with TLS |
| `backup start` on a running backup failed if a round ended meanwhile | Use | It tries three times. Without that bound, a slow node never finished (seed 1747 of 80b984e). | None: the race is a few milliseconds wide |
| `make data-archive` would have replaced the only archive of format 1 | Reading | The name has the format version | |

Seeds 2493 and 2873 were a fault of the simulator. Its operator took a gateway-only node for the successor of a lost node, and never removed that node.
Seed 9430 of 80b984e was one too. A relay was found after 0.6 s, and records lasted 0.5 s, so an unknown outcome was the right answer. The check now retries such a call within the same deadline.

A probe at each silence of a leader would find a one-way failure after 0.3 s instead of 2.5 s. It was rejected, because an overloaded leader is silent too, and searches for relays add to an overload.

## Planted bugs

`scripts/plant-bugs NAMES --seeds 0..600` ran the 36 new bugs at f2fe6e1, and caught 32. One of those made its test loop forever, so tests now have a timeout.
The other four are caught since 353b458.

| Survivor | Cause | Now caught by |
| --- | --- | --- |
| `backup-cut-ignores-departures` | No seed showed it | `test_mark_stays_below_an_intent_until_its_migration_is_archived` |
| `backup-allows-superseded-puts` | The same | `test_put_follows_no_prepared_put_while_changes_are_logged` |
| `move-of-lost-value-ignored` | Its test relied on random effects | `test_move_of_a_lost_value_loses_its_destination` |
| `shard-deleted-with-replicas` | Its replacement changed nothing | Seed 40 |

The simulator is weak on backups: `backup-cut-ignores-intents` needed seed 161, `backup-logs-images` seed 208, and `backup-mark-is-unconfirmed`, which now has a test, seed 145.

## Read and found sound

| Area | What was checked |
| --- | --- |
| Replication | Joint consensus, rejoin, truncation floors, repair of lost ranges, snapshots and their resumption, and barriers. A read through a follower does not check for a pending change of configuration; it needs no check, because the quorums of successive configurations intersect. |
| Partitions | The change log and its cut across migrations, commits that span several entries, and the sealing, expiry and import of retry records |
| Backup | Rounds, gaps, replay, loading, import and export. Clients cannot reach the table of jobs, which holds S3 keys, and it is not archived. |
| Storage | Compaction scheduling, the deletion of files, the order of sync and discard, log truncation, the cache, the copies of long scans |
| API | Limits of chunked and gzip bodies, roles, legacy parameters, batches, call identities |
| Nodes | Flow control, the coordinator, shards and their multiplexer, the handshake, health, failure domains, the catalog |
| Stored data | Every archive in `crates/coppicedb/tests/data` has forwarders, promoted hash keys, tokens, retry records and a transaction that needs recovery. [formats.md](../../docs/internals/formats.md) names the constants' values. |

| Dependency | Compared with its source or model |
| --- | --- |
| `object_store` 0.14.3 | The syncs of a local directory |
| RocksDB 11.8.1 | An ingestion syncs its file and the directory. `DeleteFilesInRange` ignores snapshots and takes files of any level but 0, and its caller checks for both. |
| `raft` 0.7.0 | The list of its fatal errors, against the checks on incoming messages |
| DynamoDB's service model in botocore | Every top-level member of the 23 operations is known, except three for global tables and `DisassociationProtectionEnabled` |

Other uses of these, and those of `httparse` and rustls, were checked only against their known contracts. The planner, most of the metrics and the load generator were not read.

## Left

- The seconds between the last manifest and a failover of the coordinator cannot be restored, although their changes are archived. Their points were only in its memory.
- A restore lists all manifests and reads those since its base one after another.
- If a table's name is taken during a restore, the job fails after other tables have got theirs. It reports that.
- A coordinator whose clock is ahead labels its points with that time. With two machines, a slow clock cannot be corrected either.
- The first request over a link that has failed in one direction can wait for the 2.5 s of its try.
