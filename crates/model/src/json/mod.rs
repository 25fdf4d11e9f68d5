//! Conversion between DynamoDB JSON and the binary encoding, in one pass and without an intermediate tree.

mod deserializer;
mod encoder;
mod reader;
mod scan;
mod writer;

pub use deserializer::parse_json;
pub(crate) use encoder::Document;
pub use writer::write_json_string;
pub(crate) use writer::{write_entries, write_value};
