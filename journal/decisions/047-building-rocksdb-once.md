# Building RocksDB once

## Problem

Cargo runs the build script of `librocksdb-sys` separately for the release build, for the tests and for clippy. Each run
compiles all of RocksDB, so `make demo` and `make test` would compile it three times.

## Decision

`make test` makes the release build first, which `make demo`, `make dist` and the client tests need anyway.
`scripts/with-rocksdb` finds that build's `librocksdb.a` in cargo's JSON messages and passes it as `ROCKSDB_LIB_DIR` to
clippy and the tests. The release build itself never sees the variable, so a plain `cargo build --release` stays up to date.

Not chosen: a prebuilt library from a distribution, which is an older version in Debian or a run-time dependency from
conda-forge; and `cargo build -p librocksdb-sys` first, because its dependencies' features can then differ from the
workspace build's, which would compile it again.

## Measured

One run from a fresh clone, 16 jobs on a busy machine:

| Step | Elapsed | CPU |
| --- | --- | --- |
| `make build` | 6 min 52 s | 50 min |
| `make lint` afterwards, up to a clippy error in the simulator crate | 47 s | 5 min |
| The tests of `coppicedb-rocksdb` afterwards | 26 s | 1.6 min |
| `cargo build --release` again | 0.3 s | 0.2 s |

The target directory then held one `librocksdb.a`. A bare `cargo test` compiles a second one; use
`scripts/with-rocksdb cargo test`.
