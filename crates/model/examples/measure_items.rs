//! Measures the item and expression operations of the request path, in nanoseconds per operation on one thread.
//!
//! `cargo run --release -p coppicedb-model --example measure_items [NAME_FILTER]`
//!
//! The operations cycle through distinct random items, so that the branch predictor cannot learn one of them.

use std::hint::black_box;
use std::time::{Duration, Instant};

use coppicedb_model::{
    Condition, Escrow, ExpressionBinder, ExpressionNames, ExpressionValues, Item, Update, WriteAction, WriteKind,
    parse_json,
};
use fastrand::Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ITEM_COUNT: usize = 256;
const ROUND_COUNT: usize = 201;
const ROUND_DURATION: Duration = Duration::from_millis(2);
const KEY: &str = r#"{"pk":{"S":"player#1"},"sk":{"S":"item#1"}}"#;
const NAMES: &str = r##"{"#owner":"owner","#level":"level"}"##;
const VALUES: &str = r#"{":owner":{"S":"player#1"},":zero":{"N":"0"},":one":{"N":"1"},":time":{"N":"1799229999123"}}"#;
const CONDITION: &str = "#owner = :owner AND version >= :zero";
const UPDATE: &str = "SET version = version + :one, updated_at = :time ADD stats.#level :one";

fn generate_string(rng: &mut Rng, length: std::ops::Range<usize>) -> String {
    format!(r#"{{"S":"{}"}}"#, (0..rng.usize(length)).map(|_| rng.alphanumeric()).collect::<String>())
}

fn generate_number(rng: &mut Rng) -> String {
    let digit_count = rng.u32(1..7);
    format!(r#"{{"N":"{}"}}"#, rng.u64(..10_u64.pow(digit_count)))
}

/// Returns an item of about 2 KB and 60 values, whose attributes are not sorted.
fn generate_item(rng: &mut Rng) -> String {
    let stat_names = ["strength", "agility", "level", "stamina", "armor", "speed", "luck", "durability", "weight"];
    let stats = stat_names.map(|name| format!(r#""{name}":{}"#, generate_number(rng))).join(",");
    let history: Vec<String> = (0..rng.usize(7..10))
        .map(|_| {
            let event = generate_string(rng, 20..60);
            let time = generate_number(rng);
            let price = rng.u32(..100_000);
            let price = format!(r#"{{"N":"{}.{:02}"}}"#, price / 100, price % 100);
            format!(r#"{{"M":{{"event":{event},"time":{time},"price":{price}}}}}"#)
        })
        .collect();
    let icon: Vec<u8> = (0..rng.usize(600..900)).map(|_| rng.u8(..)).collect();
    let attributes = [
        ("pk", r#"{"S":"player#1"}"#.to_owned()),
        ("sk", generate_string(rng, 12..20)),
        ("owner", r#"{"S":"player#1"}"#.to_owned()),
        ("version", generate_number(rng)),
        ("name", generate_string(rng, 8..30)),
        ("description", generate_string(rng, 300..600)),
        ("is_bound", format!(r#"{{"BOOL":{}}}"#, rng.bool())),
        ("gold", r#"{"N":"1000000"}"#.to_owned()),
        ("stats", format!(r#"{{"M":{{{stats}}}}}"#)),
        ("tags", r#"{"SS":["weapon","rare","tradable"]}"#.to_owned()),
        ("history", format!(r#"{{"L":[{}]}}"#, history.join(","))),
        ("icon", format!(r#"{{"B":"{}"}}"#, base64_simd::STANDARD.encode_to_string(icon))),
        ("updated_at", r#"{"N":"1799229000000"}"#.to_owned()),
    ];
    format!("{{{}}}", attributes.map(|(name, value)| format!(r#""{name}":{value}"#)).join(","))
}

/// Prints the minimum, median and maximum time of `operation`, which receives an item index.
fn measure_operation<T>(name: &str, mut operation: impl FnMut(usize) -> T) {
    if std::env::args().nth(1).is_some_and(|filter| !name.contains(&filter)) {
        return;
    }
    let mut times_ns = [(); ROUND_COUNT].map(|()| {
        let start = Instant::now();
        let mut operation_count = 0;
        while start.elapsed() < ROUND_DURATION {
            (0..ITEM_COUNT).for_each(|index| drop(black_box(operation(black_box(index)))));
            operation_count += ITEM_COUNT as u128;
        }
        start.elapsed().as_nanos() / operation_count
    });
    times_ns.sort_unstable();
    println!("{name:<44}{:>7}{:>7}{:>7}", times_ns[0], times_ns[ROUND_COUNT / 2], times_ns[ROUND_COUNT - 1]);
}

fn measure_json(texts: &[String], items: &[Item]) {
    let mut output = Vec::new();
    measure_operation("copy of the JSON text", |index| texts[index].clone());
    measure_operation("JSON to item", |index| Item::from_json(&texts[index]).unwrap());
    let sorted_texts: Vec<_> = items.iter().map(Item::to_json).collect();
    measure_operation("JSON to item, sorted input", |index| Item::from_json(&sorted_texts[index]).unwrap());
    measure_operation("item to JSON", |index| {
        output.clear();
        items[index].write_json(&mut output);
    });
    measure_operation("JSON to serde_json tree", |index| {
        serde_json::from_str::<serde_json::Value>(&texts[index]).unwrap()
    });
}

fn measure_expressions(items: &[Item]) {
    let key = Item::from_json(KEY).unwrap();
    let names: ExpressionNames = parse_json(NAMES.as_bytes()).unwrap();
    let values: ExpressionValues = parse_json(VALUES.as_bytes()).unwrap();
    let bind_action = |condition: &str, update: &str| {
        let mut binder = ExpressionBinder::new(Some(&names), Some(&values));
        let condition = Some(binder.bind_condition(condition).unwrap());
        let kind = WriteKind::Update(binder.bind_update(Some(update), &key).unwrap());
        binder.finish().unwrap();
        WriteAction { kind, condition }
    };
    measure_operation("bind condition and update, cached", |_| bind_action(CONDITION, UPDATE));
    let vary_text = |text: &str| (0..4096).map(|index| text.replace("version", &format!("v{index}"))).collect();
    let (conditions, updates, mut index): (Vec<_>, Vec<_>, _) = (vary_text(CONDITION), vary_text(UPDATE), 0);
    measure_operation("bind condition and update, not cached", |_| {
        index = (index + 1) % conditions.len();
        bind_action(&conditions[index], &updates[index])
    });
    let action = bind_action(CONDITION, UPDATE);
    let encoded_action = postcard::to_stdvec(&action).unwrap();
    measure_operation(&format!("deserialize the action ({} bytes)", encoded_action.len()), |_| {
        postcard::from_bytes::<WriteAction>(&encoded_action).unwrap()
    });
    let WriteAction { kind: WriteKind::Update(update), condition: Some(condition) } = &action else { unreachable!() };
    measure_operation("condition of 2 terms", |index| assert!(condition.evaluate(Some(&items[index]))));
    measure_operation("update of 3 paths", |index| update.apply(Some(&items[index])).unwrap());
}

fn measure_escrow(item: &Item, holder_count: u64) {
    let actions: Vec<_> = (1..=ITEM_COUNT)
        .map(|amount| {
            let values = format!(r#"{{":amount":{{"N":"{amount}"}}}}"#);
            WriteAction {
                kind: WriteKind::Update(Update::parse("SET gold = gold - :amount", KEY, &values).unwrap()),
                condition: Some(Condition::parse("attribute_exists(pk) AND gold >= :amount", &values).unwrap()),
            }
        })
        .collect();
    let mut escrow = Escrow::default();
    let mut id = holder_count;
    measure_operation(&format!("escrow admit and release, {holder_count} holders"), |index| {
        id += 1;
        assert!(escrow.try_admit(id, &actions[index], Some(item)));
        escrow.release(id - holder_count);
    });
}

fn main() {
    let mut rng = Rng::with_seed(1);
    let texts: Vec<_> = (0..ITEM_COUNT).map(|_| generate_item(&mut rng)).collect();
    let items: Vec<_> = texts.iter().map(|text| Item::from_json(text).unwrap()).collect();
    println!(
        "mean bytes: JSON {}, encoded {}, DynamoDB size {}",
        texts.iter().map(String::len).sum::<usize>() / ITEM_COUNT,
        items.iter().map(|item| item.as_bytes().len()).sum::<usize>() / ITEM_COUNT,
        items.iter().map(Item::get_size_bytes).sum::<usize>() / ITEM_COUNT,
    );
    println!("{:<44}{:>7}{:>7}{:>7}", "ns per operation", "min", "median", "max");
    measure_json(&texts, &items);
    measure_expressions(&items);
    measure_escrow(&items[0], 1);
    measure_escrow(&items[0], 500);
}
