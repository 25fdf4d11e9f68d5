//! Asks the kernel whether a time service has synchronized the wall clock.

use crate::options::{NodeOptions, is_loopback};
use anyhow::{Result, ensure};
use std::{io, time::Duration};

/// The kernel sets `maxerror` to this value at boot and when the clock is set, and lets it grow to it without updates.
const UNSYNCHRONIZED_ERROR: Duration = Duration::from_secs(16);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

fn is_development_node(options: &NodeOptions) -> bool {
    let has_keys = options.shared.credentials_file.is_some() || options.shared.cluster_key_file.is_some();
    is_loopback(options.listen) && !has_keys
}

/// Returns whether the clock counts without a time service.
pub fn is_clock_trusted(options: &NodeOptions) -> bool {
    options.shared.trust_clock || is_development_node(options)
}

/// Returns whether a jump across a restart delays expiry. A development node is stopped most of the time.
pub fn are_jumps_checked(options: &NodeOptions) -> bool {
    !options.gateway_only && (options.shared.trust_clock || !is_development_node(options))
}

/// Returns the maximum error of the wall clock, or `None` if it is not synchronized.
pub fn read_clock_error() -> Option<Duration> {
    query_max_error().ok()
}

fn query_max_error() -> Result<Duration> {
    // SAFETY: `timex` consists of integers, so zeros are valid. With `modes` 0, the call only fills it in.
    let (status, state) = unsafe {
        let mut state: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut state), state)
    };
    ensure!(status >= 0, "adjtimex failed: {}", io::Error::last_os_error());
    check_max_error(Duration::from_micros(state.maxerror.try_into()?))
}

/// `timedatectl` has the same test. `STA_UNSYNC` would not do, because chrony clears it only with `rtcsync`.
fn check_max_error(max_error: Duration) -> Result<Duration> {
    ensure!(max_error < UNSYNCHRONIZED_ERROR, "adjtimex reports maxerror={max_error:?}");
    Ok(max_error)
}

/// Logs, indefinitely, when the clock loses or regains its synchronization.
pub async fn log_synchronization_changes() {
    let mut was_synchronized = true;
    loop {
        let result = query_max_error();
        match (std::mem::replace(&mut was_synchronized, result.is_ok()), result) {
            (false, Ok(max_error)) => tracing::info!(?max_error, "the wall clock is synchronized"),
            (true, Err(cause)) => tracing::warn!(
                %cause,
                "the wall clock is not synchronized, so time to live can be paused; run a time service, or see --trust-clock"
            ),
            _ => {}
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_clock_is_synchronized_only_below_the_limit_of_the_kernel() {
        let results =
            [0, 15_999_500, 16_000_000].map(|error_us| check_max_error(Duration::from_micros(error_us)).is_ok());
        assert_eq!(results, [true, true, false]);
    }
}
