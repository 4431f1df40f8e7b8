//! The key whose votes the voting record and the journals account for.
//!
//! A record says nothing about what another key has signed on another disk. It therefore survives a
//! change of the key only if the new one succeeds the old under the same producer name.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob, Error, ReadOptions, Storage, WriteOptions};
use meterchain_types::{EpochConfig, Hash, Name, PublicKey, decode, encode};

use super::journal::remove_journal;
use super::record::{RECORD_PARTITION, VotingRecord};
use crate::ConsensusError;
use crate::partition::is_corruption;

const BLOB_NAME: &[u8] = b"owner";
/// The encoded owner with its padding, which a checksum follows.
const OWNER_BYTES: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Owner {
    public_key: PublicKey,
    /// The name under which the key was last a producer, for as long as a producer has that name.
    name: Option<Name>,
}

/// Makes `public_key` the owner at the start of `epoch`, and clears a `record` that does not hold for it.
/// Another owner stays while the key is no producer, until [`transfer_record`].
pub(crate) async fn claim_record(
    context: &impl Storage,
    record: &VotingRecord,
    epoch: &EpochConfig,
    public_key: PublicKey,
) -> Result<(), ConsensusError> {
    let name = (epoch.find_producer(&public_key)).map(|producer| producer.name);
    let previous = read_owner(context).await?;
    let previous_name = previous.and_then(|owner| owner.name);
    if previous.is_some_and(|owner| owner.public_key != public_key) {
        if name.is_none() {
            return Ok(());
        }
        if name != previous_name {
            tracing::warn!(
                epoch = epoch.epoch,
                "the voting record is another producer's, so the disk counts as lost until it has caught up"
            );
            record.clear_entry().await?;
            remove_journal(context, epoch.epoch).await?;
        }
    }
    let is_listed = |name: &Name| epoch.producers.iter().any(|other| other.name == *name);
    let name = name.or(previous_name.filter(is_listed));
    let owner = Owner { public_key, name };
    if previous != Some(owner) {
        write_owner(context, owner).await?;
    }
    Ok(())
}

/// Makes `public_key` the owner, once it is known to have signed nothing that the record lacks.
pub(crate) async fn transfer_record(
    context: &impl Storage,
    public_key: PublicKey,
) -> Result<(), Error> {
    let name = None;
    match read_owner(context).await? {
        Some(owner) if owner.public_key == public_key => Ok(()),
        _ => write_owner(context, Owner { public_key, name }).await,
    }
}

/// Returns `None` for a record that an operator or a release before 0.6.0 has written, and after a torn write.
async fn read_owner(context: &impl Storage) -> Result<Option<Owner>, Error> {
    let (blob, length) = match context.open(RECORD_PARTITION, BLOB_NAME).await {
        Err(error) if is_corruption(&error) => return remove_owner(context).await.map(|()| None),
        result => result?,
    };
    let file_bytes = OWNER_BYTES + size_of::<Hash>();
    if length < file_bytes as u64 {
        return Ok(None);
    }
    let bytes = (blob.read_at(0, file_bytes, ReadOptions::default()).await?).coalesce();
    let (mut bytes, checksum) = bytes.as_ref().split_at(OWNER_BYTES);
    let is_valid = decode(checksum).is_ok_and(|hash: Hash| hash == Hash::of_parts(&[bytes]));
    Ok(Owner::deserialize(&mut bytes).ok().filter(|_| is_valid))
}

async fn write_owner(context: &impl Storage, owner: Owner) -> Result<(), Error> {
    let mut bytes = encode(&owner);
    bytes.resize(OWNER_BYTES, 0);
    bytes.extend(Hash::of_parts(&[&bytes]).0);
    let (blob, _) = context.open(RECORD_PARTITION, BLOB_NAME).await?;
    blob.write_at(0, bytes, WriteOptions::default()).await?;
    blob.sync().await
}

pub(super) async fn remove_owner(context: &impl Storage) -> Result<(), Error> {
    // Opening creates a missing file, whose removal would fail. A corrupt one does not open.
    drop(context.open(RECORD_PARTITION, BLOB_NAME).await);
    context.remove(RECORD_PARTITION, Some(BLOB_NAME)).await
}
