//! The request mix of each workload.
//!
//! Invariant: the mix is exact. Requests are drawn without replacement from one shuffled cycle after another.

use crate::arguments::{BenchArguments, Variant, Workload};

/// What a request does in the game.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    GetItem,
    QueryInventory,
    /// Looks the id of an item up in an index.
    FindOwner,
    /// Reads two items each of two players at one point in time.
    ViewTrade,
    UpdateItem,
    PutItem,
    DeleteItem,
    /// Moves gold from a player to a guild bank.
    Deposit,
    /// Moves an item to another player.
    Gift,
    /// Consumes an ingredient, wears a tool and replaces a third item.
    Craft,
    /// A gift with a payment.
    Sale,
    /// A craft with a deposit.
    GuildCraft,
    /// A sale and two swaps.
    Barter,
    MarketDeposit,
    MarketWithdrawal,
    MarketRead,
    MarketIncrement,
    /// Writes to the viral guild bank.
    ViralWrite,
    /// Writes the next batch of the bulk fill.
    Fill,
}

impl Action {
    pub fn is_read(self) -> bool {
        matches!(self, Self::GetItem | Self::QueryInventory | Self::FindOwner | Self::ViewTrade | Self::MarketRead)
    }
}

/// An action, its requests per cycle, and its item writes per request.
type MixEntry = (Action, u32, u32);

const PURLANE_READS: &[MixEntry] =
    &[(Action::GetItem, 67, 0), (Action::QueryInventory, 1, 0), (Action::ViewTrade, 2, 0)];
/// Five deletes and two crafts empty as many slots as seven puts fill.
const PURLANE_WRITES: &[MixEntry] = &[
    (Action::UpdateItem, 12, 1),
    (Action::PutItem, 7, 1),
    (Action::DeleteItem, 5, 1),
    (Action::Deposit, 1, 2),
    (Action::Gift, 1, 2),
    (Action::Craft, 1, 3),
    (Action::Sale, 1, 4),
    (Action::GuildCraft, 1, 5),
    (Action::Barter, 1, 8),
];
const MARKET_TRANSACTIONS: &[MixEntry] = &[(Action::MarketDeposit, 63, 2), (Action::MarketWithdrawal, 7, 2)];
const MARKET_PLAIN_OPERATIONS: &[MixEntry] = &[(Action::MarketRead, 20, 0), (Action::MarketIncrement, 10, 1)];

pub(crate) struct Mix {
    cycle: Vec<Action>,
    next_index: usize,
    /// The mean item writes per request, outside the viral period.
    pub writes_per_request: f64,
    pub is_viral: bool,
    /// The viral writes that are due.
    viral_credit: f64,
}

impl Mix {
    pub fn new(workload: Workload, arguments: &BenchArguments) -> Self {
        let mut entries = match workload {
            Workload::Load => vec![(Action::Fill, 1, u32::from(arguments.batch_size))],
            Workload::HotItem if arguments.variant == Some(Variant::Mixed) => {
                [MARKET_TRANSACTIONS, MARKET_PLAIN_OPERATIONS].concat()
            }
            Workload::HotItem => MARKET_TRANSACTIONS.to_vec(),
            _ if arguments.writes_only => PURLANE_WRITES.to_vec(),
            _ => [PURLANE_READS, PURLANE_WRITES].concat(),
        };
        entries.extend(arguments.index_reads.map(|_| (Action::FindOwner, 2, 0)));
        let cycle: Vec<Action> =
            entries.iter().flat_map(|&(action, count, _)| std::iter::repeat_n(action, count as usize)).collect();
        let write_count: u32 = entries.iter().map(|(_, count, write_count)| count * write_count).sum();
        let writes_per_request = f64::from(write_count) / cycle.len() as f64;
        Self { cycle, next_index: 0, writes_per_request, is_viral: workload == Workload::Viral, viral_credit: 0.0 }
    }

    pub fn draw_action(&mut self, rng: &mut fastrand::Rng, elapsed_fraction: f64) -> Action {
        if self.viral_credit >= 1.0 {
            self.viral_credit -= 1.0;
            return Action::ViralWrite;
        }
        if self.is_viral {
            let share = compute_viral_share(elapsed_fraction);
            self.viral_credit += self.writes_per_request * share / (1.0 - share);
        }
        if self.next_index == 0 {
            rng.shuffle(&mut self.cycle);
        }
        let action = self.cycle[self.next_index];
        self.next_index = (self.next_index + 1) % self.cycle.len();
        action
    }
}

/// Returns the viral hash key's share of all writes: it rises from 10% to 30% of the run, and falls from 70% to 90%.
fn compute_viral_share(elapsed_fraction: f64) -> f64 {
    0.5 * ((elapsed_fraction.min(1.0 - elapsed_fraction) - 0.1) / 0.2).clamp(0.0, 1.0)
}
