//! Escrow admission, checked by brute force over every subset and order of the holders.

use std::collections::BTreeMap;

use coppicedb_model::{Change, Condition, Escrow, Item, MAX_ITEM_BYTES, Update, WriteAction, WriteKind};
use fastrand::Rng;
use serde_json::json;

use crate::generators::parse_item;

const KEY: &str = r#"{"pk":{"S":"a"}}"#;

/// An empty `update` is a check, and an empty `condition` is none.
fn create_action(update: &str, condition: &str, [amount, bound]: [&str; 2]) -> WriteAction {
    let values = json!({
        ":v": {"N": amount}, ":b": {"N": bound}, ":zero": {"N": "0"}, ":s": {"S": "x".repeat(40)},
        ":m": {"M": {}}, ":l": {"L": [{"N": amount}]}, ":ns": {"NS": [amount]},
    })
    .to_string();
    WriteAction {
        kind: match update {
            "" => WriteKind::Check,
            _ => WriteKind::Update(Update::parse(update, KEY, &values).unwrap()),
        },
        condition: (!condition.is_empty()).then(|| Condition::parse(condition, &values).unwrap()),
    }
}

fn create_item(balance: &str, padding_length: usize) -> Item {
    parse_item(&json!({
        "pk": {"S": "a"}, "n": {"N": balance}, "m": {"M": {"n": {"N": "5"}}}, "l": {"L": [{"N": "1"}, {"N": "4"}]},
        "padding": {"S": "x".repeat(padding_length)},
    }))
}

/// Chooses from `rare` once in `period` calls.
fn choose_text(rng: &mut Rng, common: &[&'static str], rare: &[&'static str], period: u8) -> &'static str {
    let choices = if rng.u8(..period) == 0 { rare } else { common };
    choices[rng.usize(..choices.len())]
}

fn generate_number(rng: &mut Rng) -> &'static str {
    let common = ["0", "1", "2", "3", "5", "8", "-1", "-3", "0.5"];
    let rare = ["1e-12", "1e-13", "1e-37", "1e24", "9e24", "-9e24", "9e125", "99999999999999999999999999999999999998"];
    choose_text(rng, &common, &rare, 8)
}

fn generate_action(rng: &mut Rng) -> WriteAction {
    // `P` and `Q` stand for paths.
    let additions = ["ADD P :v", "SET P = P + :v", "SET P = P - :v", "SET P = :v + P", ""];
    let other_updates = [
        "SET P = if_not_exists(P, :zero) + :v",
        "SET P = if_not_exists(P, :b) - :v",
        "SET P = :v - P",
        "SET P = Q + :v",
        "SET P = :v",
        "SET P = :s",
        "SET P = :m",
        "REMOVE P",
        "ADD P :ns",
        "SET l = list_append(l, :l)",
        "ADD P :v SET y = Q",
    ];
    let bounds = ["", "", "P >= :v", "P > :b", "P <= :b", ":b > P", "Q >= :b", "P >= :zero AND Q < :b"];
    let other_conditions = [
        "P = :b",
        "P <> :b",
        "P BETWEEN :b AND :b",
        "P > :v AND P >= :b AND P <> :zero",
        "P < :v OR Q > :b",
        "NOT P < :b",
        "P <= l[1]",
        "size(m) < :b",
        "attribute_exists(Q)",
        "attribute_not_exists(Q)",
        "attribute_exists(pk)",
        "attribute_not_exists(pk)",
    ];
    let update = choose_text(rng, &additions, &other_updates, 3);
    let condition = choose_text(rng, &bounds, &other_conditions, 3);
    let paths = ["n", "n", "n", "n", "m.n", "m.n", "x", "x", "m.x", "m", "l[0]", "l[2]"];
    let [first_path, second_path] = [(); 2].map(|()| rng.choice(paths).unwrap());
    let [update, condition] = [update, condition].map(|text| text.replace('P', first_path).replace('Q', second_path));
    create_action(&update, &condition, [generate_number(rng), generate_number(rng)])
}

fn commit_action(action: &WriteAction, item: &Option<Item>) -> Result<Option<Item>, String> {
    match action.evaluate(item.as_ref()).map_err(|failure| failure.to_string())? {
        Change::Put(new_item) => Ok(Some(new_item)),
        Change::Keep => Ok(item.clone()),
        Change::Delete => Err("a delete was admitted".into()),
    }
}

/// Checks that each subset has one result, by committing each of its members last. By induction, that covers every
/// order.
fn verify_all_orders(actions: &[&WriteAction], current: &Option<Item>) -> Result<(), String> {
    let mut results = vec![current.clone()];
    for subset in 1..1_usize << actions.len() {
        let members = (0..actions.len()).filter(|index| subset & (1 << index) != 0);
        let items = members.map(|index| commit_action(actions[index], &results[subset ^ (1 << index)]));
        let mut items = items.collect::<Result<Vec<_>, _>>()?;
        items.dedup();
        if items.len() > 1 {
            return Err(format!("the result of subset={subset:b} depends on the order"));
        }
        results.append(&mut items);
    }
    Ok(())
}

