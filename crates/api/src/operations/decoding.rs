//! Parameter types that several operations share.
//!
//! Invariant: decoding needs memory in proportion to the body: no collection keeps more elements than its limit.

use super::legacy::is_legacy_parameter;
use crate::error::{ApiError, ApiResult, ErrorKind};
use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use std::{borrow::Cow, fmt, marker::PhantomData, ops::Deref, ops::RangeInclusive};

/// Decodes the body of a request.
pub(super) fn decode_input<'a, T: Deserialize<'a>>(body: &'a [u8]) -> ApiResult<T> {
    coppicedb_model::parse_json(body).map_err(|error| match error.get_unknown_field() {
        Some(parameter) if is_legacy_parameter(parameter) => {
            ApiError { kind: ErrorKind::LegacyParameter, ..create_unsupported_error(parameter) }
        }
        Some(parameter) => create_unsupported_error(parameter),
        None => error.into(),
    })
}

pub(super) fn create_unsupported_error(parameter: &str) -> ApiError {
    let feature = match parameter {
        "VectorIndexes" | "VectorIndexUpdates" => "vector indexes",
        "SSESpecification" => "encryption at rest; encrypt the data volume",
        "ReplicaUpdates" | "MultiRegionConsistency" => "global tables",
        "OnDemandThroughput" => "throughput limits",
        _ => "this parameter of this operation",
    };
    ApiError::from_invalid_input(format!("{parameter}: CoppiceDB does not support {feature}"))
}

/// Fails for the first parameter whose flag is set.
pub(super) fn refuse_parameters<const COUNT: usize>(parameters: [(&str, bool); COUNT]) -> ApiResult {
    match parameters.iter().find(|(_, is_refused)| *is_refused) {
        Some((parameter, _)) => Err(create_unsupported_error(parameter)),
        None => Ok(()),
    }
}

pub(super) fn require_parameter<T>(parameter: &str, value: Option<T>) -> ApiResult<T> {
    value.ok_or_else(|| ApiError::from_invalid_input(format!("the parameter {parameter} is required")))
}

/// Returns `value` if it is in `range`.
pub(super) fn require_range<T>(parameter: &str, value: T, range: RangeInclusive<T>) -> ApiResult<T>
where
    T: PartialOrd + fmt::Display,
{
    if range.contains(&value) {
        return Ok(value);
    }
    Err(ApiError::from_invalid_input(format!("{parameter}={value} must be from {} to {}", range.start(), range.end())))
}

/// Checks the number of characters in `text`.
pub(super) fn require_length(parameter: &str, text: &str, range: RangeInclusive<usize>) -> ApiResult {
    let length = text.chars().count();
    if range.contains(&length) {
        Ok(())
    } else {
        require_range(&format!("length of {parameter}"), length, range).map(drop)
    }
}

/// A string that borrows from the body unless it has escapes. Serde would copy a plain `Cow` inside an `Option`.
#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Deref for Text<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub(super) enum ReturnConsumedCapacity {
    Indexes,
    Total,
    None,
}

/// An item collection has no size limit, so both values give a response without such metrics.
#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub(super) enum ReturnItemCollectionMetrics {
    Size,
    None,
}

/// A list that stores at most `MAX` elements and only counts the others.
pub(super) struct BoundedList<T, const MAX: usize> {
    elements: Vec<T>,
    length: usize,
}

impl<T, const MAX: usize> BoundedList<T, MAX> {
    /// Returns the elements, if there are from `min_length` to `MAX`.
    pub fn into_elements(self, parameter: &str, min_length: usize) -> ApiResult<Vec<T>> {
        if !(min_length..=MAX).contains(&self.length) {
            require_range(&format!("length of {parameter}"), self.length, min_length..=MAX)?;
        }
        Ok(self.elements)
    }
}

impl<T, const MAX: usize> From<Vec<T>> for BoundedList<T, MAX> {
    fn from(elements: Vec<T>) -> Self {
        Self { length: elements.len(), elements }
    }
}

impl<'de, T: Deserialize<'de>, const MAX: usize> Deserialize<'de> for BoundedList<T, MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(CollectionVisitor::<Self>(PhantomData))
    }
}

/// The members of an object, in request order and bounded like a [`BoundedList`].
pub(super) struct BoundedMap<T, const MAX: usize>(pub BoundedList<(String, T), MAX>);

impl<'de, T: Deserialize<'de>, const MAX: usize> Deserialize<'de> for BoundedMap<T, MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(CollectionVisitor::<Self>(PhantomData))
    }
}

struct CollectionVisitor<Collection>(PhantomData<Collection>);

impl<'de, T: Deserialize<'de>, const MAX: usize> Visitor<'de> for CollectionVisitor<BoundedList<T, MAX>> {
    type Value = BoundedList<T, MAX>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
        let mut elements = Vec::new();
        while elements.len() < MAX {
            let Some(element) = input.next_element()? else {
                return Ok(BoundedList { length: elements.len(), elements });
            };
            elements.push(element);
        }
        let mut length = MAX;
        while input.next_element::<IgnoredAny>()?.is_some() {
            length += 1;
        }
        Ok(BoundedList { elements, length })
    }
}

impl<'de, T: Deserialize<'de>, const MAX: usize> Visitor<'de> for CollectionVisitor<BoundedMap<T, MAX>> {
    type Value = BoundedMap<T, MAX>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
        let mut elements = Vec::new();
        while elements.len() < MAX {
            let Some(entry) = input.next_entry()? else {
                return Ok(BoundedMap(BoundedList { length: elements.len(), elements }));
            };
            elements.push(entry);
        }
        let mut length = MAX;
        while input.next_entry::<IgnoredAny, IgnoredAny>()?.is_some() {
            length += 1;
        }
        Ok(BoundedMap(BoundedList { elements, length }))
    }
}
