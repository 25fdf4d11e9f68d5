# Reports that pointed to the wrong cause

**Found by** the independent tests of daily use and of restores.

| Report | Cause | Now |
| --- | --- | --- |
| The slow request log gave all the time of an index's Query, or of GetRecords, as `gateway_ms`. | It looked for calls with the table's id, and theirs have a hidden table's. | It includes the table's feeds, and the waits for their watermarks, which a first version missed (`test_slow_query_of_an_index_is_logged_with_the_leader_that_it_waited_for`). |
| With one node down, `check-replicas` said that every group "did not answer". | It shared a sentence with `hot-keys`. | It says that the other replicas are equal, and names the down nodes (`test_replica_check_beside_a_down_node_blames_no_group`). |

[Another entry](7716-restore-names-expired-times.md) has the range of a refused restore.

**The repair of a lost zone.** `status` said to add a node in another zone. Once two were added, that line disappeared, and 45 s later all 13 groups were still under-replicated without a stated reason.
The repair waits for the zone-outage timeout of 30 minutes. `status` now says so, and that `remove-node` starts it (`test_status_explains_a_repair_that_waits_for_the_zone_outage_timeout`).
The entry of `blocked_moves` has a new field and no new cause, which the commands of release 0.2.0 would not parse.

**The `export` of release 0.1.0** polls the slot of restores, so it exits with 1 against an upgraded cluster, although its export completes. A released program cannot be changed, so the remedy is an upgrade step: replace the binary wherever commands run.
