//! Tests the controller and the agents together.

mod addresses;
mod admin;
mod catalog;
mod clocks;
mod failure_domains;
mod harness;
mod init;
mod membership;
mod removal;
mod silent_nodes;

use coppicedb_controller::*;
use coppicedb_model::{KeyAttribute, KeySchema, KeyType};
use coppicedb_protocol::*;
use harness::Cluster;
use std::{sync::Arc, time::Duration};

const SECOND: Duration = Duration::from_secs(1);

fn get_status(cluster: &mut Cluster, index: usize) -> ClusterStatus {
    match cluster.run_admin(index, AdminRequest::Status) {
        Ok(AdminResponse::Status(status)) => status,
        result => panic!("unexpected result {result:?}"),
    }
}

/// Waits until every running node has the same map and finds the cluster fully replicated on `node_count` nodes.
#[track_caller]
fn wait_until_replicated(cluster: &mut Cluster, node_count: usize, timeout: Duration) -> Duration {
    cluster.run_until(timeout, |cluster| {
        let mut agents = cluster.nodes.iter().filter_map(|node| node.agent.as_ref());
        let map = agents.clone().next().unwrap().get_map();
        map.nodes.values().filter(|node| node.state == NodeState::Up).count() == node_count
            && agents.clone().all(|agent| agent.get_health(cluster.now).is_fully_replicated)
            && agents.clone().all(|agent| agent.get_map().version == map.version)
            && agents.all(|agent| agent.get_map() == map)
    })
}

fn build_create_request(name: &str, call_id: u128) -> CatalogRequest {
    let build_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::String };
    let key_schema = KeySchema { hash_key: build_attribute("player"), sort_key: Some(build_attribute("item")) };
    CatalogRequest::Create {
        name: name.into(),
        key_schema,
        settings: Default::default(),
        created_unix_ms: 1,
        call: CallIdentity::new(call_id, 1),
    }
}

fn create_table(cluster: &mut Cluster, name: &str) -> Arc<TableRecord> {
    let response = cluster.run_catalog(0, build_create_request(name, cluster.now.0.into()));
    cluster.run_for(SECOND / 20);
    match response {
        Some(CatalogResponse::Table(table)) => table,
        _ => panic!("unexpected response {response:?}"),
    }
}
