//! What a node trusts before it has any block.

use meterchain_crypto::{HeaderError, verify_header};
use meterchain_types::{Certificate, EpochConfig, Genesis, Hash, Name, SignedHeader};

use crate::OperatorKeys;

/// The part of the genesis against which snapshots and recoveries are verified.
#[derive(Clone, Debug)]
pub struct TrustAnchor {
    /// The chain id.
    pub chain_id: Hash,
    /// The producers of epoch 0.
    pub epoch: EpochConfig,
    /// The operator's keys at height 0.
    pub operator: OperatorKeys,
}

impl TrustAnchor {
    /// Returns the anchor of the chain that `genesis` starts.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::new(genesis.compute_chain_id(), genesis)
    }

    /// Returns the anchor of the chain `chain_id`. `genesis` may lack its contracts, and every
    /// account except the operator's.
    pub fn new(chain_id: Hash, genesis: &Genesis) -> Self {
        let account = (genesis.accounts.iter()).find(|account| account.name == Name::OPERATOR);
        let operator = account.map(|account| OperatorKeys::new(&account.keys, account.threshold));
        Self {
            chain_id,
            epoch: genesis.create_epoch_config(),
            operator: operator.unwrap_or_default(),
        }
    }

    /// Checks that `header` is final. `boundaries` are the last headers of all earlier epochs.
    pub fn verify_finality(
        &self,
        boundaries: &[(SignedHeader, Certificate)],
        header: &SignedHeader,
        certificate: &Certificate,
    ) -> Result<(), HeaderError> {
        let mut epoch = &self.epoch;
        for (boundary, certificate) in boundaries {
            verify_header(&self.chain_id, epoch, boundary, Some(certificate))?;
            let next_epoch =
                (boundary.next_epoch.as_ref()).filter(|_| boundary.height < header.height);
            epoch = next_epoch.ok_or(HeaderError::WrongBoundary(boundary.height))?;
        }
        verify_header(&self.chain_id, epoch, header, Some(certificate))
    }
}
