//! The limit of the items in the reasons of one cancellation.

use crate::WriteRejection;
use coppicedb_model::WriteFailure;

/// Equal to the size limit of a transaction's items.
const MAX_RETURNED_BYTES: usize = 4 << 20;

/// Replaces each rejection whose item would take `rejections` beyond their size limit with an error.
pub fn limit_returned_items(rejections: &mut [Option<WriteRejection>]) {
    let mut size_bytes = 0;
    for rejection in rejections.iter_mut().flatten() {
        let Some(item) = &rejection.item else { continue };
        size_bytes += item.get_size_bytes();
        if size_bytes > MAX_RETURNED_BYTES {
            let message =
                format!("{}, and the returned items exceed size_bytes={MAX_RETURNED_BYTES}", rejection.failure);
            *rejection = WriteRejection { failure: WriteFailure::Invalid(message), item: None };
        }
    }
}
