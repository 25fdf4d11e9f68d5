//! What the threads of a node share. Everything here is either a mailbox or changes rarely.

use super::mailbox::Mailbox;
use super::metrics::{CoreMetrics, RequestMetrics};
use super::polling::PollingState;
use coppicedb_controller::{AdminRequest, AdminResult};
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, MonotonicTime, NodeId};
use coppicedb_storage::StorageEvent;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;
use std::time::{Duration, Instant};
use tokio::runtime::RuntimeMetrics;
use tokio::sync::oneshot;

/// Names the API thread, and the slot in it, that waits for a response.
#[derive(Clone, Copy)]
pub struct RequestToken(pub u64);

impl RequestToken {
    pub fn new(thread_index: usize, slot_index: usize) -> Self {
        Self((thread_index as u64) << 32 | slot_index as u64)
    }

    pub fn get_thread_index(self) -> usize {
        (self.0 >> 32) as usize
    }

    pub fn get_slot_index(self) -> usize {
        self.0 as u32 as usize
    }
}

/// A message to the core thread.
pub enum CoreInput {
    Request {
        token: RequestToken,
        request: ClientRequest,
        deadline: MonotonicTime,
    },
    Admin(AdminRequest, oneshot::Sender<AdminResult>),
    Metrics(oneshot::Sender<CoreMetrics>),
    Storage(StorageEvent),
    /// Hands off leadership, and then ends the core loop.
    Shutdown,
}

/// The state of one thread that serves HTTP. The alignment keeps it off its neighbours' cache lines.
#[derive(Default)]
#[repr(align(128))]
pub struct ApiThreadState {
    responses: Mailbox<(RequestToken, ClientResult)>,
    /// Other API threads that have responses, and that this one wakes for the core thread.
    relayed_wakers: Mailbox<Waker>,
    pub connection_count: AtomicUsize,
    /// The number of connections that the thread should give to another, each after its next response.
    pub release_count: AtomicUsize,
    /// The thread was busier than the others at the last measurement, so it gets no new connection.
    pub is_too_busy: AtomicBool,
    pub runtime: OnceLock<RuntimeMetrics>,
    /// Locked by another thread only to read it for `/metrics`.
    pub metrics: Mutex<RequestMetrics>,
}

impl ApiThreadState {
    /// Moves the thread's responses into the empty `batch`. If there are none, the next ones wake `waker`.
    pub fn receive_responses(&self, batch: &mut Vec<(RequestToken, ClientResult)>, waker: &Waker) {
        let mut relayed_wakers = Vec::new();
        self.relayed_wakers.receive_batch(&mut relayed_wakers, None);
        relayed_wakers.into_iter().for_each(Waker::wake);
        self.responses.receive_batch(batch, Some(waker));
    }

    /// Returns the total time for which the thread has run tasks, as of its last poll of the sockets.
    pub fn get_busy_duration(&self) -> Duration {
        self.runtime.get().map_or(Duration::ZERO, |metrics| metrics.worker_total_busy_duration(0))
    }
}

pub struct SharedState {
    pub node_id: NodeId,
    /// Boxed, so that its lock does not share a cache line with the fields that every request reads.
    pub core_inputs: Box<Mailbox<CoreInput>>,
    /// The first one is the core thread.
    pub api_threads: Vec<ApiThreadState>,
    pub is_overloaded: AtomicBool,
    pub moved_connection_count: AtomicU64,
    pub polling: PollingState,
    pub started_at: Instant,
    map: Mutex<Arc<ClusterMap>>,
    map_version: AtomicU64,
}

impl SharedState {
    pub fn new(
        node_id: NodeId,
        map: Arc<ClusterMap>,
        api_thread_count: usize,
        started_at: Instant,
        polling: PollingState,
    ) -> Self {
        Self {
            node_id,
            core_inputs: Box::default(),
            api_threads: (0..api_thread_count).map(|_| ApiThreadState::default()).collect(),
            is_overloaded: AtomicBool::new(false),
            moved_connection_count: AtomicU64::new(0),
            polling,
            started_at,
            map_version: AtomicU64::new(map.version),
            map: Mutex::new(map),
        }
    }

    pub fn read_clock(&self) -> MonotonicTime {
        MonotonicTime::default() + self.started_at.elapsed()
    }

    pub fn get_map_version(&self) -> u64 {
        self.map_version.load(Ordering::Acquire)
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.lock().expect("a panic ends the process").clone()
    }

    /// Makes `map` visible to the API threads, if it is new.
    pub fn publish_map(&self, map: &Arc<ClusterMap>) {
        if map.version != self.get_map_version() {
            *self.map.lock().expect("a panic ends the process") = Arc::clone(map);
            self.map_version.store(map.version, Ordering::Release);
        }
    }

    /// Moves each of `batches` to the API thread with its index. The core thread limits a node with many threads, so it
    /// wakes only one of the others, which wakes the rest. See `journal/222-work-off-the-core-thread.md`.
    pub fn send_responses(&self, batches: &mut [Vec<(RequestToken, ClientResult)>]) {
        self.api_threads[0].responses.send_batch(&mut batches[0]);
        let other_threads = self.api_threads.iter().zip(batches).skip(1);
        let mut waiting_threads =
            other_threads.filter_map(|(thread, batch)| Some((thread, thread.responses.append_batch(batch)?)));
        if let Some((relay_thread, relay_waker)) = waiting_threads.next() {
            relay_thread.relayed_wakers.send_batch(&mut waiting_threads.map(|(_, waker)| waker).collect());
            relay_waker.wake();
        }
    }

    /// Sends a message that carries a reply channel to the core thread. Returns `None` if the core loop has ended.
    pub async fn call_core<T>(&self, create_input: impl FnOnce(oneshot::Sender<T>) -> CoreInput) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.core_inputs.send_item(create_input(sender));
        receiver.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::ClientError;
    use std::task::Wake;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    #[test]
    fn test_first_waiting_thread_wakes_the_others_that_have_responses() {
        let shared = SharedState::new(NodeId(1), Arc::default(), 5, Instant::now(), PollingState::default());
        let counters = [(); 5].map(|()| Arc::new(WakeCounter::default()));
        let get_wake_counts = || counters.each_ref().map(|counter| counter.0.load(Ordering::Relaxed));
        let count_responses = |index: usize| {
            let mut batch = Vec::new();
            shared.api_threads[index].receive_responses(&mut batch, &Arc::clone(&counters[index]).into());
            batch.len()
        };
        // Thread 1 is not waiting, and thread 3 gets no response.
        assert_eq!([0, 2, 3, 4].map(count_responses), [0; 4]);
        let response = || (RequestToken(0), Err(ClientError::Unknown("test".into())));
        shared.send_responses(&mut [1, 1, 1, 0, 1].map(|count| (0..count).map(|_| response()).collect()));
        assert_eq!(get_wake_counts(), [1, 0, 1, 0, 0]);
        assert_eq!(count_responses(2), 1);
        assert_eq!(get_wake_counts(), [1, 0, 1, 0, 1]);
        assert_eq!([0, 1, 3, 4].map(count_responses), [1, 1, 0, 1]);
    }
}
