//! Damaged files and failed system calls in a real data directory. `crates/store` tests its reports and its recovery in
//! memory, and these tests add the kernel and the threads.

mod blocks;
mod durability;
mod fixture;
#[path = "../interception/mod.rs"]
mod interception;
mod io_errors;
mod log;
mod lost_tables;
mod manifests;
mod overlay;
