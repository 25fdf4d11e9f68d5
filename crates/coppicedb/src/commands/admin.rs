//! The commands that send one admin request and print its response.

use crate::admin_client::{AdminClient, ClientOptions};
use crate::options::{parse_peer_address, parse_split_size};
use crate::report;
use anyhow::{Result, bail, ensure};
use clap::value_parser;
use coppicedb_controller::{AdminRequest, ClusterStatus, Confirmation, RepairTimeouts};
use coppicedb_protocol::{GroupId, NodeId, PartitionId, PeerAddress};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{Write, stdout};

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Split a leaf in two
    #[command(after_help = "Example:\n  coppice admin split inventory 4294967297")]
    Split {
        /// Name of the table
        table: String,
        /// Id of the leaf, from `coppice tree`
        partition_id: u64,
    },
    /// Start to move a leaf to another replica group
    #[command(after_help = "Example:\n  coppice admin migrate inventory 4294967297 --group 3")]
    Migrate {
        /// Name of the table
        table: String,
        /// Id of the leaf, from `coppice tree`
        partition_id: u64,
        /// Id of the destination [default: the next group]
        #[arg(long, env = "COPPICE_GROUP", value_name = "ID")]
        group: Option<u32>,
    },
    /// Set the split thresholds of one table; with no flag, restore the cluster's defaults
    #[command(after_help = "Example:\n  coppice admin set-limits inventory --split-size 16MB --split-write-rate 200")]
    SetLimits {
        /// Name of the table
        table: String,
        /// Size at which a leaf splits
        #[arg(long, env = "COPPICE_SPLIT_SIZE", value_name = "SIZE", value_parser = parse_split_size)]
        split_size: Option<u64>,
        /// Writes per second at which a leaf splits
        #[arg(long, env = "COPPICE_SPLIT_WRITE_RATE", value_name = "N", value_parser = value_parser!(u32).range(1..))]
        split_write_rate: Option<u32>,
        /// Reads per second at which a leaf splits
        #[arg(long, env = "COPPICE_SPLIT_READ_RATE", value_name = "N", value_parser = value_parser!(u32).range(1..))]
        split_read_rate: Option<u32>,
    },
    /// Start to move every replica off a node; it can be stopped when `coppice status` shows none left
    #[command(after_help = "Example:\n  coppice admin drain-node 812736451029")]
    DrainNode {
        /// Id of the node, from `coppice status`
        node_id: u64,
        /// Let the node host replicas again
        #[arg(long, env = "COPPICE_CANCEL")]
        cancel: bool,
    },
    /// Declare a down node permanently lost, so that restarted replicas stop waiting for it
    #[command(after_help = "Example:\n  coppice admin remove-node 812736451029")]
    RemoveNode {
        /// Id of the node, from `coppice status`
        node_id: u64,
    },
    /// Declare that a rebooted node has its current disk, so that it stops waiting for peers that are down
    ///
    /// If the disk is in fact an old copy, acknowledged writes can be lost, transactions can be half applied, and a key
    /// range can get two owners. The peers that are down get whole new copies when they return.
    #[command(after_help = "Example:\n  coppice admin trust-disk 812736451029")]
    TrustDisk {
        /// Id of the rebooted node, from `coppice status`
        node_id: u64,
    },
    /// Restart the groups that have permanently lost two of their three replicas, and list what they may have lost
    ///
    /// Run remove-node for the lost nodes first, and make sure that they never start again with their data. Without
    /// --accept-data-loss, it only says what it would do. For a group that serves again, it repeats the list.
    #[command(
        after_help = "Example:\n  coppice admin recover-group --accept-data-loss --remaining-nodes db1:13050,db4:13050"
    )]
    RecoverGroup {
        /// Ids of the groups, from `coppice status` [default: all that are lost]
        #[arg(value_name = "GROUP_ID")]
        group_ids: Vec<u32>,
        /// Give up the acknowledged writes that the surviving replicas lack
        #[arg(long, env = "COPPICE_ACCEPT_DATA_LOSS")]
        accept_data_loss: bool,
        /// The --advertise address of every data node that still has its data; all must answer. Required if the
        /// controller is lost, because the node that gets the command may not know them all
        #[arg(long, env = "COPPICE_REMAINING_NODES", value_name = "HOST:PORT,...", value_delimiter = ',')]
        #[arg(value_parser = parse_peer_address)]
        remaining_nodes: Vec<PeerAddress>,
    },
    /// Set how long a down node keeps its replicas before they are rebuilt elsewhere; prints all three timeouts
    #[command(after_help = "Example:\n  coppice admin set-repair-timeouts --clean-stop-timeout 1200")]
    SetRepairTimeouts {
        /// Seconds after a node fails; a new cluster has 30
        #[arg(long, env = "COPPICE_FAILURE_TIMEOUT", value_name = "SECONDS")]
        failure_timeout: Option<u32>,
        /// Seconds after a node stops on SIGTERM or SIGINT; a new cluster has 600
        #[arg(long, env = "COPPICE_CLEAN_STOP_TIMEOUT", value_name = "SECONDS")]
        clean_stop_timeout: Option<u32>,
        /// Seconds after over a tenth of a zone's machines, and at least two, go down; a new cluster has 1800
        #[arg(long, env = "COPPICE_ZONE_OUTAGE_TIMEOUT", value_name = "SECONDS")]
        zone_outage_timeout: Option<u32>,
    },
    /// End an upgrade once every node runs the new release; a rollback is then no longer possible
    #[command(after_help = "Example:\n  coppice admin finalize-upgrade")]
    FinalizeUpgrade,
    /// Compare the checksums of each group's replicas; exits with 1 unless all are equal
    #[command(after_help = "Example:\n  coppice admin check-replicas --json")]
    CheckReplicas,
    /// Compare a secondary index with its table, also under traffic; exits with 1 if they differ
    #[command(after_help = "Example:\n  coppice admin check-index inventory offers")]
    CheckIndex {
        /// Name of the table
        table: String,
        /// Name of the index
        index: String,
    },
    /// Discard the entries of a secondary index and backfill it; it cannot be read until that has ended
    #[command(after_help = "Example:\n  coppice admin rebuild-index inventory offers")]
    RebuildIndex {
        /// Name of the table
        table: String,
        /// Name of the index
        index: String,
    },
    /// Change the retention and the shards of a table's streams; prints all three settings
    #[command(after_help = "Example:\n  coppice admin set-stream inventory --retention 6h --shards 64")]
    SetStream {
        /// Name of the table
        table: String,
        /// How long a record is kept, up to 35 days; a new table has 24h
        #[arg(long, env = "COPPICE_STREAM_RETENTION", value_name = "DURATION", value_parser = humantime::parse_duration)]
        retention: Option<std::time::Duration>,
        /// Least number of shards, a power of two up to 1024; shards never merge
        #[arg(long, env = "COPPICE_SHARDS", value_name = "N")]
        shards: Option<u16>,
        /// Keep all items of a partition key in one shard; it can change only while no stream is enabled
        #[arg(long, env = "COPPICE_SHARD_BY_PARTITION_KEY", value_name = "BOOL")]
        shard_by_partition_key: Option<bool>,
    },
    /// Move the older records of all streams to an object store, or change its S3 key or the local retention
    #[command(
        after_help = "Example:\n  coppice admin set-stream-archive --destination s3://bucket/streams --s3-node-credentials"
    )]
    SetStreamArchive {
        /// A directory that every node shares, as file:///PATH, or s3://BUCKET/PREFIX
        #[arg(long, env = "COPPICE_STREAM_ARCHIVE", value_name = "URL", required_unless_present = "remove")]
        destination: Option<String>,
        /// How long a record stays in the cluster [default: unchanged, at first 10m]
        #[arg(long, env = "COPPICE_LOCAL_RETENTION", value_name = "DURATION", value_parser = humantime::parse_duration)]
        local_retention: Option<std::time::Duration>,
        /// Let this cluster delete the expired objects, after all its nodes have moved or its cluster key has changed; never on a copy
        #[arg(long, env = "COPPICE_TAKE_OVER")]
        take_over: bool,
        /// Use no object store; the cluster must have no stream
        #[arg(long, env = "COPPICE_REMOVE", conflicts_with_all = ["destination", "local_retention", "take_over"])]
        remove: bool,
        /// With --remove, leave the objects of deleted streams that this cluster cannot delete
        #[arg(long, env = "COPPICE_KEEP_OBJECTS", conflicts_with = "destination")]
        keep_objects: bool,
        #[command(flatten)]
        s3: super::backup::S3Options,
    },
    /// Delete the records of a table's disabled streams before they expire; the table may have been deleted
    #[command(after_help = "Example:\n  coppice admin delete-streams inventory")]
    DeleteStreams {
        /// Name of the table
        table: String,
    },
}

