# Library choices

The figures in the second column come from throwaway programs that were measured before this code existed, on 2 KB
entries and items.

| Need | Choice and reason | Rejected |
| --- | --- | --- |
| Consensus | `raft` 0.7: no I/O of its own, so it replays from a seed; 6.6 us for a committed entry on three replicas | `openraft`: 160 us and 8 tasks a replica. Our own Raft: nothing to gain that a wrapper cannot add |
| Log | Our own, in prewritten segments: 5.5 us an entry in batches of 16 | `raft-engine`: 11.8 us, and the simulator could not fault it as easily |
| Item store | RocksDB without its log: the only candidate with range deletes, ingestion and short stalls | `fjall`, `lsm-tree`, `redb`: stalls of 0.2-5 s, deletes key by key |
| Encoding | `postcard` with `serde`: 156 ns for a round trip, and Rust enums stay enums | `prost`: 177 ns, and every field becomes optional. `rkyv`: 67 ns, which is under 1% of a request |

`postcard` has no field tags, so a change to a message or a record needs a new format version.

Decoding copies each item once, about 50 ns for 2 KB. Slices of the receive buffer would avoid that, but one cached item
would then keep a whole frame alive, and the memory budget could not count it.

`postcard` 2.0.0 is published but did not resolve, because one of its dependencies is missing, so 1.x is used.
