# Table permissions are checked where a name becomes a table

**Problem.** A role applied to all tables, so a chat service's key could delete a game's items, and creating its own table took a key that could remove nodes. Nothing recorded who had deleted a table.

| Option | Result |
| --- | --- |
| Parse each request's table names before it executes | A second decoder for every operation, which can disagree with the first about ARNs, repeated members or legacy parameters, and doubles the cost of JSON. |
| Check in each operation | A new operation is open until somebody remembers it. |
| **Check in the three functions through which a request reaches a table** | Chosen. A key without `tables` costs one branch for each table of a request. |
| IAM policy documents | They can also limit hash keys and attributes, but need a policy language and its evaluation. The credentials file is already distributed and reloaded. |

Batches and transactions resolve all their tables before they submit anything, so a denial applies nothing. The check precedes the lookup, so the error does not show whether a table exists.
The test takes its operations from `Operation::ALL`, and fails for a new one until it has a valid request there.

Admin requests are denied to a limited key unless they name one table. Filtering `status` was rejected: it has table names, keys of transactions in doubt and backup locations in many fields, and each new field would leak by default.
`import` and `export` name one table, but read and write the nodes' files and buckets, so they are denied too.

A misspelled setting is skipped in an AWS credentials file, which here would give a key every table. Any other setting with `tab` in its name is therefore an error.

**The audit log** writes a change before it executes. A line afterwards would have the outcome, but a crash or a closed connection could omit it. Denials have their own rate limit, because anybody can cause them, and a shared limit would let a flood hide a deletion.
A request with a chunked body and an unknown key is logged twice, at its head and at its end.
