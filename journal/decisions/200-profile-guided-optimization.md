# Profile-guided optimization

## Problem

At 28,000 item writes/s, 60% of the samples were in user space, and the profile was flat: the largest function of ours had 2.5%, and
the seventieth still had 0.2%. A request runs through HTTP, JSON, the router, the partition leader and Raft, with the kernel's TCP code in
between. No single change in the source could gain much, but the layout and inlining of all that code could.

## Options

Three clusters ran closed loops of `purlane` at the same time on the same seven cores, with data on tmpfs, so that other work on the
machine hit them alike. A cell is the user and system CPU for a request in us, in three windows of 6 s. The training run used other
tables, another population and another concurrency than the measurement, but the same generator.

| Build | User | System | Total |
| --- | --- | --- | --- |
| Commit cbe84ea, thin LTO | 49.6, 50.4, 47.6 | 23.1, 23.5, 23.7 | 72.7, 73.9, 71.3 |
| With the allocator cache and inline keys of entries 210 and 220, thin LTO | 45.6, 46.4, 44.0 | 23.7, 23.3, 23.0 | 69.3, 69.7, 67.0 |
| **The same with a profile** | 39.4, 39.3, 38.9 | 23.2, 23.2, 23.4 | 62.6, 62.6, 62.3 |

The profile alone saves 14% of the user time and 9% of the total.

| Not chosen | Reason |
| --- | --- |
| Fat LTO with one code generation unit, on top | The instrumented build alone took 5.6 minutes on a busy machine, against 1.4. It had gained 4% without a profile (entry 132), and was not measured with one. |
| A committed profile, so that every build uses it | It names functions by a hash of their crate's version and flags, so each compiler or dependency update would silently void it. |
| Counters mapped to a file (`%c`), which needs no change to the program | `llvm-profdata` refused the files as truncated, probably because that mode writes no value profiles. The instrumented build calls the runtime's write function before it exits instead. |

`cargo build --release` stays as it was, so a developer's build needs no training. `make dist` packages the optimized build.
