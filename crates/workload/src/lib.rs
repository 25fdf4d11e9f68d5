//! Load generator and history checker.

pub mod history;
