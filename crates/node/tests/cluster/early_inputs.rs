//! The part of a turn that precedes the collection of its last inputs.

use crate::harness::{Cluster, Table, create_item};
use coppicedb_protocol::{ClientRequest, ClientResponse};

#[test]
fn test_reply_of_a_leader_becomes_a_response_once_and_before_the_end_of_its_turn() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let gateway = (cluster.find_leader(table.0.root_group_id) + 1) % 3;
    table.put_items(&mut cluster, gateway, 0..1, 7);
    let token = cluster.submit_request(gateway, ClientRequest::Read([table.build_key(0)].into(), 1));
    let response = (0..10).find_map(|_| {
        let mut output = cluster.process_next_frame_early(gateway);
        assert!(output.frames.is_empty() && output.log_jobs.is_empty());
        cluster.finish_turn(gateway);
        output.responses.pop()
    });
    let Some((response_token, Ok(ClientResponse::Items(items)))) = response else { panic!("response={response:?}") };
    assert_eq!((response_token, &items[..]), (token, &[Some(create_item(0, 7))][..]));
    assert!(cluster.take_response(token).is_none());
}
