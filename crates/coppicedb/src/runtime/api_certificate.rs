//! The certificate of the API port, which can be replaced while the node runs.

use crate::certificates::{CertificateAuthority, DAY};
use crate::options::CertificateSource;
use crate::pem::read_pem_file;
use anyhow::{Context, Result};
use coppicedb_rpc::{ClusterKey, create_crypto_provider};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::{ServerConfig, sign::CertifiedKey};
use x509_cert::der::Decode;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = DAY.saturating_mul(30);

/// Returns a flag that SIGHUP sets. A node without TLS ignores it.
pub fn register_reload_flag() -> std::io::Result<Arc<AtomicBool>> {
    let flag = Arc::default();
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::clone(&flag))?;
    Ok(flag)
}

#[derive(Debug)]
struct LoadedCertificate {
    key: Arc<CertifiedKey>,
    loaded_at: SystemTime,
    /// The earliest expiry in the chain.
    expires_at: Option<SystemTime>,
    /// The latest start of validity in the chain.
    starts_at: Option<SystemTime>,
    /// When the files that a reload has refused are read again.
    retry_at: Option<SystemTime>,
}

impl LoadedCertificate {
    fn is_valid_at(&self, time: SystemTime) -> bool {
        self.starts_at.is_none_or(|start| start <= time) && self.expires_at.is_none_or(|expiry| time <= expiry)
    }
}

fn load_certificate(
    source: &CertificateSource,
    cluster_key: Option<&ClusterKey>,
    now: SystemTime,
) -> Result<LoadedCertificate> {
    let (chain, private_key): (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) = match source {
        CertificateSource::Files { certificate_path, key_path } => {
            let load_chain = || {
                anyhow::Ok(CertificateDer::pem_slice_iter(&read_pem_file(certificate_path)?).collect::<Result<_, _>>()?)
            };
            let load_key = || anyhow::Ok(PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?)?);
            (
                load_chain().with_context(|| format!("cannot use --tls-cert-file {}", certificate_path.display()))?,
                load_key().with_context(|| format!("cannot use --tls-key-file {}", key_path.display()))?,
            )
        }
        CertificateSource::ClusterKey { names } => {
            let cluster_key =
                cluster_key.context("--tls and --tls-name require --cluster-key-file; `coppice keygen` writes it")?;
            let authority = CertificateAuthority::from_cluster_key(cluster_key)?;
            let (certificate, key) = authority.issue_certificate(names, now)?;
            (vec![certificate.into()], PrivateKeyDer::Pkcs8(key.serialize_der().into()))
        }
    };
    let parsed_chain = chain.iter().filter_map(|certificate| x509_cert::Certificate::from_der(certificate).ok());
    let validities = Vec::from_iter(parsed_chain.map(|parsed| *parsed.tbs_certificate().validity()));
    let starts_at = validities.iter().map(|validity| validity.not_before.to_system_time()).max();
    let expires_at = validities.iter().map(|validity| validity.not_after.to_system_time()).min();
    if let Some(expires_at) = expires_at.filter(|&expires_at| expires_at < now) {
        let expires_at = humantime::format_rfc3339_seconds(expires_at);
        tracing::warn!(%expires_at, "--tls-cert-file has expired, so clients refuse it; replace it and send SIGHUP");
    }
    let key = CertifiedKey::from_der(chain, private_key, &create_crypto_provider())
        .context("--tls-cert-file and --tls-key-file are not a certificate and its key")?;
    Ok(LoadedCertificate { key: Arc::new(key), loaded_at: now, expires_at, starts_at, retry_at: None })
}

#[derive(Debug)]
pub struct ApiCertificate {
    source: CertificateSource,
    cluster_key: Option<ClusterKey>,
    current: Mutex<LoadedCertificate>,
}

impl ApiCertificate {
    pub fn from_source(source: CertificateSource, cluster_key: Option<ClusterKey>) -> Result<Arc<Self>> {
        let current = Mutex::new(load_certificate(&source, cluster_key.as_ref(), SystemTime::now())?);
        Ok(Arc::new(Self { source, cluster_key, current }))
    }

    pub fn create_acceptor(self: Arc<Self>) -> Result<TlsAcceptor> {
        let builder =
            ServerConfig::builder_with_provider(create_crypto_provider()).with_safe_default_protocol_versions()?;
        Ok(Arc::new(builder.with_no_client_auth().with_cert_resolver(self)).into())
    }

    pub fn get_expiry_time(&self) -> Option<SystemTime> {
        self.lock_current().expires_at
    }

