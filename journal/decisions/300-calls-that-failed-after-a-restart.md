# Calls that failed after a restart

Three nodes share three cores, with their data on tmpfs. Builds and other clusters ran on the rest of the VM, and the peak of one build
varied between 35,000 and 54,000 requests/s. Each figure is one run.

## Problem

At 70% of the peak, up to 340 calls failed all four tries after a killed node had returned. On two cores, `test_rolling_restart_causes_no_client_error` failed too (entry 202).

In the three seconds after a restart, 43% of the samples were in the kernel's clearing of pages, most of them for the new process. This VM's host
supplies memory slowly, and the three nodes share their cores, so the cluster loses about a second of work. The cluster drains that backlog in a few seconds. But three limits took it for an overload:

| Limit | Fault | Change |
| --- | --- | --- |
| A gateway's calls to a slow group | Only writes said which try they were, so every try of a read was refused alike. All retries of writes shared one reserve. | Reads carry their try number, and each of the first three retries has a reserve more |
| The same | It counts commits too, so eight clients reached its floor of 16 | The floor is 192 for all gateways together, so 64 on three nodes |
| Memory for multi-item reads | Each reserved its largest result, 1-1.6 MB, so about 40 ran at once. At a latency of 0.3 s that is a third of `purlane`'s. They waited for 2 s, and were refused. | After 10 ms a read keeps only twice the recent results' share of that, and at least a sixteenth |

The second was entry 202's guess. A real-time busy loop of 0.2-0.9 s on the test's core made the old code fail two runs of four. Each refusal that was read listed 5-7 calls of
clients for the group, and 10 or more commits. CPU contention alone, with six copies of the test on one core, had failed none of 18.

Simulator seed 80 then failed by the same mistake: releases that waited for their turn held the two calls that a gateway keeps for a group without a leader, so it refused
requests although the group was back. That limit now counts only clients' calls.

**My first fix stopped counting commits against a congested group's limit too, and broke P6 in simulation.** `test_saturated_nodes_of_an_unpaced_cluster_resolve_transactions` failed. Over its seeds 0-15, the oldest intent was
7-30 s, and over 22 s in eight of them. With commits counted it was 7-21 s: they are what makes new work wait for old work. The failover runs below have that first fix.

## Result

| At 37,000 requests/s | Failed calls | Throttled tries | Highest p99 of a second after the return |
| --- | --- | --- | --- |
| Before | 0; 11 | 4,323; 9,521 | 4.5; 4.5 s |
| These changes, which were not measured apart | 0; 0 | 83,420; 58,435 | 4.7 s, saturated before the return; 1.4 s |

No call failed, but more tries did: the multi-item reads no longer held the generator's connections, so the API threads saw longer queues and refused more. Entry
[301](301-waiting-for-admission.md) removes those refusals.

## Not built

- **A size limit in the read request**, with a second read for a large result. It would make the reservation exact, but changes the protocol of read transactions.
- **A cheaper restart.** The log's replay itself is under 2% of those samples, and the rest depends on the host.
