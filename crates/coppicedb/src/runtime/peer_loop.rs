//! The task that owns the peer sockets. It encrypts, writes, reads and decodes frames, so that on a node with enough
//! threads the core thread does none of that.
//!
//! Invariant: frames and disconnects reach the core loop in the order in which the transport reported them.

use super::shared::{CoreInput, PeerCommand, SharedState};
use coppicedb_node::ReceivedFrame;
use coppicedb_rpc::{Event, Transport};
use std::future::poll_fn;
use std::sync::{Arc, atomic::Ordering};
use std::task::Poll;

/// No socket is read while the frames that wait for the core loop exceed this size, so TCP slows their senders.
pub const MAX_RECEIVED_BYTES: usize = 2 << 20;

/// Moves frames between `transport` and the core loop, indefinitely.
pub async fn exchange_frames(mut transport: Transport, shared: Arc<SharedState>) {
    let (mut commands, mut inputs, mut backlogged_peers) = (Vec::new(), Vec::new(), Vec::new());
    poll_fn(|context| {
        shared.peer_commands.receive_batch(&mut commands, context.waker());
        if !commands.is_empty() {
            context.waker().wake_by_ref();
        }
        for command in commands.drain(..) {
            match command {
                PeerCommand::Send(address, payload) => transport.send_frame(&address, &payload),
                PeerCommand::Resume => {}
                PeerCommand::Report(reply) => {
                    transport.flush_frames();
                    reply.send((transport.get_counters(), transport.count_connections())).ok();
                }
            }
        }
        transport.flush_frames();
        if shared.received_bytes.load(Ordering::Acquire) <= MAX_RECEIVED_BYTES {
            transport.poll_events(context, |event| match event {
                Event::Frame(address, payload) => {
                    shared.received_bytes.fetch_add(payload.len(), Ordering::AcqRel);
                    inputs.push(CoreInput::Frame(ReceivedFrame::decode(address, payload)));
                }
                Event::Disconnected(address) => inputs.push(CoreInput::Disconnect(address.clone())),
            });
        }
        let addresses = transport.list_backlogged_peers();
        if addresses != backlogged_peers {
            backlogged_peers.clone_from(&addresses);
            inputs.push(CoreInput::Backlog(addresses));
        }
        shared.core_inputs.send_batch(&mut inputs);
        Poll::Pending
    })
    .await
}
