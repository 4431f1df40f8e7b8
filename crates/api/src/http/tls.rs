//! TLS for the players' address. It lets browsers use HTTP/2, which they never do in cleartext.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::server::TlsStream;

use crate::config::ApiConfig;
use crate::context::Context;

const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const MAX_BUFFERED_BYTES: usize = 32 << 10;

/// Fails unless the certificate and the key that `config` names, if any, can be read and match.
pub fn check_tls_files(config: &ApiConfig) -> io::Result<()> {
    load_identity(config).map(drop)
}

/// The certificate for new connections.
pub struct TlsIdentity(RwLock<LoadedIdentity>);

struct LoadedIdentity {
    certificates: Vec<CertificateDer<'static>>,
    server_config: Arc<ServerConfig>,
}

impl TlsIdentity {
    /// Returns `None` if `config` has no certificate.
    pub fn load(config: &ApiConfig) -> io::Result<Option<Self>> {
        Ok(load_identity(config)?.map(|identity| Self(RwLock::new(identity))))
    }

    pub async fn accept_connection(
        &self,
        context: &Context,
        socket: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        // The next step signs. Thousands of players reconnect at once when another node fails.
        context.wait_for_bulk_turn().await;
        let server_config = self.0.read().server_config.clone();
        let stream = handshake.into_stream_with(server_config, |session| {
            session.set_buffer_limit(Some(MAX_BUFFERED_BYTES));
        });
        stream.await
    }

    /// Takes over each renewed certificate, and keeps the previous one while the files are unusable,
    /// as they are between the renewal of one file and the other. It never returns.
    pub async fn reload_certificates(&self, context: &Context) {
        let mut previous_error = None;
        loop {
            let _ = timeout(RELOAD_INTERVAL, context.reload_signal.notified()).await;
            let identity = load_identity(&context.config).map_err(|error| error.to_string());
            let error = identity.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != previous_error) {
                tracing::warn!("{error}; the previous certificate stays in use");
            }
            previous_error = error;
            if let Ok(Some(identity)) = identity
                && identity.certificates != self.0.read().certificates
            {
                *self.0.write() = identity;
                tracing::info!("loaded a new api.tls_certificate_file");
            }
        }
    }
}

fn load_identity(config: &ApiConfig) -> io::Result<Option<LoadedIdentity>> {
    let (certificate_file, key_file) = match (&config.tls_certificate_file, &config.tls_key_file) {
        (Some(certificate_file), Some(key_file)) => (certificate_file, key_file),
        (None, None) => return Ok(None),
        _ => {
            return Err(io::Error::other(
                "expected both api.tls_certificate_file and api.tls_key_file, or neither",
            ));
        }
    };
    let certificates: Vec<_> = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .map_err(|error| describe_error("tls_certificate_file", certificate_file, error))?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| describe_error("tls_key_file", key_file, error))?;
    let mut server_config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_no_client_auth()
                .with_single_cert(certificates.clone(), key)
        })
        .map_err(|error| describe_error("tls_certificate_file", certificate_file, error))?;
    server_config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Some(LoadedIdentity {
        certificates,
        server_config: server_config.into(),
    }))
}

fn describe_error(setting: &str, path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "cannot use api.{setting} {}: {error}",
        path.display()
    ))
}
