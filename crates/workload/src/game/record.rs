//! The stored form of items and accounts, and the check of what a read returns.
//!
//! Invariant: an item's attributes are a function of its id and version, so any thread can check any item completely.

use std::sync::LazyLock;

use anyhow::{Context as _, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::key::{Holder, Key};
use super::population::get_initial_gold;

pub(crate) const MEAN_ITEM_BYTES: u64 = 2048;
/// With the other attributes, an item has 0.4 to 3.6 KB.
const MIN_APPEARANCE_BYTES: u64 = 256;
const APPEARANCE_SPREAD_BYTES: u64 = 3240;
const KINDS: [&str; 8] = ["sword", "shield", "helmet", "potion", "amulet", "longbow", "scroll", "boots"];
const GEMS: [&str; 4] = ["ruby", "opal", "topaz", "emerald"];

/// 4 MiB of pseudo-random text, of which each item carries a slice. Neighbouring items rarely overlap, so compression
/// gains only the quarter that base64 wastes.
static APPEARANCE_POOL: LazyLock<String> = LazyLock::new(|| {
    let words = (0..3_u64 << 17).flat_map(|index| xxh3_64(&index.to_le_bytes()).to_le_bytes());
    BASE64_URL_SAFE_NO_PAD.encode(words.collect::<Vec<u8>>())
});

/// The content of an inventory slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlotState {
    /// Random and never zero; zero means that the slot is empty.
    pub item_id: u64,
    /// Grows with each write to the slot.
    pub version: u32,
    /// The suffix of the item's sort key. An empty slot keeps that of its last item.
    pub key_suffix: u64,
}

impl SlotState {
    pub fn is_empty(self) -> bool {
        self.item_id == 0
    }

    /// Returns whether a read cannot tell the two states apart.
    pub fn has_same_content(self, other: Self) -> bool {
        self == other || self.is_empty() && other.is_empty()
    }

    /// The nested attribute that an update changes.
    pub fn get_durability(self) -> u64 {
        100 - u64::from(self.version % 100)
    }

    fn get_kind(self) -> &'static str {
        KINDS[(self.item_id >> 8) as usize % KINDS.len()]
    }

    fn get_attack(self) -> u64 {
        self.item_id % 997
    }

    fn get_gems(self) -> [&'static str; 2] {
        [12, 14].map(|shift| GEMS[(self.item_id >> shift) as usize % GEMS.len()])
    }

    fn get_appearance(self) -> &'static str {
        let length = (MIN_APPEARANCE_BYTES + self.item_id % APPEARANCE_SPREAD_BYTES) as usize;
        let offset = (self.item_id >> 32) as usize % (APPEARANCE_POOL.len() - length);
        &APPEARANCE_POOL[offset..offset + length]
    }
}

