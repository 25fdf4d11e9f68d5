//! Refuses a copy of a data directory whose original is running.
//!
//! Peers take a known node id at a new address for a node that has moved, so both processes would act as one replica.
//!
//! Invariant: a process with a new address sends and receives no frame before this check has passed.

use anyhow::{Context, Result, ensure};
use coppicedb_node::Node;
use coppicedb_rpc::AddressCheck;
use std::{fs::File, io, path::Path, time::Duration};

/// A node whose previous address is silent starts this much later.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Records a refusal. Otherwise a copy that a supervisor keeps restarting would pass once the original restarts.
const DUPLICATE_MARKER_NAME: &str = "duplicate-node";
/// Records a start at a new address, which the stored map shows only until the node has joined.
const ADDRESS_CHANGE_MARKER_NAME: &str = "address-changed";

fn create_marker(data_directory: &Path, name: &str) -> io::Result<()> {
    File::create(data_directory.join(name))?;
    File::open(data_directory)?.sync_all()
}

/// Fails if the stored map of `node` has another address for it than `address`, and a process with its id answers there
/// or did so at an earlier start. `node` is shard 0, and has run no turn. Returns whether its address has ever changed.
pub async fn check_previous_address(
    node: &Node,
    address: &str,
    check: &AddressCheck,
    data_directory: &Path,
) -> Result<bool> {
    let node_id = node.get_node_id();
    let stored_address = node.get_map().nodes.get(&node_id).map(|record| &record.peer_address);
    let Some(previous_address) = stored_address.filter(|stored| stored[..] != *address) else {
        return Ok(data_directory.join(ADDRESS_CHANGE_MARKER_NAME).try_exists()?);
    };
    let marker_path = data_directory.join(DUPLICATE_MARKER_NAME);
    let describe_refusal = || {
        format!(
            "--data-dir is a copy of node_id={node_id}, which was found running at {previous_address}; give all nodes \
             of a copied cluster a new --cluster-key-file, or stop the original permanently, and then delete {}",
            marker_path.display()
        )
    };
    if check.fetch_node_id(previous_address, PROBE_TIMEOUT).await == Some(node_id) {
        create_marker(data_directory, DUPLICATE_MARKER_NAME).with_context(describe_refusal)?;
    }
    ensure!(!marker_path.try_exists()?, describe_refusal());
    create_marker(data_directory, ADDRESS_CHANGE_MARKER_NAME)
        .with_context(|| format!("cannot create {ADDRESS_CHANGE_MARKER_NAME} in --data-dir"))?;
    Ok(true)
}
