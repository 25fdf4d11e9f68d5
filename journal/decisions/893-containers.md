# The Helm chart has a set for each zone, and restarts no pod by itself

**Problem.** A node needs its zone as a flag, a name that never changes, and peers that have caught up before it stops.

| Option | Result |
| --- | --- |
| One StatefulSet that is spread over the zones | A pod learns its zone only from its machine's label, which takes a recent Kubernetes or a permission to read nodes. Shrinking removes pods of arbitrary zones. |
| **One StatefulSet for each zone** | Chosen. The zone is a constant of the set. |
| `RollingUpdate` | The three sets would each restart a pod at once, which loses the quorum of every group on those three. |
| A readiness probe that requires full replication | One dead node would take all others out of the Service. |
| **`OnDelete`, and `status --wait-healthy` between pods** | Chosen. An operator program could automate it. |

`--machine` stays at its default, the pod's name: the anti-affinity already gives each pod a machine, and a name of the Kubernetes node would change when a pod moves.
`enableServiceLinks` is off, because a Service named `coppice` would define variables such as `COPPICE_PORT`, and every flag has such a variable.

No container engine was available. The test renders the chart, and runs each container's arguments and probes as processes, with a hosts file that `nss_wrapper` reads. Each restart gets a new address and an empty runtime directory.
It does not cover the image, the security context, the volumes' ownership or scheduling. The dashboard's queries are parsed by `promtool` and its metrics are checked against a node, but Grafana has not loaded it.
