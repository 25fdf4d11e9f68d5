# 685: Every change and its cost, up to commit 7d50ad21

The changelog had grown to 39 KB: a line for each of 300 fixes, and the costs between intermediate commits. An operator who upgrades
needs only the steps and the visible changes, so it now has those. This is its full text as of commit 7d50ad21, kept for the measured costs.

## Commit 7d50ad21

### Upgrade

Frames and data directories are version 8, so this is no rolling upgrade. Stop every node, replace the binary and start them again. An older directory is upgraded when it is opened,
and older builds refuse it afterwards. Older backups restore. A running one continues with one new scan, and older builds cannot read its new manifests. Check these first:

| Change | What to do |
| --- | --- |
| An update with only `REMOVE` and `DELETE` no longer creates a missing item | Look for items that have only their key, which earlier builds created. Add a `SET` where you relied on that. |
| A Query or Scan that has items after 3 s returns them | Follow `LastEvaluatedKey` also after a page under 1 MB. |
| A request with the id, body and attempt number of an earlier one is a copy, and never applies | A client of your own must draw a new invocation id for each call. |
| A bad key in a transaction cancels it, with the reason `ValidationError` | Catch `TransactionCanceledException` in place of `ValidationException`. |
| UpdateTable refuses `ProvisionedThroughput` alone for an on-demand table | Add `BillingMode=PROVISIONED`. |
| TransactGetItems omits `Item` if its projection selects nothing | Project a key attribute to test for existence. |
| New limits: 128 MB evaluated for an action, 8 MB of bound expressions, 4 MB of items in a cancellation or updated by a transaction in one group. The 24 MB of table definitions include tables without tags. | Only extreme requests meet them, and the error names the limit. |
| `--memory` must be at least 256MB | Raise it. A node exceeded smaller settings under load. |
| `init` needs every `--join` address to answer, and an emptied node needs a running member among them | Start all seeds first, and correct lists that name machines which are gone. To start with one node, run `init` without `--join`, and then restart with it. |
| `--rejoin-timeout` is removed, because it let a restored disk lose acknowledged writes | Remove it from command lines; `COPPICE_REJOIN_TIMEOUT` is ignored. End such a wait with `coppice admin remove-node`. |
| `keygen --access-key-only` requires `--role` | Give the role of the key that you replace. |
| `salvage` from a minority usually stops and names the tables that it cannot vouch for | Pass `--allow-partial-transactions`. |
| `salvage` is a job of the new cluster, which runs one restore, import, export or salvage at a time | Use the cluster's own build for the command. Repeat a failed salvage without deleting tables. |
| If all nodes get new peer addresses at once, or its coordinator gets one during the upgrade, a backup pauses. If all data directories are copied or moved at once, or all nodes start with another `/etc/machine-id`, it starts a new, unconfirmed history. | Repeat `coppice backup start`, and delete the earlier objects when you no longer need them. |
| A restore of a second that 40d8802 archived can exit with 1 after it has created all tables, and leave a time to live disabled | Check the tables that it names, and enable their time to live again. |
| A restore or export writes a lease to its source | Give its key the right to write, list and delete there. |
| `backup start` refuses a retention below 1 s | Give a longer one. |
| An import refuses a manifest that does not match its checksum file | After a deliberate edit of a manifest, delete its `.checksum` or `.md5` file. |
| `status --wait-healthy` waits until each replica has caught up and has disk space | Allow a rolling restart that time. |
| `nginx.conf` lists each server again as a backup. `/health` is 503 on a node that reaches few groups, so it can be 503 on all. | Install the new `nginx.conf` or `haproxy.cfg`. Let another load balancer use all nodes while none passes. |

### Lost data and wrong answers

