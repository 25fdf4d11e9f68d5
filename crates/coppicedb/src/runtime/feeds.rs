//! A shard as the tasks of feeds see it.

use super::backend::NodeBackend;
use coppicedb_api::Backend;
use coppicedb_feed::{FeedClient, FeedHost};
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, NodeId};
use std::{sync::Arc, time::Duration};

impl FeedClient for NodeBackend {
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.execute(request)
    }
}

impl FeedHost for NodeBackend {
    fn get_node_id(&self) -> NodeId {
        NodeBackend::get_node_id(self)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.get_cluster_map()
    }

    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        tokio::time::sleep(duration)
    }
}
