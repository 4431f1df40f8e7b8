//! TLS for the players' address. It lets browsers use HTTP/2, which they never do in cleartext.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::config::ApiConfig;

/// Returns `None` if `config` has no certificate.
pub fn create_acceptor(config: &ApiConfig) -> io::Result<Option<TlsAcceptor>> {
    let (certificate_file, key_file) = match (&config.tls_certificate_file, &config.tls_key_file) {
        (Some(certificate_file), Some(key_file)) => (certificate_file, key_file),
        (None, None) => return Ok(None),
        _ => {
            return Err(io::Error::other(
                "expected both api.tls_certificate_file and api.tls_key_file, or neither",
            ));
        }
    };
    let certificates = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .map_err(|error| describe_error("tls_certificate_file", certificate_file, error))?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| describe_error("tls_key_file", key_file, error))?;
    let mut server_config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_no_client_auth()
                .with_single_cert(certificates, key)
        })
        .map_err(|error| describe_error("tls_certificate_file", certificate_file, error))?;
    server_config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Some(Arc::new(server_config).into()))
}

fn describe_error(setting: &str, path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "cannot use api.{setting} {}: {error}",
        path.display()
    ))
}
