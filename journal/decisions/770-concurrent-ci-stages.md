# Concurrent CI stages

**Problem.** `.ci/run` took 39 minutes on 32 cores. Its stages ran in turn, and most used a few cores: the two fat-LTO builds of `make dist` alone take
about 12 minutes, mostly on one. The first failure hid every later stage, and no test ran the optimized binary that ships.

**Decision.** `scripts/run-stages` runs a table of stages with dependencies. The critical path is the RocksDB archive, `make dist`, and then the
promises (4 minutes) on the binary in the archive. Everything else has those 16 minutes to finish, so its concurrency is low on purpose: one
real-time stage for every ten cores, and at most ten tests at once in each, where `cargo test` had run 32 clusters at once.

| Option | Result |
| --- | --- |
| `make -j -k -O` | It has one limit for all jobs. It cannot bound the real-time stages while the compilers and the simulator use the idle cores, and times and a summary would need a wrapper anyway. |
| One nextest run | The simulator would run at the priority of the process tests. Three profiles partition the tests instead: 149 + 87 + 1,159 of 1,395. |
| Every suite on the optimized binary | All would start after `make dist` and compete in the last minutes. The plain release build is also what `make demo` runs, so it needs tests too. |
| Thin LTO for the instrumented build | Adopted for the final crate, through `cargo rustc`, which keeps the symbol names. On a loaded machine, fat LTO took over 520 CPU-seconds on one thread, and thin LTO 720 that can run in parallel. Both binaries had the same 43,796 profile records, by name, hash and counter count. |
| The cached archive for the release build of `make test` | Cargo would see a changed `ROCKSDB_LIB_DIR`, so the next `make demo` would compile RocksDB again. Only CI builds the release binary with the cache. |
| Clippy in the tests' target directory | Cargo's lock would serialize them, and nextest takes that lock too. |

**A wrong assumption.** The suites' ports were believed to be disjoint. The demo, which a process test runs, searches 9420-10000, and the
client and console tests had 9400-9600. Nodes of two clusters with overlapping ports join each other. Those two suites moved below 9400.

The first run of the link check found two broken links in this journal.
