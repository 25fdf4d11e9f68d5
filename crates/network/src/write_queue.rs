//! Holds the payloads for a connection that has just been written, so that they share the next write.
//!
//! Invariants: the payloads of a connection leave in order. None waits for longer than the interval at which it, or an
//! earlier one of its write, was queued.

use crate::frame::Header;
use coppicedb_protocol::{MonotonicTime, PeerAddress};
use rustc_hash::FxHashMap;
use std::time::Duration;

struct HeldPayload {
    queued_at: MonotonicTime,
    due_at: MonotonicTime,
    destination: PeerAddress,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    /// The time of the latest write of each connection, which can be in the future.
    write_times: FxHashMap<PeerAddress, MonotonicTime>,
    held_payloads: Vec<HeldPayload>,
}

impl WriteQueue {
    /// Takes `payloads`, and replaces them with those that are due.
    pub fn exchange_payloads(
        &mut self,
        payloads: &mut Vec<(PeerAddress, Vec<u8>)>,
        interval: Duration,
        now: MonotonicTime,
    ) {
        if interval.is_zero() && self.held_payloads.is_empty() {
            return self.write_times.clear();
        }
        for (destination, bytes) in payloads.drain(..) {
            let due_at = self.write_times.entry(destination.clone()).or_insert(now);
            if *due_at < now {
                *due_at = now.max(*due_at + interval);
            }
            self.held_payloads.push(HeldPayload { queued_at: now, due_at: *due_at, destination, bytes });
        }
        // A write that is late also takes the payloads of this turn.
        for held in self.held_payloads.iter().filter(|held| held.due_at < now) {
            self.write_times.entry(held.destination.clone()).insert_entry(now);
        }
        let is_due = |held: &mut HeldPayload| self.write_times[&held.destination] <= now;
        for HeldPayload { queued_at, destination, mut bytes, .. } in self.held_payloads.extract_if(.., is_due) {
            // The receiver would take the wait for queueing, and answer it with longer waits and less background work.
            if let Some((header, _)) = Header::read_from(&bytes) {
                Header { sent_at: header.sent_at + (now - queued_at), ..header }.write_to(&mut bytes);
            }
            payloads.push((destination, bytes));
        }
    }

    /// Returns the time at which the next payload is due.
    pub fn get_next_write(&self) -> Option<MonotonicTime> {
        self.held_payloads.iter().map(|held| held.due_at).min()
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
            queue.exchange_payloads(&mut payloads, interval, now);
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
            queue.exchange_payloads(&mut payloads, Duration::from_nanos(100), MonotonicTime(now_ns));
        }
        assert_eq!(Header::read_from(&payloads[0].1).unwrap().0, Header { sent_at: MonotonicTime(100), ..header });
    }
}
