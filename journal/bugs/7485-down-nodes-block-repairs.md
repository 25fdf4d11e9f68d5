# Bug 485: the last reports of down nodes blocked repairs

**Found by** reading the rule that `test_last_machine_of_a_zone_gets_only_the_replicas_that_fit` checks. On 12 machines, a repair that fitted also did not start, and `status` listed no blocked move.

**Cause.** The planner measures the space of a replica as all nodes' file bytes over the item bytes of their replicas. It kept the last report of a down node, whose files counted after its replicas had been rebuilt elsewhere.
The factor thus rose with each lost node until that was removed. `status` gets no answer from a down node, so it computed a lower factor and saw no obstacle.

**Fix.** Neither the files nor the replicas of a down node count. The run on 12 machines was not repeated.

**Test.** `test_last_report_of_a_down_node_does_not_raise_the_amplification`.
