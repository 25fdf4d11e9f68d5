//! Route cache, retries, transaction coordinator and recovery.
