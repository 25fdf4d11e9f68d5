# The shipped `haproxy.cfg` answered 503 when two nodes stopped together

**Found by** the independent test of daily use.

**Cause.** `leastconn` prefers stopped nodes, which have no connections, and a redispatch avoids only the previous one. So all retries alternated between two stopped nodes until their checks had failed.

**Fix.** One failed connection marks a node as down, and a request has ten retries. The finder's remedy was `roundrobin`, but `leastconn` is what keeps clients off a [saturated node](7540-clients-collect-on-a-saturated-node.md).

**Test.** `test_haproxy_finds_the_busy_node_after_the_others_have_stopped`.

**Cost.** A node whose connection fails once is out of the rotation until two checks pass, which takes a second.