- A deposed leader no longer answers a read with the value from before an acknowledged transaction.
- A copied data directory is refused at a new address if its original still answers at the old one. It used to merge with the original cluster, which lost acknowledged writes. That can still happen while the original does not answer, so give a copy a new cluster key. A node that has moved starts 3 s later if its old address is silent.
- After a rollback of all disks, a node's later map no longer purges live tables, and the controller's map replaces it. A data node that joined after the snapshot is removed.
- An update that only removes no longer creates a deleted item again. Earlier backups and pending transactions still give the state that clients saw.
- A request that libcurl, the SDK for .NET or a proxy resends unchanged no longer applies twice.
- A retry is no longer refused, or listed as unprocessed, although an attempt applied, because its table was deleted or created or its key revoked.
- Retry records, tokens and the responses to table operations last for their whole period under any load, and each repetition renews them.
- Frequent changes of leader no longer keep a token for ever.
- A pipelined write gets no new deadline, and a write is withdrawn when its client disconnects.
- A canceled transaction stops the earlier calls with its `ClientRequestToken` that have reached a node.
- That holds after a short pause during an upload too, and for .NET, C++, Ruby and PHP.
- A resent transaction that meets its original's record gets its 500 only once that original can no longer apply.
- The reasons and items of a cancellation describe one point in time, are never `None` for an action that was not evaluated, and never come from its own token's effect.
- A group survives the loss of any one machine or zone while several of its replicas move.
- A down node keeps its replicas when another process takes its address. A node with a running node's `--advertise` exits in place of evicting it.
- An emptied node or a partition no longer founds a second cluster or joins a dead one. Of two clusters, all nodes of the loser refuse requests, and a dead one stops no live one.
- One wrong or failed read, or a failed sync of the MANIFEST, no longer erases a block, discards a store or undoes writes at a start.
- A damaged index is rebuilt, one flipped bit of the log is corrected, and a damaged block usually costs only its own keys. Compactions check their record counts.
- The MANIFEST, and the metadata and the keys of each table file, are stored twice, and each frame of the log has a parity block. One destroyed sector costs neither the store nor the log, also after a crash during a checkpoint.
- An upgrade that is stopped before it has changed a directory's version can be reverted, and repeated later.
- A missing or truncated table file costs only the keys that no newer file has replaced.
- Time to live ignores a clock's step forward for a day, and deletes nothing once UpdateTimeToLive or DescribeTimeToLive has reported it disabled.
- A proxy's copy of a write does not apply to a table that was created again, and a refused write does not apply to a table that is created later.
- A retry does not apply twice to a table that an import, restore or salvage has published under a deleted table's name.
- A table operation is withdrawn when its client disconnects, and neither stray bytes nor a large body give a write that waited through a pause a new deadline.
- A restarted node of a replaced cluster serves nothing if it reaches the new cluster at its `--join` addresses. A leader with an outdated map keeps its group's third replica.

### Backup, restore and salvage

