//! Gets the evidence under which the node's leaders delete expired items.
//!
//! Invariant: a permit has a time that the synchronized clocks of two machines have passed, and ends
//! [`EXPIRY_DELETION_TIMEOUT`] after the controller was asked for the version of its map. The node's own clock is only one
//! of the readings, so it delays no deletion.

use crate::calls::CallOrigin;
use crate::node::Node;
use coppicedb_controller::{AdminRequest, AdminResponse, AdminResult};
use coppicedb_partition::{ExpiryDemand, ExpiryPermit};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, EXPIRY_DELETION_TIMEOUT, GroupId, GroupRequest, GroupResponse, GroupResult,
    MonotonicTime,
};
use std::time::Duration;

/// Identifies the node's own request for the time among the admin requests.
pub(crate) const TIME_REQUEST_TOKEN: u64 = u64::MAX;
/// The time and the permit are renewed this often. An old time is safe, because it is earlier.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct PermitRenewal {
    next_renewal_at: MonotonicTime,
    /// The latest answer of the clocks, if enough of them are synchronized.
    unix_seconds: Option<u64>,
    is_fetching_time: bool,
}

impl Node {
    /// Is called at each tick of the agent.
    pub(crate) fn renew_expiry_permit(&mut self) {
        if self.now < self.expiry.next_renewal_at {
            return;
        }
        self.expiry.next_renewal_at = self.now + RENEWAL_INTERVAL;
        let demands = self
            .iterate_partition_leaders()
            .map(|(.., leader)| leader.find_expiry_demand(&self.map, self.expiry.unix_seconds));
        let demand = demands.max().unwrap_or_default();
        if demand == ExpiryDemand::Nothing || self.find_client_refusal().is_some() {
            self.expiry.unix_seconds = None;
            return;
        }
        if !std::mem::replace(&mut self.expiry.is_fetching_time, true) {
            self.run_agent(|agent, now, _| agent.handle_admin_request(now, TIME_REQUEST_TOKEN, AdminRequest::Time));
        }
        if demand == ExpiryDemand::Permit {
            let expires_at = self.now + EXPIRY_DELETION_TIMEOUT;
            let request = GroupRequest::Archive(Box::new(ArchiveRequest::Ping));
            self.start_call(CallOrigin::ExpiryPermit { expires_at }, GroupId::CONTROLLER, request, Some(expires_at));
        }
    }

    pub(crate) fn handle_expiry_time(&mut self, result: AdminResult) {
        self.expiry.is_fetching_time = false;
        self.expiry.unix_seconds = match result {
            Ok(AdminResponse::Time(time)) => time.expiry_unix_seconds,
            _ => None,
        };
    }

    pub(crate) fn grant_expiry_permit(&mut self, expires_at: MonotonicTime, result: GroupResult) {
        if let Ok(GroupResponse::Archive(response)) = result
            && let ArchiveResponse::Done { map_version } = *response
            && let Some(unix_seconds) = self.expiry.unix_seconds
        {
            self.groups.set_expiry_permit(ExpiryPermit { unix_seconds, map_version, expires_at });
        }
    }
}
