//! Translates the parameters that predate expressions into expressions, so that no operation handles them.
//!
//! A request is translated only after its decoding has met such a parameter, so other requests pay nothing.
//!
//! Invariant: the translation of a valid write never changes, because the ids of stored retry records hash it.

use super::decoding::{BoundedList, BoundedMap, decode_input, require_parameter, require_range};
use crate::Operation;
use crate::error::{ApiError, ApiResult, ErrorKind};
use coppicedb_model::{Condition, ExpressionBinder, ExpressionNames, ExpressionValues, Item, OwnedValue};
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use std::collections::BTreeMap;

/// The translation copies the body a few times. The JSON of the largest item fits.
const MAX_BODY_BYTES: usize = 4 << 20;
/// No expression of 4,096 bytes has more names or values.
const MAX_ELEMENT_COUNT: usize = 1_400;
/// The limit of `IN`.
const MAX_OPERAND_COUNT: usize = 100;
const MAX_TABLE_COUNT: usize = 100;
/// Of one JSON object. The placeholders of three expressions fit.
const MAX_MEMBER_COUNT: usize = 8_192;
const EXPRESSION_PARAMETERS: [&str; 7] = [
    "ConditionExpression",
    "ExpressionAttributeNames",
    "ExpressionAttributeValues",
    "FilterExpression",
    "KeyConditionExpression",
    "ProjectionExpression",
    "UpdateExpression",
];
/// Each legacy parameter, and the operations that have it.
const LEGACY_PARAMETERS: [(&str, &[Operation]); 7] = {
    use Operation::{BatchGetItem, DeleteItem, GetItem, PutItem, Query, Scan, UpdateItem};
    [
        ("AttributesToGet", &[GetItem, BatchGetItem, Query, Scan]),
        ("AttributeUpdates", &[UpdateItem]),
        ("ConditionalOperator", &[PutItem, UpdateItem, DeleteItem, Query, Scan]),
        ("Expected", &[PutItem, UpdateItem, DeleteItem]),
        ("KeyConditions", &[Query]),
        ("QueryFilter", &[Query]),
        ("ScanFilter", &[Scan]),
    ]
};

/// The members of a JSON object.
type Members = BTreeMap<String, Box<RawValue>>;
type Attributes<T> = Option<BoundedMap<T, MAX_ELEMENT_COUNT>>;
type Operands = Option<BoundedList<OwnedValue, MAX_OPERAND_COUNT>>;

fn collect_attributes<T>(parameter: &str, attributes: Attributes<T>) -> ApiResult<BTreeMap<String, T>> {
    Ok(attributes.map(|map| map.0.into_elements(parameter, 0)).transpose()?.into_iter().flatten().collect())
}

