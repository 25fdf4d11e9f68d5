# Bug 404: a silent name server prevented every reconnection

**Symptom.** With the first of two name servers down, nodes that advertise host names never reconnect.

**Cause.** glibc waits 5 s for a name server before it asks the next. The connect timeout was also 5 s, and included the lookup.
It covered all the addresses of a name too, so a first address that drops packets hid the second.

**Fix.** The lookup has only the resolver's own timeouts, and each IP address has its own connect timeout. A longer common timeout would only have
moved the limit to three name servers or a search list. A node that already had a session with the peer does not wait for the lookup, because
of the hints of [bug 405](7405-stale-dns-in-a-rolling-restart.md).

**Test.** `test_lookup_may_exceed_the_connect_timeout`, with a mock resolver.