- A restored second no longer has a table's creation, update or deletion that is later than its items.
- A copied or rolled-back cluster does not take a `backup start` that the original had just executed as its own confirmation.
- A restore has the table settings of its own second, the items of imported tables and the unexpired transaction tokens. It names all its tables in one step.
- A backup never mixes two histories: it starts anew after a rollback, and pauses on a copied cluster. One wrong clock no longer changes which state a second restores.
- `backup start` keeps the retention unless one is given, and works with 10,000 tables. Retention keeps what a running restore reads.
- Failovers, restarts, a new key, long outages and full disks lose no restorable second. Every gap, stall and failed deletion is reported with its cause.
- An import accepts every item that an export writes, and a restore replays a hot item's log in bounded memory.
- A restore loads its tokens, renewals included, before its tables appear. DescribeContinuousBackups reports each table's exact first second.
- A restore or export says what the backup cannot vouch for, and exits with 1 on a sign of a wrong result, such as clocks that disagreed.
- A copy of a cluster neither takes a backup that the original is writing nor deletes its objects, and a paused original keeps its seconds.
- A base scan continues after a failover. Jobs stay within `--memory`, finish over a slow link, fail after 10 s on a full disk, and repeat their cleanup after an outage.
- Salvage leaves its source unchanged, works on a read-only mount, copies items with very many long numbers, and trusts no uncommitted entry when it calls a transaction whole.
- Salvage reads the committed catalog, counts no `damaged-*` copy towards a majority, names groups with lost records, and copies the tokens of whole transactions.
- The tables of a salvage appear in one step, with all their items and tokens, so a trade that is repeated meanwhile no longer applies twice. A killed salvage leaves no table.
- A restore loads up to 20,000 tokens on full disks too. While more wait for space, DeleteTable accepts its tables.
- A restored second has every write that ended before one of its writes began. The restore warns of a second for which that is not verified.
- A backup ignores, and never deletes, files and directory markers that it did not write, and repeats a listing that S3 truncated.
- A volume snapshot that starts on other machines no longer continues the original's backup. After an upgrade, the first round archives the earlier tokens.
- The last 50 minutes without a quorum of the controller stay restorable, also when a restarted member becomes its leader. A scan or a job no longer waits for ever after a node has refused a task's result.
- `salvage` prints its report although the reply to its last step is lost.
- A restore with `--time` exits with 1 for a second of a partition whose sides' clocks differed by 1 s or more, as after a suspension or a start with a fast clock.
- A later step of the other clocks does not hide that, and elections no longer make a correct restore exit with 1.
- A wrong wall clock neither shortens a backup's retention nor expires the tokens of a restore.
- A table change at the end of a controller outage leaves no gap, and a rolling replacement of disks is not reported as a copied cluster.
- A restore has each token's last transaction, with its whole lifetime. No wrong wall clock ends a running restore's lease, or hides a gap from `backup status`.
- The leases and temporary objects of refused, failed and lost jobs are deleted. A group without a quorum no longer delays the other groups' uploads, unless it holds the backup's state.
- A copy that is upgraded at new addresses, or was taken before a backup's first round, does not continue the original's backup.
- A full destination still has its expired objects deleted. An export without `--time` warns if the backup is over 15 s behind.
- A copy of a cluster no longer deletes the temporary objects of the original's restore or export.
- An import verifies the checksums of its manifests, and an export to an unwritable destination fails at once.

### Availability

- The rolling restart causes no outage, also behind nginx or above 200 processes. Of concurrent `init` commands, one succeeds.
- A group refuses writes once its majority needs a full disk, so deletions and reads go on. Full replicas and copies move to nodes with room, and a full disk gives up an obsolete store.
- A failed compaction is retried or stops the node, and an unreadable sector of the log no longer prevents a start.
- A snapshot continues after its sender's death or its receiver's restart, and a distant replica is promoted while clients write.
- Query, Scan and TransactGetItems no longer starve on busy items, slow links or empty leaves, and end within one deadline.
- Migrations end despite failed conditions, slow links and large transactions. After a restart of all nodes, a dead root group no longer blocks keys that have left it.
- A gateway-only node finds data nodes that moved while it was stopped. `remove-node` accepts a running node whose lost replica a rejoin waits for.
- `remove-node` accepts an awaited node that joined just before a power loss. A drain or a full disk does not wait for another machine that is down.
- A node whose disk hangs is reported as degraded, and its replicas are replaced after 5 minutes. A leader whose reads, checkpoints or compactions hang hands off, and a follower's write buffer stays bounded meanwhile. The controller leaves a degraded node.
- A node that returns far behind with a full disk catches up. A start is repeated if another program takes the space that it has freed. Free space restores the reserve without a restart, and a full `/dev/shm` prevents no start.
- A stalled backup's changes are dropped as soon as they fill a disk, also after a change of leader.
- While a group has no quorum, the items of its transactions are unlocked in healthy groups, and calls for it end after 2 s unless they may have been executed.
- A group without a quorum stops neither time to live in other groups nor the answer to a repeated token, even just after its acknowledgment. A write's refusal arrives within its deadline without a controller quorum.
- A slow node of a large cluster no longer stays saturated by its peers' probes after an overload.
- A hash key that grows faster than the scan for expired items no longer stops time to live. Nodes that restart within each pass no longer always omit the same hash keys. The scan is limited in bytes too, so a pass over items above 32 KB takes longer.
- A leaf that is rewritten faster than it can be copied finishes its migration, and one that cannot be cut stops no other split.
- A new leader's load, the recovery of many intents, a range deletion and `check-replicas` no longer delay a shard's other requests. A new replica is not copied twice if its leader adds it late.
- A restarted node usually finds the routes of migrated keys although its first sources and the controller are down.
- A gateway reaches a leader through any follower. Batches to a table that was created again succeed in large clusters.
- A viral hash key or a new table spreads to up to 32 nodes in each round. Its leaves are split for a move before they reach their limit, and many gateways no longer saturate its leader.
- Large writes that fill a network link no longer cause elections, large uploads finish while more start, and a returning node's catch-up no longer fills its thread or link.
- The nodes of a cluster of over 200 no longer all dial a new leader of the controller. Transactions are recovered sooner in an overload, in which a node refuses a request after 1 s of waiting.

