//! The certificate authority of a cluster, which issues the certificates of the API ports.
//!
//! Its key is derived from the cluster key, so every node can issue its own certificate, and nothing is distributed or
//! renewed. Keys use P-256, because browsers accept no Ed25519 certificate. See
//! `journal/decisions/712-tls-by-default.md`.

use anyhow::Result;
use coppicedb_rpc::ClusterKey;
use p256::pkcs8::EncodePrivateKey;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, date_time_ymd,
};
use std::time::{Duration, SystemTime};
use tokio_rustls::rustls::pki_types::ServerName;

pub const DAY: Duration = Duration::from_secs(86_400);
/// A certificate is valid from this long before it was issued, for clients whose clocks are behind.
const BACKDATING: Duration = DAY.saturating_mul(7);
/// With `BACKDATING`, it is below the 825 days that macOS accepts.
pub const VALIDITY_DAY_COUNT: u32 = 800;

/// Parses a host name or an IP address for a certificate.
pub fn parse_tls_name(text: &str) -> Result<String, String> {
    let name = text.trim().trim_start_matches('[').trim_end_matches([']', '.']).to_ascii_lowercase();
    let is_valid = ServerName::try_from(name.strip_prefix("*.").unwrap_or(&name)).is_ok();
    if is_valid { Ok(name) } else { Err("expected a host name or an IP address, without a scheme or a port".into()) }
}

fn build_subject(common_name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::CommonName, common_name);
    subject
}

pub struct CertificateAuthority {
    parameters: CertificateParams,
    key: KeyPair,
}

impl CertificateAuthority {
    pub fn from_cluster_key(cluster_key: &ClusterKey) -> Result<Self> {
        // One in 2^32 secrets is not below the order of the curve.
        let mut secrets = (0..).map(|attempt| cluster_key.derive_secret(&format!("certificate authority {attempt}")));
        let secret_key = secrets.find_map(|secret| p256::SecretKey::from_slice(&secret).ok());
        let key = KeyPair::try_from(secret_key.expect("the attempts are unbounded").to_pkcs8_der()?.as_bytes())?;
        // A client that trusts several clusters selects the authority by its name.
        let id = hex::encode(&cluster_key.derive_secret("certificate authority name")[..8]);
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = build_subject(&format!("CoppiceDB CA {id}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        (parameters.not_before, parameters.not_after) = (date_time_ymd(2000, 1, 1), date_time_ymd(2200, 1, 1));
        Ok(Self { parameters, key })
    }

    /// Returns the certificate that clients trust, in PEM format. The results of two calls differ only in their
    /// signatures, and are interchangeable.
    pub fn format_certificate(&self) -> Result<String> {
        Ok(self.parameters.self_signed(&self.key)?.pem())
    }

    /// Returns a server certificate for `names`, and its new private key.
    pub fn issue_certificate(&self, names: &[String], now: SystemTime) -> Result<(Certificate, KeyPair)> {
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name = build_subject("CoppiceDB API");
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        parameters.not_before = (now - BACKDATING).max(SystemTime::UNIX_EPOCH).into();
        parameters.not_after = (now + DAY * VALIDITY_DAY_COUNT).into();
        let key = KeyPair::generate()?;
        Ok((parameters.signed_by(&key, &Issuer::from_params(&self.parameters, &self.key))?, key))
    }
}
