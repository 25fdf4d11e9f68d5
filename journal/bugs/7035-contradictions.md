# Bug 35: the documents contradicted each other in 13 places

**Found by** the independent list of the promises.

| Subject | Resolution |
| --- | --- |
| Two calls with one id; the SDK for C++ | The product changed (bugs 1 and 2), and both pages state the new rule |
| "No call fails in a failover", against 2,608 failures at 128 MB | That setting is now refused (bug 23) |
| Repair "needs no operator", although some damage stops the node | The text: the restart is the supervisor's, as with the shipped service |
| Nothing waits for a gateway-only node, except a cluster of one | The text names the exception in both places |
| `--memory` is everything with `--direct-io` | The minimum is 256MB, and both pages name the memory of connections |
| "Any second" is restorable; a damaged node "keeps its id" | The changelog named neither exception, and now does |
| Two replicas "never" share a process | The text: only during a replacement |
| Six times the data left no share for a failed machine | The rule is eight times, from the measured 2.1 for each copy |
| nginx never polls `/health` | operations.md says so, and prefers HAProxy |
| An unknown outcome is reported "only after the deadline" | The text: that holds for a write that may *still* be executed |
| Each multi-item read reserves its largest result | That sentence was outdated, and is gone |