### Limits and security

- No expression, and no Scan beside a large catalog, stalls a shard.
- Bound expressions, the items of cancellations, the JSON of responses and connections without a signature all count against `--memory`.
- A key that is cut off or rotated no longer becomes an admin's, and a deleted key stops working although its file has an error. A read-only key creates no system table.
- A large filter or projection ends its page early, and requests with legacy parameters are bounded. A valid TransactGetItems fits the smallest `--memory`.
- Transactional updates of large or growing items stay within `--memory`; the excess is refused with the limit `pending_update_bytes`. So do concurrent pages of tiny items.
- Unfinished requests from one address, and clients with a revoked key, delay no other client's connection.
- A captured write with a signed invocation id or a token does not apply again while its signature is valid, and neither does a captured retry that was never delivered. That holds for writes that are first sent after the upgrade.
- Large deleted items and deleted shards free their disk space. The retry records of a large item share its unchanged bytes. A node near its limit on open files refuses writes.

### Errors and reports

- `status` asks every node of a large cluster, and names lagging nodes and full disks. The free space is right after a lower `--threads`.
- `/health` is 503 on the small side of a partition. The age of an intent includes its group's outage. Equal machines that pause at random are seldom reported as degraded.
- An admin request no longer reports a table as missing just after its creation. `drain-node` warns if it must wait.
- A command that waits for a job reports a paused endpoint after about two minutes, not an hour. `status --wait-healthy` ends within about a minute of its `--wait-timeout`.
- A write whose table is deleted meanwhile no longer reports a passed deadline.
- SIGTERM and SIGINT during a node's start exit with 0. `init` beside a lost cluster's remaining nodes names the remedy.
- `remove-node` warns whenever the replicas that answer are no majority.
- The console shows a failing, hung or stopped backup with times in UTC, notices a dead node after a slow refresh, and marks incomplete figures.
- Ruby and PHP get the cancellation when they retry a canceled transaction, and 400 for an invalid key. A gateway with an old map accepts valid writes to a table that was created again.
- `AttributeUpdates` can `ADD` to a list, and a client that closes its sending half gets its answer.
- `scripts/start-node` outlives its terminal, and `scripts/load-test` ends after `--stall-timeout`.
- The published ratios to PostgreSQL were too high, and are corrected.

### Speed

- A write takes two hops in place of four if its gateway has a replica. Transactions take less CPU, a read from the disk half, and a Query from the disk a quarter.

### Costs

On `coppice bench purlane`, three nodes of two threads served a median of 50,400 item writes/s with the fixes (45,700-50,400), and 51,500 without (50,000-53,500). One client got 1,800 requests/s (1,700-2,000) against 2,040 (1,860-2,070).
The later fixes, from f41e0c6 to bb789f0, cost 4% more: 24,100 item writes/s (23,400-24,900) against 25,100 (24,300-25,400), with `--memory 4GB` and the benchmark's default concurrency for 20 s. One client lost 13%: 1,970 requests/s (1,950-1,990) against 2,270 (2,140-2,360).
Those from bb789f0 to 714f801 cost 3% more: 23,900 item writes/s (23,700-23,900) against 24,600 (24,200-25,400), with the same settings.
Those from 714f801 to 906b11a cost nothing measurable: 25,300 item writes/s (24,600-26,800) against 24,900 (24,900-26,100).
Each pair is three alternating runs of release builds, the first of 5195696 and 6abf255, on a 32-core AMD EPYC VM. Where a single cost below has a measured figure, it is from single runs on a loaded machine.

