//! The objects of an archive: their names, encodings and checksums. Nothing here contacts the cluster.

pub(crate) mod block;
pub(crate) mod evidence;
pub(crate) mod listing;
pub(crate) mod log_index;
pub(crate) mod manifest;
