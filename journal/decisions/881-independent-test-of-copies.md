# 881: An independent test of copies, moves and the init token

[780](780-independent-test-of-histories.md) had only read this code. This test ran commit af61ea65 as separate processes, by the steps of the guide. Clients sent transactions
over six tables throughout. A final scan through each node looked for lost, partial and foreign writes, and `check-replicas` compared the replicas. **It found nothing.**

| Scenario | Runs | Result |
| --- | --- | --- |
| A copy starts without `--moved-from`, with another node's address in it, beside its running original, and again after that has stopped | 2 | Each start is refused, and names the remedy. |
| A copy with a new key runs beside its original. Each cluster loses power, and then one node of each. One run copied directories of 7d50ad21. | 2 | Each cluster has exactly the shared writes and its own. |
| One node moves and moves back; two swap their addresses; all three move at once; one moves twice without waiting. Each move is also a reboot. | 1 | The cluster is healthy after each step, and nothing is lost. |
| Three nodes that do not know each other share a key. `init` runs through all at once, or the command or its node is killed just after the token is bound. It is repeated through each node, and again after all are emptied. | 14 | No token founds two clusters. A node that is killed before it founds the cluster spends the token, as the guide says. A repeat within a second of a killed command is told that another init is in progress, and a later one succeeds. |
| The scenario of [bug 460](../bugs/7460-promoted-gateway-outlives-a-rollback.md) | 1 | The former gateway is refused, and nothing is lost. |

**Not tested.** A copy on another machine at the same addresses, and a copy that continues its original's backup.
