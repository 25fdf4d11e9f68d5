//! The game behind `purlane`, `viral`, `hot-item` and `load`: players with inventory slots and wallets.
//!
//! Slots are divided among the generator threads of all processes (`population`), and each thread knows the exact state
//! of its own (`inventory`). Accounts are shared by all threads and change only through transfers.

mod bulk;
mod inventory;
mod key;
pub(crate) mod manifest;
mod mix;
mod planner;
mod population;
mod query;
mod reads;
mod record;
mod request;
mod traffic;
mod verify;
mod writes;
mod zipf;

pub(crate) use bulk::{create_accounts, read_inventory};
pub(crate) use inventory::{Inventory, ViralKeys};
pub(crate) use mix::Mix;
pub(crate) use population::{Population, SLOTS_PER_PLAYER, Shard};
pub(crate) use record::MEAN_ITEM_BYTES;
pub(crate) use traffic::{GameTraffic, TrafficResult};
pub(crate) use verify::verify_share;
