//! Types and interfaces that the layers of a node share.
//!
//! A request passes through them in this order: [`ClientRequest`] from the API to the router, [`GroupRequest`] from the
//! router to a group's leader, and [`Effect`] from the leader to the replicated store.

mod archive;
mod call;
mod client;
mod codec;
mod feed;
mod group;
mod group_recovery;
mod histogram;
mod ids;
mod index;
mod inspection;
mod leader;
mod location;
mod map;
mod map_history;
mod memory_store;
mod overload;
mod peer_clock;
mod range_map;
mod refused_tries;
mod replay;
mod returned_items;
mod shard_address;
mod statistics;
mod store;
mod table_kind;
mod table_settings;
mod time;

pub use archive::*;
pub use call::*;
pub use client::*;
pub use codec::*;
pub use feed::*;
pub use group::*;
pub use group_recovery::*;
pub use histogram::DurationHistogram;
pub use ids::*;
pub use index::*;
pub use inspection::*;
pub use leader::*;
pub use location::*;
pub use map::*;
pub use map_history::*;
pub use memory_store::*;
pub use overload::*;
pub use peer_clock::*;
pub use range_map::*;
pub use refused_tries::*;
pub use replay::ReplayWindow;
pub use returned_items::limit_returned_items;
pub use shard_address::*;
pub use statistics::find_lower_median;
pub use store::*;
pub use table_kind::*;
pub use table_settings::*;
pub use time::*;
