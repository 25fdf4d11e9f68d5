//! Lets the samples of a long outage of the controller wait for their confirmation without sending requests.

use crate::Host;
use crate::cluster::requests::fetch_current_map;
use coppicedb_protocol::ClusterMap;
use std::{cell::Cell, sync::Arc, time::Duration};

/// A sample waits this long for the controller.
pub(crate) const MAX_OUTAGE: Duration = Duration::from_secs(50 * 60);
/// The coordinator has asked for a standby's samples of an outage by this time after its end.
const HANDOVER_PERIOD: Duration = Duration::from_secs(120);
/// The time between the requests of two samples.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The monotonic times of the latest outcomes of the samples' requests.
#[derive(Default)]
pub(crate) struct ControllerOutage {
    succeeded_at: Cell<Option<Duration>>,
    failed_at: Cell<Option<Duration>>,
}

impl ControllerOutage {
    /// Like [`fetch_current_map`], which it repeats after a failure once a later sample's call has succeeded.
    pub async fn fetch_map(&self, host: &impl Host) -> Option<Arc<ClusterMap>> {
        let deadline = host.read_monotonic_clock() + MAX_OUTAGE;
        while host.read_monotonic_clock() < deadline {
            let result = fetch_current_map(host).await;
            let ended_at = Some(host.read_monotonic_clock());
            if let Ok(map) = result {
                self.succeeded_at.set(ended_at);
                return Some(map);
            }
            self.failed_at.set(ended_at);
            while self.succeeded_at.get() <= ended_at && host.read_monotonic_clock() < deadline {
                host.sleep(POLL_INTERVAL).await;
            }
        }
        None
    }

    /// Returns whether the controller has left the latest sample's request unanswered.
    pub fn is_ongoing(&self, host: &impl Host) -> bool {
        self.succeeded_at.get().is_none_or(|succeeded_at| host.read_monotonic_clock() > succeeded_at + REQUEST_INTERVAL)
    }

    pub fn is_recent(&self, host: &impl Host) -> bool {
        self.failed_at.get().is_some_and(|failed_at| host.read_monotonic_clock() < failed_at + HANDOVER_PERIOD)
    }
}
