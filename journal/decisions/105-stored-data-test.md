# Proving that stored data stays readable

Records are postcard, which has no field names, and three hashes decide whether a repeated call is recognized. A small edit
can therefore make old data unreadable, or silently invisible, while every test passes, because every test wrote its own data.

## Options

| Option | Result |
| --- | --- |
| A version in each layer's records | Not built. The checkpoint metadata exists before the first log file and is read first, so its version can cover all layers. It was documented as covering only the log and the store's keys. |
| A directory written by nodes in virtual time | Not built. It would stop at an exact step, but the token digest and the call id come from `api`, which those nodes lack. |
| A directory written by the binary, killed after a transaction's acknowledgment | Chosen. The commit entry is lazy by 10 ms, so the kill usually comes first. The generator repeats until the reopened node counts a recovery. |

The archive has a manifest of the expected items, tree and calls, so that the checks do not depend on the generator. A
checkpoint is forced by overwriting one item of spaces, which needs no test switch in the product. The 44 MiB of log
segments compress to about 100 KB. Generating and checking takes 5 to 12 s.

## Does it detect a change?

| Mutation | Directory written by the mutated build | Committed directory |
| --- | --- | --- |
| Another seed for the hash of a ledger key | Passes | Fails: the repeated token is evaluated again, and canceled |
| Another first byte for forwarder records | Passes | Fails: the tree differs |
| The columns of intents and staged items swapped | Passes | Fails: the node panics on a malformed intent |

## Similar code that stays

| Code | Why |
| --- | --- |
| The cluster harnesses of `tests/clients`, `scripts/measure` and `tests/promises` | The first runs `coppice cluster`, and the second runs single nodes with pinning, skew and proxies. They share a polling loop and one line of a credentials file. The third is independent on purpose. They now share `node_process.py` (entry 170). |
| The controller tests' store, beside `MemoryGroupStore` | It commits a step later and discards writes when the leader changes. |
| SigV4 in Rust, in the console and in `tests/promises` | One for each language. All Rust clients use `coppicedb_api::Signer`. |
| Two size parsers | Each is one call of `parse-size`, and only the node's refuses zero. |
| The connection version and the frame version | `rpc` does not know the messages, and the simulator runs `node` without `rpc`. |

Rules that did exist twice, under other names, were the end of a table's deletion, the application of a table change, the tag
limit, and the share of memory for Raft logs.
