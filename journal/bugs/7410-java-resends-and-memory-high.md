# 410: A Java client resends requests, and `memory.high` was ignored

## The resending client

A node answers a first attempt with a refusal, such as `ThrottlingException`, only if the SDK sends each attempt number once.
`api/src/sdk.rs` assumed that of every client of the SDK for Java 2. Its `UrlConnectionHttpClient` hands a buffered body to the JDK's
`HttpURLConnection`; the revision that was read, from 2018, sets no streaming mode.

A test program on OpenJDK 17.0.15 sent a POST in that way to a server that read it and closed the connection. The JDK sent the same
bytes again, `attempt=1` included, and returned the second response, a 400. With `setFixedLengthStreamingMode` it sent one request and threw.
So the copy could be refused under overload while the original applied, which breaks P5. The SDK itself was not run.

| Option | Cost |
| --- | --- |
| Treat every Java client as resending | The default Apache and Netty clients would get 500 in place of `ThrottlingException`, and back off less. |
| Treat a `User-Agent` that names `UrlConnection` as resending (chosen) | One substring search for clients that match no known prefix. |

The name appears as `http/UrlConnection` or `md/http#UrlConnection`, and an application can add a prefix, so the test is for the substring.
That client now has the profile of the SDK for C++.

## The memory limit

The default `--memory` followed `memory.max` of the cgroup and its ancestors. Above `memory.high` the kernel throttles the process, so a node
under systemd's `MemoryHigh` planned for memory that it could not use. The lowest of both now counts.
