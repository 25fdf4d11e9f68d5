//! Replaces the placeholders of a template with a request's names and values, and validates the result.

use std::cell::RefCell;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

use super::lexer::is_word_byte;
use super::operator::validate_operands;
use super::parser::{Grammar, parse_template};
use super::path::{collect_targets, write_sorted_targets};
use super::{Condition, Projection, Update};
use crate::error::{Result, ValidationError, format_excerpt};
use crate::item::{Item, MAX_NAME_BYTES};
use crate::json::{Document, parse_json};
use crate::node::{Node, begin_node, compare_names, end_chunk, find_entry, iterate_entries, iterate_nodes, tag};
use crate::value::Value;

const MAX_PLACEHOLDER_BYTES: usize = 255;
/// Bounds an expression that repeats a large value.
const MAX_BOUND_BYTES: usize = 4 * 1024 * 1024;
/// A full cache is emptied. Applications use few distinct expressions, because values are placeholders.
const MAX_CACHED_TEMPLATES: usize = 512;

/// Templates by expression text.
type TemplateCache = FxHashMap<Box<str>, Vec<u8>>;

thread_local! {
    /// Indexed by `Grammar`. A cache hit and a miss give the same result.
    static TEMPLATE_CACHES: RefCell<[TemplateCache; 3]> = RefCell::default();
    static BIND_BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default();
}

/// The `ExpressionAttributeNames` of a request. `parse_json` reads it from JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExpressionNames(Item);

impl ExpressionNames {
    /// Creates the map from pairs of a placeholder and an attribute name.
    pub fn from_entries<'a>(entries: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        Self(Item::from_attributes(entries.into_iter().map(|(key, name)| (key, Value::from_string(name)))))
    }
}

impl<'de> Deserialize<'de> for ExpressionNames {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Document::ExpressionNames.deserialize(deserializer).map(Item::from_encoded).map(Self)
    }
}

/// The `ExpressionAttributeValues` of a request. `parse_json` reads it from DynamoDB JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExpressionValues(Item);

impl ExpressionValues {
    /// Creates the map from pairs of a placeholder and a value.
    pub fn from_entries<'a>(entries: impl IntoIterator<Item = (&'a str, Value<'a>)>) -> Self {
        Self(Item::from_attributes(entries))
    }
}

impl<'de> Deserialize<'de> for ExpressionValues {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Document::ExpressionValues.deserialize(deserializer).map(Item::from_encoded).map(Self)
    }
}

struct Substitution<'a> {
    placeholder: &'a [u8],
    value: Node<'a>,
    is_used: bool,
}

/// One of the two placeholder maps, sorted by placeholder.
struct Substitutions<'a> {
    is_present: bool,
    entries: SmallVec<[Substitution<'a>; 8]>,
}

impl<'a> Substitutions<'a> {
    fn new(map: Option<&'a Item>) -> Self {
        let mut entries = SmallVec::new();
        for (placeholder, value) in iterate_entries(map.map_or(&[], Item::get_entries)) {
            entries.push(Substitution { placeholder, value, is_used: false });
        }
        Self { is_present: map.is_some(), entries }
    }

    fn use_placeholder(&mut self, placeholder: &[u8]) -> Option<Node<'a>> {
        let index = self.entries.binary_search_by(|entry| compare_names(entry.placeholder, placeholder)).ok()?;
        self.entries[index].is_used = true;
        Some(self.entries[index].value)
    }

    fn validate_usage(&self, parameter: &str, sigil: u8, has_expression: bool) -> Result<()> {
        let is_valid_key = |key: &[u8]| {
            key.strip_prefix(&[sigil]).is_some_and(|name| !name.is_empty() && name.iter().copied().all(is_word_byte))
        };
        let is_too_long = |entry: &Substitution<'_>| entry.placeholder.len() > MAX_PLACEHOLDER_BYTES;
        let message = match self.entries.iter().find(|entry| !entry.is_used || is_too_long(entry)) {
            _ if self.is_present && !has_expression => {
                format!("{parameter} can only be specified when using expressions")
            }
            _ if self.is_present && self.entries.is_empty() => format!("{parameter} must not be empty"),
            None => return Ok(()),
            Some(entry) => {
                let key = format_excerpt(entry.placeholder);
                if is_too_long(entry) {
                    format!(
                        "{parameter} contains invalid key: longer than {MAX_PLACEHOLDER_BYTES} bytes; key: \"{key}\""
                    )
                } else if is_valid_key(entry.placeholder) {
                    format!("Value provided in {parameter} unused in expressions: keys: {{{key}}}")
                } else {
                    format!("{parameter} contains invalid key: Syntax error; key: \"{key}\"")
                }
            }
        };
        Err(ValidationError::new(message))
    }
}

