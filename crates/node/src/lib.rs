//! One node as a state machine without I/O.
