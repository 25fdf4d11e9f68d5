//! Keeps an upgrade from turning on TLS under clients that use `http://`.

use super::previous_address::read_bound_address;
use anyhow::{Context, Result, ensure};
use coppicedb_disk::{StoredFormat, read_stored_format};
use std::path::Path;

/// Releases with a lower directory version served plain HTTP unless they had a certificate.
const FIRST_TLS_DEFAULT_VERSION: u32 = 9;

/// Fails if `data_directory` is older than the default of TLS. It must precede the opening of the storage, which
/// upgrades the directory.
pub fn check_tls_default(data_directory: &Path) -> Result<()> {
    let directory = data_directory.display();
    let format = read_stored_format(data_directory).with_context(|| format!("cannot read --data-dir {directory}"));
    // The address file identifies a later directory whose copy of the metadata is damaged or unreadable.
    let has_tls_default = read_bound_address(data_directory).is_some()
        || matches!(format?, StoredFormat::Empty | StoredFormat::Version(FIRST_TLS_DEFAULT_VERSION..));
    ensure!(
        has_tls_default,
        "--data-dir {directory} is from a release that served plain HTTP by default, and this one serves TLS beyond \
         loopback. Pass --allow-plain-http to keep http:// clients working, or pass --tls and give the clients https:// \
         and the certificate that `coppice keygen --ca-only` writes. The directory is unchanged"
    );
    Ok(())
}
