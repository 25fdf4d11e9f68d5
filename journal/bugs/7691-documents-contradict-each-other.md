# The documents contradicted each other

**Found by** an independent list of the promises, which had 17 contradictions, and an independent reading of the journal. No guarantee was changed for this entry.

| Subject | Correction |
| --- | --- |
| A 500 comes "only after the deadline" | That holds for a request's own tries. The page on routing now names the copy that gets it at once ([bug 267](7267-early-unknown-outcome.md)). |
| A table is `ACTIVE` at once | It is `UPDATING` while its stream starts or ends. |
| What a consistent read of a local index waits for | A Scan waits for all groups, and so does a Query after 250 ms. |
| A request beyond its role gets 403 | A possible retry of a write gets 500. |
| Nodes that all fail `/health` | The guide has the changelog's rule for load balancers, and says that the chart's Service does not follow it. |
| Disk space of a copy | The sizing rule stays, beside the measured size without compression. |
| The rate on 24 machines | The table gives the failed shares. |
| Correctness needs no clocks | The row names replays, time to live and the times of a backup. |
| An application changes only its endpoint | Beyond loopback it also needs a key and the CA. |
| The list of flags; the default of `--memory`; resume tokens on SIGINT | They agree with the program. |

The fix of [bug 3](7003-timed-out-write-applies-after-a-read.md) had already made P7 and its procedure agree, and the pages no longer present old runs as current. Four corrections belong to the README, the changelog and the known issues: consistent reads of indexes, skipping a release, and the claims that each row has a test and that no server can fix a limit.

**What remains.** These are faults of the product, so their promises stay as they are.

- P18 promises an error for every skipped record, and the limits [501](7501-child-shard-expires-beside-its-parent.md) and [502](7502-copy-deletes-archived-records.md) break it in the cases that they still list. Its row now names them.
- The chart's Service serves nothing while no pod is ready, although some keys can have a quorum. No test shows that, since the chart has never run.
- A consistent Query of a local index can fail for an unrelated group ([bug 663](7663-unavailable-group-delays-healthy-index-keys.md)).
- Two reports can still be false: a degraded machine (bug 32), and an unconfirmed history after a very fast replacement of all disks ([bug 237](7237-rolling-replacement-of-disks.md)).
