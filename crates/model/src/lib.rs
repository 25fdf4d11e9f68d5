//! Attribute values, decimals, key encoding and expressions.
//!
//! An item is encoded once, from DynamoDB JSON into a canonical binary form. Conditions, updates, projections and
//! JSON output all work on those bytes; no tree of values exists. `docs/internals/formats-items.md` describes the formats.

mod cpu_cache;
mod decimal;
mod error;
mod escrow;
mod expression;
mod index;
mod item;
mod json;
mod key;
mod key_bytes;
mod key_map;
mod node;
mod number;
mod schema;
mod value;
mod write;

pub use cpu_cache::preload_memory;
pub use decimal::Decimal;
pub use error::ValidationError;
pub use escrow::Escrow;
pub use expression::{
    CHEAP_EVALUATION_BYTES, Condition, EvaluationBudget, ExpressionBinder, ExpressionNames, ExpressionValues,
    MAX_EVALUATION_BYTES, Projection, Update,
};
pub use index::{IndexProjection, IndexSchema};
pub use item::{Item, MAX_ITEM_BYTES, MAX_NESTING_LEVELS};
pub use json::{parse_json, write_json_string};
pub use key::{Direction, KeyPosition, KeyRange, POSITION_BYTES, TableId, build_key, get_hash_prefix, get_next_key};
pub use key_bytes::Key;
pub use key_map::{KeyMap, KeyMapEntry, KeyMapRange, SharedKeyMap};
pub use schema::{KeyAttribute, KeyFormat, KeySchema, KeyType};
pub use value::{OwnedValue, Value};
pub use write::{Change, WriteAction, WriteFailure, WriteKind};
