//! Feeds: hidden tables that are derived from the changes of another table. See `docs/internals/feeds.md`.

mod catalog;
mod ownership;
mod records;
mod requests;
mod stream;
mod stream_archive;

pub use catalog::*;
pub use ownership::*;
pub use records::*;
pub use requests::*;
pub use stream::*;
pub use stream_archive::*;
