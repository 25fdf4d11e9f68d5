//! Damaged files and failed system calls in a real data directory. `crates/store` tests its reports and its recovery in
//! memory, and these tests add the kernel and the threads.

mod blocks;
mod durability;
#[path = "../engines/mod.rs"]
#[expect(dead_code)]
mod engines;
mod fixture;
#[path = "../engines/interception.rs"]
mod interception;
mod io_errors;
mod log;
mod lost_tables;
mod manifests;
mod overlay;
mod rocksdb;
