# Journal

Each entry records one decision or investigation: the problem, the options with their measurements, and the choice. An entry describes
the commit at which it was written, and a later one on the same subject can replace its design. [docs/](../docs) describes the present.

## Baseline and libraries

- [000](000-baseline.md) The baseline
- [001](001-libraries.md) Library choices
- [047](047-building-rocksdb-once.md) Building RocksDB once
- [060](060-roofline.md) Rooflines, and where the CPU goes
- [482](482-measurements-up-to-9f9835b.md) Measurements up to commit 9f9835b

## Transactions and contended items

- [002](002-commit-protocol.md) The commit protocol, and where its state lives
- [004](004-hot-items.md) Hot items
- [011](011-escrow-admission.md) Escrow admission from aggregated claims
- [070](070-older-meets-younger.md) An older request meets a younger intent
- [120](120-bundles-and-the-intent-log.md) Fewer stored keys for each write
- [122](122-ordered-puts.md) Transactions that overwrite the same item
- [211](211-commits-that-can-wait.md) Commits that can wait
- [212](212-one-clients-transaction.md) One client's transaction
- [440](440-pages-over-shared-items.md) A page showed an item state that never existed
- [442](442-intent-lifetimes.md) Measuring how long intents live

## Retries, deadlines and expiry

- [030](030-routing-and-deadlines.md) Routing, finding leaders, and deadlines
- [041](041-refusals-and-retries.md) What an error promises when SDKs retry
- [095](095-deadline-from-receive-time.md) A write's deadline starts when the kernel received it
- [430](430-calls-with-one-id.md) Calls with one invocation id
- [431](431-record-index-on-disk.md) The index of retry records moves to the store
- [481](481-time-to-live.md) The failed check of time to live

## Splits, migration and balancing

- [003](003-migration.md) Migration without a snapshot
- [037](037-load-balancing.md) Spreading load
- [071](071-after-the-heat.md) What a hot range leaves behind
- [072](072-migration-pauses.md) The slowest write during a migration
- [150](150-migration-chunks.md) What a migration costs the requests beside it
- [151](151-viral-ranges-and-their-control.md) What the other players notice of a viral range
- [240](240-thresholds-of-the-balancer.md) Thresholds of the balancer
- [241](241-pacing-of-migrations.md) What the slowest requests wait for during a migration
- [310](310-leaves-too-large-to-move.md) Leaves that are too large to move
- [640](640-spreading-a-viral-range.md) Spreading a viral range over hundreds of machines
- [311](311-the-slowest-write-between-machines.md) The slowest write of a migration between machines
- [441](441-bounded-entries-and-messages.md) A seal that could never be sent

## Replication and reads

- [006](006-lease-reads.md) Lease reads against quorum-confirmed reads
- [025](025-shared-groups-and-effect-logging.md) Shared replica groups and effect logging
- [026](026-replica-identity-and-rejoin.md) Replica identity and rejoin
- [027](027-read-confirmation.md) Read confirmation
- [087](087-snapshots-of-changing-groups.md) Send a snapshot's changes with it
- [089](089-paced-catch-up.md) Pace a returning node's catch-up
- [462](462-joint-consensus.md) Replacing a voter through joint consensus

## Control plane, placement and slow nodes

- [035](035-founding-and-map-distribution.md) Founding, and how the map spreads
- [036](036-replica-placement.md) Replica placement
- [090](090-control-plane-at-1000-nodes.md) The control plane at 1,000 slow nodes
- [140](140-return-of-a-node.md) Give a returning node its own groups back
- [400](400-failure-domains.md) Repairs that keep the failure domains
- [401](401-slow-nodes.md) Slow nodes
- [402](402-failover.md) Failover that spreads, and repairs that build no queue
- [631](631-returns-and-repairs.md) The latency of a node's return and of a repair
- [633](633-noisy-machines-and-dials.md) Noisy machines, and dials to the controller
- [480](480-truthful-health.md) Health reports that are true

## Overload and flow control

- [085](085-overload.md) Shed where the queue is
- [088](088-large-requests.md) Queues of deletes, and large requests beside small ones
- [091](091-gateway-pacing.md) Pacing the gateways of a large cluster
- [113](113-recovery-under-overload.md) Recovery under overload
- [133](133-large-writes.md) Large writes beside small reads
- [141](141-shedding-after-a-failover.md) Serve the queue that a failover leaves
- [142](142-overload.md) Limit outstanding requests under a real overload
- [143](143-unavailable-groups.md) Refuse at once for a group without a leader
- [230](230-overload.md) Keep a short queue, and delay refusals that outnumber admissions
- [250](250-congestion-collapse.md) The congestion collapse of large clusters
- [251](251-the-overload-repeated.md) The overload of 1,000 nodes, repeated
- [300](300-calls-that-failed-after-a-restart.md) Calls that failed after a restart
- [301](301-waiting-for-admission.md) Make excess requests wait, and refuse only the oldest
- [450](450-one-flow-control.md) One flow control
- [452](452-memory-of-multi-item-reads.md) Memory of multi-item reads
- [474](474-recovery-storms.md) A cold ledger, and a storm of recoveries
- [630](630-recovery-from-overload.md) Recovery from an overload on many machines
- [632](632-six-four-core-machines.md) Why six four-core machines are not in limit
- [634](634-slow-recoveries-and-stopped-clocks.md) Slow recoveries, and stopped clocks
- [670](670-saturated-links.md) Flow control on a saturated link

