//! Reads one page of a range, from one group after another. Each item is current; the page is not a snapshot.
//!
//! A page can only be continued from an item. One that has items therefore ends early when its deadline is near,
//! and one that has none searches many ranges at once.
//!
//! Applications often read only the first page of a small Query. So a Query ends early only if it is slow by itself, as
//! over contended items, where a retry would be as slow. Time that it loses to an unavailable group, or to a
//! transaction in doubt, does not count. Delayed replies count once they have made Queries fail repeatedly.

use crate::addressing::{Resolver, Target};
use crate::operation::{Step, Transition, convert_error};
use coppicedb_model::{Direction, Item, KeyRange};
use coppicedb_protocol::{
    ClientResponse, GroupError, GroupId, GroupRequest, GroupResponse, GroupResult, MonotonicTime, Page, ScanRequest,
};
use std::collections::VecDeque;
use std::time::Duration;

/// A page that has items starts no further request this long before its deadline, and abandons its last one at half of
/// that. Until then it behaves like a complete read, so that a failover does not shorten it.
const DEADLINE_MARGIN: Duration = Duration::from_secs(2);
/// A Query can end early once its answered requests have taken this long.
const MIN_QUERY_WORK: Duration = Duration::from_secs(1);
/// A request counts with its execution and at most this time, so that one outage cannot pass for a slow link.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The search for the first item starts after this many ranges without one.
const MIN_EMPTY_RANGE_COUNT: usize = 4;
/// One round of that search has as many requests as there were empty ranges before it, up to this number.
const MAX_SEARCH_WIDTH: usize = 256;

pub(crate) struct Scan {
    items: Vec<Item>,
    /// The range and the limits that are left.
    request: ScanRequest,
    deadline: MonotonicTime,
    /// The page cannot end early before answered requests have taken this long.
    required_work: Duration,
    /// The time that the answered requests would have taken without outages.
    work: Duration,
    /// The rest of their time, which either outages or varying round trips have caused.
    delay: Duration,
    is_delay_counted: bool,
    /// It is set only for a Query of several requests.
    first_group_id: Option<GroupId>,
    reply_count: u32,
    started_at: MonotonicTime,
    /// The time of the latest result, or of the start.
    progress_at: MonotonicTime,
    empty_range_count: usize,
    /// The first parts of the range while they are searched, each with whether it is empty once that is known.
    searched_ranges: VecDeque<(KeyRange, Option<bool>)>,
}

impl Scan {
    pub fn start(step: &mut Step<'_>, request: ScanRequest, deadline: MonotonicTime) -> Self {
        step.call_owners(GroupRequest::Scan(request.clone()), None, deadline);
        let searched_ranges = VecDeque::new();
        Self {
            items: Vec::new(),
            request,
            deadline,
            required_work: Duration::ZERO,
            work: Duration::ZERO,
            delay: Duration::ZERO,
            is_delay_counted: false,
            first_group_id: None,
            reply_count: 0,
            started_at: step.now,
            progress_at: step.now,
            empty_range_count: 0,
            searched_ranges,
        }
    }

    pub fn start_query(step: &mut Step<'_>, request: ScanRequest, deadline: MonotonicTime) -> Self {
        Self { required_work: MIN_QUERY_WORK, ..Self::start(step, request, deadline) }
    }

    pub fn handle_result(&mut self, step: &mut Step<'_>, request: GroupRequest, result: GroupResult) -> Transition {
        let duration = step.now - std::mem::replace(&mut self.progress_at, step.now);
        if let Ok(GroupResponse::Page { items, remainder, execution_duration: Some(execution_duration), .. }) = &result
            && !self.has_required_work()
        {
            self.work += duration.min(*execution_duration);
            // The requests of a search overlap, so `duration` is not their round trip.
            if remainder.is_some() && self.searched_ranges.is_empty() {
                self.add_round_trip(step, &request, items, duration.saturating_sub(*execution_duration));
            }
        }
        self.reply_count += u32::from(result.is_ok() && self.searched_ranges.is_empty());
        let transition = self.advance_page(step, request, result);
        if let Transition::Respond(response) = &transition {
            self.record_outcome(step, response.is_ok());
        }
        transition
    }

    /// Divides `round_trip` into the part that the reply with `items` would also have taken without an outage, and the rest.
    fn add_round_trip(&mut self, step: &mut Step<'_>, request: &GroupRequest, items: &[Item], round_trip: Duration) {
        let targets = Resolver { routes: &step.calls.routes, map: step.map }.resolve_request(request);
        let Some(&Target::Group(group_id)) = targets.first() else { return };
        if self.first_group_id.is_none() {
            self.first_group_id = Some(group_id);
            self.is_delay_counted = step.calls.query_timeouts.has_repeated_timeouts(step.now, group_id);
        }
        let size_bytes = items.iter().map(Item::get_size_bytes).sum();
        let median = step.calls.round_trips.get_median();
        let usual_part = step.calls.page_round_trips.record_reply(step.now, group_id, size_bytes, round_trip, median);
        self.work += usual_part.min(MAX_ROUND_TRIP);
        self.delay += round_trip.min(MAX_ROUND_TRIP).saturating_sub(usual_part);
    }

