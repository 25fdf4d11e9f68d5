//! A connection with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use futures_util::FutureExt;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_rustls::{TlsConnector, client::TlsStream};

/// Returns a connector that trusts the certificates in `ca_file`, or else the public authorities.
pub(crate) fn create_tls_connector(ca_file: Option<&Path>) -> Result<TlsConnector> {
    let roots = match ca_file {
        Some(path) => load_roots(path).with_context(|| format!("cannot use --ca-file {}", path.display()))?,
        None => RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() },
    };
    let builder = ClientConfig::builder_with_provider(coppicedb_rpc::create_crypto_provider());
    let config = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    Ok(Arc::new(config).into())
}

fn load_roots(path: &Path) -> Result<RootCertStore> {
    let text = std::fs::read_to_string(path)?;
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()) {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "the file has no certificate");
    Ok(roots)
}

pub(super) struct TlsTarget {
    pub connector: TlsConnector,
    pub server_name: ServerName<'static>,
}

pub(super) enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

impl Stream {
    pub async fn open_connection(addresses: &[SocketAddr], tls_target: Option<&TlsTarget>) -> io::Result<Self> {
        let stream = TcpStream::connect(addresses).await?;
        stream.set_nodelay(true)?;
        Ok(match tls_target {
            Some(target) => {
                // The state of a handshake would otherwise enlarge the future of every call.
                Self::Tls(Box::new(Box::pin(target.connector.connect(target.server_name.clone(), stream)).await?))
            }
            None => Self::Plain(stream),
        })
    }

    /// Returns `false` if the server has closed this idle connection. An open one costs no system call.
    pub fn is_open(&mut self) -> bool {
        match self {
            Self::Plain(stream) => {
                stream.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            }
            Self::Tls(stream) => tokio::task::unconstrained(stream.fill_buf()).now_or_never().is_none(),
        }
    }

    /// Closes with a reset. After a normal close, the kernel would retransmit an undelivered request for minutes.
    pub fn abort_connection(self) {
        let _ = match &self {
            Self::Plain(stream) => stream.set_zero_linger(),
            Self::Tls(stream) => stream.get_ref().0.set_zero_linger(),
        };
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Plain(stream) => stream.write_all(bytes).await,
            Self::Tls(stream) => {
                stream.write_all(bytes).await?;
                stream.flush().await
            }
        }
    }

    pub async fn wait_until_readable(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(stream) => std::future::poll_fn(|context| stream.poll_read_ready(context)).await,
            Self::Tls(stream) => stream.fill_buf().await.map(drop),
        }
    }

    /// Appends to `buffer`, and returns the number of bytes, which is 0 at the end of the stream.
    pub async fn receive_bytes(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        match self {
            Self::Plain(stream) => stream.read_buf(buffer).await,
            Self::Tls(stream) => stream.read_buf(buffer).await,
        }
    }
}
