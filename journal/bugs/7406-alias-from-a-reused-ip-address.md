# Bug 406: a reused IP address left two nodes on a relay

**Symptom.** All nodes restart, each with the previous IP address of another. A minute after DNS is correct, two of them still use a relay.

**Cause.** A dial that reached a process with another advertised address made the dialed name an alias of it, which is right for a `--join`
address. The alias lasted as long as the session with that process, so the name was never resolved again. Such an answer also redirected a peer that had
meanwhile connected by itself.

**Fix.** An alias that is in use is dialed again every 2 s, and a connected peer never becomes an alias. The end of an alias is reported as a
disconnect, since its frames went to another process. Letting each alias expire was simpler, but would have reported a loss every 2 s for a true one.
These dials back off like failed ones, because reused addresses can form a cycle of aliases.

**Tests.** `test_alias_from_a_reused_ip_address_ends_once_dns_is_correct` and `test_late_stale_answer_does_not_redirect_a_connected_peer`.
