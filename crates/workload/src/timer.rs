//! A timer for open-loop arrivals.
//!
//! Tokio's timer rounds up to milliseconds, and that delay would count as server latency. On Linux a timerfd is exact.

use std::io;
use std::time::Instant;

#[cfg(target_os = "linux")]
pub(crate) struct ArrivalTimer(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl ArrivalTimer {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the descriptor and is never asked for mutable access, so the descriptor stays open
        // and unchanged while it is registered.
        Ok(Self(unsafe {
            tokio::io::unix::AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE)
        }?))
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // A zero delay would disarm the timer.
        let delay = deadline.saturating_duration_since(Instant::now()).max(std::time::Duration::from_nanos(1));
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        // Arming resets the expiration count, so the descriptor need not be read.
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &setting)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) struct ArrivalTimer;

#[cfg(not(target_os = "linux"))]
impl ArrivalTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        tokio::time::sleep_until(deadline.into()).await;
        Ok(())
    }
}