- A cancellation takes two to four rounds. Transfers of which half are canceled lost 40% of their throughput at a round trip of 4 ms, and 65% at 40 ms. With one of its groups down, a failing transaction gets a retryable error in place of a cancellation.
- A new call with the token of a transaction that was canceled in the last 320 s takes one more round. Within a few milliseconds it can get a retryable error, as 13 of 600 immediate repeats did.
- A read waits for the commit of an entry that has just unlocked its item. A gateway that dies within a slow TransactGetItems can block writers for 2 s.
- .NET and C++ get 500 in place of `ThrottlingException` for writes. A later attempt gets 500 for a missing table, an invalid key or a failed authentication.
- No node joins while the controller has no quorum. A group's second move waits for a leader transfer. While a group of two voters moves one of them, the loss of the new disk needs a salvage.
- Each burst of writes takes one more sync of 4 KiB, and compaction runs more often on a volume over 60% full.
- A backup logs about 110 bytes for each transaction. While it runs, a restore or import also passes through its log, and fails if the destination stays down.
- While a backup runs, all writes pause once a second for about a round trip, at most 50 ms, and each group gets three more requests and about one log entry a second.
- A salvage reads the items once more, and fails after 10 s on a full disk.
- With credentials and without TLS, each write with a signed id or a token keeps a record of 47 bytes for 21-26 minutes, and a transaction three.
- Each write of the log has 4 KiB of parity, so a log of small batches grows twice as fast. Each new table file is read once more, and its keys are stored twice: an estimated 1-2% of the disk with items of 2 KB, and up to a third with tiny ones. A store with mostly damaged blocks is repaired more slowly than it was replaced.
- Every cancellation of an SDK's transaction, and a write's error about its table or keys, takes a log entry. After a table is created again, writes ask every group for about a second, or for as long as clients' clocks differ.
- In an outage of 2-5 s, waiting calls are refused instead of served late. A restarted node defers requests for a round trip, or for 1 s if a `--join` address is silent.
- The writes to a leaf that outpace its migration are slowed until it ends. A silent S3 server fails a request after 45 s, or a large upload after up to 10 minutes.
- After a correct step of a clock, or a suspended machine, items expire up to a day late. Disabling time to live takes 2 s, and DescribeTimeToLive can wait as long.
- Many concurrent scans of tiny items are throttled sooner: with 256MB, 1,000 clients got 0.4 times the items, in one run.
- When a node starts with a clock over 5 s ahead, or the wall clocks are set back during a group's outage, a restore of a nearby second can exit with 1 although its contents are right.
- A backup's round with an unordered second waits 1 s, or 3 s after an outage. A restore of such a second exits with 1 if any node's hybrid clock then jumped by 1 s, even one that wrote nothing.
- Each election of the controller writes a version of the map. A restarted node frees no deleted table until the controller has answered it.
- While a backup runs, each member of the controller reads one item twice a second.
- The retention also counts on the coordinators' monotonic clocks, so downtime delays deletions. After the upgrade nothing expires for one period, and the destination can hold two.
- A transaction, batch or table operation that can be the copy of a recorded request gets its 500 after 6 s, for each attempt. For .NET, C++, Ruby and PHP, a repeat of a token that was canceled for a client with a later clock gets 500 until its own clock has caught up.
- A group under writes logs its clock up to 20 times a second in place of once. An idle one with tokens logs it about 35 more times after each election.
- A leader also hands off if its only scan from the disk takes over 2 s. A group stops committing if its majority needs a replica whose checkpoint is so late that its write buffer is full.

## Commit 40d8802

### Upgrade

Frames and data directories are version 4 and connections version 2, so this is no rolling upgrade. Stop every node, replace the binary and start them again.
An older directory is upgraded when it is opened, and older builds refuse it afterwards. Check these first:

- A node now uses all cores, and by default up to 2GB of memory for each. Where nodes share a machine, set `--threads` and `--memory`, or drain all but one.
- `coppice node --credentials-file` now requires `--cluster-key-file` on loopback too. Run `coppice keygen --credentials-file unused`, and give
  the new `cluster.key` to every node. Either all nodes of a cluster have credentials, or none. `coppice cluster` needs no change.
