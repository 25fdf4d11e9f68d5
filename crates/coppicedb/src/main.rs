//! The `coppice` program: a CoppiceDB node, and the commands that start, inspect and operate a cluster.

mod admin_client;
mod affinity;
mod allocator;
mod atomic_file;
mod certificates;
mod commands;
mod init_token;
mod local_cluster;
mod options;
mod pem;
mod process;
mod report;
mod runtime;

use clap::Parser;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

fn main() -> ExitCode {
    process::install_panic_hook();
    process::raise_open_file_limit();
    match commands::run_command(commands::Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if process::is_broken_pipe(&error) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {}", report::escape_control_characters(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}
