//! Loading a node's key files.

use crate::options::SharedOptions;
use crate::pem::read_pem_file;
use anyhow::{Context, Result};
use coppicedb_api::CredentialStore;
use coppicedb_rpc::{ClusterKey, create_crypto_provider};
use std::{path::Path, sync::Arc, time::Duration};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the key with which a node with `options` authenticates its peers.
pub fn load_cluster_key(options: &SharedOptions) -> Result<Option<ClusterKey>> {
    let Some(path) = &options.cluster_key_file else { return Ok(None) };
    let load = || anyhow::Ok(ClusterKey::parse_text(&std::fs::read_to_string(path)?)?);
    let key = load().with_context(|| format!("cannot use --cluster-key-file {}", path.display()))?;
    Ok(Some(if options.credentials_file.is_some() { key } else { key.derive_unsigned_api_key() }))
}

pub fn load_credentials(path: &Path) -> Result<Arc<CredentialStore>> {
    Ok(Arc::new(CredentialStore::open(path).context("cannot use --credentials-file")?))
}

pub fn load_tls_acceptor(certificate_path: &Path, key_path: &Path) -> Result<TlsAcceptor> {
    let load_certificates =
        || anyhow::Ok(CertificateDer::pem_slice_iter(&read_pem_file(certificate_path)?).collect::<Result<_, _>>()?);
    let load_key = || anyhow::Ok(PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?)?);
    let certificates =
        load_certificates().with_context(|| format!("cannot use --tls-cert-file {}", certificate_path.display()))?;
    let key = load_key().with_context(|| format!("cannot use --tls-key-file {}", key_path.display()))?;
    let builder =
        ServerConfig::builder_with_provider(create_crypto_provider()).with_safe_default_protocol_versions()?;
    let config = builder.with_no_client_auth().with_single_cert(certificates, key);
    Ok(Arc::new(config.context("--tls-cert-file and --tls-key-file are not a certificate and its key")?).into())
}

/// Rereads the credentials file indefinitely. While it is unusable, the previous keys that it still has stay valid.
pub async fn reload_credentials(store: Arc<CredentialStore>) {
    let mut has_failed = false;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let result = store.reload_file();
        match &result {
            Ok(true) => tracing::info!("reloaded --credentials-file"),
            Err(error) if !has_failed => {
                tracing::warn!(%error, "no access key is added or changed until the file is corrected")
            }
            _ => {}
        }
        has_failed = result.is_err();
    }
}
