//! Tests of the public API, against examples and against independent models.

mod conditions;
mod escrow;
mod expression_errors;
mod generators;
mod items;
mod keys;
mod numbers;
mod updates;