    /// A page that ends early only because of `delay` counts as a timeout too, so that the next Query does not fail.
    fn record_outcome(&self, step: &mut Step<'_>, has_page: bool) {
        let Some(group_id) = self.first_group_id else { return };
        let depends_on_delay = self.work < self.required_work && self.work + self.delay >= self.required_work;
        if self.is_deadline_near(step) {
            if depends_on_delay && (!has_page || self.is_delay_counted) {
                step.calls.query_timeouts.record_timeout(step.now, group_id, self.started_at, self.reply_count);
            }
        } else if has_page {
            step.calls.query_timeouts.record_completion(group_id, self.reply_count);
        }
    }

    fn advance_page(&mut self, step: &mut Step<'_>, request: GroupRequest, result: GroupResult) -> Transition {
        match (request, result) {
            (GroupRequest::Scan(request), result) if !self.searched_ranges.is_empty() => {
                self.handle_search_result(step, request, result)
            }
            (_, Ok(GroupResponse::Page { items, is_limit_reached, remainder, .. })) => {
                match remainder.filter(|range| !is_limit_reached && !range.is_empty()) {
                    Some(range) => self.continue_page(step, items, range),
                    None => self.finish_page(items, is_limit_reached),
                }
            }
            (_, Err(error))
                if !self.items.is_empty() && self.should_end_early(step) && error != GroupError::TableDropped =>
            {
                self.finish_page(Vec::new(), true)
            }
            (_, result) => Transition::Respond(Err(convert_error(&result.err().unwrap_or(GroupError::Unknown), false))),
        }
    }

    fn continue_page(&mut self, step: &mut Step<'_>, items: Vec<Item>, range: KeyRange) -> Transition {
        let request = &mut self.request;
        request.range = range;
        if items.is_empty() && self.items.is_empty() {
            self.empty_range_count += 1;
            return self.search_first_item(step);
        }
        for item in &items {
            request.max_item_count = request.max_item_count.saturating_sub(1);
            request.max_size_bytes = request.max_size_bytes.saturating_sub(item.get_size_bytes() as u32);
        }
        if request.max_item_count == 0 || request.max_size_bytes == 0 || self.should_end_early(step) {
            return self.finish_page(items, true);
        }
        self.items.extend(items);
        let margin = if self.has_required_work() { DEADLINE_MARGIN / 2 } else { Duration::ZERO };
        self.read_range(step, step.now + (self.deadline - step.now - margin))
    }

    fn has_required_work(&self) -> bool {
        let counted_delay = if self.is_delay_counted { self.delay } else { Duration::ZERO };
        self.work + counted_delay >= self.required_work
    }

    fn is_deadline_near(&self, step: &Step<'_>) -> bool {
        step.now + DEADLINE_MARGIN >= self.deadline
    }

    fn should_end_early(&self, step: &Step<'_>) -> bool {
        self.has_required_work() && self.is_deadline_near(step)
    }

    fn read_range(&self, step: &mut Step<'_>, deadline: MonotonicTime) -> Transition {
        step.call_owners(GroupRequest::Scan(self.request.clone()), None, deadline);
        Transition::Continue
    }

    fn finish_page(&mut self, mut items: Vec<Item>, is_limit_reached: bool) -> Transition {
        if !self.items.is_empty() {
            self.items.append(&mut items);
            items = std::mem::take(&mut self.items);
        }
        Transition::Respond(Ok(ClientResponse::Page(Page { items, is_limit_reached })))
    }

    fn search_first_item(&mut self, step: &mut Step<'_>) -> Transition {
        let ScanRequest { ref range, direction, .. } = self.request;
        let width = self.empty_range_count.min(MAX_SEARCH_WIDTH);
        let ranges = step.calls.routes.split_by_owner(range, direction, width);
        if width < MIN_EMPTY_RANGE_COUNT || ranges.len() == 1 {
            return self.read_range(step, self.deadline);
        }
        for range in ranges {
            let request = ScanRequest { range: range.clone(), direction, max_item_count: 1, max_size_bytes: 1 };
            step.call_owners(GroupRequest::Scan(request), None, self.deadline);
            self.searched_ranges.push_back((range, None));
        }
        Transition::Continue
    }

    /// Skips the leading ranges that are empty. The page is read from the first other one, which also repeats its error.
    fn handle_search_result(&mut self, step: &mut Step<'_>, request: ScanRequest, result: GroupResult) -> Transition {
        step.release_results();
        if let Some((range, is_empty)) = self.searched_ranges.iter_mut().find(|(range, _)| *range == request.range) {
            match result {
                // The cache did not know every owner of the range.
                Ok(GroupResponse::Page { items, remainder: Some(rest), .. }) if items.is_empty() => {
                    *range = rest.clone();
                    step.call_owners(GroupRequest::Scan(ScanRequest { range: rest, ..request }), None, self.deadline);
                }
                result => *is_empty = Some(matches!(result, Ok(GroupResponse::Page { items, .. }) if items.is_empty())),
            }
        }
        while let Some((range, _)) = self.searched_ranges.pop_front_if(|(_, is_empty)| *is_empty == Some(true)) {
            self.empty_range_count += 1;
            match self.request.direction {
                Direction::Forward => self.request.range.start = range.end,
                Direction::Backward => self.request.range.end = range.start,
            }
        }
        match self.searched_ranges.front() {
            None if self.request.range.is_empty() => self.finish_page(Vec::new(), false),
            None => self.search_first_item(step),
            Some((_, None)) => Transition::Continue,
            Some((range, Some(_))) => {
                match self.request.direction {
                    Direction::Forward => self.request.range.start = range.start.clone(),
                    Direction::Backward => self.request.range.end = range.end.clone(),
                }
                self.searched_ranges.clear();
                step.start_phase();
                self.read_range(step, self.deadline)
            }
        }
    }
}
