//! Binds a data directory to its `--advertise` address, so that a copy of it does not pass for a node that has moved.
//!
//! Peers take a known node id at a new address for a node that has moved, so a copy and its original would act as one
//! replica. Only the operator can tell a move from a copy, and states it with `--moved-from`. Addresses are compared as
//! text, so a host name that resolves to a new IP address is no move. See `journal/decisions/710-bound-address.md`.
//!
//! A copy needs that flag too, so a directory that has kept its cluster key moves only into a cluster that is running.
//!
//! Invariant: a process sends and receives no frame before this check has passed.

use crate::atomic_file::write_file_atomically;
use crate::options::NodeOptions;
use anyhow::{Context, Result, bail, ensure};
use coppicedb_node::Node;
use coppicedb_protocol::{NodeId, NodeState, PeerAddress, is_same_process};
use coppicedb_rpc::AddressCheck;
use futures_util::stream::{self, StreamExt};
use std::{fs, io, path::Path, time::Duration};

/// A node whose previous address is silent starts this much later.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Holds one line: the address, a space, and the checksum of the address.
const ADDRESS_FILE_NAME: &str = "advertised-address";
/// Records a refusal. Otherwise a copy that a supervisor keeps restarting would pass once the original restarts.
const DUPLICATE_MARKER_NAME: &str = "duplicate-node";
/// Records that the node has ever moved.
const ADDRESS_CHANGE_MARKER_NAME: &str = "address-changed";
/// Holds the fingerprint of the cluster key of the last start, in hexadecimal.
const FINGERPRINT_FILE_NAME: &str = "key-fingerprint";
const MAX_CONCURRENT_PROBE_COUNT: usize = 64;

/// What the command line says about a change of the address.
pub struct MoveSettings {
    moved_from: Option<PeerAddress>,
    is_confirmed: bool,
    join_addresses: Vec<PeerAddress>,
    fingerprint_text: String,
}

impl MoveSettings {
    pub fn from_options(options: &NodeOptions, key_fingerprint: u64) -> Self {
        Self {
            moved_from: options.moved_from.clone(),
            is_confirmed: options.confirm_move,
            join_addresses: options.join.clone(),
            fingerprint_text: format!("{key_fingerprint:016x}\n"),
        }
    }
}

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

/// Binds `data_directory` to `address`. Fails if it is bound to another address that `settings` do not name, or if
/// it can be a copy. `node` is shard 0, and has run no turn. Returns whether its address has ever changed.
pub async fn bind_address(
    node: &Node,
    address: &str,
    settings: &MoveSettings,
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
            settings.moved_from.as_deref() == Some(previous_address),
            "--data-dir belongs to node_id={node_id} at {previous_address}, but this process advertises {address}; if \
             that node has moved, add --moved-from {previous_address} to this command. A copy of a cluster also needs a \
             new --cluster-key-file on all its nodes, because it would otherwise merge with its original"
        );
    }
    // The stored map shows the address before a move until the node has joined at the new one.
    let former_address = [Some(previous_address), map_address].into_iter().flatten().find(|former| *former != address);
    let fingerprint_path = data_directory.join(FINGERPRINT_FILE_NAME);
    let has_same_key = fs::read_to_string(&fingerprint_path).is_ok_and(|text| text == settings.fingerprint_text);
    if let Some(former_address) = former_address {
        let is_checked = previous_address != address && has_same_key && !settings.is_confirmed;
        let own_addresses = [address, previous_address];
        let (original_result, cluster_result) =
            tokio::join!(check_original_is_stopped(node_id, former_address, check, data_directory), async {
                if is_checked { check_cluster_is_running(node, own_addresses, settings, check).await } else { Ok(()) }
            });
        original_result.and(cluster_result)?;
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
    if !has_same_key && let Err(error) = write_file_atomically(&fingerprint_path, &settings.fingerprint_text, 0o600) {
        tracing::warn!(%error, "cannot write {FINGERPRINT_FILE_NAME} in --data-dir; the next start tries again");
    }
    Ok(data_directory.join(ADDRESS_CHANGE_MARKER_NAME).try_exists()?)
}

/// Fails unless another data node of the stored map answers at a join address, or at its own if the join addresses are
/// all among `own_addresses`, the new and the previous one. The join addresses of a copy are other copies, which this
/// check keeps from answering.
async fn check_cluster_is_running(
    node: &Node,
    own_addresses: [&str; 2],
    settings: &MoveSettings,
    check: &AddressCheck,
) -> Result<()> {
    let (map, node_id) = (node.get_map(), node.get_node_id());
    let first_shards = map.nodes.values().filter(|peer| peer.shard_index == 0);
    let peers: Vec<_> = first_shards.filter(|peer| peer.id != node_id && peer.state != NodeState::Removed).collect();
    // Without a peer, a copy has nothing to capture.
    if peers.is_empty() {
        return Ok(());
    }
    let is_own = |address: &PeerAddress| own_addresses.iter().any(|own| is_same_process(own, address));
    // Another node can have moved to the previous address.
    let mut addresses: Vec<_> =
        settings.join_addresses.iter().filter(|address| !is_same_process(address, own_addresses[0])).collect();
    if settings.join_addresses.iter().all(is_own) {
        addresses.extend(peers.iter().filter(|peer| !peer.is_gateway_only).map(|peer| &peer.peer_address));
    }
    let probes = stream::iter(&addresses).map(|address| check.fetch_node_id(address, PROBE_TIMEOUT));
    let mut answers = probes.buffer_unordered(MAX_CONCURRENT_PROBE_COUNT);
    while let Some(answer) = answers.next().await {
        if peers.iter().any(|peer| Some(peer.id) == answer && !peer.is_gateway_only) {
            return Ok(());
        }
    }
    bail!(
        "--data-dir can be a copy of node_id={node_id}: it has kept its cluster key, and no other data node of its \
         cluster answered at its --join addresses. Give all nodes of a copied cluster a new --cluster-key-file. If this \
         node has moved and never starts at {} again, start another node first, or add --confirm-move",
        own_addresses[1]
    )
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
