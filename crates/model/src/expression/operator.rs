//! The operators and functions, and the checks of their operands that need no item.

use super::path::format_path;
use crate::error::{Result, ValidationError, format_excerpt};
use crate::node::{Node, TYPE_NAMES, tag};
use crate::value::format_scalar;

/// Where a function can occur.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FunctionRole {
    Condition,
    ConditionOperand,
    UpdateOperand,
}

pub(super) struct Function {
    pub name: &'static str,
    pub tag: u8,
    pub operand_count: usize,
    pub role: FunctionRole,
}

pub(super) static FUNCTIONS: [Function; 8] = {
    const fn define(name: &'static str, tag: u8, operand_count: usize, role: FunctionRole) -> Function {
        Function { name, tag, operand_count, role }
    }
    [
        define("attribute_exists", tag::ATTRIBUTE_EXISTS, 1, FunctionRole::Condition),
        define("attribute_not_exists", tag::ATTRIBUTE_NOT_EXISTS, 1, FunctionRole::Condition),
        define("attribute_type", tag::ATTRIBUTE_TYPE, 2, FunctionRole::Condition),
        define("begins_with", tag::BEGINS_WITH, 2, FunctionRole::Condition),
        define("contains", tag::CONTAINS, 2, FunctionRole::Condition),
        define("size", tag::SIZE, 1, FunctionRole::ConditionOperand),
        define("if_not_exists", tag::IF_NOT_EXISTS, 2, FunctionRole::UpdateOperand),
        define("list_append", tag::LIST_APPEND, 2, FunctionRole::UpdateOperand),
    ]
};

pub(crate) fn get_operator_name(operator: u8) -> &'static str {
    match operator {
        tag::AND => "AND",
        tag::OR => "OR",
        tag::NOT => "NOT",
        tag::EQUAL => "=",
        tag::NOT_EQUAL => "<>",
        tag::LESS => "<",
        tag::LESS_OR_EQUAL => "<=",
        tag::GREATER => ">",
        tag::GREATER_OR_EQUAL => ">=",
        tag::BETWEEN => "BETWEEN",
        tag::IN => "IN",
        tag::SET => "SET",
        tag::REMOVE => "REMOVE",
        tag::ADD => "ADD",
        tag::DELETE => "DELETE",
        tag::PLUS => "+",
        tag::MINUS => "-",
        _ => FUNCTIONS.iter().find(|function| function.tag == operator).map_or("unknown", |function| function.name),
    }
}

/// Returns the operator and operands of `node`, with `:value < path` rewritten as `path > :value`.
pub(crate) fn normalize_comparison(node: Node<'_>) -> (u8, [Node<'_>; 3]) {
    let [first, second, third] = node.get_operands();
    let mirrored_operator = match node.tag {
        _ if !first.is_value() => None,
        tag::EQUAL => Some(tag::EQUAL),
        tag::LESS => Some(tag::GREATER),
        tag::LESS_OR_EQUAL => Some(tag::GREATER_OR_EQUAL),
        tag::GREATER => Some(tag::LESS),
        tag::GREATER_OR_EQUAL => Some(tag::LESS_OR_EQUAL),
        _ => None,
    };
    mirrored_operator.map_or((node.tag, [first, second, third]), |operator| (operator, [second, first, third]))
}

/// Checks the direct operands of a bound operator `node`.
pub(super) fn validate_operands(node: Node<'_>) -> Result<()> {
    let [first, second, third] = node.get_operands();
    let name = || get_operator_name(node.tag);
    let requires_path = matches!(node.tag, tag::ATTRIBUTE_EXISTS | tag::ATTRIBUTE_NOT_EXISTS | tag::IF_NOT_EXISTS)
        || (node.tag == tag::ATTRIBUTE_TYPE && !first.is_value());
    if requires_path && first.tag != tag::PATH {
        let message = format!("Operator or function requires a document path; operator or function: {}", name());
        return Err(ValidationError::new(message));
    }
    let requires_distinct = matches!(node.tag, tag::EQUAL..=tag::GREATER_OR_EQUAL | tag::BEGINS_WITH | tag::CONTAINS);
    if requires_distinct && first.tag == tag::PATH && first == second {
        return Err(ValidationError::new(format!(
            "The first operand must be distinct from the remaining operands for this operator or function; \
             operator: {}, first operand: {}",
            name(),
            format_path(first.payload)
        )));
    }
    for (operand_index, operand) in [first, second, third].into_iter().enumerate() {
        if operand.is_value() && !accepts_value(node.tag, operand_index, operand) {
            return Err(ValidationError::new(format!(
                "Incorrect operand type for operator or function; operator or function: {}, operand type: {}",
                name(),
                operand.get_type_name()
            )));
        }
    }
    match node.tag {
        tag::BETWEEN if second.is_value() && third.is_value() => validate_bounds(second, third),
        tag::ATTRIBUTE_TYPE
            if second.is_value() && !TYPE_NAMES.iter().any(|name| name.as_bytes() == second.payload) =>
        {
            Err(ValidationError::new(format!(
                "Invalid attribute type name found; type: {}, valid types: {}",
                format_excerpt(second.payload),
                TYPE_NAMES.join(", ")
            )))
        }
        _ => Ok(()),
    }
}

fn accepts_value(operator: u8, operand_index: usize, value: Node<'_>) -> bool {
    match operator {
        tag::LESS..=tag::BETWEEN => value.is_ordered(),
        tag::ATTRIBUTE_TYPE => operand_index == 0 || value.tag == tag::STRING,
        tag::BEGINS_WITH => matches!(value.tag, tag::STRING | tag::BINARY),
        tag::SIZE => !matches!(value.tag, tag::NUMBER | tag::BOOLEAN | tag::NULL),
        tag::PLUS | tag::MINUS => value.tag == tag::NUMBER,
        tag::LIST_APPEND => value.tag == tag::LIST,
        tag::ADD => value.tag == tag::NUMBER || value.get_member_tag().is_some(),
        tag::DELETE => value.get_member_tag().is_some(),
        _ => true,
    }
}

fn validate_bounds(lower: Node<'_>, upper: Node<'_>) -> Result<()> {
    let requirement = if lower.tag != upper.tag {
        "same data type for lower and upper bounds"
    } else if lower.payload > upper.payload {
        "upper bound to be greater than or equal to lower bound"
    } else {
        return Ok(());
    };
    let [lower, upper] = [lower, upper].map(|bound| {
        format!("{{{}:{}}}", bound.get_type_name(), format_excerpt(format_scalar(bound.tag, bound.payload).as_bytes()))
    });
    Err(ValidationError::new(format!(
        "The BETWEEN operator requires {requirement}; lower bound operand: {lower}, upper bound operand: {upper}"
    )))
}
