//! The players, their tables, and the division of their inventory slots among the generator threads.
//!
//! Invariant: each slot belongs to exactly one shard, and only that shard's thread writes it. Slots are dealt
//! round-robin in order of popularity, so every shard sees the same skew.
//!
//! The slots of the most popular players, the *shared* ones, are dealt singly, so that many shards serve each of them.
//! The other players are *exclusive*, and are dealt whole. One Query then verifies 75 slots of a shard, which would
//! otherwise cost 75 disk reads on as many leaders.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::key::{Holder, Key};

pub(crate) const SLOTS_PER_PLAYER: u32 = 75;
const PLAYERS_PER_GUILD: u32 = 50;
/// Large enough that no player's debit fails its condition.
const INITIAL_GOLD: u64 = 1_000_000_000_000;
/// Small enough that early withdrawals depend on their condition.
const INITIAL_MARKET_GOLD: u64 = 1_000;

/// The share of one generator thread among those of all processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    /// Returns this shard's members of `0..total_count`.
    pub fn list_members(self, total_count: u32) -> impl Iterator<Item = u32> {
        (self.index..total_count).step_by(self.count as usize)
    }

    /// Returns the position, among the slots of all shards, of this shard's slot at `slot_index`.
    pub fn get_position(self, slot_index: usize) -> u64 {
        slot_index as u64 * u64::from(self.count) + u64::from(self.index)
    }

    /// Returns how many of this shard's slots lie before `position`.
    pub fn count_slots_before(self, position: u64) -> usize {
        position.saturating_sub(u64::from(self.index)).div_ceil(u64::from(self.count)) as usize
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Population {
    pub tables: Vec<String>,
    pub player_count: u32,
    /// Zero for a population with wallets only.
    pub slots_per_player: u32,
    /// The number of shared players. Earlier generator versions stored none, and shared all.
    pub max_shared_player_count: Option<u32>,
    /// Whether a run of `new-keys` has started, so that sort keys may have a suffix. The manifest stores it separately.
    #[serde(skip)]
    pub has_new_keys: bool,
}

impl Population {
    pub fn get_table(&self, holder: Holder) -> &str {
        &self.tables[self.get_table_index(holder)]
    }

    /// Holders alternate between the tables, so that the tables get about equal traffic.
    pub fn get_table_index(&self, holder: Holder) -> usize {
        match holder {
            Holder::Player(number) | Holder::Guild(number) => number as usize % self.tables.len(),
            Holder::Market | Holder::ViralGuild(_) => 0,
        }
    }

    pub fn get_slot_count(&self) -> u64 {
        u64::from(self.player_count) * u64::from(self.slots_per_player)
    }

    pub fn get_slot_key(&self, position: u64) -> Key {
        let slots_per_player = u64::from(self.slots_per_player);
        let holder = Holder::Player((position / slots_per_player) as u32);
        Key { holder, slot_number: Some(position % slots_per_player), suffix: 0 }
    }

    pub fn get_player_positions(&self, player: u32) -> Range<u64> {
        let slots_per_player = u64::from(self.slots_per_player);
        u64::from(player) * slots_per_player..(u64::from(player) + 1) * slots_per_player
    }

    pub fn count_shared_players(&self) -> u32 {
        self.max_shared_player_count.unwrap_or(u32::MAX).min(self.player_count)
    }

    pub fn is_exclusive(&self, holder: Holder) -> bool {
        holder.get_player().is_some_and(|player| player >= self.count_shared_players())
    }

    /// Returns how many of `shard`'s slots belong to the players in `0..player_count`.
    pub fn count_shard_slots(&self, shard: Shard, player_count: u32) -> usize {
        let shared_count = self.count_shared_players().min(player_count);
        shard.count_slots_before(self.get_player_positions(shared_count).start)
            + shard.count_slots_before((player_count - shared_count).into()) * self.slots_per_player as usize
    }

    /// Returns the position, among the slots of all players, of `shard`'s slot at `slot_index`.
    pub fn get_slot_position(&self, shard: Shard, slot_index: usize) -> u64 {
        let shared_count = self.count_shared_players();
        let Some(index) = slot_index.checked_sub(self.count_shard_slots(shard, shared_count)) else {
            return shard.get_position(slot_index);
        };
        let slots_per_player = self.slots_per_player as usize;
        let player = shared_count + shard.get_position(index / slots_per_player) as u32;
        self.get_player_positions(player).start + (index % slots_per_player) as u64
    }

    /// Returns `player`, or for an exclusive one the player of `shard` that was dealt in the same round, if any.
    pub fn find_nearest_player(&self, shard: Shard, player: u32) -> u32 {
        let Some(index) = player.checked_sub(self.count_shared_players()) else { return player };
        Some(player - index % shard.count + shard.index).filter(|&own| own < self.player_count).unwrap_or(player)
    }

    /// Returns the index of `shard`'s slot that was dealt in the same round as the slot at `position`. It exceeds the
    /// shard's last index if the last round ended before this shard.
    pub fn find_nearest_slot(&self, shard: Shard, position: u64) -> usize {
        let slots_per_player = u64::from(self.slots_per_player);
        let player = (position / slots_per_player) as u32;
        if player < self.count_shared_players() {
            return (position / u64::from(shard.count)) as usize;
        }
        self.count_shard_slots(shard, self.find_nearest_player(shard, player)) + (position % slots_per_player) as usize
    }

    pub fn get_guild(&self, player: u32) -> Holder {
        Holder::Guild(player % self.get_guild_count())
    }

    /// Returns the accounts that `shard` creates and verifies. Every shard updates every account.
    pub fn list_accounts(&self, shard: Shard) -> impl Iterator<Item = Holder> {
        let players = shard.list_members(self.player_count).map(Holder::Player);
        let guilds = shard.list_members(self.get_guild_count()).map(Holder::Guild);
        players.chain(guilds).chain(shard.list_members(1).map(|_| Holder::Market))
    }

    fn get_guild_count(&self) -> u32 {
        self.player_count.div_ceil(PLAYERS_PER_GUILD)
    }
}

pub(crate) fn get_initial_gold(holder: Holder) -> u64 {
    if holder == Holder::Market { INITIAL_MARKET_GOLD } else { INITIAL_GOLD }
}
