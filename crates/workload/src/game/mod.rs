//! The game behind `purlane`, `viral`, `hot-item` and `load`: players with inventory slots and wallets.
//!
//! Slots are divided among the generator threads of all processes (`population`), and each thread knows the exact state
//! of its own (`inventory`). Accounts are shared by all threads and change only through transfers.

mod batch_order;
mod bulk;
pub(crate) mod checkpoint;
mod fill;
mod fill_progress;
mod inventory;
mod key;
pub(crate) mod manifest;
mod mix;
mod open_writes;
mod planner;
mod population;
mod query;
mod reads;
mod record;
mod request;
pub(crate) mod slot_cache;
mod traffic;
mod verify;
mod write_ahead;
mod writes;
mod zipf;

pub(crate) use bulk::create_accounts;
pub(crate) use inventory::{Inventory, ViralKeys};
pub(crate) use mix::Mix;
pub(crate) use population::{Population, SLOTS_PER_PLAYER, Shard};
pub(crate) use record::MEAN_ITEM_BYTES;
pub(crate) use traffic::GameTraffic;
pub(crate) use verify::verify_share;