- A node refuses a `--zone` or `--machine` with a trailing comment or surrounding spaces. Move such a comment in `coppice.env` to its own line.
- A proxy in front of the nodes must not repeat requests, because a repeated write now applies again.
- A node creates all its files for its own user only. Run any program that reads them as that user.
- In alerts, divide `coppice_turn_duration_seconds_sum` by `coppice_shards`. `--no-polling` has no effect.
- `scripts/load-test` takes flags and starts its own cluster; see load-test.md. Do not mix the generator processes or summaries of
  `coppice bench` with those of an older build.

### Correctness

- Query and Scan no longer show a state that an item never had while commuting updates share it.
- `coppice_oldest_intent_milliseconds` uses monotonic time. `coppice_intent_lifetime_seconds` and `coppice_max_intent_lifetime_milliseconds` cover resolved intents.
- No repair or drain puts two replicas on one machine or in one zone while a third exists, even if that is down. `coppice status` explains the wait, which
  removing that machine's or zone's nodes ends. Groups that are already placed so, or have under three replicas after `remove-node`, count as under-replicated.
- A group survives the loss of one machine while its replicas move, also within that machine.
- Two calls with the same invocation id and body both apply. Each retry renews its record, and a retry without an attempt number is never told "not applied".
- The attempt numbers of the AWS SDKs for Ruby and PHP are ignored. compatibility.md lists the SDKs whose retries apply once.
- The retry of a table operation is never told "not applied" after it applied, and one that waited in a paused node does not apply late.
- `UPDATED_OLD` and `UPDATED_NEW` no longer keep a copy of the whole item for five minutes.
- `/health` is 503, with the reason, on a node that reaches no data group's quorum, for example with the wrong cluster key.
- If `coppice init` has bootstrapped two clusters from one `--join` list, only one of them serves, and `coppice status` says so.
- The node that ran `coppice init` no longer starts a second, empty cluster if its disk is rolled back to that moment.
- Time to live is no longer delayed by one clock that is behind, or by other tables without expired items.
- A node without keys can no longer join a cluster that has `--credentials-file` on loopback and serve its data unsigned.
- A damaged block costs only its keys, which any other replica supplies, and a scrubber finds damage early. A node with a damaged store, or a log that is damaged after its checkpoint, keeps its id,
  so damage on several nodes no longer ends the cluster. A truncated MANIFEST no longer deletes table files.
- `coppice salvage` resolves transactions in progress, lists those that it cannot decide, and reads damaged and quarantined directories.

### Availability

- An idle cluster of over 200 nodes finds relays for broken links in seconds, so `coppice init` no longer times out on them.
- Three kinds of partial partition no longer cut a gateway off from a leader indefinitely, among them a link that fails in one direction.
- Retry records and tokens no longer limit the write rate or cause refusals, whatever `--memory` is, and a new leader does not wait for their index.
- A node with a slow processor, disk or network hands off its groups within seconds, and `coppice status`, the console, `/health` and `coppice_degraded` show it.
- The groups of a node that stops spread over its least loaded peers, and a slower machine gets less load.
- A restart no longer stalls another node whose item cache has little memory left.
- A Scan or Query over millions of deleted items no longer delays other requests.
- Large pending transactions, queued writes, replies or tags can no longer make a log entry or a message too large to send. The catalog is limited to 24 MB.
- The first transactions of a large cluster no longer overload the group of the ledger, and recoveries no longer keep a group that has fallen behind unavailable.
- The copy of a replica resumes after an election or a pause, and is no longer sent twice to a busy node.
- Repairs no longer fill a machine's network link, and leaders are balanced while a lost replica is copied.
- Compaction continues after it has run out of space, without a restart.
- A node whose volume fills frees its obsolete files at once. A replica moves only to a disk that also has room for other arriving replicas and for compaction.
- A deposed leader no longer panics when a migration's last step reaches it.
- A replica moves through joint consensus, so its group survives the loss of a machine that has both the old and the new one.

### Speed

