# The shipped `haproxy.cfg` answered 503 while the nodes were paused

**Found by** the independent test of the last fixes. It is a regression of the second fix of [685](7685-haproxy-retries-stopped-nodes.md), and was in no release.

**Symptom.** When all running nodes paused for 3 s, over half of the requests of 6 s got the proxy's 503. With the previous file they waited for the nodes.

**Cause.** A paused node completes no TLS handshake, so the fallback servers were marked as down too. And a request that the first backend had accepted could not be retried in the second.

**Fix.** The fallback servers are backups of the first backend again. They track the servers of a second backend, whose check is only a TCP connect. The kernel completes that for a paused node, and refuses it for a stopped one.
The finder's proposal, a TCP check in the separate fallback backend, left 21 of 120 requests with a 503. With the fix, its script got none in 420 requests.

**Test.** `test_haproxy_holds_requests_while_all_nodes_are_paused` fails with the previous file.

**The first script of 685** moves every `server` line to the end of the file, which is wrong for a file of two sections. A copy that expands each line in its own section passes, and so does its control.

**Cost.** The file lists each node three times.
