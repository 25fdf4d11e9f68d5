//! What requests may cost while the disks are full.

use crate::*;

#[test]
fn test_refused_transactions_use_no_log_space() {
    let (mut cluster, table) = create_cluster(8);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() * 11 / 10));
    cluster.advance_time(Duration::from_secs(1));
    let count_entries = |cluster: &Cluster| -> u64 {
        cluster.iterate_nodes().map(|(_, node)| node.get_replica_host().get_statistics().proposed_entry_count).sum()
    };
    let initial_count = count_entries(&cluster);
    for token in 0..50 {
        let result = cluster.execute_request(0, create_update_of_all_items(&table, token, 1));
        assert!(matches!(result, Err(ClientError::Refused(_))), "result={result:?}");
    }
    let entry_count = count_entries(&cluster) - initial_count;
    assert!(entry_count < 25, "50 refused transactions logged entry_count={entry_count}");
}

/// The larger delivery needs a grant.
#[test]
fn test_overdue_record_of_a_stream_passes_the_admission_of_a_full_node() {
    let (mut cluster, table) = known_issues::create_single_leaf_cluster(0);
    known_issues::write_large_items(&mut cluster, &table, 0, 250);
    let options = StreamOptions { retention_seconds: Some(5), ..StreamOptions::default() };
    let changes = [StreamChange::Enable(StreamViewType::KeysOnly), StreamChange::SetOptions(options)];
    let [feed_id, _] =
        changes.map(|change| deliveries::add_feed(&mut cluster, &table, TableChange::ChangeStream(change)));
    cluster.advance_time(Duration::from_secs(10));
    let call_group = |cluster: &mut Cluster, group_id, request| {
        let job = JobRequest::Call { group_id: Some(group_id), request: GroupRequest::Feed(Box::new(request)) };
        match cluster.execute_request(0, ClientRequest::Job(Box::new(job))) {
            Ok(ClientResponse::Job(JobResponse::Call(Ok(response)))) => response,
            result => panic!("result={result:?}"),
        }
    };
    let response = call_group(&mut cluster, table.0.root_group_id, FeedRequest::GetWatermarks { feed_id });
    let GroupResponse::Feed(response) = response else { panic!("response={response:?}") };
    let FeedResponse::Watermarks(Watermarks { delivered: version, .. }) = *response else { panic!("{response:?}") };
    cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() * 114 / 100));
    cluster.advance_time(Duration::from_secs(7));
    for (index, size_bytes) in [100, 1 << 20].into_iter().enumerate() {
        assert!(cluster.iterate_nodes().all(|(_, node)| node.get_replica_host().get_storage().get_health().is_full));
        let key = StreamSeries::Shard(index as u16).build_key(feed_id, StreamPosition::new(version, GroupId(1)));
        let value = FeedValue { version, payload: Some(vec![0; size_bytes].into()) };
        let request = JobRequest::FindOwners(vec![key.clone()]);
        let result = cluster.execute_request(0, ClientRequest::Job(Box::new(request)));
        let Ok(ClientResponse::Job(JobResponse::Owners(owners))) = result else { panic!("result={result:?}") };
        let response = call_group(&mut cluster, owners[0].unwrap(), FeedRequest::Apply(vec![(key, value)]));
        assert_eq!(response, GroupResponse::Feed(Box::new(FeedResponse::Done)));
    }
}
