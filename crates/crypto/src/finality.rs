//! Checks a header against the producers of its epoch, without executing the block.

use meterchain_types::{Certificate, EpochConfig, Hash, SignedHeader};

use crate::{CertificateError, verify_certificate, verify_signature};

/// The reason why a header or its certificate is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum HeaderError {
    #[error("the header of block {0} is not signed by the leader of its view")]
    InvalidSignature(u64),
    #[error("the certificate of block {height} names block {actual}, expected {expected}")]
    WrongBlock {
        height: u64,
        actual: Hash,
        expected: Hash,
    },
    #[error("the certificate of block {0} is invalid: {1}")]
    InvalidCertificate(u64, CertificateError),
    #[error("block {0} is listed as an earlier epoch boundary but is none")]
    WrongBoundary(u64),
}

/// Verifies the signature of `header`, which its id does not cover, and `certificate` if there is
/// one. Only a certificate proves that the block is final.
pub fn verify_header(
    chain_id: &Hash,
    epoch: &EpochConfig,
    header: &SignedHeader,
    certificate: Option<&Certificate>,
) -> Result<(), HeaderError> {
    let (height, message) = (header.height, header.compute_signing_message(chain_id));
    let producer = (epoch.producers.iter()).find(|producer| producer.name == header.producer);
    if !producer.is_some_and(|producer| {
        verify_signature(&producer.public_key, &message, header.signature())
    }) {
        return Err(HeaderError::InvalidSignature(height));
    }
    let Some(certificate) = certificate else {
        return Ok(());
    };
    if certificate.block_id != header.id() {
        return Err(HeaderError::WrongBlock {
            height,
            actual: certificate.block_id,
            expected: header.id(),
        });
    }
    verify_certificate(chain_id, header.incarnation, epoch, certificate)
        .map_err(|error| HeaderError::InvalidCertificate(height, error))
}
