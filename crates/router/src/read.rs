//! Reads several keys at one point in time.
//!
//! Keys that fit one request take one round. Otherwise every group is read and then validated. Invariant: no validation
//! starts before every read has returned, so the items were all current at the instant between the rounds.

use crate::addressing::find_key_indices;
use crate::operation::{Step, Transition, convert_error};
use coppicedb_protocol::{
    AttemptId, ClientResponse, GroupError, GroupRequest, GroupResponse, GroupResult, Keys, MAX_TRANSACTION_BYTES,
    MonotonicTime, ReadItems, ReadMode, ReadVersion,
};

/// Bounds a reply to about 26 MB, since an encoded item can have twice the bytes that count towards its limit.
const MAX_KEYS_PER_REQUEST: usize = 32;

pub(crate) struct ReadTransaction {
    keys: Keys,
    /// The id of the first attempt, which every retry keeps.
    priority: AttemptId,
    started_at: MonotonicTime,
    deadline: MonotonicTime,
    retry_count: u32,
    items: ReadItems,
    /// Keys whose result is outstanding in the current round.
    pending_key_count: usize,
    /// The reads of this attempt that have yet to be validated.
    tentative_reads: Vec<(Keys, ReadVersion)>,
    /// Why this attempt has failed.
    error: Option<GroupError>,
}

impl ReadTransaction {
    pub fn start(step: &mut Step<'_>, keys: Keys, deadline: MonotonicTime) -> Self {
        let mut transaction = Self {
            items: std::iter::repeat_n(None, keys.len()).collect(),
            keys,
            priority: step.issue_attempt_id(),
            started_at: step.now,
            deadline,
            retry_count: 0,
            pending_key_count: 0,
            tentative_reads: Vec::new(),
            error: None,
        };
        let is_one_request = transaction.keys.len() <= MAX_KEYS_PER_REQUEST;
        transaction.start_attempt(step, if is_one_request { ReadMode::Complete } else { ReadMode::Tentative });
        transaction
    }

    pub fn handle_result(&mut self, step: &mut Step<'_>, request: GroupRequest, result: GroupResult) -> Transition {
        match (request, result) {
            (GroupRequest::Read { keys, mode, .. }, Ok(GroupResponse::Items { items, version }))
                if items.len() == keys.len() =>
            {
                self.pending_key_count -= keys.len();
                for (index, item) in find_key_indices(self.keys.iter(), keys.iter()).zip(items) {
                    self.items[index] = item;
                }
                if mode != ReadMode::Complete {
                    self.tentative_reads.push((keys, version));
                }
            }
            (GroupRequest::Read { keys, .. }, result) => {
                self.pending_key_count -= keys.len();
                if matches!(self.error, None | Some(GroupError::Contended)) {
                    self.error = Some(result.err().unwrap_or(GroupError::Unknown));
                }
            }
            (GroupRequest::Validate { keys, .. }, result) => {
                self.pending_key_count -= keys.len();
                if !matches!(result, Ok(GroupResponse::Validated(true))) {
                    self.error.get_or_insert(GroupError::Contended);
                }
            }
            _ => {}
        }
        if self.pending_key_count == 0 { self.finish_round(step) } else { Transition::Continue }
    }

    fn start_attempt(&mut self, step: &mut Step<'_>, mode: ReadMode) {
        self.pending_key_count = self.keys.len();
        for keys in self.keys.chunks(MAX_KEYS_PER_REQUEST) {
            let request = GroupRequest::Read { keys: keys.into(), mode, priority: self.priority };
            step.call_owners(request, self.retry_count.checked_sub(3).map(|exponent| exponent.min(3)), self.deadline);
        }
    }

    fn finish_round(&mut self, step: &mut Step<'_>) -> Transition {
        // A failed retry is validated too, because that drops its read locks.
        let needs_validation = self.error.is_none() || self.retry_count > 0;
        for (keys, version) in self.tentative_reads.drain(..).filter(|_| needs_validation) {
            self.pending_key_count += keys.len();
            let request = GroupRequest::Validate { keys, version, priority: self.priority };
            step.call_group(version.group_id, request, self.deadline);
        }
        if self.pending_key_count > 0 {
            return Transition::Continue;
        }
        let count_bytes = |items: &ReadItems| items.iter().flatten().map(|item| item.get_size_bytes()).sum::<usize>();
        match self.error.take() {
            Some(GroupError::Overloaded(_)) if count_bytes(&self.items) > MAX_TRANSACTION_BYTES => {
                Transition::Respond(Ok(ClientResponse::OversizedItems { size_bytes: count_bytes(&self.items) }))
            }
            None => Transition::Respond(Ok(ClientResponse::Items(std::mem::take(&mut self.items)))),
            Some(GroupError::Contended) if step.now < self.deadline => {
                self.retry_count += 1;
                *step.retry_count += 1;
                self.items.fill(None);
                step.release_results();
                self.start_attempt(step, ReadMode::Locking(step.choose_read_lock_timeout(self.started_at)));
                Transition::Continue
            }
            Some(error) => Transition::Respond(Err(convert_error(&error, false))),
        }
    }
}
