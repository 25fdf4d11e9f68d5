//! The expression language.
//!
//! The parser compiles text into a template of nodes, which is cached by its text. The binder replaces the
//! placeholders of a template and validates the result. A bound expression is a byte string that is sent as it is
//! and interpreted directly.

mod binder;
mod condition;
mod cost;
mod lexer;
mod operator;
mod parser;
mod path;
mod projection;
mod update;

pub use binder::{ExpressionBinder, ExpressionNames, ExpressionValues};
pub use condition::Condition;
pub(crate) use cost::estimate_cost;
pub use cost::{CHEAP_EVALUATION_BYTES, EvaluationBudget, MAX_EVALUATION_BYTES};
pub(crate) use operator::{get_operator_name, normalize_comparison};
pub(crate) use path::{get_attribute_name, resolve_path, visit_paths};
pub use projection::Projection;
pub use update::Update;