- A read takes three hops between machines in place of four, and a busy node in a large cluster syncs its log less often.
- Compaction of a large store writes less, and background work yields the disk to clients. New metrics show where requests wait.
- The item cache admits an item by the popularity of its hash key. Reads from the disk, migrations and snapshots delay other requests less.
- A node stops using huge pages when it nears `--memory`, and uses none below 256MB.
- Deleted items free their disk space without further writes.
- One node uses a whole machine: every two threads run a shard of its replicas. Existing data spreads over the shards by itself.
- A lightly loaded node no longer polls, which kept a core busy.
- Flow control follows the queueing delay of each node, so a slow or distant one no longer throttles the cluster. A refusal names its limit, value and group, and `coppice_refusals_total` counts each.
- A BatchGetItem, TransactGetItems, Query or Scan with a small result no longer waits for the memory that others might need.

### API and commands

- `coppice backup` archives to files or S3 continuously, and `coppice restore` restores any second of it outside its gaps. `coppice import` and `export` use DynamoDB's export format.
- An access key can have the role `admin`, `read-write` or `read-only`. A key without a role is an admin.
- The archive has configurations for haproxy and nginx. A node warns about an unknown `COPPICE_` variable, plain HTTP beyond loopback, and two zones.
- The console opens on the busiest table, shows colocated groups and blocked moves, marks stale or incomplete figures, and fits narrow windows. A Query that finds no item counts as a read.
- Certificate and key files may start with a byte order mark.
- A request may have a chunked or gzip body, and a target in absolute form.
- `coppice node --gateway-only` runs beside an application in place of a load balancer, and hosts no replica.
- `scripts/load-test` runs unattended, injects faults, and verifies completely although machines are slow or destroyed. `coppice bench` has
  `--write-ahead`, `--fallback-endpoints` and `--cache-directory`, and finds a loss between two runs.
- `coppice bench purlane --variant new-keys` gives each created or traded item a sort key that was never used.
- The legacy parameters, such as `AttributeUpdates`, `Expected` and `KeyConditions`, work. A member whose value is `null` is ignored.
- As in DynamoDB: a transaction's action without an expression may have placeholders; errors of an update on the stored item have no suffix;
  an invalid request for an absent table is a `ValidationException`; a Query's start key must satisfy its key condition; transactions
  report `ReadCapacityUnits` or `WriteCapacityUnits`; DescribeContinuousBackups gives `TableNotFoundException`.
- `coppice status --wait-healthy` returns once every node is up and fully replicated. Use it between the steps of a rolling restart.

## Commit 9f9835b

To upgrade, stop every node, replace the binary and start them again. A one-node cluster that is to grow needs a `--join` address first.

- Reads that miss the caches take less CPU, because one thread waits for the disk once for many of them.
- A node refuses fewer writes while it compacts the backlog of a bulk load.
- A node with a few viral leaves no longer stays hot: a leaf that is too large for a move of load is split, even within its limits.
- A leaf that migrates back to an earlier group no longer stalls that node's requests while its retry records are imported.
- A removed replica no longer waits for ever for a member that was replaced while it rejoined.
- A commit that meets a damaged disk stops the node with that error, not with a panic.
- The repair of a busy group no longer starts again when the receiving node pauses it.
- A lightly loaded node with no more cores than `--threads` polls on one core, which shortens a write by a fifth. `--no-polling` turns that off.
- Requests take less CPU, because each request thread reuses the memory that it has just freed (at most 8 MiB a thread).
- Requests take less CPU, because a node looks up the items of all waiting requests together.
- `make optimized` builds with profile-guided optimization and fat LTO, which save over a tenth of the CPU. `make dist` packages that build.
- Data larger than memory is served faster: the item cache gets about twice as much of `--memory` and resists scans, and compaction
  runs at an even rate and reuses its files. A node returns free memory to the system when it nears `--memory`.
- An overloaded node makes excess requests wait for up to 3 s before it refuses them, and serves later tries first. So a backlog after a failover or a
  restart is served, not refused.
- Small results of Query, Scan, BatchGetItem and TransactGetItems no longer wait for memory while a group is slow.
- Transactions use less CPU and fewer frames, and are answered sooner on a lightly loaded cluster. `coppice_fences_total` also counts
  releases that find no intent.
