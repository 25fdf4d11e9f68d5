//! The clock of a bucket's server, as the `Date` of its latest response shows it.

use http::HeaderMap;
use http::header::{AGE, DATE};
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

/// The resolution of a `Date`.
const SECOND: Duration = Duration::from_secs(1);

/// The server's clock showed the second `date` between `sent_at` and `received_at`.
#[derive(Clone, Copy, Debug)]
struct Reading {
    date: Duration,
    sent_at: Instant,
    received_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct ServerClock(Mutex<Option<Reading>>);

impl ServerClock {
    /// Records the `headers` that have just answered the request of `sent_at`. A response with an `Age` is from a cache.
    pub fn record_response(&self, sent_at: Instant, headers: &HeaderMap) {
        let date = headers.get(DATE).filter(|_| !headers.contains_key(AGE));
        let time = date.and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        if let Some(date) = time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()) {
            *self.0.lock().expect("a panic ends the process") =
                Some(Reading { date, sent_at, received_at: Instant::now() });
        }
    }

    /// See [`coppicedb_backup::Archive::estimate_server_time`].
    pub fn estimate_time(&self) -> Option<RangeInclusive<Duration>> {
        let Reading { date, sent_at, received_at } = (*self.0.lock().expect("a panic ends the process"))?;
        Some(date + received_at.elapsed()..=date + SECOND + sent_at.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bounds_cover_the_round_trip_and_ignore_a_cached_response() {
        let (clock, round_trip) = (ServerClock::default(), Duration::from_millis(20));
        let sent_at = Instant::now();
        std::thread::sleep(round_trip);
        let mut headers = HeaderMap::from_iter([(DATE, "Thu, 01 Jan 1970 01:00:00 GMT".parse().unwrap())]);
        headers.insert(AGE, 60.into());
        clock.record_response(sent_at, &headers);
        assert_eq!(clock.estimate_time(), None);
        headers.remove(AGE);
        clock.record_response(sent_at, &headers);
        let (min_time, max_time) = clock.estimate_time().unwrap().into_inner();
        let date = Duration::from_secs(3_600);
        assert!((date..=date + sent_at.elapsed()).contains(&min_time), "min_time={min_time:?}");
        assert!(max_time >= min_time + SECOND + round_trip, "min_time={min_time:?}, max_time={max_time:?}");
    }
}
