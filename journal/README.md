# Journal

Each entry records one decision or investigation: the problem, the options with their measurements, and the choice. An entry describes
the commit at which it was written, and a later one on the same subject can replace its design. [docs/](../docs) describes the present.

## Baseline and libraries

- [000](decisions/000-baseline.md) The baseline
- [001](decisions/001-libraries.md) Library choices
- [047](decisions/047-building-rocksdb-once.md) Building RocksDB once
- [060](decisions/060-roofline.md) Rooflines, and where the CPU goes
- [482](decisions/482-measurements-up-to-9f9835b.md) Measurements up to commit 9f9835b

## Transactions and contended items

- [002](decisions/002-commit-protocol.md) The commit protocol, and where its state lives
- [004](decisions/004-hot-items.md) Hot items
- [011](decisions/011-escrow-admission.md) Escrow admission from aggregated claims
- [070](decisions/070-older-meets-younger.md) An older request meets a younger intent
- [120](decisions/120-bundles-and-the-intent-log.md) Fewer stored keys for each write
- [122](decisions/122-ordered-puts.md) Transactions that overwrite the same item
- [211](decisions/211-commits-that-can-wait.md) Commits that can wait
- [212](decisions/212-one-clients-transaction.md) One client's transaction
- [440](decisions/440-pages-over-shared-items.md) A page showed an item state that never existed
- [442](decisions/442-intent-lifetimes.md) Measuring how long intents live

## Retries, deadlines and expiry

- [030](decisions/030-routing-and-deadlines.md) Routing, finding leaders, and deadlines
- [041](decisions/041-refusals-and-retries.md) What an error promises when SDKs retry
- [095](decisions/095-deadline-from-receive-time.md) A write's deadline starts when the kernel received it
- [430](decisions/430-calls-with-one-id.md) Calls with one invocation id
- [431](decisions/431-record-index-on-disk.md) The index of retry records moves to the store
- [481](decisions/481-time-to-live.md) The failed check of time to live

## Splits, migration and balancing

- [003](decisions/003-migration.md) Migration without a snapshot
- [037](decisions/037-load-balancing.md) Spreading load
- [071](decisions/071-after-the-heat.md) What a hot range leaves behind
- [072](decisions/072-migration-pauses.md) The slowest write during a migration
- [150](decisions/150-migration-chunks.md) What a migration costs the requests beside it
- [151](decisions/151-viral-ranges-and-their-control.md) What the other players notice of a viral range
- [240](decisions/240-thresholds-of-the-balancer.md) Thresholds of the balancer
- [241](decisions/241-pacing-of-migrations.md) What the slowest requests wait for during a migration
- [310](decisions/310-leaves-too-large-to-move.md) Leaves that are too large to move
- [640](decisions/640-spreading-a-viral-range.md) Spreading a viral range over hundreds of machines
- [311](decisions/311-the-slowest-write-between-machines.md) The slowest write of a migration between machines
- [441](decisions/441-bounded-entries-and-messages.md) A seal that could never be sent

## Replication and reads

- [006](decisions/006-lease-reads.md) Lease reads against quorum-confirmed reads
- [025](decisions/025-shared-groups-and-effect-logging.md) Shared replica groups and effect logging
- [026](decisions/026-replica-identity-and-rejoin.md) Replica identity and rejoin
- [027](decisions/027-read-confirmation.md) Read confirmation
- [087](decisions/087-snapshots-of-changing-groups.md) Send a snapshot's changes with it
- [089](decisions/089-paced-catch-up.md) Pace a returning node's catch-up
- [462](decisions/462-joint-consensus.md) Replacing a voter through joint consensus

## Control plane, placement and slow nodes

- [035](decisions/035-founding-and-map-distribution.md) Founding, and how the map spreads
- [036](decisions/036-replica-placement.md) Replica placement
- [090](decisions/090-control-plane-at-1000-nodes.md) The control plane at 1,000 slow nodes
- [140](decisions/140-return-of-a-node.md) Give a returning node its own groups back
- [400](decisions/400-failure-domains.md) Repairs that keep the failure domains
- [401](decisions/401-slow-nodes.md) Slow nodes
- [402](decisions/402-failover.md) Failover that spreads, and repairs that build no queue
- [631](decisions/631-returns-and-repairs.md) The latency of a node's return and of a repair
- [633](decisions/633-noisy-machines-and-dials.md) Noisy machines, and dials to the controller
- [480](decisions/480-truthful-health.md) Health reports that are true

## Overload and flow control

- [085](decisions/085-overload.md) Shed where the queue is
- [088](decisions/088-large-requests.md) Queues of deletes, and large requests beside small ones
- [091](decisions/091-gateway-pacing.md) Pacing the gateways of a large cluster
- [113](decisions/113-recovery-under-overload.md) Recovery under overload
- [133](decisions/133-large-writes.md) Large writes beside small reads
- [141](decisions/141-shedding-after-a-failover.md) Serve the queue that a failover leaves
- [142](decisions/142-overload.md) Limit outstanding requests under a real overload
- [143](decisions/143-unavailable-groups.md) Refuse at once for a group without a leader
- [230](decisions/230-overload.md) Keep a short queue, and delay refusals that outnumber admissions
- [250](decisions/250-congestion-collapse.md) The congestion collapse of large clusters
- [251](decisions/251-the-overload-repeated.md) The overload of 1,000 nodes, repeated
- [300](decisions/300-calls-that-failed-after-a-restart.md) Calls that failed after a restart
- [301](decisions/301-waiting-for-admission.md) Make excess requests wait, and refuse only the oldest
- [450](decisions/450-one-flow-control.md) One flow control
- [452](decisions/452-memory-of-multi-item-reads.md) Memory of multi-item reads
- [474](decisions/474-recovery-storms.md) A cold ledger, and a storm of recoveries
- [630](decisions/630-recovery-from-overload.md) Recovery from an overload on many machines
- [632](decisions/632-six-four-core-machines.md) Why six four-core machines are not in limit
- [634](decisions/634-slow-recoveries-and-stopped-clocks.md) Slow recoveries, and stopped clocks
- [670](decisions/670-saturated-links.md) Flow control on a saturated link

## Network

- [005](decisions/005-messages-per-operation.md) Messages, not bytes or instructions, are the cost between machines
- [045](decisions/045-peer-transport.md) Peer transport
- [121](decisions/121-messages-that-can-wait.md) Messages that can wait, and entries that should not
- [160](decisions/160-relaying.md) Relaying frames across a partial partition
- [161](decisions/161-batching-between-machines.md) Holding frames, and routing them over a grid
- [432](decisions/432-bare-acknowledgments.md) Bare acknowledgments, and why the transport is still TCP
- [443](decisions/443-fewer-hops-and-frames.md) Fewer hops, frames and syncs
- [473](decisions/473-relays-of-an-idle-node.md) An idle node of a large cluster found no relay

## Storage

- [015](decisions/015-log-and-restart-marker.md) A chained log, and a marker that also covers checkpoints
- [016](decisions/016-checkpoint-by-ingestion.md) Write a checkpoint as one ingested table file
- [017](decisions/017-engine-settings.md) Leveled compaction, eight checkpoints deep, with 16 KB blocks
- [018](decisions/018-item-cache.md) Cache items, not blocks
- [019](decisions/019-full-disk.md) Keep compaction and deletion working on a full disk
- [061](decisions/061-follower-apply-cost.md) What a follower pays for a write
- [063](decisions/063-background-writes.md) Pacing checkpoints and compaction
- [086](decisions/086-cold-reads.md) Prefetch cold reads, and only those
- [110](decisions/110-table-file-io.md) Write table files without stalling the log
- [111](decisions/111-cached-queries-and-cold-reads.md) Queries from the item cache, and cheaper cold reads
- [201](decisions/201-the-slowest-seconds.md) What the slowest seconds of `purlane` wait for
- [270](decisions/270-direct-io.md) Direct I/O for data far larger than memory, and no disk read on the core thread
- [271](decisions/271-item-cache-size-and-admission.md) Give the item cache the unused memory, and admit items on their second visit
- [272](decisions/272-compaction-of-large-stores.md) Compact a large store evenly, into files that it reuses
- [320](decisions/320-admission-after-bulk-writes.md) Keep the price of a write near the write amplification
- [321](decisions/321-batched-cold-reads.md) Wait for the disk once for a batch of cold reads
- [420](decisions/420-bounded-turns.md) Bound a turn by its work, not by its result
- [421](decisions/421-stalls-beyond-memory.md) Why a store beyond memory stalled
- [422](decisions/422-tiered-slices.md) Compact the store as tiered slices
- [423](decisions/423-disk-budget.md) Background work yields to clients
- [424](decisions/424-cold-reads-at-ten-times.md) Cold reads with data at ten times the memory
- [425](decisions/425-large-nodes.md) Large nodes, and snapshots that resume
- [426](decisions/426-resident-memory.md) Resident memory within `--memory`
- [427](decisions/427-an-hour-beyond-memory.md) An hour with data at ten times the memory
- [620](decisions/620-own-table-reader.md) Read cold items without RocksDB
- [621](decisions/621-refill-under-load.md) Why the survivors of a refill dropped requests
- [622](decisions/622-smallest-memory-setting.md) The smallest `--memory` is 256MB
- [623](decisions/623-second-hour-beyond-memory.md) The second hour with data at ten times the memory
- [475](decisions/475-large-data-on-small-machines.md) Large data on small machines
- [671](decisions/671-a-tenth-of-the-data.md) 421 GB on 100 small machines
- [672](decisions/672-the-peak-on-200-cores.md) The peak on 200 cores

## Damage, salvage and backup

- [171](decisions/171-salvage.md) A group that has lost two replicas
- [410](decisions/410-repair-of-damaged-ranges.md) Repair the keys of a block, not the node
- [411](decisions/411-truncated-logs.md) A damaged log is an old disk
- [412](decisions/412-transactions-in-a-salvage.md) Transactions in a salvage
- [413](decisions/413-snapshots-as-repairs.md) Snapshots as repairs: built, not adopted
- [483](decisions/483-backup-and-restore.md) Backup and point-in-time restore
- [661](decisions/661-backup-gaps-and-long-logs.md) Backups without a failover gap, and restores of long logs

