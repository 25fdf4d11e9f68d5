# Bug 91: a rolling restart behind `nginx.conf` stopped all traffic

**Found by** the independent test of clients: after three restarts within 10 s, nginx answered 502 for 9 s.

**Cause.** By default, one error excludes a server for 10 s.

**Fix.** Each server is listed again as `backup max_fails=0`, which nginx uses when all are excluded. The first fix, `max_fails=0` alone, caused bug 136.

**Test.** `test_sent_request_is_not_resent_and_restarted_nodes_are_used` in `tests/clients/test_proxies.py`.