fn collect_operands(operands: Operands) -> ApiResult<Vec<OwnedValue>> {
    operands.map_or(Ok(Vec::new()), |list| list.into_elements("AttributeValueList", 0))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct LegacyInput {
    attributes_to_get: Option<BoundedList<String, MAX_ELEMENT_COUNT>>,
    attribute_updates: Attributes<AttributeUpdate>,
    #[serde(default)]
    conditional_operator: ConditionalOperator,
    expected: Attributes<Expectation>,
    key_conditions: Attributes<Comparison>,
    #[serde(alias = "ScanFilter")]
    query_filter: Attributes<Comparison>,
    key: Option<Item>,
    return_values_on_condition_check_failure: Option<String>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ConditionalOperator {
    #[default]
    And,
    Or,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum UpdateAction {
    #[default]
    Put,
    Add,
    Delete,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct AttributeUpdate {
    #[serde(default)]
    action: UpdateAction,
    value: Option<OwnedValue>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ComparisonOperator {
    Eq,
    Ne,
    Le,
    Lt,
    Ge,
    Gt,
    NotNull,
    Null,
    Contains,
    NotContains,
    BeginsWith,
    In,
    Between,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Comparison {
    comparison_operator: ComparisonOperator,
    attribute_value_list: Operands,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Expectation {
    comparison_operator: Option<ComparisonOperator>,
    attribute_value_list: Operands,
    value: Option<OwnedValue>,
    exists: Option<bool>,
}

impl Expectation {
    fn into_comparison(self, attribute: &str) -> ApiResult<Comparison> {
        let Self { comparison_operator, attribute_value_list, value, exists } = self;
        let mut operands = collect_operands(attribute_value_list)?;
        let has_list = !operands.is_empty();
        let comparison_operator = match (comparison_operator, exists, &value) {
            (Some(operator), None, None) => operator,
            (Some(operator), None, Some(_)) if !has_list => operator,
            (None, None | Some(true), Some(_)) if !has_list => ComparisonOperator::Eq,
            (None, Some(false), None) if !has_list => ComparisonOperator::Null,
            _ => {
                return Err(ApiError::from_invalid_input(format!(
                    "Expected: attribute={attribute:?} needs either a Value, or Exists=false without a Value, or a \
                     ComparisonOperator with its AttributeValueList"
                )));
            }
        };
        operands.extend(value);
        Ok(Comparison { comparison_operator, attribute_value_list: Some(operands.into()) })
    }
}

/// Formats expressions, and collects their placeholders.
#[derive(Default)]
struct ExpressionBuilder {
    /// Keeps the placeholders apart from the request's own.
    prefix: String,
    names: BTreeMap<String, String>,
    values: Vec<(String, OwnedValue)>,
}

impl ExpressionBuilder {
    fn add_name(&mut self, name: &str) -> String {
        let placeholder = format!("#{}{:x}", self.prefix, self.names.len());
        self.names.insert(placeholder.clone(), name.into());
        placeholder
    }

    fn add_value(&mut self, value: OwnedValue) -> String {
        let placeholder = format!(":{}{:x}", self.prefix, self.values.len());
        self.values.push((placeholder.clone(), value));
        placeholder
    }

    fn format_comparison(&mut self, attribute: &str, comparison: Comparison) -> ApiResult<String> {
        let name = self.add_name(attribute);
        let operands = collect_operands(comparison.attribute_value_list)?;
        require_range("number of values in the legacy parameters", self.values.len(), 0..=MAX_ELEMENT_COUNT)?;
        let values: Vec<_> = operands.into_iter().map(|value| self.add_value(value)).collect();
        Ok(match (comparison.comparison_operator, &values[..]) {
            (ComparisonOperator::Eq, [value]) => format!("{name}={value}"),
            (ComparisonOperator::Ne, [value]) => format!("{name}<>{value}"),
            (ComparisonOperator::Le, [value]) => format!("{name}<={value}"),
            (ComparisonOperator::Lt, [value]) => format!("{name}<{value}"),
            (ComparisonOperator::Ge, [value]) => format!("{name}>={value}"),
            (ComparisonOperator::Gt, [value]) => format!("{name}>{value}"),
            (ComparisonOperator::NotNull, []) => format!("attribute_exists({name})"),
            (ComparisonOperator::Null, []) => format!("attribute_not_exists({name})"),
            (ComparisonOperator::Contains, [value]) => format!("contains({name},{value})"),
            (ComparisonOperator::NotContains, [value]) => {
                format!("attribute_exists({name}) AND NOT contains({name},{value})")
            }
            (ComparisonOperator::BeginsWith, [value]) => format!("begins_with({name},{value})"),
            (ComparisonOperator::In, [_, ..]) => format!("{name} IN ({})", values.join(",")),
            (ComparisonOperator::Between, [lower, upper]) => format!("{name} BETWEEN {lower} AND {upper}"),
            _ => {
                return Err(ApiError::from_invalid_input(format!(
                    "the ComparisonOperator of attribute={attribute:?} does not take value_count={}",
                    values.len()
                )));
            }
        })
    }

    /// No term needs parentheses, because none contains `OR`.
    fn format_condition(
        &mut self,
        comparisons: BTreeMap<String, Comparison>,
        operator: ConditionalOperator,
    ) -> ApiResult<String> {
        let terms = comparisons.into_iter().map(|(name, comparison)| self.format_comparison(&name, comparison));
        Ok(terms.collect::<ApiResult<Vec<_>>>()?.join(match operator {
            ConditionalOperator::And => " AND ",
            ConditionalOperator::Or => " OR ",
        }))
    }

    fn format_update(&mut self, updates: BTreeMap<String, AttributeUpdate>) -> ApiResult<String> {
        let mut clauses: BTreeMap<&str, Vec<String>> = BTreeMap::new();
        for (attribute, update) in updates {
            let name = self.add_name(&attribute);
            let is_list = update.value.as_ref().is_some_and(|value| value.as_value().get_type_name() == "L");
            let (keyword, action) = match (update.action, update.value.map(|value| self.add_value(value))) {
                (UpdateAction::Put, Some(value)) => ("SET", format!("{name}={value}")),
                // An expression's `ADD` takes no list.
                (UpdateAction::Add, Some(value)) if is_list => {
                    let empty_list = self.add_value(OwnedValue::from_json(r#"{"L":[]}"#)?);
                    ("SET", format!("{name}=list_append(if_not_exists({name},{empty_list}),{value})"))
                }
                (UpdateAction::Add, Some(value)) => ("ADD", format!("{name} {value}")),
                (UpdateAction::Delete, Some(value)) => ("DELETE", format!("{name} {value}")),
                (UpdateAction::Delete, None) => ("REMOVE", name),
                (UpdateAction::Put | UpdateAction::Add, None) => {
                    let message = format!("AttributeUpdates: attribute={attribute:?} needs a Value, or Action=DELETE");
                    return Err(ApiError::from_invalid_input(message));
                }
            };
            clauses.entry(keyword).or_default().push(action);
        }
        let clauses = clauses.iter().map(|(keyword, actions)| format!("{keyword} {}", actions.join(",")));
        Ok(clauses.collect::<Vec<_>>().join(" "))
    }

    fn iterate_values(&self) -> impl Iterator<Item = (&str, coppicedb_model::Value<'_>)> {
        self.values.iter().map(|(placeholder, value)| (placeholder.as_str(), value.as_value()))
    }

    fn bind_condition(&self, text: &str) -> ApiResult<Condition> {
        let names = ExpressionNames::from_entries(self.names.iter().map(|(key, name)| (key.as_str(), name.as_str())));
        let values = ExpressionValues::from_entries(self.iterate_values());
        Ok(ExpressionBinder::new(Some(&names), Some(&values)).bind_condition(text)?)
    }
}

/// The difference between the translated request's errors and the original's.
#[derive(Clone, Copy, Default)]
pub(super) enum ErrorMapping {
    #[default]
    Identity,
    /// `AttributeUpdates` only deletes, which succeeds on a missing item without creating it. The translation requires
    /// the item to exist, and asks for the item with a failed condition.
    IgnoreMissingItem { is_item_requested: bool },
}

impl ErrorMapping {
    /// Returns `Ok` if the original request succeeds with an empty response.
    pub fn map_error(self, mut error: ApiError) -> ApiResult {
        if let (Self::IgnoreMissingItem { is_item_requested }, ErrorKind::ConditionalCheckFailed) = (self, error.kind) {
            if error.extra_members.is_empty() {
                return Ok(());
            }
            if !is_item_requested {
                error.extra_members.clear();
            }
        }
        Err(error)
    }
}

pub(super) fn is_legacy_parameter(parameter: &str) -> bool {
    LEGACY_PARAMETERS.iter().any(|(name, _)| *name == parameter)
}

fn convert_json_error(error: serde_json::Error) -> ApiError {
    ApiError::new(ErrorKind::Serialization, format!("Invalid JSON: {error}"))
}

/// Returns `body` with expressions in place of its legacy parameters.
pub(super) fn translate_request(operation: Operation, body: &[u8]) -> ApiResult<(Vec<u8>, ErrorMapping)> {
    require_range("size_bytes of a request with legacy parameters", body.len(), 0..=MAX_BODY_BYTES)?;
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let (members, error_mapping) = match operation {
        Operation::BatchGetItem => (translate_batch(body)?, ErrorMapping::Identity),
        _ => translate_object(operation, body)?,
    };
    Ok((serde_json::to_vec(&members).map_err(convert_json_error)?, error_mapping))
}

fn translate_batch(body: &[u8]) -> ApiResult<Members> {
    let mut members = parse_members(body)?;
    let requests = require_parameter("RequestItems", members.get_mut("RequestItems"))?;
    let mut tables = BTreeMap::new();
    let table_requests = parse_members(requests.get().as_bytes())?;
    require_range("length of RequestItems", table_requests.len(), 0..=MAX_TABLE_COUNT)?;
    let mut parameters = Members::new();
    for (table, request) in table_requests {
        parameters.extend(parse_members(request.get().as_bytes())?);
        tables.insert(table, translate_object(Operation::BatchGetItem, request.get().as_bytes())?.0);
    }
    // The two styles must not be mixed across tables either.
    remove_legacy_parameters(Operation::BatchGetItem, &mut parameters)?;
    *requests = to_raw_value(&tables).map_err(convert_json_error)?;
    Ok(members)
}

fn parse_members(object: &[u8]) -> ApiResult<Members> {
    let members: BoundedMap<_, MAX_MEMBER_COUNT> = serde_json::from_slice(object).map_err(convert_json_error)?;
    let mut members = Members::from_iter(members.0.into_elements("a JSON object", 0)?);
    members.retain(|_, value| value.get() != "null");
    Ok(members)
}

fn remove_legacy_parameters(operation: Operation, members: &mut Members) -> ApiResult {
    for (parameter, operations) in LEGACY_PARAMETERS {
        if members.remove(parameter).is_none() {
            continue;
        }
        if !operations.contains(&operation) {
            return Err(ApiError::from_invalid_input(format!("{} has no parameter {parameter}", operation.get_name())));
        }
        // DynamoDBMapper sends `KeyConditions` together with a filter or a projection expression.
        let is_excluded = |name: &&str| parameter != "KeyConditions" || *name == "KeyConditionExpression";
        if let Some(expression) =
            EXPRESSION_PARAMETERS.into_iter().filter(is_excluded).find(|name| members.contains_key(*name))
        {
            return Err(ApiError::from_invalid_input(format!(
                "Can not use both expression and non-expression parameters in the same request: \
                 Non-expression parameters: {{{parameter}}} Expression parameters: {{{expression}}}"
            )));
        }
    }
    Ok(())
}

fn translate_object(operation: Operation, object: &[u8]) -> ApiResult<(Members, ErrorMapping)> {
    let mut members = parse_members(object)?;
    remove_legacy_parameters(operation, &mut members)?;
    let input: LegacyInput = decode_input(object)?;
    let mut builder = ExpressionBuilder::default();
    if EXPRESSION_PARAMETERS.iter().any(|name| members.contains_key(*name)) {
        builder.prefix = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(object));
    }

    let mut expected = BTreeMap::new();
    for (attribute, expectation) in collect_attributes("Expected", input.expected)? {
        let comparison = expectation.into_comparison(&attribute)?;
        expected.insert(attribute, comparison);
    }
    let mut condition = builder.format_condition(expected, input.conditional_operator)?;
    let mut error_mapping = ErrorMapping::Identity;
    let mut values_on_failure = input.return_values_on_condition_check_failure.unwrap_or_default();
    let updates = collect_attributes("AttributeUpdates", input.attribute_updates)?;
    if let Some((key_name, _)) = input.key.as_ref().and_then(|key| key.iterate_attributes().next())
        && matches!(&*values_on_failure, "" | "NONE" | "ALL_OLD")
        && !updates.is_empty()
        && updates.values().all(|update| update.action == UpdateAction::Delete)
        && (condition.is_empty() || builder.bind_condition(&condition)?.evaluate(None))
    {
        let existence = format!("attribute_exists({})", builder.add_name(key_name));
        condition = if condition.is_empty() { existence } else { format!("{existence} AND ({condition})") };
        error_mapping = ErrorMapping::IgnoreMissingItem { is_item_requested: values_on_failure == "ALL_OLD" };
        values_on_failure = "ALL_OLD".into();
    }

    let names = input.attributes_to_get.map(|names| names.into_elements("AttributesToGet", 0)).transpose()?;
    if names.as_ref().is_some_and(Vec::is_empty) {
        return Err(ApiError::from_invalid_input("AttributesToGet must not be empty"));
    }
    let paths: Vec<_> = names.iter().flatten().map(|name| builder.add_name(name)).collect();
    let filter = collect_attributes("the filter", input.query_filter)?;
    let key_conditions = collect_attributes("KeyConditions", input.key_conditions)?;
    let texts = [
        ("ConditionExpression", condition),
        ("FilterExpression", builder.format_condition(filter, input.conditional_operator)?),
        ("KeyConditionExpression", builder.format_condition(key_conditions, ConditionalOperator::And)?),
        ("ProjectionExpression", paths.join(",")),
        ("ReturnValuesOnConditionCheckFailure", values_on_failure),
        ("UpdateExpression", builder.format_update(updates)?),
    ];
    let placeholders = [
        ("ExpressionAttributeNames", to_raw_value(&builder.names)),
        ("ExpressionAttributeValues", RawValue::from_string(Item::from_attributes(builder.iterate_values()).to_json())),
    ];
    for (parameter, text) in texts.into_iter().filter(|(_, text)| !text.is_empty()) {
        members.insert(parameter.into(), to_raw_value(&text).map_err(convert_json_error)?);
    }
    for (parameter, object) in placeholders {
        extend_parameter(&mut members, parameter, &object.map_err(convert_json_error)?)?;
    }
    Ok((members, error_mapping))
}

/// Adds the members of the JSON `object` to those of `parameter`, which is left out if it has none.
fn extend_parameter(members: &mut Members, parameter: &str, object: &RawValue) -> ApiResult {
    let mut entries = parse_members(object.get().as_bytes())?;
    if let Some(own_entries) = members.get(parameter) {
        entries.extend(parse_members(own_entries.get().as_bytes())?);
    }
    if !entries.is_empty() {
        members.insert(parameter.into(), to_raw_value(&entries).map_err(convert_json_error)?);
    }
    Ok(())
}
