//! The operator's signed statement of a recovery, which can be verified against the genesis alone.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_crypto::{HeaderError, SecretKey, verify_signature};
use meterchain_state::{Proof, State, StateReader};
use meterchain_types::{
    Account, AccountKey, Authorization, Certificate, DecodeError, FinalBlock, Hash, KeyScope,
    Lineage, LocalFault, Name, PublicKey, Recovery, SignedHeader, Version, decode, state_key,
};

use crate::TrustAnchor;

/// Why a [`SignedLineage`] is refused.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum InvalidLineage {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] DecodeError),
    #[error("it belongs to chain {actual}, expected {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error("its latest recovery does not continue the block that it proves")]
    WrongBlock,
    #[error(transparent)]
    NotFinal(#[from] HeaderError),
    #[error("the operator's account is not proven under the state root of block {0}")]
    WrongOperator(u64),
    #[error("{actual} of the operator's keys have signed it, expected {threshold}")]
    MissingSignatures { actual: usize, threshold: u8 },
}

/// The keys that can sign as the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OperatorKeys {
    /// The full keys.
    pub public_keys: BTreeSet<PublicKey>,
    /// How many of them must sign.
    pub threshold: u8,
}

impl OperatorKeys {
    /// Selects the full keys among `keys`.
    pub fn new(keys: &[AccountKey], threshold: u8) -> Self {
        let full_keys = keys.iter().filter(|key| key.scope == KeyScope::Full);
        Self {
            public_keys: full_keys
                .filter_map(|key| key.public_key.to_ed25519())
                .collect(),
            threshold,
        }
    }

    /// Returns the operator's keys in `state`.
    pub fn read(state: &State) -> Result<Self, LocalFault> {
        Self::decode_account(&read_operator_account(state)?)
            .map_err(|error| LocalFault::Corruption(format!("the operator's account: {error}")))
    }

    fn decode_account(bytes: &[u8]) -> Result<Self, DecodeError> {
        let account: Account = decode(bytes)?;
        Ok(Self::new(&account.keys, account.threshold))
    }
}

fn read_operator_account(state: &State) -> Result<Vec<u8>, LocalFault> {
    let account = state.get(&state_key::account(&Name::OPERATOR))?;
    (account.map(Vec::from))
        .ok_or_else(|| LocalFault::Corruption("the state lacks the operator's account".to_owned()))
}

/// A lineage, the operator's signatures, and the proof of the operator's keys at the block that its
/// latest recovery continues. The signatures also cover the earlier recoveries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedLineage {
    version: Version<1>,
    chain_id: Hash,
    lineage: Lineage,
    authorizations: Vec<Authorization>,
    /// The last header of each epoch before that of `header`.
    boundaries: Vec<(SignedHeader, Certificate)>,
    header: SignedHeader,
    /// `None` for the genesis block.
    certificate: Option<Certificate>,
    operator_account: Vec<u8>,
    operator_proof: Proof,
}

impl SignedLineage {
    /// Returns `lineage` without signatures. Its latest recovery must continue `block`, whose state
    /// is `state`. `boundaries` are those of the epochs that have ended.
    pub fn new(
        chain_id: Hash,
        lineage: Lineage,
        mut boundaries: Vec<(SignedHeader, Certificate)>,
        block: &FinalBlock,
        state: &State,
    ) -> Result<Self, LocalFault> {
        let header = SignedHeader::clone(&block.block.header);
        boundaries.retain(|(boundary, _)| boundary.height < header.height);
        Ok(Self {
            version: Version,
            chain_id,
            lineage,
            authorizations: Vec::new(),
            boundaries,
            header,
            certificate: block.certificate.clone(),
            operator_account: read_operator_account(state)?,
            operator_proof: state.prove(&state_key::account(&Name::OPERATOR))?,
        })
    }

    /// Decodes `bytes` and calls [`Self::verify`].
    pub fn decode_verified(bytes: &[u8], anchor: &TrustAnchor) -> Result<Self, InvalidLineage> {
        let signed: Self = decode(bytes)?;
        signed.verify(anchor)?;
        Ok(signed)
    }

    /// Returns the chain that the signatures are for.
    pub fn chain_id(&self) -> Hash {
        self.chain_id
    }

    /// Returns the signed content.
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Returns the header of the block that the latest recovery continues.
    pub fn header(&self) -> &SignedHeader {
        &self.header
    }

    /// Returns the operator's keys at [`Self::header`]. Only [`Self::verify`] proves them.
    pub fn get_operator_keys(&self) -> Result<OperatorKeys, InvalidLineage> {
        Ok(OperatorKeys::decode_account(&self.operator_account)?)
    }

    /// Adds the signature of `key`, or replaces it.
    pub fn add_signature(&mut self, key: &SecretKey) {
        let public_key = key.public_key();
        (self.authorizations).retain(|other| other.public_key != public_key.into());
        let signature = key.sign(&self.lineage.compute_signing_message(&self.chain_id));
        (self.authorizations).push(Authorization::from_ed25519(public_key, signature));
    }

    /// Checks that enough distinct keys of `operator` have signed.
    pub fn check_signatures(&self, operator: &OperatorKeys) -> Result<(), InvalidLineage> {
        let message = self.lineage.compute_signing_message(&self.chain_id);
        let has_signed = |public_key: &&PublicKey| {
            (self.authorizations.iter())
                .find(|authorization| authorization.public_key == (**public_key).into())
                .is_some_and(|found| verify_signature(public_key, &message, &found.signature))
        };
        let actual = operator.public_keys.iter().filter(has_signed).count();
        let threshold = operator.threshold.max(1);
        if actual < threshold.into() {
            return Err(InvalidLineage::MissingSignatures { actual, threshold });
        }
        Ok(())
    }

    /// Checks that the block of the latest recovery is final, and that the operator's keys at that
    /// block have signed.
    pub fn verify(&self, anchor: &TrustAnchor) -> Result<(), InvalidLineage> {
        if self.chain_id != anchor.chain_id {
            return Err(InvalidLineage::WrongChain {
                actual: self.chain_id,
                expected: anchor.chain_id,
            });
        }
        let (header, incarnation) = (&self.header, self.lineage.get_current());
        if self.lineage.get_latest() != Some(&Recovery::new(incarnation, header)) {
            return Err(InvalidLineage::WrongBlock);
        }
        if header.height == 0 {
            return self.check_signatures(&anchor.operator);
        }
        let certificate = (self.certificate.as_ref()).ok_or(InvalidLineage::WrongBlock)?;
        anchor.verify_finality(&self.boundaries, header, certificate)?;
        let (key, account) = (state_key::account(&Name::OPERATOR), &self.operator_account);
        if !(self.operator_proof).verify(&header.state_root, &key, Some(account)) {
            return Err(InvalidLineage::WrongOperator(header.height));
        }
        self.check_signatures(&self.get_operator_keys()?)
    }
}
