# Fat LTO for the optimized build

Fat LTO with one code generation unit had gained 4% (entry 132), but was never measured with a profile (entry 200). The method is that of entry 060.

| CPU us; both profile-guided builds of 5be5f3b at once, on the same cores | Thin LTO | Fat LTO |
| --- | --- | --- |
| A transaction | 258, 209, 202, 211 | 264, 202, 195, 201 |
| A request of `purlane` | 51.8, 51.3, 54.0, 42.9 | 41.4, 45.1, 47.0, 41.5 |

A transaction gains about 3%. `purlane` gains at least that; its larger differences may come from the two clusters' placements.

`make optimized` now uses it. That took 13.6 minutes instead of 9.6, with both builds on seven cores at once. `cargo build --release` is unchanged.

The script had also passed its compiler flags to the release build that locates the RocksDB archive. It now sets them only for its own builds.

## Together with entry 330

| CPU us, `make optimized` | 5be5f3b | 55c47d5 |
| --- | --- | --- |
| A transaction, closed loops at once | 307, 260, 258, 236, 267 | 271, 247, 258, 226, 242 |
| A transaction at 8,000/s, alternating | 252, 251, 234 (it reached only 7,300/s) | 249, 252, 258 |
| A request of `purlane` at 18,000 item writes/s, alternating | 61.6, 58.7, 57.5 | 54.3, 54.6, 57.1 |
| The same, on new clusters | 60.4, 59.4, 69.9, 61.3, 60.0 | 57.7, 51.6, 57.1, 50.8, 64.8 |

The medians differ by 5% for saturated transactions and by 5-7% for `purlane`. At a fixed rate a transaction showed no gain; entry 220 found that a
saving there goes into smaller turns. The load average was 45-55. In the last row, three runs stalled, with a p99 of over 1 s, and missed their rate:
the third and fifth of the earlier build, and the fourth of the later one.