/// Binds the expressions of one request, or of one action of a transaction. Call `finish` after the last one.
pub struct ExpressionBinder<'a> {
    names: Substitutions<'a>,
    values: Substitutions<'a>,
    has_expression: bool,
    bound_bytes: usize,
}

impl<'a> ExpressionBinder<'a> {
    /// Creates a binder for the placeholders that the request defines.
    pub fn new(names: Option<&'a ExpressionNames>, values: Option<&'a ExpressionValues>) -> Self {
        Self {
            names: Substitutions::new(names.map(|names| &names.0)),
            values: Substitutions::new(values.map(|values| &values.0)),
            has_expression: false,
            bound_bytes: 0,
        }
    }

    /// Binds a `ConditionExpression`.
    pub fn bind_condition(&mut self, text: &str) -> Result<Condition> {
        self.bind_expression("ConditionExpression", Grammar::Condition, text, None).map(Condition)
    }

    /// Binds a `FilterExpression`.
    pub fn bind_filter(&mut self, text: &str) -> Result<Condition> {
        self.bind_expression("FilterExpression", Grammar::Condition, text, None).map(Condition)
    }

    /// Binds a `KeyConditionExpression`. `KeySchema::build_key_range` completes its validation.
    pub fn bind_key_condition(&mut self, text: &str) -> Result<Condition> {
        self.bind_expression("KeyConditionExpression", Grammar::Condition, text, None).map(Condition)
    }

    /// Binds a `ProjectionExpression`.
    pub fn bind_projection(&mut self, text: &str) -> Result<Projection> {
        self.bind_expression("ProjectionExpression", Grammar::Projection, text, None).map(Projection)
    }

    /// Binds the `UpdateExpression` for the item with `key_attributes`. Without `text`, the update only creates a
    /// missing item.
    pub fn bind_update(&mut self, text: Option<&str>, key_attributes: &Item) -> Result<Update> {
        let key = Node { tag: tag::MAP, payload: key_attributes.get_entries() };
        let Some(text) = text else {
            let mut encoded = Vec::new();
            key.write(&mut encoded);
            return Ok(Update(encoded.into()));
        };
        let update = Update(self.bind_expression("UpdateExpression", Grammar::Update, text, Some(key))?);
        for target in collect_targets(update.split_key().1) {
            let name = Node::from_encoded(target.path).payload;
            if find_entry(key.payload, name).is_some() {
                return Err(ValidationError::from_invalid_parameter(format_args!(
                    "Cannot update attribute {}. This attribute is part of the key",
                    format_excerpt(name)
                )));
            }
        }
        Ok(update)
    }

    /// Checks that the expressions used every placeholder.
    pub fn finish(&self) -> Result<()> {
        self.names.validate_usage("ExpressionAttributeNames", b'#', self.has_expression)?;
        self.values.validate_usage("ExpressionAttributeValues", b':', self.has_expression)
    }

    /// Returns the total size of the expressions that were bound. Each use of a placeholder copies its name or value.
    pub fn get_bound_bytes(&self) -> usize {
        self.bound_bytes
    }

