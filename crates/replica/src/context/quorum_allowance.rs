//! The entries that a node accepts beyond the limit of its write buffer, for the groups that cannot commit without it.
//!
//! Invariant: one checkpoint gets one allowance, so memory stays bounded. Each tick grants a share of the remainder that
//! falls with the checkpoint's age, so some is left however long that takes. See `journal/bugs/7232-*.md`.

/// The first tick grants the allowance divided by twice this.
const INITIAL_AGE_TICKS: u64 = 50;
/// A leader may have the grants of this many ticks uncommitted, which is about the latency of its writes.
const WINDOW_TICKS: i64 = 5;

#[derive(Default)]
pub(crate) struct QuorumAllowance {
    used_bytes: u64,
    /// The ticks since the first use.
    age_ticks: u64,
    tick_bytes: i64,
    /// The unused grants. A large message makes it negative.
    budget_bytes: i64,
    /// The groups that needed this node at the previous tick, and at the current one so far.
    group_counts: [u32; 2],
}

impl QuorumAllowance {
    pub fn handle_tick(&mut self, allowance_bytes: u64, is_limit_exceeded: bool) {
        if !is_limit_exceeded {
            return *self = Self::default();
        }
        self.age_ticks += u64::from(self.used_bytes > 0);
        let remaining_bytes = allowance_bytes.saturating_sub(self.used_bytes);
        self.tick_bytes = remaining_bytes.div_ceil(2 * (INITIAL_AGE_TICKS + self.age_ticks)) as i64;
        self.budget_bytes = (self.budget_bytes + self.tick_bytes).min(WINDOW_TICKS * self.tick_bytes);
        self.group_counts = [self.group_counts[1], 0];
    }

    /// Is called at each tick for each group that needs this node.
    pub fn count_group(&mut self) {
        self.group_counts[1] += 1;
    }

    pub fn admit_bytes(&mut self, size_bytes: usize) -> bool {
        let is_admitted = self.budget_bytes > 0;
        if is_admitted {
            self.budget_bytes -= size_bytes as i64;
            self.used_bytes += size_bytes as u64;
        }
        is_admitted
    }

    /// Returns the size of the uncommitted writes that each of those groups may have.
    pub fn get_window_bytes(&self) -> u32 {
        u32::try_from(WINDOW_TICKS * self.tick_bytes).unwrap_or(u32::MAX) / self.group_counts[0].max(1)
    }
}
