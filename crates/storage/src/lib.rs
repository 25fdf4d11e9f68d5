//! Write-ahead log, write buffer and checkpoints.
