//! The confirmation of an index change by the owners of its table.

use crate::known_issues::list_member_indexes;
use crate::*;
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType};

const SECOND: Duration = Duration::from_secs(1);

fn confirm_feeds(cluster: &mut Cluster, gateway: usize, table: &Table, map_version: u64) -> bool {
    let range = table.0.id.get_range();
    let request = GroupRequest::Feed(FeedRequest::ConfirmFeeds { range: range.clone(), map_version }.into());
    let result =
        cluster.execute_request(gateway, ClientRequest::Job(JobRequest::Call { group_id: None, request }.into()));
    let expected_response = GroupResponse::Feed(FeedResponse::OwnedRanges(vec![range]).into());
    result == Ok(ClientResponse::Job(JobResponse::Call(Ok(expected_response))))
}

/// A quorum of the table's group and its gateway are cut off from the controller, so no message tells them of the index.
#[test]
fn test_write_that_follows_the_confirmation_of_an_index_is_checked_against_it() {
    for is_cut_off in [false, true] {
        let mut cluster = Cluster::bootstrap_cluster(7, 1, |_, _| {});
        let table = Table::create_table(&mut cluster);
        cluster.advance_time(SECOND);
        let leader = cluster.find_leader(table.0.root_group_id);
        let controller_indexes = list_member_indexes(&mut cluster, GroupId::CONTROLLER);
        let followers = list_member_indexes(&mut cluster, table.0.root_group_id).into_iter();
        let follower =
            followers.filter(|&index| index != leader).min_by_key(|index| controller_indexes.contains(index));
        let (cut_indexes, other_indexes): (Vec<_>, Vec<_>) =
            (0..7).partition(|&index| index == leader || Some(index) == follower);
        for &cut_index in cut_indexes.iter().filter(|_| is_cut_off) {
            cluster
                .blocked_links
                .extend(other_indexes.iter().flat_map(|&other| [(cut_index, other), (other, cut_index)]));
        }
        let hash_attributes = vec![KeyAttribute { name: "value".into(), key_type: KeyType::String }];
        let schema =
            IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::KeysOnly };
        let changes = vec![TableChange::CreateIndex(IndexRecord::new("by_value".into(), schema, false))];
        let call = CallIdentity::new(cluster.allocate_id().into(), 1);
        let update = CatalogRequest::Update { name: TABLE_NAME.into(), changes, call };
        let result = cluster.execute_request(other_indexes[0], ClientRequest::Catalog(update));
        assert!(matches!(result, Ok(ClientResponse::Catalog(CatalogResponse::Table(_)))), "result={result:?}");
        cluster.advance_time(SECOND);
        let map_version = cluster.get_node(other_indexes[0]).get_map().version;
        if is_cut_off {
            // The leader has a quorum, and answers a gateway on its side.
            assert!(!confirm_feeds(&mut cluster, leader, &table, map_version));
            assert!(!confirm_feeds(&mut cluster, other_indexes[0], &table, map_version));
            table.put_items(&mut cluster, leader, 1..2, 0);
            cluster.heal_network();
        }
        assert!(confirm_feeds(&mut cluster, other_indexes[0], &table, map_version));
        // The item's `value` is a number.
        let token = table.submit_put(&mut cluster, leader, 0, 0);
        let result = cluster.wait_for_response(token);
        assert!(!matches!(result, Ok(ClientResponse::Write(Ok(_)))), "is_cut_off={is_cut_off}, result={result:?}");
    }
}
