//! Tests of the engine on the in-memory disk: its manifest, checkpoints, file lifetimes and damage reports.

mod backlog;
mod copies;
mod crashes;
mod damage;
mod files;
mod harness;
mod model;
mod space;
