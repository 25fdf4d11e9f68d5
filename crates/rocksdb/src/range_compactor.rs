//! Compacts deleted ranges on a thread of its own. That can take minutes, and checkpoints must go on meanwhile.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use rocksdb::DB;

/// The inclusive start and exclusive end of encoded keys.
type EncodedRange = (Vec<u8>, Vec<u8>);

/// Dropping it stops all of the database's background work.
pub(crate) struct RangeCompactor {
    database: Arc<DB>,
    worker: Option<(mpsc::Sender<Vec<EncodedRange>>, JoinHandle<()>)>,
}

impl RangeCompactor {
    pub fn start(database: Arc<DB>) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Vec<EncodedRange>>();
        let thread_database = Arc::clone(&database);
        let run_thread = move || {
            for (start, end) in receiver.iter().flatten() {
                thread_database.compact_range(Some(start), Some(end));
            }
        };
        let thread = thread::Builder::new().name("reclaim".into()).spawn(run_thread)?;
        Ok(Self { database, worker: Some((sender, thread)) })
    }

    /// Returns at once.
    pub fn compact_ranges(&self, ranges: Vec<EncodedRange>) {
        if let Some((sender, _)) = &self.worker {
            sender.send(ranges).ok();
        }
    }
}

impl Drop for RangeCompactor {
    fn drop(&mut self) {
        self.database.cancel_all_background_work(false);
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            thread.join().ok();
        }
    }
}