    /// Returns the bound nodes, preceded by `key` if there is one.
    fn bind_expression(
        &mut self,
        parameter: &str,
        grammar: Grammar,
        text: &str,
        key: Option<Node<'_>>,
    ) -> Result<Bytes> {
        const MAX_RETAINED_BYTES: usize = 64 * 1024;
        self.has_expression = true;
        let result = BIND_BUFFERS.with_borrow_mut(|buffers| {
            for buffer in buffers.iter_mut() {
                buffer.clear();
                buffer.shrink_to(MAX_RETAINED_BYTES);
            }
            let [bound, sorted] = buffers;
            visit_template(grammar, text, |template| self.bind_nodes(template, bound))?;
            if grammar == Grammar::Condition {
                return Ok(Bytes::copy_from_slice(bound));
            }
            key.inspect(|key| key.write(sorted));
            write_sorted_targets(bound, sorted)?;
            Ok(Bytes::copy_from_slice(sorted))
        });
        self.bound_bytes += result.as_ref().map_or(0, Bytes::len);
        result.map_err(|error: ValidationError| ValidationError::new(format!("Invalid {parameter}: {error}")))
    }

    fn bind_nodes(&mut self, template: &[u8], output: &mut Vec<u8>) -> Result<()> {
        for node in iterate_nodes(template) {
            match node.tag {
                tag::NAME | tag::INDEX => node.write(output),
                tag::NAME_PLACEHOLDER => {
                    Node { tag: tag::NAME, payload: self.resolve_name(node.payload)? }.write(output)
                }
                tag::VALUE_PLACEHOLDER => self.resolve_value(node.payload)?.write(output),
                _ => {
                    let start = begin_node(node.tag, output);
                    self.bind_nodes(node.payload, output)?;
                    if node.tag > tag::NOT {
                        validate_operands(Node { tag: node.tag, payload: &output[start..] })?;
                    }
                    end_chunk(start, output);
                }
            }
            if output.len() > MAX_BOUND_BYTES {
                let message = format!("The expression exceeds {MAX_BOUND_BYTES} bytes with its placeholders replaced");
                return Err(ValidationError::new(message));
            }
        }
        Ok(())
    }

    fn resolve_name(&mut self, placeholder: &[u8]) -> Result<&'a [u8]> {
        let problem = match self.names.use_placeholder(placeholder) {
            Some(name) if (1..=MAX_NAME_BYTES).contains(&name.payload.len()) => return Ok(name.payload),
            Some(_) => "is empty or too long",
            None => "is not defined",
        };
        Err(ValidationError::new(format!(
            "An expression attribute name used in the document path {problem}; attribute name: {}",
            format_excerpt(placeholder)
        )))
    }

    fn resolve_value(&mut self, placeholder: &[u8]) -> Result<Node<'a>> {
        self.values.use_placeholder(placeholder).ok_or_else(|| {
            ValidationError::new(format!(
                "An expression attribute value used in expression is not defined; attribute value: {}",
                format_excerpt(placeholder)
            ))
        })
    }
}

/// Calls `visit` with the template of `text`, which is parsed unless it is cached.
fn visit_template(grammar: Grammar, text: &str, visit: impl FnOnce(&[u8]) -> Result<()>) -> Result<()> {
    TEMPLATE_CACHES.with_borrow_mut(|caches| {
        let cache = &mut caches[grammar as usize];
        if let Some(template) = cache.get(text) {
            return visit(template);
        }
        let template = parse_template(grammar, text)?;
        if cache.len() == MAX_CACHED_TEMPLATES {
            cache.clear();
        }
        visit(cache.entry(text.into()).or_insert(template))
    })
}

/// Runs `bind` with the values in `values_json`, which can be empty. Unused values are allowed.
pub(super) fn bind_with_values<T>(
    values_json: &str,
    bind: impl FnOnce(&mut ExpressionBinder<'_>) -> Result<T>,
) -> Result<T> {
    let values = if values_json.is_empty() { None } else { Some(parse_json(values_json.as_bytes())?) };
    bind(&mut ExpressionBinder::new(None, values.as_ref()))
}
