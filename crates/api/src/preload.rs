//! Loads the state of a future into the processor's cache before it is polled.
//!
//! A connection's state leaves that cache while it waits for its client or for the cluster. A poll would then miss once
//! for each nested future, and each miss would wait for the previous one. See `journal/decisions/1120-connection-state.md`.

use coppicedb_model::preload_memory;
use std::future::poll_fn;

/// Moves `future` to the heap. Each poll of the result first starts to load all of it, so it should have few kilobytes.
pub fn box_with_preload<F: Future>(future: F) -> impl Future<Output = F::Output> + Unpin {
    let mut future = Box::pin(future);
    poll_fn(move |context| {
        preload_memory(std::slice::from_ref(&*future));
        future.as_mut().poll(context)
    })
}
