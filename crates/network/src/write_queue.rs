//! Holds the payloads for a connection that has just been written, so that they share the next write.
//!
//! Invariants: the payloads of a connection leave in order. None waits for longer than the interval at which it, or an
//! earlier one of its write, was queued.

use crate::frame::Header;
use coppicedb_protocol::{MonotonicTime, PeerAddress};
use rustc_hash::FxHashMap;
use std::time::Duration;

#[derive(Default)]
struct Connection {
    written_at: Option<MonotonicTime>,
    /// Each with the time at which it was queued.
    held_payloads: Vec<(MonotonicTime, Vec<u8>)>,
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    connections: FxHashMap<PeerAddress, Connection>,
    /// The time of the next write of each connection that has held payloads.
    due_writes: Vec<(MonotonicTime, PeerAddress)>,
}

impl WriteQueue {
    /// Takes `payloads`, and replaces them with those that are due. `get_interval` returns the least time between two
    /// writes to a connection, and is `None` if no connection has one.
    pub fn exchange_payloads(
        &mut self,
        payloads: &mut Vec<(PeerAddress, Vec<u8>)>,
        get_interval: Option<impl Fn(&PeerAddress) -> Duration>,
        now: MonotonicTime,
    ) {
        if get_interval.is_none() && self.due_writes.is_empty() {
            return self.connections.clear();
        }
        for (destination, bytes) in payloads.drain(..) {
            let connection = self.connections.entry(destination.clone()).or_default();
            if connection.held_payloads.is_empty() {
                let interval = get_interval.as_ref().map_or(Duration::ZERO, |get_interval| get_interval(&destination));
                let due_at = connection.written_at.map_or(now, |time| now.max(time + interval));
                self.due_writes.push((due_at, destination));
            }
            connection.held_payloads.push((now, bytes));
        }
        for (_, destination) in self.due_writes.extract_if(.., |(due_at, _)| *due_at <= now) {
            let connection = self.connections.get_mut(&destination).expect("a due write has a connection");
            connection.written_at = Some(now);
            for (queued_at, mut bytes) in connection.held_payloads.drain(..) {
                // The receiver would take the wait for queueing, and answer it with longer waits and less background work.
                if let Some((header, _)) = Header::read_from(&bytes) {
                    Header { sent_at: header.sent_at + (now - queued_at), ..header }.write_to(&mut bytes);
                }
                payloads.push((destination.clone(), bytes));
            }
        }
    }

    /// Returns the time at which the next payload is due.
    pub fn get_next_write(&self) -> Option<MonotonicTime> {
        self.due_writes.iter().map(|(due_at, _)| *due_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_payloads_stay_in_order_and_share_writes_without_waiting_longer_than_the_interval() {
        const MAX_INTERVAL: Duration = Duration::from_millis(1);
        const MAX_LATENESS: Duration = Duration::from_micros(100);
        let mut rng = fastrand::Rng::with_seed(1);
        let mut queue = WriteQueue::default();
        let mut now = MonotonicTime::default();
        let mut last_writes = [(now, now); 3];
        let mut pending_count = 0;
        for turn_index in 0..20_000 {
            now = now + MAX_LATENESS.mul_f64(rng.f64()) + Duration::from_nanos(1);
            let interval = if turn_index / 500 % 4 == 3 { Duration::ZERO } else { MAX_INTERVAL };
            let mut payloads = vec![(rng.usize(..3).to_string().into(), now.0.to_le_bytes().to_vec())];
            queue.exchange_payloads(&mut payloads, (!interval.is_zero()).then_some(|_: &_| interval), now);
            pending_count = pending_count + 1 - payloads.len();
            assert_eq!(queue.get_next_write().is_some_and(|time| time > now), pending_count > 0);
            for (destination, bytes) in payloads {
                let queued_at = MonotonicTime(u64::from_le_bytes(bytes.try_into().unwrap()));
                let last_write = &mut last_writes[destination.parse::<usize>().unwrap()];
                let (last_queued_at, written_at) = std::mem::replace(last_write, (queued_at, now));
                assert!(queued_at > last_queued_at && now - queued_at <= MAX_INTERVAL + MAX_LATENESS);
                let is_interval_steady = turn_index % 2_000 > 100 && !interval.is_zero();
                assert!(!is_interval_steady || written_at == now || now - written_at >= interval, "now={now:?}");
            }
        }
        assert_eq!(pending_count, 0);
    }

    #[test]
    fn test_header_of_a_held_frame_has_the_time_of_its_write() {
        let mut frame = vec![0; crate::HEADER_BYTES];
        let header =
            Header { format_version: crate::FIRST_HEADER_VERSION, sent_at: MonotonicTime(5), ..Header::default() };
        header.write_to(&mut frame);
        let mut queue = WriteQueue::default();
        let mut payloads = Vec::new();
        for (frame_count, now_ns) in [(1, 10), (1, 20), (0, 115)] {
            payloads = vec![("a".into(), frame.clone()); frame_count];
            queue.exchange_payloads(&mut payloads, Some(|_: &_| Duration::from_nanos(100)), MonotonicTime(now_ns));
        }
        assert_eq!(Header::read_from(&payloads[0].1).unwrap().0, Header { sent_at: MonotonicTime(100), ..header });
    }
}
