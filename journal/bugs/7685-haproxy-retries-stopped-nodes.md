# The shipped `haproxy.cfg` answered 503 when two nodes stopped together

**Found by** the independent test of daily use.

**Cause.** `leastconn` prefers stopped nodes, which have no connections, and a redispatch avoids only the previous one. So all retries alternated between two stopped nodes until their checks had failed.

**Fix.** One failed connection marks a node as down, and a request has ten retries. The finder's remedy was `roundrobin`, but `leastconn` is what keeps clients off a [saturated node](7540-clients-collect-on-a-saturated-node.md).

**Test.** `test_haproxy_finds_the_busy_node_after_the_others_have_stopped`.

**Cost.** A node whose connection fails once is out of the rotation until two checks pass, which takes a second.

## The fallback servers delayed requests by 2 s

**Found by** the independent test of the last fixes. With two of three nodes stopped, the third fails `/health`, and three of four requests took 2 s.

**Cause.** The fallback servers had no check, so the stopped ones were never marked as down, and got most retries.

**Fix.** They are a second backend, whose check is the TLS handshake. The finder proposed `/live`, but any node that accepts a connection is better than a 503 of the proxy. Without TLS, the finder's script then got 29,345 prompt answers in 6 s.

**Test.** `test_haproxy_tries_no_stopped_node_while_the_last_one_fails_its_health_check`, with TLS. It fails with the previous file.

**Cost.** Each node gets two more handshakes a second from each proxy.

A later test showed that this fix answered 503 during a pause ([752](7752-haproxy-answers-503-during-a-pause.md)).
