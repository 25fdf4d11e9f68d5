# Real object stores: clocks, lifecycle rules, credentials and outages

**A wrong clock (bug 407).** S3 refuses a signature whose date is 15 minutes off. One such node stalled the whole backup, because a group's leader uploads its log.

| Option | Result |
| --- | --- |
| Call the refusal transient, so that the task moves to another node | It does not help if that node is the coordinator. |
| Sign by the cluster's agreed time | A cluster of one machine has none, and the server's clock is the one that matters. |
| Set a time in the library's signer | It has such a field, but only for its own tests. |
| **Wrap the library's HTTP client, and sign again with AWS's signing crate** | Chosen. It starts after a refusal whose `Date` header is over 4 minutes off, so a node with a right clock runs none of it. |

The library still judges the expiry of temporary credentials by the local clock, so a clock that is behind renews them late.

**A lifecycle rule (408)** deleted the marker, the only object that was never replaced, and its absence is how a node notices an unmounted volume. Recreating a missing marker would remove that protection.
It is now written again with each base, after a check that it exists. No object that a running backup needs is therefore older than its oldest retained base.

**Credentials (409).** The library's chain ends at the instance metadata service. Using it whenever no key is given would make a forgotten flag send requests to that address, and then use a role that the operator did not choose, so it needs `--s3-node-credentials`.
The library's `from_env` was not used: it would also take `AWS_ENDPOINT_URL`, which on a database's machine can name the database. It does not know `AWS_EC2_METADATA_DISABLED`, which is checked here.

**An outage (409).** A job failed after five transient errors, and a refused read of a manifest takes 5 s, so 35 s of 503s ended a restore of hours. Five runs must now also have taken five minutes. A time limit alone would end a long job at its first error.
