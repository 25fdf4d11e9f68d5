//! Reads one page of a range, from one group after another. Each item is current; the page is not a snapshot.

use crate::operation::{Step, Transition, convert_error};
use coppicedb_model::Item;
use coppicedb_protocol::{
    ClientResponse, GroupError, GroupRequest, GroupResponse, GroupResult, MonotonicTime, Page, ScanRequest,
};

pub(crate) struct Scan {
    items: Vec<Item>,
    /// The range and the limits that are left.
    request: ScanRequest,
    deadline: MonotonicTime,
}

impl Scan {
    pub fn start(step: &mut Step<'_>, request: ScanRequest, deadline: MonotonicTime) -> Self {
        step.call_owners(GroupRequest::Scan(request.clone()), None, deadline);
        Self { items: Vec::new(), request, deadline }
    }

    pub fn handle_result(&mut self, step: &mut Step<'_>, result: GroupResult) -> Transition {
        let Ok(GroupResponse::Page { items, mut is_limit_reached, remainder }) = result else {
            return Transition::Respond(Err(convert_error(&result.err().unwrap_or(GroupError::Unknown), false)));
        };
        let first_new_index = self.items.len();
        if self.items.is_empty() {
            self.items = items;
        } else {
            self.items.extend(items);
        }
        if let Some(range) = remainder.filter(|range| !is_limit_reached && !range.is_empty()) {
            let request = &mut self.request;
            for item in &self.items[first_new_index..] {
                request.max_item_count = request.max_item_count.saturating_sub(1);
                request.max_size_bytes = request.max_size_bytes.saturating_sub(item.get_size_bytes() as u32);
            }
            request.range = range;
            is_limit_reached = request.max_item_count == 0 || request.max_size_bytes == 0;
            if !is_limit_reached {
                step.call_owners(GroupRequest::Scan(request.clone()), None, self.deadline);
                return Transition::Continue;
            }
        }
        Transition::Respond(Ok(ClientResponse::Page(Page { items: std::mem::take(&mut self.items), is_limit_reached })))
    }
}
