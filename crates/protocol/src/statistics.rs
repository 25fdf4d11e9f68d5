//! Order statistics by which nodes are compared.

/// Returns the middle value, or the lower of the two middle ones. Returns `None` without a value.
pub fn find_lower_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}
