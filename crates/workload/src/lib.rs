//! Load generator and history checker.
