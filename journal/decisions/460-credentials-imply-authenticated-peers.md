# Credentials imply authenticated peers

**Problem.** On loopback, `--credentials-file` guarded the API port only. Any local user could start a node with `--join` and no key, and read
and write through it unsigned. A process test showed a second case: a node with the cluster key and no credentials joined too, so one forgotten flag opened
a secured cluster to every user of that machine. The simulator missed both because it has no command line, TLS or signatures.

| Option | Verdict |
| --- | --- |
| Derive the peer key from the credentials | No new file, but every client could then join as a node, and rotating an access key would split the cluster. |
| Check the user id of a loopback peer | It does not hold through a proxy or between containers. |
| Keep a key in the runtime directory | Nodes with different runtime directories would stop reaching each other, with no error at start. |
| Require both flags or neither | It closes both cases, and breaks loopback clusters that have only a cluster key. |
| **Credentials require a cluster key, and a node without credentials uses a derived key** | Chosen. `coppice cluster` writes its own key, so only `coppice node` command lines change. |

The derived key prevents a mistake and is no defence: whoever has the cluster key can start a node with credentials of their own.

Clusters with credentials on loopback, which includes every benchmark on one machine, now pay for TLS between nodes, as clusters on separate machines always did.
