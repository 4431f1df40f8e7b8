//! The gate's access to the engine's journal.

use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::certificate::Verifier;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::{Error as RuntimeError, ReadOptions, Storage};
use commonware_storage::journal::Error as JournalError;
use commonware_storage::journal::segmented::variable::{Config, Journal};
use meterchain_types::Certificate;

use super::journal_end::remove_journal_end;
use super::record::VotingRecord;
use super::state::SharedGate;
use crate::journal_store::{JournalStore, get_partitions};
use crate::layered_context::LayeredContext;
use crate::partition::{BUFFER_BYTES, create_page_cache, is_corruption, remove_partition};
use crate::scheme::{GatedScheme, ViewCertificate, export_certificate};
use crate::{Application, ConsensusError, Event, RuntimeContext};

/// The [`JournalStore`] has only this partition.
pub(crate) const PARTITION: &str = "votes";

pub(crate) async fn remove_journal(context: &impl Storage, epoch: u64) -> Result<(), RuntimeError> {
    for partition in get_partitions(epoch) {
        remove_partition(context, &partition).await?;
    }
    remove_journal_end(context, epoch).await
}

/// Loads the journal of `epoch` into the gate, so that polls are answered before the engine runs.
/// A damaged journal cannot prove what was voted, so `record` is cleared before an empty one starts.
///
/// It reports each finalization to `application`. The block log may lack one, and on a halted chain
/// no engine starts that would report it.
pub(crate) async fn load_journal<E: RuntimeContext>(
    context: &E,
    epoch: u64,
    scheme: &GatedScheme,
    record: &VotingRecord,
    application: &impl Application,
) -> Result<JournalStore<E>, ConsensusError> {
    let (mut has_deleted, max_signer_count) = (false, scheme.certificate_codec_config());
    let report_finalization = |certificate| application.report(Event::Finalized(certificate));
    loop {
        match replay_journal(
            context,
            epoch,
            &scheme.gate,
            max_signer_count,
            report_finalization,
        )
        .await
        {
            Ok(store) => return Ok(store),
            Err(JournalError::Runtime(error)) if !is_corruption(&error) => return Err(error.into()),
            Err(error) if has_deleted => {
                return Err(RuntimeError::from(std::io::Error::other(error)).into());
            }
            Err(error) => {
                tracing::warn!(epoch, %error, "the consensus journal is damaged, so the disk counts as lost until it has caught up");
                record.clear_entry().await?;
                remove_journal(context, epoch).await?;
                has_deleted = true;
            }
        }
    }
}

/// Returns the finality certificates in the journal of `epoch`, up to any damage. It changes the
/// storage of `context`, which must therefore be a copy.
pub async fn read_journal_certificates(
    context: &impl RuntimeContext,
    epoch: u64,
) -> Result<Vec<Certificate>, ConsensusError> {
    let mut certificates = Vec::new();
    let max_signer_count = GatedScheme::certificate_codec_config_unbounded();
    let (gate, add_certificate) = (SharedGate::default(), |certificate| {
        certificates.push(certificate)
    });
    match replay_journal(context, epoch, &gate, max_signer_count, add_certificate).await {
        Ok(_) => {}
        Err(JournalError::Runtime(error)) if !is_corruption(&error) => return Err(error.into()),
        Err(error) => tracing::warn!(epoch, %error, "the consensus journal is damaged"),
    }
    Ok(certificates)
}

async fn replay_journal<E: RuntimeContext>(
    context: &E,
    epoch: u64,
    gate: &SharedGate,
    max_signer_count: usize,
    mut report_finalization: impl FnMut(Certificate),
) -> Result<JournalStore<E>, JournalError> {
    let store = JournalStore::open(context, epoch, gate.clone()).await?;
    let context = LayeredContext {
        inner: context.child("journal"),
        layer: store.clone(),
    };
    let config = Config {
        partition: PARTITION.to_owned(),
        compression: None,
        codec_config: max_signer_count,
        page_cache: create_page_cache(),
        write_buffer: BUFFER_BYTES,
    };
    let journal = Journal::<_, Artifact<GatedScheme, Digest>>::init(context, config).await?;
    let mut replay = journal
        .replay(0, 0, BUFFER_BYTES, ReadOptions::default())
        .await?;
    while let Some(item) = replay.next().await {
        let (_, _, _, artifact) = item?;
        let view = artifact.view().get();
        let mut gate = gate.lock();
        match artifact {
            Artifact::Notarize(_) => gate.notarize_view = gate.notarize_view.max(view),
            Artifact::Certification(_, true) => gate.current_view = gate.current_view.max(view + 1),
            Artifact::Notarization(value) => {
                gate.record_certificate(ViewCertificate::Notarization(value))
            }
            Artifact::Nullification(value) => {
                gate.record_certificate(ViewCertificate::Nullification(value))
            }
            Artifact::Finalization(value) => {
                report_finalization(export_certificate(&value));
                gate.record_certificate(ViewCertificate::Finalization(value))
            }
            Artifact::Certification(_, false) | Artifact::Nullify(_) | Artifact::Finalize(_) => {}
        }
    }
    Ok(store)
}