## CPU and threads

- [010](decisions/010-item-encoding.md) Encode an item once, and work on its bytes
- [040](decisions/040-http-loop.md) The HTTP layer: a loop on httparse instead of hyper
- [046](decisions/046-thread-layout.md) Which threads serve HTTP
- [062](decisions/062-page-faults.md) Page faults and preemption
- [064](decisions/064-connection-balancing.md) Moving connections between threads
- [112](decisions/112-cpu-affinity.md) A CPU for the core thread alone
- [130](decisions/130-adaptive-batching.md) Waiting between turns
- [131](decisions/131-thread-layout.md) Work stealing, thread counts, and what leaves the core thread
- [132](decisions/132-request-path-costs.md) System calls, Query, the allocator and the build
- [200](decisions/200-profile-guided-optimization.md) Profile-guided optimization
- [210](decisions/210-inline-keys.md) Inline keys, and what else a transaction's CPU is spent on
- [220](decisions/220-allocator-cache.md) The request path at 30,000 item writes/s, and a cache in front of the allocator
- [221](decisions/221-polling-between-turns.md) Polling between the turns of a light load
- [222](decisions/222-work-off-the-core-thread.md) Taking work off the core thread of a large node
- [330](decisions/330-overlapping-cache-misses.md) Overlapping the cache misses of item lookups
- [331](decisions/331-fat-lto.md) Fat LTO for the optimized build
- [332](decisions/332-rejected-write-path-changes.md) Changes to the write path that were not kept
- [461](decisions/461-shards.md) Shards: one node for a whole machine
- [463](decisions/463-cpu-for-each-request.md) The CPU for each request, after shards
- [600](decisions/600-the-tail-near-the-peak.md) The tail of `purlane` near its peak
- [601](decisions/601-writes-in-two-hops.md) Writes in two hops
- [602](decisions/602-the-misses-on-one-machine.md) The misses on one machine
- [610](decisions/610-cpu-of-a-transaction.md) The CPU of a transaction
- [611](decisions/611-key-map.md) An ordered map whose lookups overlap

## Console, security and first use

- [055](decisions/055-console.md) The console: a bounded tree, and signing without WebCrypto
- [096](decisions/096-first-use.md) What a first use found
- [460](decisions/460-credentials-imply-authenticated-peers.md) Credentials imply authenticated peers

## Load generator and load tests

- [007](decisions/007-what-broke-on-real-machines.md) What broke on 6 to 1,000 real machines
- [020](decisions/020-provable-load.md) Give each generator thread its own inventory slots
- [021](decisions/021-open-loop-generator.md) Keep the generator's own delays out of the latencies
- [022](decisions/022-history-checker.md) Check histories of list appends, without a search
- [092](decisions/092-a-hundred-processes.md) A hundred processes on one machine
- [162](decisions/162-a-thousand-nodes-on-a-hundred-machines.md) 1,000 nodes on 100 one-core machines
- [231](decisions/231-a-cheaper-generator.md) Share the generator's buffers, and reuse its tasks
- [470](decisions/470-verifying-lost-generators.md) Verifying the items of a generator that was lost
- [471](decisions/471-an-unattended-load-test.md) An unattended load test
- [472](decisions/472-new-keys.md) Sort keys that are never reused
- [476](decisions/476-a-thousand-machines.md) Purlane's peak on 1,000 machines
- [1000](decisions/1000-where-the-time-goes.md) Where the time goes on 24 machines
- [1001](decisions/1001-a-million-writes.md) A million item writes a second
- [1002](decisions/1002-terabytes-on-a-thousand-machines.md) Three terabytes on 500 machines
- [1003](decisions/1003-indexes-and-streams-on-many-machines.md) Indexes and streams on many machines

## Simulator and tests

- [050](decisions/050-simulator-bugs.md) Bugs that the simulator work found
- [051](decisions/051-planted-bugs.md) Planted bugs
- [052](decisions/052-simulator-design.md) The simulator's structure and checks
- [105](decisions/105-stored-data-test.md) Proving that stored data stays readable
- [202](decisions/202-what-the-last-campaign-found.md) Four seeds of the campaign for the third version
- [261](decisions/261-a-test-for-each-seed.md) A test for each seed that failed
- [351](decisions/351-seeds-of-the-fourth-version.md) Seeds of the campaigns for the fourth version

## Checks of the promises

- [080](decisions/080-promise-audit.md) What is promised, and does it hold?
- [081](decisions/081-independent-checker.md) A second checker that trusts no clock
- [082](decisions/082-faults-on-separate-machines.md) Faults on separate machines
- [180](decisions/180-promise-audit-of-the-second-version.md) What the second version promises, and does it hold?
- [181](decisions/181-closing-the-checkers-gaps.md) Closing the gaps of the independent checker
- [182](decisions/182-faults-on-separate-machines-again.md) Faults on separate machines, for the second version
- [290](decisions/290-faults-on-separate-machines-third-version.md) Faults on separate machines, for the third version
- [340](decisions/340-faults-on-separate-machines-fourth-version.md) Faults on separate machines, for the fourth version
- [500](decisions/500-promises-of-the-fifth-version.md) The promises of the fifth version, and their checks
- [501](decisions/501-faults-on-separate-machines-fifth-version.md) Faults on separate machines, for the fifth version
- [650](decisions/650-the-remaining-promises.md) The promises that had no independent check
- [680](decisions/680-promises-after-the-fixes.md) The promises after the fixes of the worst bugs
- [681](decisions/681-promises-after-the-second-fixes.md) The promises before and after the second group of fixes
- [682](decisions/682-promises-after-the-third-fixes.md) The promises during and after the third group of fixes
- [683](decisions/683-promises-around-the-fourth-fixes.md) The promises around the fourth group of fixes
- [684](decisions/684-promises-around-the-fifth-fixes.md) The promises around the fifth group of fixes
- [651](decisions/651-faults-and-review-of-the-last-changes.md) Faults on separate machines, and a review of the last changes

## Reviews

- [100](decisions/100-assumption-review.md) Review of assumptions and defaults
- [170](decisions/170-closing-the-known-faults.md) Closing the known faults
- [172](decisions/172-review-against-sources.md) Review of libraries and system calls against their sources
- [190](decisions/190-review-of-the-second-version.md) Review of the changes from 0daaf36 to c26f42f
- [260](decisions/260-the-last-known-faults.md) The last known ways to lose data or answer wrongly
- [280](decisions/280-review-of-the-third-version.md) Review of the changes from c26f42f to 8af3fa2
- [350](decisions/350-review-of-the-fourth-version.md) Review of the fourth version
- [510](decisions/510-review-of-interactions.md) Review of the interactions since 9f9835b
- [520](decisions/520-review-of-structure-and-style.md) Review of the code's structure and style
- [660](decisions/660-second-review.md) Second review: dependencies, the whole change and the caveats

## Histories, safe defaults, repair and feeds

