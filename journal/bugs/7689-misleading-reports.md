# Reports that pointed to the wrong cause

**Found by** the independent tests of daily use and of restores.

| Report | Cause | Now |
| --- | --- | --- |
| The slow request log gave all the time of an index's Query, or of GetRecords, as `gateway_ms`. | It looked for calls with the table's id, and theirs have a hidden table's. | It includes the table's feeds, and the waits for their watermarks, which a first version missed (`test_slow_query_of_an_index_is_logged_with_the_leader_that_it_waited_for`). |
| With one node down, `check-replicas` said that every group "did not answer". | It shared a sentence with `hot-keys`. | It says that the other replicas are equal, and names the down nodes (`test_replica_check_beside_a_down_node_blames_no_group`). |
