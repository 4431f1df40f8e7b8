//! How a PostgreSQL server's certificate is verified.

use std::sync::Arc;

use anyhow::Context;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio_postgres::config::SslMode;

use super::url::PostgresConfig;

pub fn create_tls_config(config: &PostgresConfig) -> anyhow::Result<ClientConfig> {
    let provider = Arc::new(default_provider());
    let builder = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?;
    let builder = match &config.root_certificate_path {
        _ if config.hosts[0].get_ssl_mode() == SslMode::Disable => {
            builder.with_root_certificates(RootCertStore::empty())
        }
        None => builder.with_platform_verifier()?,
        Some(path) => {
            let create_verifier = || {
                let certificates: Vec<_> =
                    CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
                let mut roots = RootCertStore::empty();
                for certificate in &certificates {
                    roots.add(certificate.clone())?;
                }
                let inner =
                    WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
                anyhow::Ok(Arc::new(RootFileVerifier {
                    certificates,
                    inner,
                }))
            };
            let verifier = create_verifier()
                .with_context(|| format!("cannot read sslrootcert {}", path.display()))?;
            builder
                .dangerous()
                .with_custom_certificate_verifier(verifier)
        }
    };
    let Some((certificate_path, key_path)) = &config.client_identity_paths else {
        return Ok(builder.with_no_client_auth());
    };
    let add_identity = || {
        let chain = CertificateDer::pem_file_iter(certificate_path)?.collect::<Result<_, _>>()?;
        anyhow::Ok(builder.with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(key_path)?)?)
    };
    add_identity().context("cannot use sslcert and sslkey")
}

/// Also accepts a server whose own certificate is in the file. One from PostgreSQL's manual is an
/// authority without a subject alternative name, which `inner` refuses.
#[derive(Debug)]
struct RootFileVerifier {
    certificates: Vec<CertificateDer<'static>>,
    inner: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for RootFileVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.certificates.contains(end_entity) {
            return Ok(ServerCertVerified::assertion());
        }
        (self.inner).verify_server_cert(end_entity, intermediates, server_name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.inner).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.inner).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
