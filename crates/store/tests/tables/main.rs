//! Tests of one store's tables, reads and merges, without a manifest.

mod costs;
mod damage;
mod harness;
mod model;
