//! Limits the old entries in flight to each node, for all groups together (journal/bugs/7707-catch-up-saturates-a-slow-link.md).
//!
//! Every frame for a node waits behind the appends to it. Its *window* is therefore what it has acknowledged in the last
//! [`WINDOW_TICKS`] ticks, plus a minimum. That is the longest wait on a slow link, and nearly doubles with each tick on a fast one.

use coppicedb_protocol::NodeId;
use rustc_hash::FxHashMap;

const WINDOW_TICKS: usize = 4;
/// The minimum is `catch_up_bytes_per_second` for this many ticks.
const MIN_WINDOW_TICKS: usize = 2;

#[derive(Default)]
struct Link {
    /// The bytes that were acknowledged before each of the last ticks, the latest first.
    acknowledged_bytes: [usize; WINDOW_TICKS],
    /// The part of the window that follows the write rates of the groups.
    credit_bytes: usize,
    /// The bytes that were in flight at the last tick, or were sent since.
    used_bytes: usize,
    is_active: bool,
}

/// One group's part of a link, at a tick.
pub(crate) struct LinkUsage {
    /// Since the previous tick.
    pub acknowledged_bytes: usize,
    pub in_flight_bytes: usize,
    /// What the member must receive in each tick to gain on its group's writes. The window always permits that.
    pub required_tick_bytes: usize,
}

pub(crate) struct LinkWindows {
    min_window_bytes: usize,
    links: FxHashMap<NodeId, Link>,
}

impl LinkWindows {
    pub fn new(catch_up_tick_bytes: usize) -> Self {
        let min_window_bytes = catch_up_tick_bytes.saturating_mul(MIN_WINDOW_TICKS).clamp(1, usize::MAX / 2);
        Self { min_window_bytes, links: FxHashMap::default() }
    }

    pub fn get_free_bytes(&self, node_id: NodeId) -> usize {
        self.links.get(&node_id).map_or(self.min_window_bytes, |link| {
            let window_bytes =
                self.min_window_bytes + link.credit_bytes + link.acknowledged_bytes.iter().sum::<usize>();
            window_bytes.saturating_sub(link.used_bytes)
        })
    }

    pub fn charge_entries(&mut self, node_id: NodeId, size_bytes: usize) {
        self.links.entry(node_id).or_default().used_bytes += size_bytes;
    }

    /// Each group reports its usage after [`Self::handle_tick`], so one that has lost its leadership holds nothing.
    pub fn report_usage(&mut self, node_id: NodeId, usage: LinkUsage) {
        let link = self.links.entry(node_id).or_default();
        link.acknowledged_bytes[0] += usage.acknowledged_bytes;
        link.credit_bytes += WINDOW_TICKS * usage.required_tick_bytes;
        link.used_bytes += usage.in_flight_bytes;
        link.is_active = true;
    }

    pub fn handle_tick(&mut self) {
        self.links.retain(|_, link| {
            link.acknowledged_bytes.rotate_right(1);
            (link.acknowledged_bytes[0], link.credit_bytes, link.used_bytes) = (0, 0, 0);
            std::mem::take(&mut link.is_active)
        });
    }
}
