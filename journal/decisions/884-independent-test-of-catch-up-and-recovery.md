# 884: An independent test of catch-up, disk proofs and the recovery of groups

**Problem.** [Catch-up from disk](741-catch-up-from-disk.md), [resume tokens](850-resume-tokens.md) and [`recover-group`](851-recover-group.md) each let a replica go on with less evidence than before. The tests ran separate processes.
A killed process keeps its page cache, so none of them can detect a missing `fsync`.

## Spill files

Three nodes with 256 MB of memory held 200 MB of items. One was down while 68 MB were overwritten, which left about 700 spill files. Each case then compared every item with the acknowledged writes, and ran `check-replicas`.

| Case | Result |
| --- | --- |
| No fault; both senders restarted, or rebooted | 64 to 66 MB came from the files. |
| Twelve files with a flipped bit, removed, truncated, or replaced by another file | A read failed, and the member caught up within 8 s. |
| Five kills during the catch-up; an old or an empty disk at the receiver or at a sender; a full disk at one sender, at both, or at the receiver | No wrong item, and no file was left. |

Eight of these cases passed on the native store too.

## Resume tokens and `trust-disk`

A node stopped with tokens beside a down peer, and was copied. Later writes reached only it and that peer. It was then rolled back to the copy while the peer was down again.
All reads were refused until the peer returned, also with the marker kept, with a copy from an earlier stop, and after an earlier copy had rejoined. With the current disk they were served.
`trust-disk` on a current disk lost nothing, for one and for two rebooted nodes, and beside a peer that was cut off and still running. A wrong claim was not tested.

## `recover-group`

Clients wrote unique keys to a table with an index and a backup. One node lagged for 15 to 25 s, and then two others were lost. The test requires that the report covers each lost write by its range and its time.
Afterwards all nodes, the index, the replicas and a restore must agree.

| The survivor | Result |
| --- | --- |
| Was killed, paused or cut off, also during migrations and with the controller lost | The report covered all 1,400 to 6,600 lost writes of each run. |
| Was killed three times during the command; or the lost nodes returned one at a time with their data | The same. |
| Was a leader that froze and received no packet | The reported time was after most lost writes: [bug 474](../bugs/7474-loss-report-has-a-late-time.md). |
| Was killed, after one node had run for 3 s with its clock 300 s ahead | The reported time was 300 s in the future: [bug 475](../bugs/7475-loss-report-follows-a-fast-clock.md). |

A plain pause did not show bug 474. The peers' requests for votes wait in the paused process's sockets, so it steps down before it logs anything. Both bugs come from printing a timestamp as if it were the time of a wall clock.
The report now has no time, and a run with both triggers passes on 094e9340, where its ranges cover all 1,556 lost writes.
Ownership, the index and the backup were right in every run. A restore or an import in progress at the loss was not tested.
