//! Appends the parts of a JSON response. The last byte of the output shows whether a comma is due.

use crate::error::write_value;
use coppicedb_model::{Item, Projection, write_json_string};

/// Starts a list element and returns `output`, for its value.
#[inline]
pub(super) fn begin_element(output: &mut Vec<u8>) -> &mut Vec<u8> {
    if !matches!(output.last(), Some(b'{' | b'[')) {
        output.push(b',');
    }
    output
}

/// Starts an object member and returns `output`, for its value.
#[inline]
pub(super) fn begin_member<'a>(output: &'a mut Vec<u8>, name: &str) -> &'a mut Vec<u8> {
    write_json_string(name, begin_element(output));
    output.push(b':');
    output
}

pub(super) fn write_member(output: &mut Vec<u8>, name: &str, value: &(impl serde::Serialize + ?Sized)) {
    write_value(begin_member(output, name), value);
}

/// Appends the attributes of `item` that `projection` selects, or all of them.
pub(super) fn write_item(output: &mut Vec<u8>, item: &Item, projection: Option<&Projection>) {
    match projection {
        Some(projection) => projection.apply(item).write_json(output),
        None => item.write_json(output),
    }
}