## Network

- [005](005-messages-per-operation.md) Messages, not bytes or instructions, are the cost between machines
- [045](045-peer-transport.md) Peer transport
- [121](121-messages-that-can-wait.md) Messages that can wait, and entries that should not
- [160](160-relaying.md) Relaying frames across a partial partition
- [161](161-batching-between-machines.md) Holding frames, and routing them over a grid
- [432](432-bare-acknowledgments.md) Bare acknowledgments, and why the transport is still TCP
- [443](443-fewer-hops-and-frames.md) Fewer hops, frames and syncs
- [473](473-relays-of-an-idle-node.md) An idle node of a large cluster found no relay

## Storage

- [015](015-log-and-restart-marker.md) A chained log, and a marker that also covers checkpoints
- [016](016-checkpoint-by-ingestion.md) Write a checkpoint as one ingested table file
- [017](017-engine-settings.md) Leveled compaction, eight checkpoints deep, with 16 KB blocks
- [018](018-item-cache.md) Cache items, not blocks
- [019](019-full-disk.md) Keep compaction and deletion working on a full disk
- [061](061-follower-apply-cost.md) What a follower pays for a write
- [063](063-background-writes.md) Pacing checkpoints and compaction
- [086](086-cold-reads.md) Prefetch cold reads, and only those
- [110](110-table-file-io.md) Write table files without stalling the log
- [111](111-cached-queries-and-cold-reads.md) Queries from the item cache, and cheaper cold reads
- [201](201-the-slowest-seconds.md) What the slowest seconds of `purlane` wait for
- [270](270-direct-io.md) Direct I/O for data far larger than memory, and no disk read on the core thread
- [271](271-item-cache-size-and-admission.md) Give the item cache the unused memory, and admit items on their second visit
- [272](272-compaction-of-large-stores.md) Compact a large store evenly, into files that it reuses
- [320](320-admission-after-bulk-writes.md) Keep the price of a write near the write amplification
- [321](321-batched-cold-reads.md) Wait for the disk once for a batch of cold reads
- [420](420-bounded-turns.md) Bound a turn by its work, not by its result
- [421](421-stalls-beyond-memory.md) Why a store beyond memory stalled
- [422](422-tiered-slices.md) Compact the store as tiered slices
- [423](423-disk-budget.md) Background work yields to clients
- [424](424-cold-reads-at-ten-times.md) Cold reads with data at ten times the memory
- [425](425-large-nodes.md) Large nodes, and snapshots that resume
- [426](426-resident-memory.md) Resident memory within `--memory`
- [427](427-an-hour-beyond-memory.md) An hour with data at ten times the memory
- [620](620-own-table-reader.md) Read cold items without RocksDB
- [621](621-refill-under-load.md) Why the survivors of a refill dropped requests
- [622](622-smallest-memory-setting.md) The smallest `--memory` is 256MB
- [623](623-second-hour-beyond-memory.md) The second hour with data at ten times the memory
- [475](475-large-data-on-small-machines.md) Large data on small machines
- [671](671-a-tenth-of-the-data.md) 421 GB on 100 small machines
- [672](672-the-peak-on-200-cores.md) The peak on 200 cores

## Damage, salvage and backup

- [171](171-salvage.md) A group that has lost two replicas
- [410](410-repair-of-damaged-ranges.md) Repair the keys of a block, not the node
- [411](411-truncated-logs.md) A damaged log is an old disk
- [412](412-transactions-in-a-salvage.md) Transactions in a salvage
- [413](413-snapshots-as-repairs.md) Snapshots as repairs: built, not adopted
- [483](483-backup-and-restore.md) Backup and point-in-time restore
- [661](661-backup-gaps-and-long-logs.md) Backups without a failover gap, and restores of long logs

## CPU and threads

