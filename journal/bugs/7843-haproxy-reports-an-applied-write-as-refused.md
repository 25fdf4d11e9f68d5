# Over HTTP/2, HAProxy reported an applied write as refused

**Found by** the independent test of clients, by reading.

**Symptom.** HAProxy 2.6 offered HTTP/2, and its server closed a reused connection after it had executed a request. In 2 of 2 cases, Node.js got `REFUSED_STREAM`, which in HTTP/2 says that the request was not processed.
curl sent the request again by itself. The server was a mock.

**Cause.** HAProxy uses that code for any stream that it ends without a response. Since 2.8 it offers HTTP/2 by default, and the shipped configuration named no protocol. That release was not run.

**Fix.** `haproxy.cfg` offers only HTTP/1.1, as `nginx.conf` does. A client then sees a closed connection, which is an unknown outcome.

**Test.** `test_proxy_selects_http_1_although_its_client_prefers_http_2` in `tests/clients/test_proxies.py`.

**Cost.** An operator must install the new file, or add `alpn http/1.1` to the `bind` line.