pub(crate) fn append_item(body: &mut String, key: Key, state: SlotState) {
    let SlotState { item_id, version, .. } = state;
    let [first_gem, second_gem] = state.get_gems();
    append!(body, r#"{{{key},"item_id":{{"N":"{item_id}"}},"version":{{"N":"{version}"}},"#);
    append!(body, r#""kind":{{"S":"{}"}},"is_tradable":{{"BOOL":true}},"#, state.get_kind());
    append!(body, r#""stats":{{"M":{{"attack":{{"N":"{}"}},"#, state.get_attack());
    append!(body, r#""durability":{{"N":"{}"}}}}}},"#, state.get_durability());
    append!(
        body,
        r#""sockets":{{"L":[{{"M":{{"gem":{{"S":"{first_gem}"}}}}}},{{"M":{{"gem":{{"S":"{second_gem}"}}}}}}]}},"#
    );
    append!(body, r#""appearance":{{"S":"{}"}}}}"#, state.get_appearance());
}

pub(crate) fn append_new_account(body: &mut String, holder: Holder) {
    let key = Key::for_account(holder);
    let gold = get_initial_gold(holder);
    append!(body, r#"{{{key},"gold":{{"N":"{gold}"}},"update_count":{{"N":"0"}}}}"#);
}

#[derive(Deserialize, PartialEq)]
enum Text<'a> {
    S(&'a str),
}

#[derive(Deserialize)]
enum Number<'a> {
    N(&'a str),
}

#[derive(Deserialize, PartialEq)]
enum Flag {
    #[serde(rename = "BOOL")]
    Bool(bool),
}

#[derive(Deserialize, PartialEq)]
enum Map<T> {
    M(T),
}

#[derive(Deserialize, PartialEq)]
enum List<T> {
    L(T),
}

#[derive(Deserialize)]
#[serde(bound = "'de: 'a")]
struct Stats<'a> {
    attack: Number<'a>,
    durability: Number<'a>,
}

#[derive(Deserialize, PartialEq)]
struct Socket<'a> {
    #[serde(borrow)]
    gem: Text<'a>,
}

/// An item or account in a response. It borrows from the response and allocates nothing.
#[derive(Deserialize)]
#[serde(bound = "'de: 'a")]
pub(crate) struct Record<'a> {
    pk: Text<'a>,
    sk: Text<'a>,
    item_id: Option<Number<'a>>,
    version: Option<Number<'a>>,
    kind: Option<Text<'a>>,
    is_tradable: Option<Flag>,
    stats: Option<Map<Stats<'a>>>,
    sockets: Option<List<[Map<Socket<'a>>; 2]>>,
    appearance: Option<Text<'a>>,
    gold: Option<Number<'a>>,
    update_count: Option<Number<'a>>,
}

pub(crate) struct Account {
    pub gold: u64,
    pub update_count: u64,
}

fn parse_number<T: std::str::FromStr>(number: Option<&Number>) -> Option<T> {
    number.and_then(|Number::N(text)| text.parse().ok())
}

impl Record<'_> {
    pub fn parse_key(&self) -> Result<Key> {
        let Text::S(hash_key) = &self.pk;
        let Text::S(sort_key) = &self.sk;
        Key::parse_key(hash_key, sort_key).with_context(|| format!("a read returned pk={hash_key:?}, sk={sort_key:?}"))
    }

    /// Checks that the attributes belong to one version of one item, and returns which.
    fn decode_item(&self, key_suffix: u64) -> Option<SlotState> {
        let item_id = parse_number(self.item_id.as_ref()).filter(|&item_id| item_id != 0)?;
        let state = SlotState { item_id, version: parse_number(self.version.as_ref())?, key_suffix };
        let Map::M(stats) = self.stats.as_ref()?;
        let is_intact = self.kind == Some(Text::S(state.get_kind()))
            && self.is_tradable == Some(Flag::Bool(true))
            && parse_number(Some(&stats.attack)) == Some(state.get_attack())
            && parse_number(Some(&stats.durability)) == Some(state.get_durability())
            && self.sockets == Some(List::L(state.get_gems().map(|gem| Map::M(Socket { gem: Text::S(gem) }))))
            && self.appearance == Some(Text::S(state.get_appearance()));
        is_intact.then_some(state)
    }

    fn check_key(&self, expected_key: Key) -> Result<()> {
        let key = self.parse_key()?;
        ensure!(key == expected_key, "a read of {expected_key:?} returned {key:?}");
        Ok(())
    }
}

/// Checks the answer to a read of the slot at `key`, and returns its content.
pub(crate) fn decode_slot(key: Key, record: Option<&Record>) -> Result<SlotState> {
    let Some(record) = record else { return Ok(SlotState::default()) };
    record.check_key(key)?;
    record
        .decode_item(key.suffix)
        .with_context(|| format!("damaged item: the attributes at {key:?} were never written together"))
}

/// Checks the answer to a read of `holder`'s account.
pub(crate) fn decode_account(holder: Holder, record: Option<&Record>) -> Result<Account> {
    let record = record.with_context(|| format!("lost account: {holder} has no wallet"))?;
    record.check_key(Key::for_account(holder))?;
    match (parse_number(record.gold.as_ref()), parse_number(record.update_count.as_ref())) {
        (Some(gold), Some(update_count)) => Ok(Account { gold, update_count }),
        (gold, update_count) => {
            bail!("damaged or overdrawn account: {holder} has gold={gold:?}, update_count={update_count:?}")
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const KEY: Key = Key { holder: Holder::Player(1234), slot_number: Some(7), suffix: 0 };

    fn encode_item(item_id: u64) -> String {
        let mut text = String::new();
        append_item(&mut text, KEY, SlotState { item_id, version: 3, key_suffix: 0 });
        text
    }

    #[test]
    fn test_items_average_two_kilobytes_and_compress_by_less_than_half() {
        let mut rng = fastrand::Rng::with_seed(1);
        let items: Vec<String> = (0..5000).map(|_| encode_item(rng.u64(1..))).collect();
        let get_size = |text: &String| coppicedb_model::Item::from_json(text).unwrap().get_size_bytes() as u64;
        let total_bytes: u64 = items.iter().map(get_size).sum();
        assert!((total_bytes / 5000).abs_diff(MEAN_ITEM_BYTES) < 40, "mean_bytes={}", total_bytes / 5000);
        let mut encoder = flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(items.concat().as_bytes()).unwrap();
        assert!(encoder.finish().unwrap().len() as u64 > total_bytes / 2);
    }

    #[test]
    fn test_any_changed_attribute_is_detected() {
        let state = SlotState { item_id: 0x1234_5678_9abc_def0, version: 3, key_suffix: 0 };
        let text = encode_item(state.item_id);
        let decode_text = |text: &str| decode_slot(KEY, Some(&serde_json::from_str(text).unwrap())).ok();
        assert_eq!(decode_text(&text), Some(state));
        let original_parts = ["1234", "\"3\"", "\"97\"", state.get_kind(), state.get_gems()[1], state.get_appearance()];
        for part in original_parts {
            let changed_part = if part.starts_with('"') { "\"5\"" } else { "5" };
            assert_eq!(decode_text(&text.replacen(part, changed_part, 1)), None, "part={part}");
        }
    }
}
