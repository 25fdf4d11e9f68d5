# Rolling upgrades: the format version spreads with the frames

## The problem

Every release so far needed all nodes restarted together. On three nodes at 500 requests/s, three such restarts failed 3,404 calls, and a rolling restart of one release failed none.
Two things prevented a mixture of releases. A node dropped each frame of another version, and a directory was raised at its first start, which made a rollback impossible.

The harder part is the end of an upgrade. Followers store a leader's effects without decoding them, so an old binary can store a new record silently, and panic when it leads.
No record of the new version may therefore ever reach a directory that the old binary still opens. That includes a new node, and a node that returns with an old disk.

## Options

| Option | Verdict |
| --- | --- |
| All processes switch at one moment | AWS SDKs give up after a few retries, so that is the outage again. |
| Raise the version by itself once all nodes are upgraded | It takes the rollback away just when the new release has begun to run everywhere. |
| Three phases through the controller: check, fence each directory, then commit the version in the map | This was the first design. A map arrives later than the data: a follower with a stale map can store new records, restart, become the leader, and pass them to a node that has joined meanwhile with the old binary. Closing that needs a version in each frame anyway. |
| **The version of the sender's directory is in each frame, and the receiver raises its own first** | Chosen. With that rule the map's record and the third phase have no job left. |

A node may write a version's formats as soon as its own directory has that version. A receiver either supports the version and raises its directory, or drops the frame.
To an old binary, a finalized cluster is thus a network partition, which the system already survives. The frame also carries the sender's latest version, so that the others ignore a node that cannot hear them.
Without that byte, the controller kept such a node up and would have placed replicas on it.

`finalize-upgrade` checks that every node answers and supports the version, raises the node that received the command, and polls the others until each reports it as durable.
The cost of this design is that a node which is rolled back between the check and the raise keeps running in isolation, where three phases would have kept it from starting. Its log says what to do.

## The fence is a log record

The first idea was to raise the checkpoint metadata, and to drop frames until that was durable. A checkpoint can take seconds, so the finalization would have caused elections.
A record in the log precedes everything that is appended later, so nothing waits. `Storage::open` looks for it before any other layer decodes a record. The next checkpoint moves the version into the metadata.

## Who may raise a node

Only frames of its own cluster do. The members of a dead cluster contact their old peers' addresses for ever, so a waiting node that took any sender's version could carry it into a cluster that is being upgraded, and finalize that.
A waiting node takes the version of the frame that brings its first map. For the same reason, `init` starts at the older version and ends with an ordinary finalization, which only the process that bootstrapped the cluster performs: `init` can be repeated later, as by a deployment's job.

## Detecting a changed format

postcard writes no field names, so an innocent edit of a type changes a format.

| Option | Verdict |
| --- | --- |
| A marker trait on `encode`, implemented by a macro that registers the type, and `serde-reflection` | It changes about 250 calls in ten crates, many of which encode tuples or private types, and each nested enum needs its own trace. |
| **Parse the sources with `syn`, and list every type that derives `Serialize` or `Deserialize`** | Chosen. Nothing has to be registered, so nothing can be forgotten. It reports a rename that changes no byte, and it does not see a tuple at a call or a hand-written format. The archives of data directories and the test with two binaries cover those. |

A variant that is written without its gate is found only by the test with two binaries, and only if that test reaches it.
