//! The keys of the game's tables: a string hash key `pk` and a string sort key `sk`.

use std::fmt;

/// The owner of a hash key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Holder {
    /// Players are numbered by falling popularity.
    Player(u32),
    Guild(u32),
    /// The owner of the shared account of `hot-item`.
    Market,
    /// The guild bank that goes viral in the run that started at this Unix time.
    ViralGuild(u64),
}

impl Holder {
    pub fn get_player(self) -> Option<u32> {
        if let Self::Player(player) = self { Some(player) } else { None }
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Player(player) => write!(formatter, "player#{player}"),
            Self::Guild(guild) => write!(formatter, "guild#{guild}"),
            Self::Market => formatter.write_str("market"),
            Self::ViralGuild(run_id) => write!(formatter, "viral-guild#{run_id}"),
        }
    }
}

/// The key of an inventory slot, or of the holder's account if `slot_number` is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    pub holder: Holder,
    pub slot_number: Option<u64>,
    /// The random suffix that `new-keys` gives the sort key of each item that enters a slot; zero for no suffix.
    pub suffix: u64,
}

impl Key {
    pub fn for_account(holder: Holder) -> Self {
        Self { holder, slot_number: None, suffix: 0 }
    }

    pub fn parse_key(hash_key: &str, sort_key: &str) -> Option<Self> {
        let holder = match hash_key.split_once('#') {
            Some(("player", number)) => Holder::Player(number.parse().ok()?),
            Some(("guild", number)) => Holder::Guild(number.parse().ok()?),
            Some(("viral-guild", number)) => Holder::ViralGuild(number.parse().ok()?),
            _ => (hash_key == "market").then_some(Holder::Market)?,
        };
        if sort_key == "wallet" {
            return Some(Self::for_account(holder));
        }
        let slot_name = sort_key.strip_prefix("slot#")?;
        let (number, suffix) = slot_name.split_once('#').unwrap_or((slot_name, "0"));
        Some(Self { holder, slot_number: Some(number.parse().ok()?), suffix: u64::from_str_radix(suffix, 16).ok()? })
    }

    /// Slot numbers and suffixes are padded, so that they sort numerically.
    pub fn format_sort_key(self) -> impl fmt::Display {
        fmt::from_fn(move |formatter| match (self.holder, self.slot_number, self.suffix) {
            (_, None, _) => formatter.write_str("wallet"),
            (Holder::ViralGuild(_), Some(number), _) => write!(formatter, "slot#{number:020}"),
            (_, Some(number), 0) => write!(formatter, "slot#{number:02}"),
            (_, Some(number), suffix) => write!(formatter, "slot#{number:02}#{suffix:016x}"),
        })
    }
}

/// Displays the two key attributes as JSON members.
impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, r#""pk":{{"S":"{}"}},"sk":{{"S":"{}"}}"#, self.holder, self.format_sort_key())
    }
}
