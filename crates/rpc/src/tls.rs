//! Mutually authenticated TLS 1.3 from the cluster key.
//!
//! Every node derives the same Ed25519 key pair from the cluster key, presents it as a raw public key (RFC 7250), and
//! accepts no other. There are no certificates, so nothing expires and no clock is involved.

use crate::ClusterKey;
use std::sync::Arc;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use tokio_rustls::rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{self, CipherSuite, DigitallySignedStruct, DistinguishedName, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The PKCS #8 encoding of an Ed25519 private key is this prefix and the 32-byte seed (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Returns the TLS algorithms, which the API port uses too.
#[allow(deprecated, reason = "the provider is deprecated only because it has no post-quantum key exchange")]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // AES-128 has 10 rounds, and the default of AES-256 has 14.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// Both roles of a node in TLS handshakes.
#[derive(Clone)]
pub(crate) struct TlsEndpoints {
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) connector: TlsConnector,
}

impl TlsEndpoints {
    pub(crate) fn new(cluster_key: &ClusterKey) -> Self {
        let provider = create_crypto_provider();
        let private_key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &cluster_key.secret].concat());
        let signing_key =
            provider.key_provider.load_private_key(private_key.into()).expect("any 32 bytes are an Ed25519 seed");
        let public_key = CertificateDer::from(signing_key.public_key().expect("Ed25519 has a public key").to_vec());
        let identity = Arc::new(CertifiedKey::new(vec![public_key.clone()], signing_key));
        let verifier = Arc::new(PublicKeyVerifier { public_key, provider: provider.clone() });

        let mut server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ring provider supports TLS 1.3")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity.clone())));
        server.send_tls13_tickets = 0;
        let mut client = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ring provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity)));
        client.resumption = Resumption::disabled();
        client.enable_sni = false;
        Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() }
    }
}

/// Accepts exactly one raw public key.
#[derive(Debug)]
struct PublicKeyVerifier {
    public_key: CertificateDer<'static>,
    provider: Arc<CryptoProvider>,
}

impl PublicKeyVerifier {
    fn check_public_key(&self, presented_key: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        if *presented_key == self.public_key {
            return Ok(());
        }
        let message = "the peer has a different --cluster-key-file, or only one side has a --credentials-file";
        Err(rustls::Error::General(message.into()))
    }
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PublicKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.check_public_key(key).map(|()| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PublicKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check_public_key(key).map(|()| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
