# Bug 490: the load generator reported lost writes after its own timeouts

**Found by** an overload of 24 eight-core machines, in which 103,000 tries timed out. The verification said that 2 of 64 shards differed from their checkpoints.

**Cause.** The generator reads a write back 6 s after its failure, as [P7](../../docs/reference/guarantees.md#unknown-outcomes) allows once the request has arrived. But the network of the slowest machines held packets for longer, and some requests arrived after that read.
No acknowledged write was lost.

**Evidence.** Each row is an overload without retries. The wrong slots were nearly all one version *newer* than the generator knew.

| Clients | Tries without a response | Responses 500 | Violations |
| --- | --- | --- | --- |
| On other machines, reading after 6 s | 87,000 | 431 | 4,100 |
| Beside those, reading after 60 s | 82,000 | 726 | 0 |
| Reading after 6 s, and resetting abandoned connections | 134,000 | 10,798 | 4,815 |
| The same with a timeout of 90 s, so that nearly all those tries ended with a connection error | 31,000 | 5,100 | 712 |
| On the servers, over loopback, beside the same overload | 0 | 9,300 | 0 |

**A wrong guess.** The first fix only reset the connection of an abandoned try, because the kernel would otherwise retransmit it. That is right, but was not enough: UDP probes then measured one-way delays of 12 to 32 s to four servers.
How a request still arrives after its client has seen a connection error was not traced. Listen queues overflowed, so a late packet with a valid SYN cookie is the likely way.

**Fix.** `--max-network-delay` lengthens the wait after a try without a response, and the load test passes 45 s. That flag has not run on separate machines. The manual says that a client's own timeout does not recall a request.
A verification with `--cache-directory` also names the slots that differ, since the first run had only two digests to show.

That was a weaker check and no fix. The server now [refuses such a write](7003-timed-out-write-applies-after-a-read.md#the-networks-delay), and the load test no longer passes the flag.

**Tests.** `test_write_without_a_response_is_read_back_after_the_network_delay`, `test_connection_of_an_abandoned_request_is_reset` and `test_verification_names_a_changed_slot_from_the_cache`.
