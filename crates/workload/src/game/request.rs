//! Builds request bodies from templates. No value that they contain needs JSON escaping.

use super::key::{Holder, Key};
use super::planner::{AccountWrite, SlotWrite, WritePlan};
use super::population::Population;
use super::record::append_item;
use crate::client::generate_uuid;
use crate::report::RequestClass;

/// Calls `append_element` for each element, with commas in between.
pub(crate) fn append_list<T>(
    body: &mut String,
    elements: impl IntoIterator<Item = T>,
    mut append_element: impl FnMut(&mut String, T),
) {
    for (index, element) in elements.into_iter().enumerate() {
        if index > 0 {
            body.push(',');
        }
        append_element(body, element);
    }
}

/// Appends a batch request whose `elements` are grouped by table, each group between `prefix` and `suffix`.
pub(crate) fn append_batch<T>(
    body: &mut String,
    population: &Population,
    elements: impl Iterator<Item = (Holder, T)> + Clone,
    [prefix, suffix]: [&str; 2],
    mut append_element: impl FnMut(&mut String, T),
) {
    let groups = population.tables.iter().filter_map(|table| {
        let mut group = elements.clone().filter(move |(holder, _)| population.get_table(*holder) == table).peekable();
        group.peek().is_some().then_some((table, group))
    });
    body.push_str(r#"{"RequestItems":{"#);
    append_list(body, groups, |body, (table, group)| {
        append!(body, r#""{table}":{prefix}"#);
        append_list(body, group, |body, (_, element)| append_element(body, element));
        body.push_str(suffix);
    });
    body.push_str("}}");
}

/// Appends a BatchWriteItem request; `append_record` appends the item of one element.
pub(crate) fn append_batch_put<T>(
    body: &mut String,
    population: &Population,
    elements: impl Iterator<Item = (Holder, T)> + Clone,
    append_record: impl Fn(&mut String, T),
) {
    append_batch(body, population, elements, ["[", "]"], |body, element| {
        body.push_str(r#"{"PutRequest":{"Item":"#);
        append_record(body, element);
        body.push_str("}}");
    });
}

/// Appends the members `TableName` and `Key`.
pub(crate) fn append_table_and_key(body: &mut String, population: &Population, key: Key) {
    append!(body, r#""TableName":"{}","Key":{{{key}}}"#, population.get_table(key.holder));
}

/// Appends the request of `plan` and returns the name of its operation. If `is_non_commuting`, each account write also
/// copies the old balance, so that its result depends on the order of the writes.
pub(crate) fn append_write_request(
    body: &mut String,
    population: &Population,
    plan: &WritePlan,
    is_non_commuting: bool,
) -> &'static str {
    match (plan.class, plan.slots.first()) {
        (RequestClass::BatchWrite, _) => {
            let writes = plan.slots.iter().map(|write| (write.key.holder, write));
            append_batch_put(body, population, writes, |body, write| append_item(body, write.key, write.new_state));
            "BatchWriteItem"
        }
        (RequestClass::TransactWrite, _) => {
            append!(body, r#"{{"ClientRequestToken":"{}","TransactItems":["#, generate_uuid());
            for write in plan.list_item_writes() {
                append!(body, r#"{{"{}":"#, get_operation(&write).trim_end_matches("Item"));
                append_slot_write(body, population, &write, false);
                body.push_str("},");
            }
            for write in &plan.accounts {
                body.push_str(r#"{"Update":"#);
                append_account_write(body, population, write, is_non_commuting);
                body.push_str("},");
            }
            body.pop();
            body.push_str("]}");
            "TransactWriteItems"
        }
        (_, Some(write)) => {
            append_slot_write(body, population, write, plan.is_fill);
            get_operation(write)
        }
        (_, None) => {
            append_account_write(body, population, &plan.accounts[0], is_non_commuting);
            "UpdateItem"
        }
    }
}

fn get_operation(write: &SlotWrite) -> &'static str {
    match write.new_state.item_id {
        0 => "DeleteItem",
        item_id if item_id == write.old_state.item_id => "UpdateItem",
        _ => "PutItem",
    }
}

fn append_slot_write(body: &mut String, population: &Population, write: &SlotWrite, is_fill: bool) {
    let SlotWrite { key, old_state, new_state, .. } = *write;
    let operation = get_operation(write);
    body.push('{');
    if operation == "PutItem" {
        append!(body, r#""TableName":"{}","Item":"#, population.get_table(key.holder));
        append_item(body, key, new_state);
    } else {
        append_table_and_key(body, population, key);
    }
    if is_fill {
        body.push('}');
    } else if old_state.is_empty() {
        body.push_str(r#","ConditionExpression":"attribute_not_exists(pk)"}"#);
    } else {
        body.push_str(r#","ConditionExpression":"version = :old","ExpressionAttributeValues":"#);
        append!(body, r#"{{":old":{{"N":"{}"}}"#, old_state.version);
        if operation == "UpdateItem" {
            append!(
                body,
                r#",":new":{{"N":"{}"}},":durability":{{"N":"{}"}}"#,
                new_state.version,
                new_state.get_durability()
            );
            body.push_str(r#"},"UpdateExpression":"SET version = :new, stats.durability = :durability"}"#);
        } else {
            body.push_str("}}");
        }
    }
}

fn append_account_write(body: &mut String, population: &Population, write: &AccountWrite, is_non_commuting: bool) {
    body.push('{');
    append_table_and_key(body, population, Key::for_account(write.holder));
    if write.amount == 0 {
        body.push_str(r#","UpdateExpression":"ADD update_count :one","ExpressionAttributeValues":{":one":{"N":"1"}}}"#);
        return;
    }
    let (condition, operator) =
        if write.amount < 0 { (r#","ConditionExpression":"gold >= :amount""#, '-') } else { ("", '+') };
    let assignment = if is_non_commuting { ", previous_gold = gold" } else { "" };
    append!(
        body,
        r#"{condition},"UpdateExpression":"SET gold = gold {operator} :amount{assignment} ADD update_count :one","#
    );
    append!(body, r#""ExpressionAttributeValues":{{":amount":{{"N":"{}"}},":one":{{"N":"1"}}}}}}"#, write.amount.abs());
}
