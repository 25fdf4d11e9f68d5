//! A later format version that only the test of rolling upgrades builds, until two releases can be compared.
//!
//! It appends one variant to a message and one to a stored record, as a real release would. An ordinary build decodes
//! neither: its controller ignores such a report, and its agent refuses to start on such a copy of the map.

/// The version from which the two variants are written.
pub const NEXT_FORMAT_VERSION: u32 = 11;
