//! Loading a node's key files.

use anyhow::{Context, Result};
use coppicedb_api::CredentialStore;
use coppicedb_rpc::ClusterKey;
use std::{path::Path, sync::Arc, time::Duration};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub fn read_cluster_key(path: &Path) -> Result<ClusterKey> {
    let read = || anyhow::Ok(ClusterKey::parse_text(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot use --cluster-key-file {}", path.display()))
}

pub fn load_credentials(path: &Path) -> Result<Arc<CredentialStore>> {
    Ok(Arc::new(CredentialStore::open(path).context("cannot use --credentials-file")?))
}

fn log_permissions(store: &CredentialStore) {
    for permissions in store.get_credentials().iterate_permissions() {
        let tables = permissions.tables.as_ref().map_or("all".into(), ToString::to_string);
        tracing::info!(key_id = permissions.key_id, role = %permissions.role, tables, "access key loaded");
    }
}

/// Rereads the credentials file indefinitely. While it is unusable, the previous keys that it still has stay valid.
pub async fn reload_credentials(store: Arc<CredentialStore>) {
    log_permissions(&store);
    let mut has_failed = false;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let result = store.reload_file();
        match &result {
            Ok(true) => {
                tracing::info!("reloaded --credentials-file");
                log_permissions(&store);
            }
            Err(error) if !has_failed => {
                tracing::warn!(%error, "no access key is added or changed until the file is corrected")
            }
            _ => {}
        }
        has_failed = result.is_err();
    }
}