- [010](010-item-encoding.md) Encode an item once, and work on its bytes
- [040](040-http-loop.md) The HTTP layer: a loop on httparse instead of hyper
- [046](046-thread-layout.md) Which threads serve HTTP
- [062](062-page-faults.md) Page faults and preemption
- [064](064-connection-balancing.md) Moving connections between threads
- [112](112-cpu-affinity.md) A CPU for the core thread alone
- [130](130-adaptive-batching.md) Waiting between turns
- [131](131-thread-layout.md) Work stealing, thread counts, and what leaves the core thread
- [132](132-request-path-costs.md) System calls, Query, the allocator and the build
- [200](200-profile-guided-optimization.md) Profile-guided optimization
- [210](210-inline-keys.md) Inline keys, and what else a transaction's CPU is spent on
- [220](220-allocator-cache.md) The request path at 30,000 item writes/s, and a cache in front of the allocator
- [221](221-polling-between-turns.md) Polling between the turns of a light load
- [222](222-work-off-the-core-thread.md) Taking work off the core thread of a large node
- [330](330-overlapping-cache-misses.md) Overlapping the cache misses of item lookups
- [331](331-fat-lto.md) Fat LTO for the optimized build
- [332](332-rejected-write-path-changes.md) Changes to the write path that were not kept
- [461](461-shards.md) Shards: one node for a whole machine
- [463](463-cpu-for-each-request.md) The CPU for each request, after shards
- [600](600-the-tail-near-the-peak.md) The tail of `purlane` near its peak
- [601](601-writes-in-two-hops.md) Writes in two hops
- [602](602-the-misses-on-one-machine.md) The misses on one machine
- [610](610-cpu-of-a-transaction.md) The CPU of a transaction
- [611](611-key-map.md) An ordered map whose lookups overlap

## Console, security and first use

- [055](055-console.md) The console: a bounded tree, and signing without WebCrypto
- [096](096-first-use.md) What a first use found
- [460](460-credentials-imply-authenticated-peers.md) Credentials imply authenticated peers

## Load generator and load tests

- [007](007-what-broke-on-real-machines.md) What broke on 6 to 1,000 real machines
- [020](020-provable-load.md) Give each generator thread its own inventory slots
- [021](021-open-loop-generator.md) Keep the generator's own delays out of the latencies
- [022](022-history-checker.md) Check histories of list appends, without a search
- [092](092-a-hundred-processes.md) A hundred processes on one machine
- [162](162-a-thousand-nodes-on-a-hundred-machines.md) 1,000 nodes on 100 one-core machines
- [231](231-a-cheaper-generator.md) Share the generator's buffers, and reuse its tasks
- [470](470-verifying-lost-generators.md) Verifying the items of a generator that was lost
- [471](471-an-unattended-load-test.md) An unattended load test
- [472](472-new-keys.md) Sort keys that are never reused
- [476](476-a-thousand-machines.md) Purlane's peak on 1,000 machines

## Simulator and tests

- [050](050-simulator-bugs.md) Bugs that the simulator work found
- [051](051-planted-bugs.md) Planted bugs
- [052](052-simulator-design.md) The simulator's structure and checks
- [105](105-stored-data-test.md) Proving that stored data stays readable
- [202](202-what-the-last-campaign-found.md) Four seeds of the campaign for the third version
- [261](261-a-test-for-each-seed.md) A test for each seed that failed
- [351](351-seeds-of-the-fourth-version.md) Seeds of the campaigns for the fourth version

## Checks of the promises

- [080](080-promise-audit.md) What is promised, and does it hold?
- [081](081-independent-checker.md) A second checker that trusts no clock
- [082](082-faults-on-separate-machines.md) Faults on separate machines
- [180](180-promise-audit-of-the-second-version.md) What the second version promises, and does it hold?
- [181](181-closing-the-checkers-gaps.md) Closing the gaps of the independent checker
- [182](182-faults-on-separate-machines-again.md) Faults on separate machines, for the second version
- [290](290-faults-on-separate-machines-third-version.md) Faults on separate machines, for the third version
- [340](340-faults-on-separate-machines-fourth-version.md) Faults on separate machines, for the fourth version
- [500](500-promises-of-the-fifth-version.md) The promises of the fifth version, and their checks
- [501](501-faults-on-separate-machines-fifth-version.md) Faults on separate machines, for the fifth version
- [650](650-the-remaining-promises.md) The promises that had no independent check
- [651](651-faults-and-review-of-the-last-changes.md) Faults on separate machines, and a review of the last changes

## Reviews

- [100](100-assumption-review.md) Review of assumptions and defaults
- [170](170-closing-the-known-faults.md) Closing the known faults
- [172](172-review-against-sources.md) Review of libraries and system calls against their sources
- [190](190-review-of-the-second-version.md) Review of the changes from 0daaf36 to c26f42f
- [260](260-the-last-known-faults.md) The last known ways to lose data or answer wrongly
- [280](280-review-of-the-third-version.md) Review of the changes from c26f42f to 8af3fa2
- [350](350-review-of-the-fourth-version.md) Review of the fourth version
- [510](510-review-of-interactions.md) Review of the interactions since 9f9835b
- [520](520-review-of-structure-and-style.md) Review of the code's structure and style
- [660](660-second-review.md) Second review: dependencies, the whole change and the caveats
