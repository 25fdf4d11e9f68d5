# Use the benchmark's endpoints in plain rotation

## Problem

`coppice bench` skipped an endpoint that had five more requests in flight than the least busy one. SDKs do not do that. While one node
stalled, the generator sent its share to the others, so the stall reached only the requests whose leader was on that node, and the p99 was
better than a game server would see.

The rate in limit was also found by hand, with two scripts that took one binary for both the nodes and the generator. Two builds were
therefore compared with two generators.

## Options

| Option | Outcome |
| --- | --- |
| Delete the skipping | Rejected. With a paused node, rotation leaves every connection waiting for it until the first timeout, and a fault test then sends no load. |
| **Rotation by default, and `--skip-busy-endpoints`** | Chosen. The fault test of `tests/promises` and `failover.py` pass the flag, so their load is unchanged. |
| Also stop avoiding an endpoint that gave no response | Rejected. It never happens in a run that is in limit, and it is what a health check does. |

`rate_in_limit.py` searches the rate. It bisects with probes of 10 s, since a ladder of 60 s steps takes a quarter of an hour. A short probe
can miss a checkpoint or a compaction, so the best rate must then hold for 60 s, and is lowered by a tenth until it does.

## A silent failure

With `http://` against a TLS port, the first request was retried for the whole `--setup-timeout`, and the error was then about an invalid HTTP
version. A separate probe checked only `https://`, only the first endpoint, and only in the create phase. Now any set-up call ends at once
when its handshake fails or its response is a TLS alert, and the probe is gone.
