//! Packs a node's messages into frames, chooses their paths, and relays the frames of other nodes. Performs no I/O and
//! reads no clock.
//!
//! The owner of a [`Network`] decodes frames as they arrive with [`Network::decode_frame`], and processes them in
//! turns:
//!
//! 1. [`Network::begin_turn`] sets the time.
//! 2. [`Network::handle_header`], [`Network::handle_link_message`] and [`Network::handle_disconnect`] take the inputs in
//!    their order of arrival, and [`Network::check_links`] runs the timers. [`Network::poll_event`] follows each.
//! 3. [`Network::send_message`] queues any [`Payload`].
//! 4. [`Network::flush_frames`] returns the frames that are due, and [`Network::get_next_flush`] the time of the next.
//!
//! The transport below must deliver the frames of one connection in order and at most once. It may lose frames, and
//! then reports a disconnect. Frames on different paths can overtake each other.

mod batching;
mod flush_delays;
mod frame;
mod grid;
mod interface;
mod link_delay;
mod links;
mod multiplexer;
mod network;
mod trunks;
mod write_queue;

pub use frame::{Deadline, FIRST_HEADER_VERSION, HEADER_BYTES, Header, LinkMessage, RelayPurpose};
pub use interface::{BatchingConfig, MessageList, NetworkEvent, Payload, PeerCounters, Sender, TrafficClass};
pub use multiplexer::{Multiplexer, PeerEvent, ShardMessage};
pub use network::{Network, Received, ReceivedHeader};