- [685](decisions/685-changes-and-costs-up-to-7d50ad21.md) Every change and its cost, up to commit 7d50ad21
- [710](decisions/710-bound-address.md) A data directory is bound to its advertised address
- [711](decisions/711-one-init-for-each-key.md) A cluster key founds one cluster
- [712](decisions/712-tls-by-default.md) The API uses TLS by default beyond loopback
- [720](decisions/720-proven-bounds-for-restore-points.md) Proven bounds for restore points
- [730](decisions/730-dating-a-request-by-polls.md) A request is dated by the last poll that found its connection empty
- [731](decisions/731-synchronized-clocks.md) Time to live counts only synchronized clocks
- [732](decisions/732-limits-of-calls-and-tokens.md) The limits of calls and tokens
- [740](decisions/740-log-position-file.md) A sole voter proves each sync in a second file
- [741](decisions/741-catch-up-from-disk.md) A lagging replica catches up from entries on disk
- [760](decisions/760-repair-does-no-harm.md) When a repair starts, where it may copy to, and when it is canceled
- [761](decisions/761-failures-in-the-map.md) Gateways learn of a failure from the map
- [770](decisions/770-concurrent-ci-stages.md) Concurrent CI stages
- [771](decisions/771-live-copies-in-the-scrubber-test.md) The scrubber test damages live copies
- [700](decisions/700-known-nodes.md) Nodes of different histories exchange no data
- [780](decisions/780-independent-test-of-histories.md) An independent test of the known-nodes rules
- [781](decisions/781-restore-bounds-not-independently-tested.md) The restore bounds have no independent test yet
- [782](decisions/782-review-of-changed-tests.md) Review of the tests that changed after 7d50ad21
- [890](decisions/890-table-permissions.md) Table permissions are checked where a name becomes a table
- [860](decisions/860-usable-space.md) Headroom follows the space that a node can use
- [891](decisions/891-partial-restores.md) A restore of one table or hash key reads through the log's index
- [892](decisions/892-object-stores.md) Real object stores: clocks, lifecycle rules, credentials and outages
- [893](decisions/893-containers.md) The Helm chart has a set for each zone, and restarts no pod by itself
- [810](decisions/810-native-store.md) A store of our own: the manifest, checkpoints and file lifetimes
- [820](decisions/820-endpoints-in-rotation.md) Use the benchmark's endpoints in plain rotation
- [821](decisions/821-recent-records-in-memory.md) Keep the records of a prepare in memory until its commit
- [880](decisions/880-independent-test-of-restore-bounds.md) An independent test of the restore bounds
- [881](decisions/881-independent-test-of-copies.md) An independent test of copies, moves and the init token
- [882](decisions/882-repair-of-weakened-tests.md) The repair of five weakened tests
- [894](decisions/894-incremental-imports.md) An incremental import writes through fenced transactions
- [870](decisions/870-secondary-indexes.md) Secondary indexes as asynchronous feeds
- [895](decisions/895-explaining-slow-requests.md) A slow request is explained afterwards, from the router's slow calls
- [800](decisions/800-table-format.md) The tables of the native store
- [801](decisions/801-merge-policy.md) The merges of the native store
- [802](decisions/802-converter.md) Converting RocksDB stores without RocksDB
- [811](decisions/811-store-in-the-simulator.md) The native store in the simulator
- [822](decisions/822-an-interval-between-wake-ups.md) No interval between the wake-ups of a request thread
- [823](decisions/823-partial-queries-from-the-cache.md) Answer a Query with a limit or a condition from the item cache
- [824](decisions/824-the-request-path-beyond-memory.md) What remains in the request path beyond memory
- [840](decisions/840-one-background-budget.md) One budget for the background work of a process
- [841](decisions/841-expiry-on-leaders.md) Time to live runs on the leaders
- [842](decisions/842-backup-calls-to-all-groups.md) A backup's coordinator staggers its calls to the groups
- [850](decisions/850-resume-tokens.md) A cleanly stopped node proves its disk with a resume token
- [851](decisions/851-recover-group.md) A lost group is recovered in place
- [861](decisions/861-placement-by-bytes.md) Placement by bytes
- [862](decisions/862-close-sequences.md) Close sequences of sort keys
- [863](decisions/863-warm-throughput.md) Warm throughput
- [864](decisions/864-spreading-by-demand.md) Spreading by demand: built, and not kept
- [865](decisions/865-resumable-fill.md) A fill that continues
- [866](decisions/866-brief-zone-outages.md) A brief zone outage delays no repair
- [867](decisions/867-the-planner-at-60-terabytes.md) The planner at 60 TB
- [871](decisions/871-cost-of-an-index.md) The cost of a secondary index
- [852](decisions/852-keep-a-store-during-a-repair.md) A full follower keeps its store while another voter is being repaired
- [868](decisions/868-slow-migrations-in-the-simulator.md) Slow migrations in the simulator
- [883](decisions/883-independent-test-of-indexes.md) An independent test of indexes and time to live
- [884](decisions/884-independent-test-of-catch-up-and-recovery.md) An independent test of catch-up, disk proofs and the recovery of groups
- [885](decisions/885-independent-test-of-permissions-imports-and-load.md) An independent test of permissions, imports, the converter and the guarantees under load
- [886](decisions/886-review-of-changed-tests.md) A review of the tests that changed after af61ea65
- [900](decisions/900-cold-reads-on-the-shard-thread.md) Cold reads on the shard's thread
- [901](decisions/901-even-merges.md) Even merges, and spare files of any size
- [902](decisions/902-the-store-against-rocksdb.md) The store against RocksDB on a cluster
- [910](decisions/910-tests-of-rocksdb-on-the-native-store.md) Each fault that was tested on RocksDB is tested on the native store
- [911](decisions/911-removing-rocksdb.md) What the native store needed to ship alone
- [920](decisions/920-snapshots-as-files.md) Snapshots as files
- [921](decisions/921-rates-of-copies-and-catch-up.md) The rates of copies and of catch-up
- [930](decisions/930-trunks.md) One connection for each pair of busy processes
- [931](decisions/931-the-request-path-on-the-native-store.md) The request path on the native store
- [940](decisions/940-rounds-of-a-viral-range.md) The rounds of a viral range on 1,000 nodes
- [942](decisions/942-planning-on-another-thread.md) The controller plans on another thread
- [943](decisions/943-five-replicas-of-the-controller.md) Five replicas of the controller
- [950](decisions/950-density-on-the-native-store.md) Density on the native store
- [951](decisions/951-the-recommended-cluster.md) The recommended cluster
- [952](decisions/952-whole-players-for-one-generator.md) Whole players for one generator
- [960](decisions/960-streams.md) Streams on feeds
- [961](decisions/961-stream-archive.md) Older stream records move to an object store
- [970](decisions/970-tests-that-lost-lines.md) The test files that lost lines after 7d50ad21
- [971](decisions/971-independent-test-of-the-native-store.md) An independent test of the native store, its conversion and its snapshots
- [972](decisions/972-independent-test-of-streams-and-upgrades.md) An independent test of streams and rolling upgrades
- [980](decisions/980-rolling-upgrades.md) Rolling upgrades: the format version spreads with the frames
- [962](decisions/962-cost-of-a-stream.md) The cost of a stream
- [941](decisions/941-bulk-jobs-in-short-steps.md) Bulk jobs in short steps
- [973](decisions/973-the-promises-under-load.md) The promises of 0.2.0 under load and faults
- [903](decisions/903-the-rate-in-limit-beyond-memory.md) The rate in limit beyond memory, against 7d50ad21
- [1010](decisions/1010-a-fill-with-a-deadline.md) A fill with a deadline
- [1011](decisions/1011-bulk-writes-wait-for-followers.md) Bulk writes wait for followers
- [1012](decisions/1012-viral-ranges-beside-cold-leaves.md) Viral ranges beside cold leaves
- [1013](decisions/1013-one-pass-over-older-records.md) One pass over older retry records
- [1014](decisions/1014-the-cost-of-a-bulk-write.md) The cost of a bulk write, and what else stands in the way
- [1020](decisions/1020-where-the-time-goes-beyond-memory.md) Where the time goes beyond memory
- [1021](decisions/1021-the-priority-of-merges.md) The priority of merges
- [1022](decisions/1022-the-final-rate-beyond-memory.md) The final rate beyond memory
- [1030](decisions/1030-cold-scans.md) Cold Queries and Scans
- [1031](decisions/1031-the-stages-of-a-request.md) The stages of a request, and what is left to remove
- [1050](decisions/1050-the-promises-beyond-memory.md) The promises of the final code, beyond memory and under power loss
- [1051](decisions/1051-audit-of-the-safety-work.md) An audit of the known ways to lose data
- [1060](decisions/1060-simulator-build.md) A faster build of the simulator
- [1080](decisions/1080-the-last-campaign.md) The last campaign of 0.2.0
- [1070](decisions/1070-following-the-guide.md) Following the guide as a newcomer
- [1071](decisions/1071-indexes-and-streams-beyond-memory.md) Indexes and streams beyond memory
- [1040](decisions/1040-restoring-huge-pages.md) Restoring huge pages after a burst
- [1041](decisions/1041-bulk-work-measured.md) Where the time of bulk work goes
- [1042](decisions/1042-fleet-targets-on-the-native-store.md) The targets for splits, outages and copies on the native store
- [1100](decisions/1100-what-the-fixes-of-format-10-cost.md) What the fixes of format 10 cost

## The speed of the main job in format 10

- [1110](decisions/1110-the-order-of-a-turn.md) The order of a turn
- [1111](decisions/1111-keeping-work-off-the-cpu-of-a-shard.md) Keeping work off the CPU of a shard
- [1112](decisions/1112-the-fixed-cost-of-a-turn.md) The fixed cost of a turn
- [1120](decisions/1120-connection-state.md) The state of a connection, and the processor's cache
- [1121](decisions/1121-shared-block-pools.md) Blocks that one thread allocates and another frees
- [1122](decisions/1122-idle-heaps.md) Idle threads kept the memory that cost a node its huge pages
- [1123](decisions/1123-input-buffers.md) A connection holds only the bytes of its request
- [1130](decisions/1130-lookups-of-the-leader.md) The lookups of a leader beyond memory
- [1131](decisions/1131-delegated-commits.md) Delegated commits for a hot item with a feed
- [1132](decisions/1132-the-cost-of-feeds.md) What an index and a stream cost the main job
- [1140](decisions/1140-the-cost-of-a-cold-read.md) The cost of a cold read
- [1141](decisions/1141-table-files-without-truncation.md) Table files without a truncation
- [1142](decisions/1142-stalls-with-data-in-memory.md) Stalls with the data in memory
- [1143](decisions/1143-prefetches-under-overload.md) Prefetches under overload
- [1150](decisions/1150-where-the-tail-waits.md) Where the slowest requests of the recommended cluster wait
- [1151](decisions/1151-write-intervals-for-each-link.md) A write interval for each link
- [1152](decisions/1152-the-recommended-cluster-again.md) The recommended cluster, with a write interval for each link
- [1160](decisions/1160-saturated-machines.md) One saturated machine
- [1170](decisions/1170-three-terabytes-after-the-speed-changes.md) Three terabytes after the speed changes
- [1171](decisions/1171-the-final-speed-measurements.md) The final speed measurements
- [1180](decisions/1180-what-a-stream-of-both-images-costs.md) What a stream of both images costs the recommended cluster

## The limits of memory and load

- [1200](decisions/1200-receivers-grant-deliveries.md) Receivers grant the bytes of deliveries
- [1201](decisions/1201-an-index-and-a-stream-under-load.md) Adding an index and a stream under load, on 24 machines
- [1210](decisions/1210-deliveries-and-rounds-for-each-group.md) Deliveries and rounds for each group
- [1220](decisions/1220-memory-of-commits.md) The memory of commits
- [1221](decisions/1221-jobs-under-a-memory-limit.md) The main job beside all other jobs, under a memory limit
- [1230](decisions/1230-windows-for-hot-items.md) Windows for hot items
- [1202](decisions/1202-cost-of-the-limits.md) What the limits on memory and load cost
- [1350](decisions/1350-three-terabytes-after-the-fixes.md) Three terabytes after the fixes
- [1390](decisions/1390-review-of-relaxed-checks.md) 1390: A review of checks that were relaxed after release 0.2.0
- [1400](decisions/1400-the-last-checks-of-release-0-3-0.md) The last checks of release 0.3.0

## Bugs

Each has its finder, its cause, its fix or the reason for none, and its test. The [known issues](../docs/reference/known-issues.md) list those that are open.

