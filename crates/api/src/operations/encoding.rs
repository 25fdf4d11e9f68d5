//! Appends the parts of a JSON response. The last byte of the output shows whether a comma is due.

use crate::error::{ApiError, ApiResult, write_value};
use coppicedb_model::{Item, Projection, write_json_string};

/// A page or a batch ends after the item with which its JSON reaches this size. 16 MB of binary values stay below it.
pub(super) const MAX_PAGE_JSON_BYTES: usize = 24 << 20;
/// Ten times the items of a transaction. Only numbers with large exponents expand further.
const MAX_TRANSACTION_JSON_BYTES: usize = 40 << 20;

/// Follows each item of a transaction's response, which cannot end early.
pub(super) fn check_transaction_json(output: &[u8]) -> ApiResult {
    if output.len() > MAX_TRANSACTION_JSON_BYTES {
        let message = format!("the returned items exceed limit_bytes={MAX_TRANSACTION_JSON_BYTES} in JSON");
        return Err(ApiError::from_invalid_input(message));
    }
    Ok(())
}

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