    /// Reloads the certificate whenever `has_reload_request` is set or a renewal is due. Connections stay open.
    pub async fn run_reloads(self: Arc<Self>, has_reload_request: Arc<AtomicBool>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.reload_if_due(has_reload_request.swap(false, Ordering::Relaxed), SystemTime::now());
        }
    }

    fn reload_if_due(&self, has_reload_request: bool, now: SystemTime) {
        // The node's own certificate is also renewed after a wrong clock has been set back.
        let loaded_at = self.lock_current().loaded_at;
        let is_renewal_due = matches!(self.source, CertificateSource::ClusterKey { .. })
            && !(loaded_at - DAY..loaded_at + RENEWAL_INTERVAL).contains(&now);
        let is_retry_due = self.lock_current().retry_at.take_if(|time| *time < now).is_some();
        if !has_reload_request && !is_renewal_due && !is_retry_due {
            return;
        }
        match load_certificate(&self.source, self.cluster_key.as_ref(), now) {
            Ok(certificate) if !certificate.is_valid_at(now) && self.lock_current().is_valid_at(now) => {
                let mut current = self.lock_current();
                let start = certificate.starts_at.filter(|&start| start > now);
                current.retry_at = start.into_iter().chain(current.expires_at).min();
                let [start, expiry] = [certificate.starts_at, certificate.expires_at]
                    .map(|time| humantime::format_rfc3339_seconds(time.unwrap_or(now)));
                tracing::error!(
                    "the API port keeps its previous certificate while --tls-cert-file is not valid, which it is from \
                     {start} to {expiry}"
                );
            }
            Ok(certificate) => {
                *self.lock_current() = certificate;
                tracing::info!("reloaded the certificate of the API port");
            }
            Err(error) => tracing::error!("the API port keeps its previous certificate: {error:#}"),
        }
    }

    fn lock_current(&self) -> MutexGuard<'_, LoadedCertificate> {
        self.current.lock().expect("a panic ends the process")
    }
}

impl ResolvesServerCert for ApiCertificate {
    fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.lock_current().key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::UNIX_EPOCH;
    use tokio_rustls::rustls::RootCertStore;
    use tokio_rustls::rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
    use tokio_rustls::rustls::pki_types::UnixTime;

    /// Clients keep this file across upgrades, so the derivation from the cluster key must never change.
    const AUTHORITY_TEXT: &str = "-----BEGIN CERTIFICATE-----
MIIBmTCCAT+gAwIBAgIUXr6/xEj88V2UZfS1RZKv30BZ/GEwCgYIKoZIzj0EAwIw
KDEmMCQGA1UEAwwdQ29wcGljZURCIENBIDBhM2VkMWQ2MGYxNTUzYTQwIBcNMDAw
MTAxMDAwMDAwWhgPMjIwMDAxMDEwMDAwMDBaMCgxJjAkBgNVBAMMHUNvcHBpY2VE
QiBDQSAwYTNlZDFkNjBmMTU1M2E0MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE
SzHoqsnd44pBe6Wp2on42JXxgaf6GnbcaMNOaIIbI73alr5NvspwCH8PF/N4CyEw
YRcpue44Lkx+UHfYnFd6CKNFMEMwDgYDVR0PAQH/BAQDAgEGMB0GA1UdDgQWBBRX
PmZGrQh2KMRgOLtWu3fGq5hRUzASBgNVHRMBAf8ECDAGAQH/AgEAMAoGCCqGSM49
BAMCA0gAMEUCIQCowEYqXFr5b+yo9gmVEHlCtZbNBIwYM/yRbMEbs7xNSwIgd2MB
iW0eGfYJdSCI34QAvDAFdaCH5Oj0r24lBeNJQ00=
-----END CERTIFICATE-----
";

    #[test]
    fn test_derived_certificate_follows_the_clock_in_both_directions() {
        let cluster_key = ClusterKey::parse_text(&"01".repeat(32)).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(AUTHORITY_TEXT.as_bytes()).unwrap()).unwrap();
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), create_crypto_provider()).build().unwrap();
        let source = CertificateSource::ClusterKey { names: vec!["db1".into()] };
        let certificate = ApiCertificate::from_source(source, Some(cluster_key)).unwrap();
        let is_valid_at = |time: SystemTime| {
            let time = UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap());
            let leaf = certificate.lock_current().key.cert[0].clone();
            verifier.verify_server_cert(&leaf, &[], &"db1".try_into().unwrap(), &[], time).is_ok()
        };
        assert!(is_valid_at(SystemTime::now()));
        for time in [SystemTime::now() + DAY * 1_000, UNIX_EPOCH + DAY, SystemTime::now()] {
            assert!(!is_valid_at(time), "time={time:?}");
            certificate.reload_if_due(false, time);
            assert!(is_valid_at(time), "time={time:?}");
        }
    }

    #[test]
    fn test_reload_replaces_a_valid_certificate_only_with_a_valid_one() {
        let directory = tempfile::TempDir::new().unwrap();
        let (certificate_path, key_path) = (directory.path().join("api.pem"), directory.path().join("api.key"));
        let cluster_key = ClusterKey::parse_text(&"01".repeat(32)).unwrap();
        let authority = CertificateAuthority::from_cluster_key(&cluster_key).unwrap();
        let write_files = |issued_at| {
            let (certificate, key) = authority.issue_certificate(&["db1".into()], issued_at).unwrap();
            std::fs::write(&certificate_path, certificate.pem()).unwrap();
            std::fs::write(&key_path, key.serialize_pem()).unwrap();
            certificate.der().clone()
        };
        let now = SystemTime::now();
        let first = write_files(now);
        let source =
            CertificateSource::Files { certificate_path: certificate_path.clone(), key_path: key_path.clone() };
        let certificate = ApiCertificate::from_source(source, None).unwrap();
        let reload = |has_reload_request, time| {
            certificate.reload_if_due(has_reload_request, time);
            certificate.lock_current().key.cert[0].clone()
        };
        write_files(now - DAY * 1_000);
        assert!(reload(true, now) == first, "the expired certificate is served");
        let future = write_files(now + DAY * 100);
        assert!(reload(true, now) == first, "the future certificate is served");
        assert!(reload(false, now + DAY * 100) == future, "the future certificate is not served at its time");
        // A node whose clock is far ahead must still take new files.
        let last = write_files(now);
        assert!(reload(true, now + DAY * 5_000) == last, "an invalid certificate is kept");
    }
}
