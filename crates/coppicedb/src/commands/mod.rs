//! The subcommands.

mod admin;
mod backup;
mod check_index;
mod cluster;
mod demo;
mod import;
pub mod init;
pub mod keygen;
mod salvage;
mod startup_checks;
mod status;

use crate::admin_client::ClientOptions;
use crate::options::NodeOptions;
use crate::{process, report, runtime};
use anyhow::{Result, ensure};
use coppicedb_controller::AdminRequest;
use coppicedb_workload::BenchArguments;

/// A self-splitting, replicated key-value database that speaks the DynamoDB protocol.
#[derive(clap::Parser)]
#[command(name = "coppice", version, max_term_width = 120)]
#[command(after_help = "Examples:
  coppice demo
  coppice cluster --data-dir data
  coppice status")]
pub enum Command {
    /// Watch a temporary cluster split under load and survive the loss of a node
    #[command(after_help = "Example:\n  coppice demo")]
    Demo(demo::DemoOptions),
    /// Run several nodes on this machine, in the foreground
    #[command(after_help = "Examples:
  coppice cluster --data-dir data
  coppice cluster --data-dir data --nodes 5 --port 9000 --split-size 4MB")]
    Cluster(cluster::ClusterOptions),
    /// Run one node
    #[command(after_help = "Examples:
  coppice node --data-dir data
  coppice node --data-dir /var/lib/coppice --listen 0.0.0.0:8000 --advertise db1:13050 \\
      --join db1:13050,db2:13050,db3:13050 --credentials-file credentials --cluster-key-file cluster.key")]
    Node(Box<NodeOptions>),
    /// Found a cluster, once, from a waiting node and the nodes that it can reach
    #[command(after_help = "Example:
  coppice init --endpoint https://db1:8000 --ca-file cluster.ca.pem --credentials-file credentials")]
    Init(init::InitOptions),
    /// Write the keys, the CA certificate and the init token that a cluster needs beyond loopback
    #[command(after_help = "Examples:
  coppice keygen
  coppice keygen --access-key-only --role read-write --profile game --credentials-file game-credentials
  coppice keygen --ca-only --cluster-key-file /etc/coppice/cluster.key --ca-file cluster.ca.pem
  coppice keygen --proxy-name db.example.com
  coppice keygen --credentials-file /etc/coppice/credentials --cluster-key-file /etc/coppice/cluster.key")]
    Keygen(keygen::KeygenOptions),
    /// Show the nodes and the health of replication
    #[command(after_help = "Examples:
  coppice status --endpoint https://db1:8000 --ca-file cluster.ca.pem --credentials-file credentials --json
  coppice status --wait-healthy --wait-timeout 600")]
    Status(status::StatusOptions),
    /// Show the partitions of a table
    #[command(after_help = "Example:\n  coppice tree inventory")]
    Tree {
        /// Name of the table
        table: String,
        /// Most partitions to draw, the busiest first; --json lists all
        #[arg(long, env = "COPPICE_LIMIT", value_name = "N", default_value_t = 200)]
        limit: usize,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Show the busiest hash keys and items of a table
    #[command(after_help = "Example:\n  coppice hot-keys inventory --limit 5")]
    HotKeys {
        /// Name of the table
        table: String,
        /// Most hash keys, and most items, to list
        #[arg(long, env = "COPPICE_LIMIT", value_name = "N", default_value_t = 10)]
        limit: u32,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Split, migrate, drain, remove and check
    #[command(after_help = "Examples:
  coppice admin set-limits inventory --split-size 16MB
  coppice admin drain-node 812736451029")]
    Admin {
        #[command(subcommand)]
        command: admin::AdminCommand,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Back up all tables continuously, to a directory or an S3-compatible store
    #[command(after_help = "Examples:
  coppice backup start --destination s3://backups/game --s3-credentials-file s3-key
  coppice backup status")]
    Backup {
        #[command(subcommand)]
        command: backup::BackupCommand,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Restore all tables of a backup as they were at one time; never overwrites a table
    #[command(after_help = "Example:
  coppice restore --source file:///mnt/backup --time 2027-01-08T12:00:00Z --table-suffix -noon")]
    Restore(backup::RestoreOptions),
    /// Create a table from an export of DynamoDB
    #[command(after_help = "Example:
  coppice import inventory --source file:///mnt/export --hash-key player:S --sort-key slot:N")]
    Import(import::ImportOptions),
    /// Write a table of the backup in DynamoDB's export format
    #[command(after_help = "Example:\n  coppice export inventory --destination file:///mnt/export")]
    Export(backup::ExportOptions),
    /// After the permanent loss of a majority, copy the tables of stopped nodes to a new cluster; recent writes can be
    /// lost
    #[command(after_help = "Example:\n  coppice salvage --data-dir /var/lib/coppice --endpoint https://new1:8000")]
    Salvage(salvage::SalvageOptions),
    /// Run a workload against any DynamoDB endpoint, and verify the answers
    #[command(after_help = "Examples:
  coppice bench purlane --rate 2000
  coppice bench viral --endpoints http://127.0.0.1:8000,http://127.0.0.1:8001 --duration 30")]
    Bench(Box<BenchArguments>),
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo(options) => demo::run_demo(&options),
        Command::Cluster(options) => cluster::run_cluster(&options),
        Command::Node(options) => run_node_process(&options),
        Command::Init(options) => init::run_init(&options),
        Command::Keygen(options) => keygen::write_key_files(&options),
        Command::Status(options) => status::print_status(&options),
        Command::Tree { table, limit, client } => {
            admin::print_response(&client, &AdminRequest::Tree { table }, |tree| report::format_tree(tree, limit))
                .map(drop)
        }
        Command::HotKeys { table, limit, client } => {
            admin::print_response(&client, &AdminRequest::HotKeys { table, limit }, report::format_hot_keys).map(drop)
        }
        Command::Admin { command, client } => admin::run_admin_command(command, &client),
        Command::Backup { command, client } => backup::run_backup_command(command, &client),
        Command::Restore(options) => backup::restore_tables(options),
        Command::Import(options) => import::import_table(options),
        Command::Export(options) => backup::export_table(options),
        Command::Salvage(options) => salvage::run_salvage(&options),
        Command::Bench(arguments) => {
            ensure!(coppicedb_workload::run_bench(*arguments)?.is_clean(), "the check of the answers failed");
            Ok(())
        }
    }
}

fn run_node_process(options: &NodeOptions) -> ! {
    process::grow_descriptor_table();
    process::restrict_file_modes();
    process::initialize_logging(&options.log);
    let result = startup_checks::check_node_options(options).and_then(|()| runtime::run_node(options));
    match &result {
        Ok(()) => tracing::info!("node stopped"),
        Err(error) => tracing::error!("{error:#}"),
    }
    process::exit_immediately(i32::from(result.is_err()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::CommandFactory;

    fn assert_flags_have_variables(command: &clap::Command) {
        for argument in command.get_arguments() {
            let Some(flag) = argument.get_long() else { continue };
            let variable = argument.get_env().unwrap_or_default().to_string_lossy();
            assert!(variable.starts_with("COPPICE_"), "command={}, flag={flag}", command.get_name());
        }
        command.get_subcommands().for_each(assert_flags_have_variables);
    }

    #[test]
    fn test_every_flag_has_environment_variable() {
        Command::command().debug_assert();
        assert_flags_have_variables(&Command::command());
    }
}
