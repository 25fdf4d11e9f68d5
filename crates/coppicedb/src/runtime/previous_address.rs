//! Binds a data directory to its `--advertise` address, so that a copy of it does not pass for a node that has moved.
//!
//! Peers take a known node id at a new address for a node that has moved, so a copy and its original would act as one
//! replica. Only the operator can tell a move from a copy, and states it with `--moved-from`. Addresses are compared as
//! text, so a host name that resolves to a new IP address is no move. See `journal/decisions/710-bound-address.md`.
//!
//! Invariant: a process sends and receives no frame before this check has passed.

use crate::atomic_file::write_file_atomically;
use anyhow::{Context, Result, ensure};
use coppicedb_node::Node;
use coppicedb_protocol::NodeId;
use coppicedb_rpc::AddressCheck;
use std::{fs, io, path::Path, time::Duration};

/// A node whose previous address is silent starts this much later.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Holds one line: the address, a space, and the checksum of the address.
const ADDRESS_FILE_NAME: &str = "advertised-address";
/// Records a refusal. Otherwise a copy that a supervisor keeps restarting would pass once the original restarts.
const DUPLICATE_MARKER_NAME: &str = "duplicate-node";
/// Records that the node has ever moved.
const ADDRESS_CHANGE_MARKER_NAME: &str = "address-changed";

fn create_marker(data_directory: &Path, name: &str) -> io::Result<()> {
    fs::File::create(data_directory.join(name))?;
    fs::File::open(data_directory)?.sync_all()
}

fn format_address_file(address: &str) -> String {
    format!("{address} {:016x}\n", xxhash_rust::xxh3::xxh3_64(address.as_bytes()))
}

/// Returns the address to which `data_directory` is bound, unless its file is absent, unreadable or damaged.
pub fn read_bound_address(data_directory: &Path) -> Option<String> {
    let text = fs::read_to_string(data_directory.join(ADDRESS_FILE_NAME)).ok()?;
    let (address, _) = text.rsplit_once(' ')?;
    (text == format_address_file(address)).then(|| address.into())
}

/// Binds `data_directory` to `address`. Fails if it is bound to another address that `moved_from` does not name, or if
/// the original node runs. `node` is shard 0, and has run no turn. Returns whether its address has ever changed.
pub async fn bind_address(
    node: &Node,
    address: &str,
    moved_from: Option<&str>,
    check: &AddressCheck,
    data_directory: &Path,
) -> Result<bool> {
    let node_id = node.get_node_id();
    let bound_address = read_bound_address(data_directory);
    let map_address = node.get_map().nodes.get(&node_id).map(|record| &record.peer_address[..]);
    // Directories before version 9 have no address file.
    let previous_address = bound_address.as_deref().or(map_address).unwrap_or(address);
    if previous_address != address {
        ensure!(
            moved_from == Some(previous_address),
            "--data-dir belongs to node_id={node_id} at {previous_address}, but this process advertises {address}; if \
             that node has moved, add --moved-from {previous_address} to this command. A copy of a cluster also needs a \
             new --cluster-key-file on all its nodes, because it would otherwise merge with its original"
        );
    }
    // The stored map shows the address before a move until the node has joined at the new one.
    let former_address = [Some(previous_address), map_address].into_iter().flatten().find(|former| *former != address);
    if let Some(former_address) = former_address {
        check_original_is_stopped(node_id, former_address, check, data_directory).await?;
        create_marker(data_directory, ADDRESS_CHANGE_MARKER_NAME)
            .with_context(|| format!("cannot create {ADDRESS_CHANGE_MARKER_NAME} in --data-dir"))?;
    }
    if bound_address.as_deref() != Some(address) {
        match write_file_atomically(&data_directory.join(ADDRESS_FILE_NAME), &format_address_file(address), 0o600) {
            // The stored map binds the directory meanwhile, so a full disk need not stop an upgraded node.
            Err(error) if bound_address.is_none() && map_address == Some(address) => {
                tracing::warn!(%error, "cannot write {ADDRESS_FILE_NAME} in --data-dir; the next start tries again");
            }
            result => result.with_context(|| format!("cannot write {ADDRESS_FILE_NAME} in --data-dir"))?,
        }
    }
    Ok(data_directory.join(ADDRESS_CHANGE_MARKER_NAME).try_exists()?)
}

/// Fails if a process with `node_id` answers at `former_address`, or did so at an earlier start.
async fn check_original_is_stopped(
    node_id: NodeId,
    former_address: &str,
    check: &AddressCheck,
    data_directory: &Path,
) -> Result<()> {
    let marker_path = data_directory.join(DUPLICATE_MARKER_NAME);
    let describe_refusal = || {
        format!(
            "--data-dir is a copy of node_id={node_id}, which was found running at {former_address}; give all nodes of \
             a copied cluster a new --cluster-key-file, or stop the original permanently, and then delete {}",
            marker_path.display()
        )
    };
    if check.fetch_node_id(&former_address.into(), PROBE_TIMEOUT).await == Some(node_id) {
        create_marker(data_directory, DUPLICATE_MARKER_NAME).with_context(describe_refusal)?;
    }
    ensure!(!marker_path.try_exists()?, describe_refusal());
    Ok(())
}
