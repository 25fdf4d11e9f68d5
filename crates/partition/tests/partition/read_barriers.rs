//! A deposed leader can release an intent that its successor has committed. No read may leave before that entry commits.

use crate::harness::*;
use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use coppicedb_protocol::*;

fn list_read_requests(cluster: &mut Cluster, key: &Key) -> Vec<GroupRequest> {
    let priority = cluster.issue_attempt_id();
    let reads = [ReadMode::Complete, ReadMode::Tentative, ReadMode::Locking(Default::default())]
        .map(|mode| GroupRequest::Read { keys: [key.clone()].into(), mode, priority });
    let ranges = [TABLE.get_range(), KeyRange { start: key.clone(), end: get_next_key(key) }];
    let scans = ranges.into_iter().flat_map(|range| {
        [Direction::Forward, Direction::Backward].map(|direction| {
            GroupRequest::Scan(ScanRequest { range: range.clone(), direction, max_item_count: 9, max_size_bytes: 999 })
        })
    });
    reads.into_iter().chain(scans).collect()
}

#[test]
fn test_read_depends_on_the_entry_that_released_an_intent() {
    let key = create_key("player", 1);
    for request in list_read_requests(&mut Cluster::new(), &key) {
        for is_waiting in [false, true] {
            let mut cluster = Cluster::new();
            cluster.write_item(create_put(&key, 1));
            let attempt = cluster.prepare_write(create_put(&key, 2));
            let waiting_id = is_waiting.then(|| cluster.submit_request(ROOT, request.clone()));
            cluster.release_key(attempt, &key);
            let release_index = cluster.call_leader(ROOT, |_, context| context.store.get_write_index());
            let request_id = waiting_id.unwrap_or_else(|| cluster.submit_request(ROOT, request.clone()));
            let mut barrier = cluster.last_reply_barrier;
            if let Some(Ok(GroupResponse::Items { version, .. })) = cluster.take_reply(request_id)
                && let GroupRequest::Read { keys, mode: ReadMode::Tentative | ReadMode::Locking(_), priority } =
                    request.clone()
            {
                cluster.execute_request(ROOT, GroupRequest::Validate { keys, version, priority }).unwrap();
                barrier = cluster.last_reply_barrier;
            }
            assert_eq!(barrier.index, release_index, "request={request:?} is_waiting={is_waiting}");
        }
    }
}