pub fn run_admin_command(command: AdminCommand, options: &ClientOptions) -> Result<()> {
    let request = match command {
        AdminCommand::Split { table, partition_id } => {
            AdminRequest::Split { table, partition_id: PartitionId(partition_id) }
        }
        AdminCommand::Migrate { table, partition_id, group } => {
            AdminRequest::Migrate { table, partition_id: PartitionId(partition_id), destination: group.map(GroupId) }
        }
        AdminCommand::SetLimits { table, split_size, split_write_rate, split_read_rate } => AdminRequest::SetLimits {
            table,
            size_bytes: split_size,
            write_rate: split_write_rate,
            read_rate: split_read_rate,
        },
        AdminCommand::DrainNode { node_id, cancel: false } => AdminRequest::DrainNode { node_id: NodeId(node_id) },
        AdminCommand::DrainNode { node_id, cancel: true } => AdminRequest::CancelDrain { node_id: NodeId(node_id) },
        AdminCommand::RemoveNode { node_id } => AdminRequest::RemoveNode { node_id: NodeId(node_id) },
        AdminCommand::FinalizeUpgrade => AdminRequest::FinalizeUpgrade,
        AdminCommand::TrustDisk { node_id } => AdminRequest::TrustDisk { node_id: NodeId(node_id) },
        AdminCommand::RecoverGroup { group_ids, accept_data_loss, remaining_nodes } => {
            let group_ids = group_ids.into_iter().map(GroupId).collect();
            let remaining_addresses = remaining_nodes.into_iter().collect();
            let request =
                AdminRequest::RecoverGroups { group_ids, accepts_data_loss: accept_data_loss, remaining_addresses };
            return print_response(options, &request, report::format_group_recovery).map(drop);
        }
        AdminCommand::SetRepairTimeouts { failure_timeout, clean_stop_timeout, zone_outage_timeout } => {
            AdminRequest::SetRepairTimeouts(RepairTimeouts {
                failure_seconds: failure_timeout,
                clean_stop_seconds: clean_stop_timeout,
                zone_outage_seconds: zone_outage_timeout,
            })
        }
        AdminCommand::CheckIndex { table, index } => return super::check_index::check_index(options, table, index),
        AdminCommand::RebuildIndex { table, index } => AdminRequest::RebuildIndex { table, index },
        AdminCommand::SetStream { table, retention, shards, shard_by_partition_key } => {
            let options = coppicedb_protocol::StreamOptions {
                retention_seconds: retention.map(|retention| retention.as_secs()),
                min_shard_count: shards,
                is_sharded_by_hash_key: shard_by_partition_key,
            };
            AdminRequest::SetStream { table, options }
        }
        AdminCommand::SetStreamArchive { destination, local_retention, take_over, keep_objects, s3, remove: _ } => {
            let request = crate::runtime::stream_archive::StreamArchiveRequest {
                destination: destination.map(|url| s3.build_stored_location(url)).transpose()?,
                local_retention_seconds: local_retention.map(|retention| retention.as_secs()),
                take_over,
                keep_objects,
                operation: Default::default(),
            };
            return print_confirmation(options, &request);
        }
        AdminCommand::DeleteStreams { table } => AdminRequest::DeleteStreams { table_name: table },
        AdminCommand::CheckReplicas => {
            let check = print_response(options, &AdminRequest::CheckReplicas, report::format_replica_check)?;
            if !check.incomplete_groups.is_empty() && check.mismatched_groups.is_empty() {
                let status: ClusterStatus =
                    AdminClient::from_options(options)?.fetch_response(&AdminRequest::Status)?;
                let down_nodes = status.nodes.iter().filter(|node| !node.up && node.replica_count > 0);
                let down_node_ids = Vec::from_iter(down_nodes.map(|node| node.id.0));
                bail!("not every replica was compared: down_node_ids={down_node_ids:?}");
            }
            ensure!(check.is_consistent, "not every group was found consistent");
            return Ok(());
        }
    };
    print_confirmation(options, &request)
}

/// Sends `request`, prints the response as JSON or through `format_response`, and returns it.
pub fn print_response<T: DeserializeOwned>(
    options: &ClientOptions,
    request: &impl Serialize,
    format_response: impl FnOnce(&T) -> String,
) -> Result<T> {
    let json = AdminClient::from_options(options)?.fetch_json(request)?;
    let response = serde_json::from_str(&json)?;
    let text = if options.json { json } else { format_response(&response) };
    writeln!(stdout(), "{}", text.trim_end())?;
    Ok(response)
}

fn print_confirmation(options: &ClientOptions, request: &impl Serialize) -> Result<()> {
    print_response(options, request, |confirmation: &Confirmation| confirmation.message.clone()).map(drop)
}