- [1](bugs/7001-resent-request-applies-twice.md) A resent request applied twice
- [2](bugs/7002-second-call-passes-for-a-retry.md) A second call with one id can pass for a retry
- [3](bugs/7003-timed-out-write-applies-after-a-read.md) A timed-out write applied after a read that missed it
- [4](bugs/7004-refused-retry-of-an-applied-call.md) A retry was refused although an attempt applied
- [5](bugs/7005-two-moves-lose-group.md) With two moves in one group, the loss of one machine ends it
- [6](bugs/7006-fast-clock-mislabels-times.md) A fast clock gave a restore another second's state
- [7](bugs/7007-failover-leaves-gap.md) A failover of the controller left a gap
- [8](bugs/7008-failed-restore-publishes-tables.md) A failed restore left some tables published
- [9](bugs/7009-full-disk-leaves-gap.md) A full disk left a gap without a report
- [10](bugs/7010-init-founds-second-cluster.md) `init` on an emptied node, or on both sides of a partition, gives two clusters
- [11](bugs/7011-damaged-log-frame.md) A damaged log frame lost a write without a report
- [12](bugs/7012-old-disk-leads-alone.md) An old disk leads alone with old data
- [13](bugs/7013-restore-drops-tokens.md) A restore dropped the transaction tokens
- [13](bugs/7013-salvage-halves-trades.md) Salvage halved trades that it did not list, and dropped tokens
- [14](bugs/7014-fast-clocks-expire-live-items.md) Time to live deleted live items when most clocks stepped ahead
- [15](bugs/7015-unexplained-failure-of-the-promise-test.md) `tests/promises` failed once for an unknown reason
- [16](bugs/7016-concurrent-inits-never-succeed.md) Concurrent `init`s that retry never succeed
- [17](bugs/7017-reboot-waits-for-down-peer.md) A reboot while a peer is down waits for an operator
- [18](bugs/7018-dials-to-the-controller.md) An election of the controller made all nodes dial its new leader
- [19](bugs/7019-viral-key-on-1000-machines.md) A viral key did not spread on 1,000 machines
- [20](bugs/7020-dead-group-blocks-others.md) A group without a quorum blocks others
- [21](bugs/7021-full-volumes.md) A full volume blocked votes, and a volume with a quarter free stayed full
- [22](bugs/7022-refill-beyond-memory.md) Beyond memory, a disk's refill dropped requests
- [23](bugs/7023-resident-memory-exceeds-budget.md) Resident memory exceeded a small `--memory`
- [24](bugs/7024-damaged-index-discards-store.md) A damaged index discarded the store
- [24](bugs/7024-damaged-survivor-blocks-a-recovery.md) One damaged item of a survivor blocked the recovery of every group (partly fixed)
- [24](bugs/7024-one-lost-key-ends-a-group.md) One key that was damaged on every replica ended its group (partly fixed)
- [25](bugs/7025-intents-keep-migration-from-sealing.md) A leaf whose intents always exceeded 8 MB never moved
- [26](bugs/7026-multi-key-read-exceeds-deadline.md) A multi-key read took twice its deadline
- [27](bugs/7027-unbounded-turns.md) Some work of one turn is unbounded
- [28](bugs/7028-clocks-and-degraded-controller.md) The controller stays on a degraded node, and stepped clocks are trusted
- [29](bugs/7029-uninitialized-buffer.md) A slice of uninitialized memory, and no limit on table descriptors
- [30](bugs/7030-retry-records-keep-whole-items.md) Retry records keep whole items
- [31](bugs/7031-large-uploads-and-endless-waits.md) Large batches from many connections made almost no progress, and the load test could wait for ever
- [32](bugs/7032-equal-nodes-degraded.md) Equal machines are reported as degraded
- [33](bugs/7033-health-of-minority-node.md) `/health` is 200 on a node that serves few groups
- [34](bugs/7034-intent-age-omits-outage.md) An intent's age omitted the time in which its group was down
- [35](bugs/7035-contradictions.md) The documents contradicted each other in 13 places
- [36](bugs/7036-rotation-makes-admin-key.md) The manual's key rotation made an admin key
- [37](bugs/7037-replayed-write.md) A captured write can be replayed over plain HTTP
- [38](bugs/7038-secrets-on-nodes.md) A gateway holds the cluster key, and the S3 secret is stored unencrypted
- [39](bugs/7039-restore-checks-accept-gaps.md) The restore checks accepted any gap
- [40](bugs/7040-simulator-exemptions.md) The simulator exempted three bugs, and missed two
- [41](bugs/7041-gaps-of-the-promise-test.md) The test of the promises left out several kinds of fault
- [42](bugs/7042-loosened-tests.md) Six tests were loosened after a failure
- [43](bugs/7043-killed-restore-and-retention.md) A killed restore and the retention period had no test
- [43](bugs/7043-missing-tests.md) Six behaviours had no test
- [44](bugs/7044-stale-read-from-deposed-leader.md) A deposed leader answered a read with the value from before an acknowledged transaction
- [45](bugs/7045-scrubber-erases-intact-block.md) One wrong read made the scrubber erase an intact block
- [46](bugs/7046-removal-recreates-item.md) An update that only removes created a missing item
- [47](bugs/7047-reused-address-drops-replicas.md) A node is dropped from every group when another process takes its address
- [48](bugs/7048-duplicate-advertise-evicts-node.md) A new node with a copied `--advertise` evicts the running node
- [49](bugs/7049-canceled-by-its-own-token.md) A transaction was canceled by the effect of its own token
- [50](bugs/7050-cancellation-omits-late-vote.md) A cancellation reported `None` for a false condition
- [51](bugs/7051-cancellation-shows-half-a-transaction.md) The items of one cancellation showed half of another transaction
- [52](bugs/7052-failed-manifest-sync.md) One failed sync of the MANIFEST discarded the store
- [53](bugs/7053-transient-error-discards-store.md) One EIO discarded an intact store
- [54](bugs/7054-sparse-blocks-lose-intact-keys.md) Damaged blocks with no common key ended a group
- [55](bugs/7055-dead-cluster-recruits-emptied-node.md) An emptied node joins a dead cluster
- [56](bugs/7056-both-clusters-serve.md) After a double `init`, both clusters acknowledge writes while in contact
- [57](bugs/7057-dead-cluster-stops-live-one.md) One node of a dead cluster makes the live one refuse requests
- [58](bugs/7058-table-call-records-dropped-by-count.md) A DeleteTable's retry deleted the next table of that name
- [59](bugs/7059-applied-write-listed-as-unprocessed.md) A batch's retry listed an applied write as unprocessed
- [60](bugs/7060-record-expires-during-retry.md) A retry in the last seconds of its period applied twice
- [61](bugs/7061-renewed-retry-applies-to-recreated-table.md) A renewed retry applied again to a recreated table
- [62](bugs/7062-token-is-not-renewed.md) Repeating a token did not renew it
- [63](bugs/7063-expiry-after-disabling.md) Time to live deleted a page of items after it was disabled
- [64](bugs/7064-restore-has-later-settings.md) A restore got later table settings
- [65](bugs/7065-empty-imported-table.md) A restore gave an empty table in place of an imported one
- [66](bugs/7066-restore-of-another-history.md) A restore returned another history
- [67](bugs/7067-key-rotation-resets-retention.md) Changing the S3 key reset the retention
- [68](bugs/7068-salvage-omits-recent-tables.md) Salvage omitted recent tables
- [69](bugs/7069-salvage-counts-quarantined-copy.md) Salvage counted a quarantined copy towards a majority
- [70](bugs/7070-new-key-loses-outage.md) `backup start` with a new key made the outage a gap
- [71](bugs/7071-long-outage-leaves-gap.md) An outage beyond one hour left a gap
- [72](bugs/7072-blocked-destination-stalls.md) A blocked destination stalled the backup without a report
- [73](bugs/7073-imported-table-reported-restorable.md) An imported table was reported as restorable too early
- [74](bugs/7074-retention-deletes-running-restore.md) Retention deleted the base of a running restore
- [75](bugs/7075-hot-item-exceeds-memory.md) A restore held a hot item's whole log in memory
- [76](bugs/7076-omitted-names-block-restore.md) Many omitted tables made a restore fail
- [77](bugs/7077-export-is-not-importable.md) An import refused the cluster's own export
- [78](bugs/7078-failed-retention-is-silent.md) A failed deletion of expired objects was never reported
- [79](bugs/7079-backup-start-is-refused.md) `backup start` could be refused
- [80](bugs/7080-lagging-replica-counted-as-healthy.md) A replica that lacked its data counted as healthy
- [81](bugs/7081-full-followers.md) Followers' disks filled to 0 bytes
- [82](bugs/7082-failed-compaction-blocks-writes.md) One failed I/O of a compaction made a node refuse writes
- [83](bugs/7083-refused-transactions-fill-log.md) Refused transactions used up the log of full disks
- [84](bugs/7084-snapshot-refused-after-failover.md) A leader's death during a snapshot stopped the group for 35 s
- [85](bugs/7085-routes-lost-in-cluster-restart.md) After a restart of all nodes, a dead root group blocked healthy groups' keys
- [86](bugs/7086-query-starves-over-shared-items.md) Query and Scan starved over items that transactions share
- [87](bugs/7087-read-starves-on-bucket-collision.md) TransactGetItems of idle items starved beside an unrelated hot item
- [88](bugs/7088-read-lock-shorter-than-round-trip.md) TransactGetItems of a busy item starved on slow links
- [89](bugs/7089-read-refused-after-failover.md) TransactGetItems was refused with a false "deadline passed" after a failover
- [90](bugs/7090-scan-over-empty-leaves.md) A Scan over many empty leaves never returned a page
- [91](bugs/7091-nginx-rolling-restart.md) A rolling restart behind `nginx.conf` stopped all traffic
- [92](bugs/7092-stopped-relay.md) Above 200 processes, one node's restart failed calls through others
- [93](bugs/7093-unreadable-log-sector.md) An unreadable sector of the log prevented every start
- [94](bugs/7094-store-replacement-fills-volume.md) A replaced store was never repaired on a volume over half full
- [95](bugs/7095-staged-snapshot-fills-disk.md) A returning node filled its disk with a staged snapshot
- [96](bugs/7096-repair-stuck-on-full-destination.md) A repair never ended if its destination's disk filled
- [97](bugs/7097-handoff-between-full-disks.md) A node with fewer `--threads` on a 65% full disk refused writes for good
- [98](bugs/7098-distant-learner.md) A distant learner was promoted late or never
- [99](bugs/7099-gateway-ignores-join-addresses.md) A gateway-only node never serves again if the data nodes moved while it was stopped
- [100](bugs/7100-migration-diverges-with-failed-conditions.md) A migration never converged while failed conditions returned the item
- [101](bugs/7101-large-handoff-sent-for-ever.md) A handoff that took over 3 s to send was sent again for ever
- [102](bugs/7102-retry-of-canceled-transaction.md) Every unnumbered retry of a canceled transaction got 500
- [103](bugs/7103-expensive-expression-stalls-shard.md) A legal condition stalled a shard
- [104](bugs/7104-unauthenticated-connections.md) Connections without a key took unbounded memory, or every slot
- [105](bugs/7105-scans-read-checkpoint-metadata.md) With a large catalog, empty Scans read all of it from disk
- [106](bugs/7106-bound-expression-memory.md) Repeated placeholders multiplied a request's memory by 340
- [107](bugs/7107-canceled-transaction-memory.md) Canceled transactions with `ALL_OLD` took several times `--memory`
- [108](bugs/7108-response-json-memory.md) A response's JSON could be 45 times the size that was admitted
- [109](bugs/7109-read-retries-exhaust-gateway-memory.md) The retries of one read made a gateway refuse others
- [110](bugs/7110-deleted-large-items-keep-disk-space.md) Deleting large items freed no disk space beside many small ones
- [111](bugs/7111-catalog-limit-ignores-untagged-tables.md) The catalog's size limit ignored tables without tags
- [112](bugs/7112-job-status-creates-table.md) A read-only key created a system table
- [113](bugs/7113-retired-shard-keeps-space.md) A deleted shard kept its disk space
- [114](bugs/7114-status-skips-nodes.md) `status` reported nodes as down that it had not asked
- [115](bugs/7115-remove-node-omits-warning.md) `remove-node` gives no warning although every group needs the node
- [116](bugs/7116-console-hides-backup-problems.md) The console stayed "Healthy" while the backup failed
- [117](bugs/7117-console-stops-polling.md) The console showed "Healthy" for 22 s after its node had died
- [118](bugs/7118-console-incomplete-figures.md) The console listed splits that never happened, and left incomplete figures unmarked
- [119](bugs/7119-postgresql-ratios.md) The README's ratios to PostgreSQL were too high
- [120](bugs/7120-stale-schema-refuses-valid-write.md) A gateway with a stale map refused valid writes to a recreated table
- [121](bugs/7121-invalid-key-gets-500.md) An invalid key in a write to two tables got 500 for Ruby and PHP
- [122](bugs/7122-legacy-add-to-list.md) `AttributeUpdates` could not `ADD` to a list
- [123](bugs/7123-invalid-key-in-transaction.md) A key that does not fit its table did not cancel its transaction
- [124](bugs/7124-empty-projection-in-transaction.md) TransactGetItems returned an empty `Item` for a projection that selects nothing
- [125](bugs/7125-free-space-after-fewer-threads.md) The reported free space was a fraction of the real one after a lower `--threads`
- [126](bugs/7126-start-node-dies-with-terminal.md) `scripts/start-node` under `ssh -t` left no node
- [127](bugs/7127-retry-without-identity.md) A retry without an id, or over five minutes late, applies twice
- [128](bugs/7128-compaction-count-check.md) Compactions did not check their record counts
- [129](bugs/7129-restore-reorders-unrelated-writes.md) A restore can have a later write and lack an earlier, unrelated one
- [130](bugs/7130-dead-group-fills-pools.md) Calls to a group without a quorum fill clients' pools
- [131](bugs/7131-two-zones.md) With two zones, the loss of one stops groups
- [132](bugs/7132-no-common-peer.md) Two nodes without a common peer stay cut off
- [133](bugs/7133-half-closed-connection.md) A request whose client closed its sending half got no answer
- [134](bugs/7134-slow-recovery-after-a-partition.md) Groups needed 8 s after a partition had healed
- [135](bugs/7135-old-cli-sends-no-id.md) The manual promised P8 for releases that send no invocation id
- [136](bugs/7136-nginx-uses-dead-machine.md) Nginx kept sending calls to a dead machine
- [137](bugs/7137-table-change-loses-outage.md) A table change made a new key lose the outage
- [138](bugs/7138-restore-reads-ahead-catalogs.md) A restore held 64 catalogs in memory
- [139](bugs/7139-paced-snapshot-without-quorum.md) A snapshot kept its pauses while its group had no quorum
- [140](bugs/7140-job-tasks-exceed-memory.md) The tasks of a job were outside the memory budget
- [141](bugs/7141-unmarked-tail-frame.md) A kill after an idle checkpoint made a current disk rejoin
- [142](bugs/7142-copy-of-canceled-transaction-applies.md) The copy of a canceled transaction applied afterwards
- [143](bugs/7143-retry-gets-token-mismatch.md) The retry of an applied transaction got a token mismatch
- [144](bugs/7144-retry-refused-for-its-key.md) A retry was refused for its key, and its first attempt applied later
- [145](bugs/7145-unreadable-end-of-log.md) An unreadable end of the log passed for a torn write
- [146](bugs/7146-wrong-read-of-manifest.md) One wrong read of the MANIFEST destroyed an intact store
- [147](bugs/7147-salvage-of-lost-leaf-records.md) Salvage copied a table empty whose leaf records were lost
- [148](bugs/7148-salvage-stalls.md) One damaged block stalled a salvage
- [149](bugs/7149-log-replayed-over-newer-store.md) One failed read at a start undid acknowledged transactions
- [150](bugs/7150-two-read-errors-discard-store.md) Two failed reads, at any distance, discarded an intact store
- [151](bugs/7151-emptied-node-enters-displaced-cluster.md) An emptied node enters a displaced dead cluster
- [152](bugs/7152-full-disks-shed-nothing.md) Once the disks were full, added nodes got no data
- [153](bugs/7153-empty-group-stays-on-full-disks.md) An empty group never left full disks
- [154](bugs/7154-restart-lifts-refusal-of-dead-cluster.md) A live node's restart lets a displaced dead cluster serve
- [155](bugs/7155-appended-key-revokes-old-one.md) Appending a key to a file without a final newline revoked the key in use
- [156](bugs/7156-burst-of-connections-evicted.md) A burst of new TLS connections was evicted
- [157](bugs/7157-half-closed-write-gets-no-answer.md) A write whose client closed its sending half applied and got no answer
- [158](bugs/7158-backup-waits-for-second-machine.md) On two machines, a backup recorded no second while one was down
- [159](bugs/7159-fast-clock-expires-restored-tokens.md) A node that started with a fast clock made a restore drop every token
- [160](bugs/7160-deleted-table-after-upgrade.md) After the upgrade, the last seconds of a deleted table were not restorable
- [161](bugs/7161-suspended-coordinator-names-old-second.md) After a suspension of the coordinator, a restore gave a later second's state
- [162](bugs/7162-stored-samples-stay-in-memory.md) A backup kept thousands of copies of the table list
- [163](bugs/7163-slow-clock-backdates-loaded-table.md) A slow clock reported a table as restorable too early
- [164](bugs/7164-late-chunk-deletes-current-store.md) A deposed leader's late chunk deleted a current store
- [165](bugs/7165-full-node-refuses-snapshot.md) A node that returns with a full disk never gets its snapshot
- [166](bugs/7166-copy-never-completes.md) A leaf under very large transactions did not move
- [167](bugs/7167-load-waits-for-rounds.md) A restore beside a running backup advanced only once in each round
- [168](bugs/7168-write-sent-after-disconnection.md) A write was sent although its connection was known to be closed
- [169](bugs/7169-short-group-blocks-replacements.md) A group that waits for its third replica moves no other
- [170](bugs/7170-crash-and-damaged-metadata.md) A crash during a checkpoint and one damaged block cost a whole store
- [171](bugs/7171-halved-reserve.md) Free space did not restore the reserve that a start had halved
- [172](bugs/7172-salvage-of-long-numbers.md) One item with many long numbers failed a whole salvage
- [173](bugs/7173-salvage-changed-its-source.md) A salvage changed the directories that it read
- [174](bugs/7174-killed-start-lost-manifest-copy.md) A start that was killed while it tried a truncated MANIFEST lost the intact copy
- [180](bugs/7180-scan-restarts-with-coordinator.md) A base scan started again with each coordinator
- [181](bugs/7181-base-without-point-is-silent.md) The status showed no problem for a base without a point
- [182](bugs/7182-job-keeps-disks-full.md) A restore that did not fit the disks blocked every write
- [183](bugs/7183-paused-seconds-restore-copy.md) The paused seconds of an original restored its copy's data
- [184](bugs/7184-slow-link-times-out.md) Over a slow link to S3, no backup or restore ever ended
- [185](bugs/7185-job-leaves-its-lease.md) An outage at the end of a restore left its lease and temporary objects
- [186](bugs/7186-upgrade-leaves-tokens-out.md) After the upgrade, a restore lacked the earlier tokens without a warning
- [187](bugs/7187-copy-hides-original-seconds.md) A copy that took over hid the original's seconds, or took a live backup
- [188](bugs/7188-token-load-hides-its-error.md) Full disks held a restore in the load of its tokens
- [189](bugs/7189-continued-export-duplicates-items.md) A continued export left items twice in its directory
- [190](bugs/7190-disabled-time-to-live-still-deletes.md) DescribeTimeToLive showed DISABLED while items could still be deleted
- [191](bugs/7191-discarded-input-renews-a-deadline.md) Bytes that are no request gave a waiting write a new deadline
- [192](bugs/7192-revoked-key-delays-new-connections.md) Clients with a revoked key delayed valid new connections
- [193](bugs/7193-read-refused-for-its-own-items.md) A valid TransactGetItems was refused for the memory of its own items
- [194](bugs/7194-legacy-translation-takes-memory.md) The translation of one legacy request took 200 MB
- [195](bugs/7195-batch-to-recreated-table-always-fails.md) A batch to a table that was created again always got 500 in a large cluster
- [196](bugs/7196-write-needs-the-controller-after-a-refusal.md) A write needed the controller if a later-dated one found its table missing
- [200](bugs/7200-awaited-node-is-in-no-map.md) `remove-node` refuses the node that every group waits for
- [201](bugs/7201-hung-disk-keeps-its-replicas.md) The replicas on a disk that hangs or is very slow are never replaced
- [202](bugs/7202-outdated-map-removes-a-voter.md) A leader with an outdated map removes the third replica
- [203](bugs/7203-installed-snapshot-destroys-itself.md) A new replica destroys itself unless it is added within a second
- [204](bugs/7204-full-runtime-directory.md) A full `/dev/shm` keeps a node from starting
- [210](bugs/7210-prepared-updates-exceed-memory.md) Small transactional updates of large items took a node to ten times its memory
- [211](bugs/7211-uncut-leaf-stops-size-splits.md) One leaf that could not be cut stopped the size splits of its group
- [220](bugs/7220-large-filter-blocks-a-node.md) A filter with a large value blocked a node
- [221](bugs/7221-two-formats-with-one-version.md) Two formats had one version
- [222](bugs/7222-admin-request-misses-new-table.md) An admin request said that a new table does not exist
- [223](bugs/7223-repeated-token-refused-in-an-outage.md) The repeat of a committed token was refused while one of its items had no quorum
- [224](bugs/7224-split-for-a-move-comes-late.md) A growing range made its nodes hot again and again
- [225](bugs/7225-second-lookup-gets-a-new-deadline.md) A write's second lookup of its table got a new deadline
- [230](bugs/7230-hung-reads-keep-leader.md) A leader whose reads of table files hung never handed off
- [231](bugs/7231-hung-checkpoint-keeps-leader.md) A leader whose checkpoints or compactions hung never handed off
- [232](bugs/7232-late-checkpoint-beside-a-down-node.md) A follower with a late checkpoint, beside a down node, stops its groups
- [233](bugs/7233-wrong-clock-shortened-the-retention.md) One wrong wall clock made the retention delete the backup's history
- [234](bugs/7234-fast-coordinator-expired-restored-tokens.md) After a coordinator had started with a fast clock, a restore dropped every earlier token
- [235](bugs/7235-step-hides-a-fast-clock.md) A forward step of the wall clocks hid a fast clock in a partition
- [236](bugs/7236-table-change-after-a-controller-outage.md) A CreateTable that waited through a controller outage made a gap
- [237](bugs/7237-rolling-replacement-of-disks.md) A rolling replacement of disks was reported as a copied cluster
- [238](bugs/7238-start-loses-its-freed-blocks.md) Another program took the blocks that a start had freed
- [239](bugs/7239-dead-group-delays-uploads.md) A group without a quorum delays the uploads of all other groups
- [240](bugs/7240-foreign-objects-in-an-archive.md) Foreign objects were taken for a backup's own
- [241](bugs/7241-truncated-listing-is-not-retried.md) A truncated S3 listing failed its command
- [242](bugs/7242-zero-retention.md) A retention of zero was accepted
- [243](bugs/7243-lost-task-result.md) A backup's scan waited for ever for the result of a task
- [244](bugs/7244-points-of-a-standby.md) Seconds without a quorum of the controller became a gap of the backup
- [245](bugs/7245-lost-reply-of-a-salvage.md) A salvage published its tables without printing its report
- [246](bugs/7246-fast-clock-in-a-partition.md) A fast clock in a partition gave a restore another second's contents
- [247](bugs/7247-gap-that-another-history-has.md) The manual said that every second of a gap is refused
- [248](bugs/7248-elections-dispute-backup-seconds.md) Elections made restores exit with 1 although every clock was right
- [249](bugs/7249-import-ignores-manifest-checksums.md) An import ignored the checksums of its manifests
- [250](bugs/7250-undelivered-retry-applies-again.md) A captured retry that was never delivered applied again
- [251](bugs/7251-growing-updates-exceed-memory.md) Transactional updates that grow items escaped both limits on updates
- [252](bugs/7252-pages-of-tiny-items-exceed-memory.md) Concurrent pages of tiny items took a node beyond its memory
- [253](bugs/7253-export-to-an-unwritable-destination.md) An export to a regular file showed no error while it retried
- [257](bugs/7257-unknown-outcome-blames-the-deadline.md) A write that raced DeleteTable reported a passed deadline
- [258](bugs/7258-interrupted-upgrade-discards-store.md) An upgrade that was interrupted, reverted and repeated discarded the store
- [259](bugs/7259-legacy-retry-across-the-upgrade.md) The retry of a legacy deletion applied twice across the upgrade
- [260](bugs/7260-dead-group-stops-time-to-live.md) A group without a quorum stopped time to live for other groups' items
- [261](bugs/7261-token-check-locks-the-token.md) A gateway that failed in a token check left the token locked
- [262](bugs/7262-simulator-reads-withdrawn-write-early.md) The simulator judged a withdrawn write before its deadline
- [263](bugs/7263-canceled-token-commits-later.md) A repeat with a token was canceled, and the earlier call then committed
- [264](bugs/7264-repetition-needs-item-quorum.md) The repetition of an acknowledged transaction needed the quorum of its item
- [265](bugs/7265-simulator-starves-a-checkpoint.md) The simulator let maintenance jobs starve a checkpoint
- [266](bugs/7266-damage-test-assumes-a-complete-log.md) A damage test assumed that the intact log had every entry
- [267](bugs/7267-early-unknown-outcome.md) A resent transaction got 500 at once, a read missed it, and the original then committed
- [268](bugs/7268-short-pause-in-an-upload.md) A canceled token committed if a short pause started during the upload
- [269](bugs/7269-date-rule-without-attempt-numbers.md) The date rule of a canceled token did not hold for .NET, C++, Ruby and PHP
- [270](bugs/7270-contention-check.md) The simulator took a documented refusal for starvation
- [271](bugs/7271-dead-seeds-stop-replacement.md) Two seeds of a dead cluster stopped its replacement
- [272](bugs/7272-later-table-in-a-dead-cluster.md) A table that is created in a dead cluster stops its replacement
- [273](bugs/7273-retry-applied-twice-to-an-imported-table.md) A retry applied twice to a table that a job published under a deleted table's name
- [274](bugs/7274-growing-hash-key-stopped-time-to-live.md) One growing hash key stopped time to live for a node's share of the table
- [275](bugs/7275-large-write-outlasts-a-pause.md) A large write that waited through a pause got a new deadline
- [276](bugs/7276-restarts-starved-time-to-live.md) Frequent restarts kept time to live from some items
- [277](bugs/7277-throughput-changed-the-billing-mode.md) UpdateTable changed the billing mode without being asked
- [278](bugs/7278-copy-merged-with-its-original.md) A copy of a cluster merged with the running original
- [279](bugs/7279-gateway-map-outlived-a-rollback.md) A map that outlived a rollback purged live tables
- [280](bugs/7280-copy-inherits-a-confirmation.md) A copy of a cluster inherited a pending `backup start`
- [281](bugs/7281-tables-later-than-items.md) A restored second had a table's deletion and lacked an earlier write
- [282](bugs/7282-expiry-scan-had-no-byte-limit.md) The scan for expired items had no limit in bytes
- [283](bugs/7283-paused-endpoint-hung-a-job-command.md) A paused endpoint hung `coppice import`
- [284](bugs/7284-restarts-extend-a-token.md) Restarts keep a token beyond its lifetime
- [285](bugs/7285-restore-spreads-tables-in-turn.md) A restore spread one table at a time
- [286](bugs/7286-long-turns-hid-saturation.md) A node with long turns stopped reporting its saturation
- [287](bugs/7287-restored-token-of-a-lagging-group.md) The restored tokens of a lagging group expired early
- [288](bugs/7288-restore-keeps-an-earlier-digest.md) A restore kept the earlier transaction of a reused token
- [289](bugs/7289-fast-clock-expires-a-lease.md) A wrong wall clock expired the lease of a running restore
- [290](bugs/7290-slow-clock-hides-gaps.md) A slow wall clock hid gaps from `backup status`
- [291](bugs/7291-temporary-objects-remain.md) Temporary objects of jobs were never deleted
- [293](bugs/7293-abandoned-log-wins-an-election.md) A log that outlived a rollback won an election
- [294](bugs/7294-stop-signal-during-the-start.md) A stop signal during the start killed the node
- [295](bugs/7295-init-beside-a-lost-cluster.md) `init` beside a lost cluster's gateway gave wrong advice
- [298](bugs/7298-upgraded-copy-continues-the-backup.md) A copy continued a backup whose state recorded no nodes
- [299](bugs/7299-full-destination-deletes-nothing.md) A full destination never deleted its expired objects
- [300](bugs/7300-stale-export.md) An export from a stopped backup gave no warning
- [301](bugs/7301-steps-for-a-copy.md) The manual's steps for a copy used the original's variables
- [302](bugs/7302-copy-deletes-the-objects-of-a-job.md) A copy of a cluster deleted the temporary objects of the original's restore
- [303](bugs/7303-interrupted-backup-start.md) An interrupted `backup start` leaves the groups logging without a backup
- [304](bugs/7304-refused-job-leaves-its-lease.md) A refused job left its lease
- [305](bugs/7305-all-gossip-sources-down.md) A restarted shard learned no routes if its three sources were down
- [306](bugs/7306-inspection-creates-a-purged-root.md) An inspection created the root of a deleted table again
- [401](bugs/7401-migration-extends-a-token.md) a migration of the ledger extended a token's life
- [402](bugs/7402-canceled-token-commits.md) a transaction committed after a cancellation with its token
- [403](bugs/7403-outage-shortens-a-query.md) an outage shortened the page of a small Query
- [404](bugs/7404-silent-name-server.md) a silent name server prevented every reconnection
- [405](bugs/7405-stale-dns-in-a-rolling-restart.md) a rolling restart behind a DNS cache stopped writes
- [406](bugs/7406-alias-from-a-reused-ip-address.md) a reused IP address left two nodes on a relay
- [410](bugs/7410-java-resends-and-memory-high.md) A Java client resends requests, and `memory.high` was ignored
- [420](bugs/7420-rollback-omits-a-node.md) a rollback that left out a node mixed two states of the cluster
- [420](bugs/7420-mixed-log-panics.md) Restored nodes panicked at every start
- [460](bugs/7460-promoted-gateway-outlives-a-rollback.md) A gateway that became a data node undid writes after a rollback
- [470](bugs/7470-lost-tables-test-lost-one-key-everywhere.md) the test of lost table files could lose one key on every node
- [471](bugs/7471-superseded-put-in-a-snapshot-page.md) A snapshot page showed half a transaction after a superseded put
- [472](bugs/7472-pattern-matches-a-hidden-table.md) a table pattern matched another table's index
- [473](bugs/7473-overlapping-export-keeps-a-deleted-item.md) an overlapping incremental export kept a deleted item
- [474](bugs/7474-loss-report-has-a-late-time.md) the report of `recover-group` gave a time after the lost writes
- [475](bugs/7475-loss-report-follows-a-fast-clock.md) the report of `recover-group` gave a time from a fast clock
- [480](bugs/7480-incomplete-majority-restarts.md) two incomplete replicas restart, and their group never serves again
- [485](bugs/7485-down-nodes-block-repairs.md) the last reports of down nodes blocked repairs
- [486](bugs/7486-distant-hot-node-is-never-degraded.md) a distant node kept its groups once it was hot
- [490](bugs/7490-abandoned-request-arrives-late.md) the load generator reported lost writes after its own timeouts
- [491](bugs/7491-other-files-cause-snapshots.md) other programs' files on a volume made a returning zone need snapshots
- [495](bugs/7495-archived-backlog-drains-one-block-per-page.md) A backlog in the stream archive drains at one block per page
- [496](bugs/7496-archived-backlog-exceeds-the-feed-check.md) an archived backlog exceeded the timeout of the simulator's feed check
- [497](bugs/7497-repair-yields-for-ever.md) a repair of lost ranges yielded to the foreground for ever
- [500](bugs/7500-socket-of-unknown-age-accepts-an-expired-write.md) A write that waited in the accept queue applied after its deadline, if the kernel reported no socket age
- [501](bugs/7501-child-shard-expires-beside-its-parent.md) A consumer skips the expired records of a child shard
- [502](bugs/7502-copy-deletes-archived-records.md) A copy of a cluster deletes the original's archived records
- [510](bugs/7510-leadership-returns-to-a-saturated-node.md) Leadership keeps returning to a saturated node
- [511](bugs/7511-fill-with-a-stream-stalls.md) A bulk fill of tables with a new stream stalls on 100 machines
- [520](bugs/7520-empty-groups-return-to-a-full-node.md) The planner moved empty groups back to a node with a full disk
- [540](bugs/7540-clients-collect-on-a-saturated-node.md) Clients in rotation collect on a node whose network is saturated
- [560](bugs/7560-index-entries-exceed-the-memory.md) Large writes to a table with many indexes exceed the memory
- [570](bugs/7570-shrinking-controller-leaves-a-zone.md) a controller that shrank from five replicas to three left one of its zones
- [571](bugs/7571-five-restores-exceed-their-phase.md) five restores of one seed exceeded the timeout of their phase (open)
- [580](bugs/7580-chart-mangles-zone-names.md) The Helm chart mangles numeric and capitalized zones
- [581](bugs/7581-index-stays-in-one-group.md) A new index stays in one group
- [590](bugs/7590-bit-search-delays-a-start.md) The search for a flipped bit delayed a start beyond a test's timeout
- [591](bugs/7591-quick-refusals-starve-a-fill.md) Quick refusals starved the new batches of a fill
- [592](bugs/7592-removal-misses-the-shards-of-an-erased-node.md) Groups wait for the shards of a removed node
- [593](bugs/7593-power-loss-during-formation.md) A power loss in a cluster's first seconds leaves the controller waiting
- [594](bugs/7594-trusted-disk-of-a-former-member.md) The trusted disk of a former member removes a healthy voter
- [595 to 598](bugs/7595-four-untraced-seeds.md) Four seeds that were not traced
- [596](bugs/7596-burst-meets-a-suspension.md) A burst of the simulator met a suspension
- [598](bugs/7598-refused-copy-waits-for-outdated-free-space.md) A node refused a copy for ever after its disk was briefly full
- [601](bugs/7601-one-machine-becomes-a-quorum.md) A move made one machine a quorum
- [602](bugs/7602-update-passes-an-acknowledged-transaction.md) An update passed an acknowledged transaction
- [603](bugs/7603-update-is-validated-against-a-stale-item.md) An update was validated against an item that lacked an acknowledged transaction
- [604](bugs/7604-recovery-from-a-replaced-node.md) `recover-group` restarted from a node that was replaced long ago
- [605](bugs/7605-root-without-its-feed-version.md) A warm table's root was created without its feed version
- [606](bugs/7606-conversion-frees-what-it-could-not-read.md) The conversion destroyed intact data after a passing read error
- [607](bugs/7607-empty-page-hides-old-records.md) GetRecords returns an empty page in place of old records
- [608](bugs/7608-paused-pass-applies-old-retention.md) A paused pass of trimming deletes an unexpired record
- [609](bugs/7609-upload-below-the-mount-point.md) An upload below the mount point of an unmounted volume counts as archived
- [610](bugs/7610-import-skips-files.md) An import skipped files and exited with 0
- [611](bugs/7611-refused-batch-is-partly-applied.md) A BatchWriteItem got 400 although its writes were stored
- [612](bugs/7612-example-consumer-yields-nothing.md) The example consumer silently yields nothing
- [613](bugs/7613-partition-key-order.md) A partition key's records were not in the order of its writes
- [614](bugs/7614-foreign-sequence-number-skips-records.md) A sequence number of another shard or of the future skips records
- [615](bugs/7615-short-outages-shorten-a-query.md) Six short outages shortened a Query page
- [620](bugs/7620-rollback-leaves-stream-consumer-wrong.md) After a rollback, stream consumers continue with undone changes
- [621](bugs/7621-partial-restore-bounds-and-import-tags.md) A restore of one table drops tokens, one clock shifts the bounds, and a deposed import sets its tags back
- [630](bugs/7630-log-entry-exceeds-a-frame.md) A leader logged an entry that it could not send
- [631](bugs/7631-full-disk-stops-stream-expiry.md) A stream that fills the disks never expires
- [632](bugs/7632-underestimated-merge-fills-the-disk.md) An underestimated merge filled the disk, and repeated for ever
- [633](bugs/7633-medium-error-is-not-repaired.md) A bad sector, as real disks report it, was never repaired
- [634](bugs/7634-conversion-fills-a-shared-volume.md) The conversion filled the volume, and neither release started
- [635](bugs/7635-restore-with-indexes-keeps-the-disks-full.md) A restore with indexes filled the disks for good
- [636](bugs/7636-fence-stops-two-intact-replicas.md) A fence stopped two intact replicas of three
- [637](bugs/7637-known-node-needs-a-quorum-to-enter.md) Groups waited for a running node that could not enter without them
- [638](bugs/7638-last-node-cannot-grow-after-a-recovery.md) A recovered cluster did not return to three replicas
- [639](bugs/7639-recovery-cannot-finish.md) `recover-group` could not finish beside a gateway, or near a catalog limit
- [640](bugs/7640-compressed-store-is-never-repaired.md) A lost store of compressible items never fitted its volume again
- [641](bugs/7641-old-directory-joins-no-unknown-node.md) A directory of format 8 never joined nodes that it did not know
- [642](bugs/7642-five-voters-get-no-resume-token.md) A controller of five replicas got no resume tokens
- [643](bugs/7643-descriptor-limit-and-full-btrfs-volume.md) The limit on open files stopped a snapshot's source, and a full Btrfs volume prevented a start
- [644](bugs/7644-cutover-cannot-be-completed.md) The cutover from DynamoDB stops, and an unreadable file blocks all restores
- [645](bugs/7645-planner-and-unequal-shards.md) The planner mishandled processes with other numbers of shards
- [660](bugs/7660-backfill-floods-one-node.md) A backfill floods one node
- [661](bugs/7661-small-transaction-exceeds-the-memory.md) A small transaction on a table with many indexes exceeds the memory
- [662](bugs/7662-restore-with-indexes-exceeds-the-memory.md) A restore with indexes exceeds the memory
- [663](bugs/7663-unavailable-group-delays-healthy-index-keys.md) An unavailable group delays the index keys of healthy ones
- [664](bugs/7664-memory-outside-the-budget.md) Memory outside the budget
- [665](bugs/7665-hot-item-collapses.md) A hot item collapses above 4,096 waiting transactions
- [666](bugs/7666-listings-take-unbounded-memory.md) The retention and an import of one file hold whole listings
- [667](bugs/7667-jobs-do-not-scale.md) A backfill and `check-index` do not get faster with more nodes
- [668](bugs/7668-consistent-index-reads-on-many-machines.md) Consistent reads of a global index are slow on many machines
- [669](bugs/7669-burst-of-tls-connections.md) A burst of new TLS connections failed most requests for 8 s
- [670](bugs/7670-rotating-clients-follow-a-saturated-node.md) Clients that rotate over all nodes fall to the pace of a saturated one
- [671](bugs/7671-stalled-archive-refuses-table-writes.md) A stalled stream archive makes a node refuse large writes to other tables
- [672](bugs/7672-split-size-without-a-unit.md) `--split-size 64` made 400,000 leaves
- [673](bugs/7673-failover-leaks-tombstones.md) A failover leaks the tombstones of an index
- [674](bugs/7674-small-table-expires-behind-a-large-one.md) A small table expires behind a large one
- [675](bugs/7675-admin-request-exceeds-the-memory.md) A read-only key took 1.6 GB of a node with one request
- [676](bugs/7676-ignored-restriction-gives-an-admin-key.md) A misplaced restriction gave an admin key for every table
- [677](bugs/7677-a-change-drops-a-setting.md) A routine change drops the encryption, the stream archive or the certificate
- [678](bugs/7678-errors-and-audit-lines.md) Errors printed control characters, and the audit log omitted commands
- [680](bugs/7680-no-alert-for-lost-redundancy.md) No alert reported lost redundancy while the missing node ran
- [681](bugs/7681-index-without-a-quorum-looks-current.md) An index without a quorum looked current
- [682](bugs/7682-console-is-healthy-beside-warnings.md) The console said "Healthy" beside warnings of `status`
- [683](bugs/7683-console-waits-after-a-silence.md) The console stayed stale after its node resumed
- [684](bugs/7684-gaps-in-the-history-of-the-console.md) The console's history omits outages, misdates requests and hides slow rows
- [685](bugs/7685-haproxy-retries-stopped-nodes.md) The shipped `haproxy.cfg` answered 503 when two nodes stopped together
- [686](bugs/7686-index-reports-a-false-warm-throughput.md) A global index reported a warm throughput that it did not have
- [687](bugs/7687-valid-calls-are-refused.md) Three valid calls were refused
- [688](bugs/7688-unlisted-differences.md) Requests whose result differs from DynamoDB
- [689](bugs/7689-misleading-reports.md) Reports that pointed to the wrong cause
- [690](bugs/7690-procedures-that-fail-as-written.md) Procedures that failed as written
- [691](bugs/7691-documents-contradict-each-other.md) The documents contradicted each other
- [695](bugs/7695-test-counts-an-unfinished-upload.md) A test counted an unfinished upload as an object
- [696](bugs/7696-size-check-of-lists.md) The simulator's size check was wrong for two kinds of reply
- [697](bugs/7697-no-check-of-real-time-order.md) No check compared a stream's order with real time
- [697](bugs/7697-seeds-without-feeds.md) Some seeds checked no index, stream or backup
- [698](bugs/7698-limits-raised-after-failures.md) Limits that were raised after failures, and tests that could not fail
- [700](bugs/7700-repeated-restore-adopts-lost-tables.md) A restore that is repeated after `recover-group` has items of the interrupted one
- [701](bugs/7701-recovered-state-stops-the-backup.md) After `recover-group`, the backup never advances again
- [703](bugs/7703-leaders-check-the-previous-indexes.md) Leaders checked writes against the previous indexes after UpdateTable
- [704](bugs/7704-checked-item-never-expires.md) An expired item that transactions keep checking is not deleted
- [705](bugs/7705-returning-follower-fails-small-batches.md) A returning follower failed small batches
- [706](bugs/7706-stored-maps-lack-a-logged-version.md) After a crash, no node had the map that its groups required
- [707](bugs/7707-catch-up-saturates-a-slow-link.md) A catch-up saturates a slow link, and keeps its node down
- [708](bugs/7708-transaction-waits-behind-its-own-check.md) A transaction waited behind a read that its own check blocked
- [710](bugs/7710-snapshot-from-before-a-recovery.md) A new member could not apply the recovery of its group
- [711](bugs/7711-rollback-to-an-unfinished-repair-is-refused.md) A correct rollback is refused if its snapshots have an unfinished repair
- [715](bugs/7715-import-accepts-an-incomplete-file.md) An import succeeds although a file is empty or was replaced
- [716](bugs/7716-restore-names-expired-times.md) A refused restore names expired times, and a ticket's table cannot be deleted
- [720](bugs/7720-paused-copy-keeps-a-disk-full.md) A follower with a smaller disk stayed full after its data was deleted
- [725](bugs/7725-new-group-in-two-zones.md) A new group was placed in two of three zones
- [726](bugs/7726-archived-position-beyond-the-log.md) An archived position beyond the end of a change log made its size negative
- [727](bugs/7727-removal-that-no-node-stores.md) `remove-node` succeeded although no node had stored the removal
- [728](bugs/7728-operator-who-follows-status.md) The simulator's operator now follows what `status` advises
- [729](bugs/7729-tests-that-assumed-a-placement.md) Three simulator tests assumed a placement
- [730](bugs/7730-slow-consumer-of-the-simulator.md) A consumer of the simulator was too slow for its phase
- [740](bugs/7740-follower-never-frees-its-disk.md) A follower that has run to 0 B never frees its disk
- [741](bugs/7741-follower-deletes-intact-stores.md) A follower deletes intact stores while another program fills its volume
- [750](bugs/7750-bench-hides-stream-lag.md) `coppice bench` reported a stream lag of 0 ms after failovers
- [751](bugs/7751-long-query-fails-while-round-trips-vary.md) A long Query failed at every retry while round trips varied
- [752](bugs/7752-haproxy-answers-503-during-a-pause.md) The shipped `haproxy.cfg` answered 503 while the nodes were paused
- [753](bugs/7753-recovery-of-a-moved-survivor.md) `recover-group` was refused on a survivor that had moved
- [770](bugs/7770-reply-through-a-stopped-relay.md) A reply through a stopped relay costs 2.5 s if its request went directly
- [780](bugs/7780-new-shards-flood-one-group.md) The new shards of a busy stream flood one group
- [790](bugs/7790-leader-executes-abandoned-reads.md) A saturated leader executes reads that their gateways have abandoned
- [791](bugs/7791-parts-of-a-viral-key-stay-on-three-machines.md) Parts of a viral key stayed on three machines
- [792](bugs/7792-repair-waits-although-the-zone-has-space.md) A repair waits for one volume with enough space, although its zone has plenty
- [793](bugs/7793-lost-tables-test-met-a-merge-in-each-setup.md) The test of lost table files met a merge in each of its setups
- [810](bugs/7810-unavailable-shard-stops-its-stream.md) An unavailable shard stops the other shards of its stream
- [811](bugs/7811-resharding-in-an-outage-stops-a-stream.md) A resharding during an outage stops a stream of healthy groups
- [812](bugs/7812-transaction-in-doubt-stops-reads-of-other-tables.md) A transaction in doubt fails the consistent reads of another table
- [813](bugs/7813-migration-cancels-a-recount.md) A migration or a merge cancels the recount of a leaf
- [830](bugs/7830-light-writes-wait-for-the-backlog.md) A store refused every write for minutes after a burst
- [840](bugs/7840-start-time-skips-an-expired-parent.md) `AT_TIMESTAMP` skipped the expired records of a parent shard
- [841](bugs/7841-start-time-ignores-the-lead-of-sequences.md) `AT_TIMESTAMP` ignored the lead of the sequences
- [842](bugs/7842-latest-on-a-shard-that-has-just-ended.md) `LATEST` on a shard that had just ended could miss a later write
- [843](bugs/7843-haproxy-reports-an-applied-write-as-refused.md) Over HTTP/2, HAProxy reported an applied write as refused
- [844](bugs/7844-removed-node-vouches-for-an-old-disk.md) A removed node that kept running vouches for an old disk
- [845](bugs/7845-voter-without-a-stamp-counts-as-current.md) An omitted node repaired the restored ones, because a voter without a stamp counted as current
- [860](bugs/7860-restore-saturates-slow-links.md) A restore over slow links took the leaders of all groups
- [861](bugs/7861-indexed-restore-waits-silently.md) A restore of an indexed table waited silently beside an unavailable group
- [862](bugs/7862-unknown-field-on-an-earlier-release.md) `recover-group --remaining-nodes` gave a parser's error through a node of release 0.2.0
- [863](bugs/7863-unrecorded-history-revives-tokens.md) `restore --table` revived the expired tokens of a history that release 0.2.0 had replaced
- [864](bugs/7864-fenced-leader-counts-a-diverged-member.md) A fenced leader counted a member with another history
- [875](bugs/7875-claim-of-a-fenced-member-was-ignored.md) The claim of a fenced member fenced nobody
- [876](bugs/7876-trusted-old-disks-look-like-a-rollback.md) Two trusted old disks look like a rollback of their group (open)
- [877](bugs/7877-controller-waited-without-a-healthy-quorum.md) A controller of five waited for a down member without a healthy quorum
- [878](bugs/7878-status-named-the-repair-of-a-running-node.md) `status` said that the repair of a running node waits
- [879](bugs/7879-five-voter-seeds-missed-a-branch.md) The seeds with five voters missed a branch by chance
- [880](bugs/7880-queue-is-read-too-slowly.md) A busy group's queue is read more slowly than it grows
- [890](bugs/7890-gateways-share-a-hot-item-unevenly.md) One gateway refused the transactions of a hot item that the others served quickly
- [895](bugs/7895-status-trusts-a-half-open-connection.md) `status` reported running nodes as down after a partition
- [896](bugs/7896-exchange-never-ends.md) An exchange of voters never ended
- [897](bugs/7897-fifth-voter-has-no-safe-removal.md) A fifth voter left no safe way back to three
- [898](bugs/7898-recovery-omits-an-inherited-transaction.md) The report of `recover-group` omitted a transaction that it lost
- [900](bugs/7900-local-index-fetches-after-large-items.md) A Query of a local index failed after large items
- [901](bugs/7901-first-records-out-of-commit-order.md) The first records of a new stream were out of commit order
- [902](bugs/7902-healthy-shard-withholds-records.md) A healthy shard withheld its earlier records
- [905](bugs/7905-restore-omits-live-tokens.md) A restore omitted live tokens after an outage
- [906](bugs/7906-restriction-after-other-text.md) A restriction after other text on its line gave an admin key
- [907](bugs/7907-trailing-slash-drops-the-encryption.md) A trailing slash dropped the KMS key and the retention
- [908](bugs/7908-restore-after-a-rollback-gives-the-undone-state.md) A default restore gave the undone state of a rollback without a warning
- [909](bugs/7909-restore-drops-the-warm-throughput-of-an-index.md) A restore dropped an index's own warm throughput
- [910](bugs/7910-restarts-between-two-outages-leave-a-gap.md) Restarts between two outages make the served seconds a gap of the backup
- [915](bugs/7915-isolated-set-hides-a-rollback.md) A node whose peers had no other group did not notice a rollback
- [916](bugs/7916-retired-shard-hides-a-rollback.md) A shard that was retired after the snapshots counted as a current voter
- [925](bugs/7925-rejoin-waits-for-a-removed-holder.md) A rejoin waited 10.5 minutes for a removed node
- [926](bugs/7926-remedy-for-an-omitted-node-is-refused.md) Of three nodes, an omitted one is refused on its correct snapshot
- [935](bugs/7935-restore-omits-renewed-tokens.md) `restore --table` omitted a token whose renewals were lost
- [936](bugs/7936-empty-page-at-the-end-of-an-outage.md) An empty page at the end of an outage hid old records
- [937](bugs/7937-base-scans-exceed-the-phase-of-restores.md) The base scans of one seed exceeded the phase of its restores
