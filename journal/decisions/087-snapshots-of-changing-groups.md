# Send a snapshot's changes with it

## Problem

The first rebuild of a large node under load, with `--memory 512MB` and 3 GB of data, had not finished after 120 s. A second
run with 1.4 GB and a bulk load beside it showed why: the leaders sent 7.3 GB, their logs stayed at the 64 MB limit, and the
receiver's disk use rose and fell. A transfer needed the whole log from its start. When the writes meanwhile exceeded the
log's memory, it began again. That run finished only as the load ended, and a large enough group never would.

## Options

| Option | Why not |
| --- | --- |
| Throttle the group's writes during a transfer | A repair would cause errors. |
| Keep the pinned log on disk | A second log reader, and a long replay at the end. |
| Forward the log's effects to the receiver | A `Move` can name a source that has not been copied yet. |
| **Read the live store, and resend the current values of copied keys that the log has changed** | Chosen. It needs the log for one chunk, and no longer pins engine files or write buffers. |

The answer `Installed` now names its index, since each chunk has another one. 2,300 simulator seeds and the replica crate's
fault tests passed with it.

## What went wrong next

- The first version sent changes only while the transfer's rate had budget. The new test, with a very low rate, never
  finished. Changes are now outside the rate.
- The next real rebuild, 3 GB with three groups of 900 MB, advanced but refused half of all item writes for most of its
  three minutes. The new node had received the ledger's small group first and led it. The other snapshots then kept its
  storage backlogged, which is the state in which a leader sheds writes. A receiver now stops accepting chunks one step
  earlier: at twice the compaction trigger, where writes are shed at three times.
- A dropped chunk is sent again after 300 ms. That rebuild sent over 4.6 GB for 3 GB of data.