- `--direct-io` keeps table files out of the page cache, so that `--memory` is all the memory that a node uses.
- A leader whose syncs keep taking over 200 ms hands off its groups before its backlog makes it refuse writes.
- A node that once reached a peer only through a relay can be a relay to that peer again after the link has healed.
- A node starts, and serves reads, on a disk that another program has filled. The data directory keeps up to 16 MB for that.
- A data directory whose copy has run on another machine rejoins, although its restart marker is valid.
- A one-node cluster remembers its `--join` addresses, so its restored backup waits for them even if the flag is dropped.
- A first attempt that arrives after its own retry does not apply to a table that was deleted and created again meanwhile.
- Frames and data directories are version 3. An older directory is upgraded when it is opened.
- An overloaded cluster of over 32 nodes no longer collapses: gateways finish their transactions before they start new requests, and
  leader probes follow the round trip. `coppice_oldest_intent_milliseconds` shows the age of the oldest unresolved transaction.
- Above 200 nodes, a slow or lost node is no longer dialed by most of the cluster.
- `load-test` no longer ends its verification by a timeout.
- Retries of transaction recovery no longer keep an overloaded group from recovering.
- Checkpoints and compactions no longer stall writes, and a compaction backlog slows writes instead of stopping them.
- A repeated Query of a small hash key is answered from memory. `coppice_store_cached_scans_total` counts these.
- A node whose `--threads` occupy all its cores reserves one for replication, and `coppice cluster` then divides the cores.
- Large writes and large items no longer delay small requests by hundreds of milliseconds.
- A lightly loaded node serves all connections on one thread, with less CPU. `coppice_api_connection_moves_total` counts the moves.
- A node that returns gets back the groups that it led, and a short backlog after a failover is served, not refused.
- An overloaded node refuses requests before it parses them, whatever their operation, and prefers retries.
- Requests for a group that has had no leader for 2 s are refused at once, so clients keep reaching other keys.
- `coppice bench --connect-at-once` offers multiples of the peak rate.
- Retries of the AWS SDKs for PHP and Android are recognized, so they no longer apply a write twice.
- `coppice salvage` copies the tables to a new cluster after groups have lost their majority for good.
- `--memory` also covers the index of retry records and tokens, and the items in responses to writes.
- The leaves of a range that has cooled merge sooner, also with a neighbour that has never migrated.
- Load spreads more evenly: a lasting excess of about 7% is corrected, by a slow copy, and so is a large one at a light load.
- The migrations from one group share `--migration-rate`, and `coppice tree` no longer delays the requests of busy leaves.
- A migration delays requests less: it sends smaller chunks and a smaller handoff. Between machines it takes longer.
- The retry of a plain write returns its first result, and does not apply again, after its table was deleted and created again.
- Transactions that put the same item no longer wait for each other's commit, if their conditions hold either way.
- An in-doubt transaction is recovered even while its partition migrates again and again.
- Transactions and plain writes store fewer records. The data directory format is version 2: an older directory is
  upgraded when it is opened, and 0.1.0 refuses it afterwards.
- Time to live needs the clocks of two machines to agree, so one clock that is ahead deletes no live item.
- `coppice admin check-replicas` no longer fails because a leader or a replica moved, or a node answered late.
- Nodes that cannot reach each other relay their frames through a third node. The frame format is version 2, so all
  nodes must be upgraded together.
- A loaded cluster of nine or more nodes batches its frames, and routes them over a grid where that saves frames.
- `coppice bench` runs and verifies only after every process has finished its fill, and `load-test` stops otherwise.
- A restored backup of a one-node cluster that later grew waits for its `--join` addresses, and no longer serves old
  values when it is cut off. A cluster of one node therefore grows only if its own `--join` names another node.

## 0.1.0

The first release.

- DynamoDB's wire protocol for tables, items, queries, scans, batches and transactions;
  compatibility.md lists what is missing.
- Partitions that split by size and by traffic, merge when cold, and migrate between replica groups while they serve.
- Three Raft replicas in distinct failure domains, with automatic failover, repair and balancing.
- Strictly serializable transactions, with queues and escrow on contended items.
- Signed requests, TLS for the API, and a cluster key for the connections between nodes.
- The `coppice` command, with a demo, a local cluster, administration and verifying benchmarks; a web console; Prometheus
  metrics.
- Every format version is 1.
