//! Runs tasks with one thread and one single-threaded runtime each, so that a request never changes threads.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use tokio::task::LocalSet;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs `task` for each input on its own thread, and calls `poll_progress` on this thread until all have ended.
pub(crate) fn run_on_threads<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    task: impl AsyncFn(I) -> Result<O> + Sync,
    mut poll_progress: impl FnMut(),
) -> Result<Vec<O>> {
    // Nothing is sent: the channel disconnects when the last thread ends.
    let (sender, receiver) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        let task = &task;
        let spawn_thread = |input| {
            let sender = sender.clone();
            std::thread::Builder::new().name("bench".to_owned()).spawn_scoped(scope, move || {
                let _sender = sender;
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                LocalSet::new().block_on(&runtime, task(input))
            })
        };
        let handles = inputs.into_iter().map(spawn_thread).collect::<Result<Vec<_>, _>>()?;
        drop(sender);
        while receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            poll_progress();
        }
        handles
            .into_iter()
            .map(|handle| handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Runs one task to completion. The calling thread may itself be inside a runtime.
pub(crate) fn run_task<O: Send>(task: impl AsyncFn() -> Result<O> + Sync) -> Result<O> {
    Ok(run_on_threads([()], async |()| task().await, || ())?.remove(0))
}
