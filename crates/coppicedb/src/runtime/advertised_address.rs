//! Stops a node whose `--advertise` address belongs to another running node.

use anyhow::{Error, Result, ensure};
use coppicedb_rpc::AddressCheck;
use std::time::Duration;

/// A node that cannot reach its own address starts this much later.
pub const STARTUP_TIMEOUT: Duration = Duration::from_millis(500);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub async fn check_address(check: &AddressCheck, address: &str, timeout: Duration) -> Result<()> {
    ensure!(
        !check.is_address_taken(timeout).await,
        "another running node has --advertise {address}; give this node an address of its own"
    );
    Ok(())
}

/// Repeats the check until it fails. The owner of the address may have been down at the start.
pub async fn monitor_address(check: &AddressCheck, address: &str) -> Error {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = check_address(check, address, CHECK_INTERVAL).await {
            return error;
        }
    }
}