#[test]
fn test_admitted_actions_commute_and_succeed() {
    const MAX_HOLDER_COUNT: usize = 6;
    let mut shared_admission_count = 0;
    for seed in 0..4000 {
        let mut rng = Rng::with_seed(seed);
        let mut current = match seed % 40 {
            0 => Some(create_item("5", MAX_ITEM_BYTES - rng.usize(40..200))),
            1..8 => None,
            _ => Some(create_item(generate_number(&mut rng), 0)),
        };
        let mut escrow = Escrow::default();
        let mut holders = BTreeMap::new();
        for id in 0..40 {
            let action = generate_action(&mut rng);
            if escrow.try_admit(id, &action, current.as_ref()) {
                shared_admission_count += usize::from(!holders.is_empty());
                holders.insert(id, action);
                assert_eq!(verify_all_orders(&Vec::from_iter(holders.values()), &current), Ok(()), "seed={seed}");
            }
            if holders.len() == MAX_HOLDER_COUNT || (!holders.is_empty() && rng.u8(..5) == 0) {
                let released_id = *rng.choice(holders.keys()).unwrap();
                let action = holders.remove(&released_id).unwrap();
                if rng.bool() {
                    current = commit_action(&action, &current).unwrap();
                }
                escrow.release(released_id);
            }
        }
        holders.keys().for_each(|&id| escrow.release(id));
        assert_eq!(format!("{escrow:?}"), format!("{:?}", Escrow::default()), "seed={seed}");
    }
    assert!(shared_admission_count > 20_000, "shared_admission_count={shared_admission_count}");
}

#[test]
fn test_bounded_additions_are_refused_only_when_unsafe() {
    for seed in 0..2000 {
        let mut rng = Rng::with_seed(seed);
        let current = Some(create_item(&rng.u8(..20).to_string(), 0));
        let mut escrow = Escrow::default();
        let mut holders = Vec::new();
        for id in 0..7 {
            let update = rng.choice(["ADD n :v", "SET n = n + :v", "SET n = n - :v", "SET n = n - :v", ""]).unwrap();
            let bounds = ["", "n >= :v", "n > :v", "n >= :v AND n < :b", "attribute_exists(pk) AND n <= :b"];
            let numbers = [rng.u8(..8), rng.u8(10..30)].map(|number| number.to_string());
            let action = create_action(update, rng.choice(bounds).unwrap(), [&numbers[0], &numbers[1]]);
            let is_safe = verify_all_orders(&Vec::from_iter(holders.iter().chain([&action])), &current).is_ok();
            assert_eq!(escrow.can_admit(&action, current.as_ref()), is_safe, "seed={seed}, id={id}");
            assert_eq!(escrow.try_admit(id, &action, current.as_ref()), is_safe, "seed={seed}, id={id}");
            if is_safe {
                holders.push(action);
            }
        }
    }
}

#[test]
fn test_withdrawals_stop_at_the_balance() {
    let mut escrow = Escrow::default();
    let item = create_item("500", 0);
    let withdrawal = create_action("SET n = n - :v", "n >= :v", ["1", "0"]);
    assert_eq!((0..600).filter(|&id| escrow.try_admit(id, &withdrawal, Some(&item))).count(), 500);
    escrow.release(3);
    assert!(!escrow.try_admit(4, &withdrawal, Some(&item)), "id=4 is already a holder");
    assert!(escrow.try_admit(600, &withdrawal, Some(&item)));
}

#[test]
fn test_sums_stay_within_precision_and_item_size() {
    // Each addition succeeds alone. The sums need 39 digits, or one byte more than the item limit.
    let padding_length = MAX_ITEM_BYTES - create_item("5", 0).get_size_bytes();
    let cases = [
        (create_item("1e-12", 0), vec!["9e24"; 12]),
        (create_item("-1e-12", 0), vec!["-9e24"; 12]),
        (create_item("5", padding_length), vec!["5", "95"]),
    ];
    for (item, amounts) in cases {
        let actions = Vec::from_iter(amounts.iter().map(|amount| create_action("ADD n :v", "", [amount, "0"])));
        assert!(actions.iter().all(|action| action.evaluate(Some(&item)).is_ok()));
        assert!(verify_all_orders(&Vec::from_iter(&actions), &Some(item.clone())).is_err());
        let mut escrow = Escrow::default();
        assert!(!(0..).zip(&actions).all(|(id, action)| escrow.try_admit(id, action, Some(&item))), "{amounts:?}");
    }
}

#[test]
fn test_unrelated_attributes_share() {
    let mut escrow = Escrow::default();
    let item = create_item("5", 0);
    for kind in [WriteKind::Put(item.clone()), WriteKind::Delete] {
        assert!(!escrow.try_admit(0, &WriteAction { kind, condition: None }, Some(&item)));
    }
    assert!(escrow.is_empty());
    let actions = [
        ("SET x = :s", "attribute_not_exists(x)"),
        ("REMOVE m.x", "attribute_exists(pk) OR size(padding) > :v"),
        ("ADD m.n :v", "contains(l, :v)"),
        ("SET y = if_not_exists(y, :zero) + :v", ""),
        ("ADD y :v", ""),
        ("", "n <> :v AND attribute_exists(pk)"),
    ];
    for (id, (update, condition)) in (0..).zip(actions) {
        assert!(escrow.try_admit(id, &create_action(update, condition, ["1", "0"]), Some(&item)), "id={id}");
    }
}
