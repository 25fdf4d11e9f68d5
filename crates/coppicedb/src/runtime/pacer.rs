//! Experiment: a minimum interval between the cycles of a thread, with settings that change at run time.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// 0: ns for each request in flight, 1: maximum us, 2: API threads wait, 3: workers do not spin, 4: packing percent.
static SETTINGS: [AtomicU64; 8] = [const { AtomicU64::new(0) }; 8];
pub static IN_FLIGHT_COUNT: AtomicU64 = AtomicU64::new(0);

thread_local! {
    pub static CYCLE_STARTED_AT: Cell<Instant> = Cell::new(Instant::now());
}

pub fn get_setting(index: usize) -> u64 {
    SETTINGS[index].load(Ordering::Relaxed)
}

pub fn watch_settings() {
    let Ok(path) = std::env::var("SETTINGS_FILE") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for (setting, value) in SETTINGS.iter().zip(text.split('/')) {
                setting.store(value.parse().unwrap_or(0), Ordering::Relaxed);
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    });
}

pub fn wait_for_interval(started_at: Instant, waited_ns: &AtomicU64) -> bool {
    let interval_ns = (get_setting(0) * IN_FLIGHT_COUNT.load(Ordering::Relaxed)).min(get_setting(1) * 1000);
    let now = Instant::now();
    let remaining = Duration::from_nanos(interval_ns).saturating_sub(now - started_at);
    // The kernel adds up to 50 us of timer slack.
    let Some(remaining) = remaining.checked_sub(Duration::from_micros(40)) else { return false };
    std::thread::sleep(remaining);
    waited_ns.fetch_add(now.elapsed().as_nanos() as u64, Ordering::Relaxed);
    true
}
