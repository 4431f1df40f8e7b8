//! The voting record: the highest epoch that this disk has taken part in, and its observed views.
//!
//! A disk without a record is lost. It may belong to a producer that voted in any epoch.

use std::sync::Arc;

use commonware_storage::metadata::{self, Metadata};
use commonware_utils::sequence::U64;
use meterchain_platform::{NodeEvent, emit_event};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::owner::remove_owner;
use super::rules::DiskState;
use crate::partition::{is_corruption, remove_partition};
use crate::{ConsensusError, RuntimeContext};

/// The name of the record's subdirectory in the consensus directory.
pub const RECORD_PARTITION: &str = "gate";

/// An epoch and its `observe_through`.
type Entry = (u64, u64);
type WriteReply = oneshot::Sender<Result<(), metadata::Error>>;
type Store<E> = Metadata<E, U64, u64>;

/// The record, written by a task of its own so that the end of an epoch cannot interrupt a write.
pub(crate) struct VotingRecord {
    entry: Arc<Mutex<Option<Entry>>>,
    writes: mpsc::UnboundedSender<(Option<Entry>, WriteReply)>,
}

impl VotingRecord {
    /// Opens the record. A corrupt one counts as none.
    pub async fn open(context: &impl RuntimeContext) -> Result<Self, ConsensusError> {
        let mut store = open_store(context).await?;
        let entry = Arc::new(Mutex::new(get_entry(&store)));
        let (writes, mut requests) = mpsc::unbounded_channel();
        let record = Self {
            entry: entry.clone(),
            writes,
        };
        context.child("record_writer").spawn(|_| async move {
            while let Some((new_entry, reply)) = requests.recv().await {
                store = match write_entry(store, new_entry).await {
                    Ok(store) => store,
                    Err(error) => return drop(reply.send(Err(error))),
                };
                *entry.lock() = get_entry(&store);
                drop(reply.send(Ok(())));
            }
        });
        Ok(record)
    }

    /// Returns what the record says about this disk's votes in `epoch`.
    pub fn get_disk_state(&self, epoch: u64) -> DiskState {
        DiskState::new(self.entry.lock().map(|(epoch, _)| epoch), epoch)
    }

    /// Returns the stored `observe_through` of `epoch`, or 0.
    pub fn get_observed_view(&self, epoch: u64) -> u64 {
        let entry = self.entry.lock().filter(|entry| entry.0 == epoch);
        entry.map_or(0, |(_, view)| view)
    }

    /// Makes `epoch` the record's epoch, raises its `observe_through` and syncs.
    ///
    /// The engine journals a nullify vote only on its first attempt, so a vote that the gate
    /// releases later is not journaled. The record keeps later processes from finalizing that view.
    pub async fn store(&self, epoch: u64, observe_through: u64) -> Result<(), ConsensusError> {
        self.request_write(Some((epoch, observe_through))).await
    }

    /// Makes the disk a lost one, and syncs.
    pub async fn clear_entry(&self) -> Result<(), ConsensusError> {
        self.request_write(None).await
    }

    async fn request_write(&self, entry: Option<Entry>) -> Result<(), ConsensusError> {
        let (reply, result) = oneshot::channel();
        drop(self.writes.send((entry, reply)));
        Ok(result
            .await
            .map_err(|_| ConsensusError::Stopped("voting record"))??)
    }
}

/// Declares that the disk of `context` holds everything that its producer has signed in `epoch` and
/// later. Only an operator can know this: when a chain is created, or resumed beyond the fault bound.
///
/// The producer nullifies every view of `epoch` up to `skip_through` at once.
pub async fn authorize_voting(
    context: &impl RuntimeContext,
    epoch: u64,
    skip_through: u64,
) -> Result<(), ConsensusError> {
    write_entry(open_store(context).await?, Some((epoch, skip_through))).await?;
    Ok(remove_owner(context).await?)
}

/// Returns the epoch and the `observe_through` of the record, or `None` if the disk is lost.
pub async fn read_voting_record(
    context: &impl RuntimeContext,
) -> Result<Option<(u64, u64)>, ConsensusError> {
    Ok(get_entry(&open_store(context).await?))
}

async fn open_store<E: RuntimeContext>(context: &E) -> Result<Store<E>, ConsensusError> {
    let open_metadata = || {
        let config = metadata::Config {
            partition: RECORD_PARTITION.to_owned(),
            codec_config: (),
        };
        Metadata::init(context.child("record"), config)
    };
    match open_metadata().await {
        Ok(store) => Ok(store),
        Err(metadata::Error::Runtime(error)) if !is_corruption(&error) => Err(error.into()),
        Err(error) => {
            tracing::warn!(%error, "the voting record is corrupt, so the disk counts as lost until it has caught up");
            emit_event(NodeEvent::VotingRecordRepaired);
            remove_partition(context, RECORD_PARTITION).await?;
            Ok(open_metadata().await?)
        }
    }
}

fn get_entry<E: RuntimeContext>(store: &Store<E>) -> Option<Entry> {
    let key = store.keys().last()?;
    Some((key.into(), *store.get(key)?))
}

async fn write_entry<E: RuntimeContext>(
    mut store: Store<E>,
    entry: Option<Entry>,
) -> Result<Store<E>, metadata::Error> {
    let entry = entry.map(|(epoch, observe_through)| {
        let stored_view = store.get(&U64::new(epoch)).copied().unwrap_or(0);
        (epoch, observe_through.max(stored_view))
    });
    // The store alternates between two files, and silently reads the other one if one is damaged.
    for _ in 0..2 {
        store.clear();
        if let Some((epoch, view)) = entry {
            store.put(U64::new(epoch), view);
        }
        store = store.sync().await?;
    }
    Ok(store)
}
