//! Tests of the engine on the in-memory disk: its manifest, checkpoints, file lifetimes and damage reports.

mod copies;
mod backlog;
mod crashes;
mod damage;
mod files;
mod harness;
mod model;
