# Bug 136: nginx kept sending calls to a dead machine

**Found by** the second independent test of clients. With one machine silent, every third call waited for the connect timeout, for as long as it was down: 3 calls/s in place of 190.

**Cause.** The first fix of bug 91, `max_fails=0`, turned off nginx's only detection of failures. No release had it.

**Fix.** The servers keep the default, and are listed again as backups.

**Test.** `test_nginx_avoids_a_node_that_fails_its_calls` in `tests/clients/test_proxies.py`.
