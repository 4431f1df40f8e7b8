//! Moves a stopped node to the incarnation that a peer, the archive or a backup has proven.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use meterchain_network::SeedAnswer;
use meterchain_node::NodeConfig;
use meterchain_storage::{HistoryStore, SignedLineage, StateStore, TrustAnchor};
use meterchain_types::encode;
use tracing::{info, warn};

use crate::DataDirectory;

/// The lineage that the previous process has accepted from a peer.
const PENDING_FILE_NAME: &str = "lineage.pending";

/// Creates or replaces the file at `path` with `signed`, atomically and durably.
pub fn write_lineage_file(path: &Path, signed: &SignedLineage) -> anyhow::Result<()> {
    let write_file = || {
        let path = std::path::absolute(path)?;
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&encode(signed))?;
        file.sync_all()?;
        fs::rename(temporary_path, &path)?;
        File::open(path.with_file_name(""))?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Leaves `signed` for the next start of the node in `data_directory`. The threads of this process
/// still use the history, and its producer can have voted since it accepted `signed`.
pub(crate) fn store_pending_lineage(
    data_directory: &Path,
    signed: &SignedLineage,
) -> anyhow::Result<()> {
    write_lineage_file(&data_directory.join(PENDING_FILE_NAME), signed)
}

impl DataDirectory {
    /// Calls [`HistoryStore::record_lineage`]. A producer that enters another incarnation first forgets
    /// its votes, so it has a lost disk there.
    pub fn adopt_lineage(
        &self,
        history: &HistoryStore,
        signed: SignedLineage,
    ) -> anyhow::Result<()> {
        let incarnation = signed.lineage().get_current();
        if incarnation.number <= history.get_highest_incarnation_number() {
            return Ok(());
        }
        if history.is_on_branch(signed.lineage())? {
            self.remove_votes()?;
            info!(%incarnation, height = signed.header().height, "following a recovery");
        }
        Ok(history.record_lineage(signed)?)
    }

    /// Adopts the lineage that a backup carries, or fails if that has abandoned stored blocks.
    pub fn adopt_backup_lineage(
        &self,
        history: &HistoryStore,
        signed: SignedLineage,
    ) -> anyhow::Result<()> {
        let incarnation = signed.lineage().get_current();
        ensure!(
            incarnation.number <= history.get_highest_incarnation_number()
                || history.is_on_branch(signed.lineage())?,
            "it is of incarnation {incarnation}, which has abandoned blocks in {}; move that directory away first",
            self.get_path().display()
        );
        self.adopt_lineage(history, signed)
    }

    /// Adopts what [`store_pending_lineage`] has left.
    pub(crate) fn adopt_pending_lineage(&self, history: &HistoryStore) -> anyhow::Result<()> {
        let path = self.get_path().join(PENDING_FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes?,
        };
        let signed = meterchain_types::decode(&bytes)
            .with_context(|| format!("{} is damaged; delete it", path.display()))?;
        self.adopt_lineage(history, signed)?;
        Ok(fs::remove_file(path)?)
    }

    /// Adopts the highest lineage of the seeds and the archive that the node accepts. Returns the
    /// seeds' answers.
    pub(crate) fn adopt_highest_lineage(
        &self,
        config: &NodeConfig,
        anchor: &TrustAnchor,
        is_devnet: bool,
        (history, state_store): (&HistoryStore, &StateStore),
    ) -> anyhow::Result<Vec<SeedAnswer>> {
        // A backup must be restorable without the network key.
        let answers = self.query_seeds(config, anchor, is_devnet);
        let answers = answers.inspect_err(|error| warn!("cannot ask the seeds: {error:#}"));
        let answers = answers.unwrap_or_default();
        let seed_lineages = (answers.iter()).filter_map(|answer| answer.signed_lineage.clone());
        let state = state_store.load_checkpoint()?.map(|(_, state)| state);
        let adopt_highest = |lineages: Vec<SignedLineage>| {
            let mut accepted = Vec::new();
            for signed in lineages {
                let is_accepted = match &state {
                    Some(state) => history.accepts_lineage(&signed, state)?,
                    None => {
                        signed.lineage().get_current().number
                            > history.get_highest_incarnation_number()
                    }
                };
                accepted.extend(is_accepted.then_some(signed));
            }
            (select_highest_lineage(accepted)?)
                .map_or(Ok(()), |signed| self.adopt_lineage(history, signed))
        };
        // A seed's lineage replaces one that is missing in the archive.
        adopt_highest(seed_lineages.collect())?;
        adopt_highest(history.list_archived_lineages(anchor)?)?;
        Ok(answers)
    }
}

/// Returns the lineage with the highest number, or fails if two different ones have it.
pub fn select_highest_lineage(
    mut lineages: Vec<SignedLineage>,
) -> anyhow::Result<Option<SignedLineage>> {
    lineages.sort_by_key(|signed| signed.lineage().get_current().number);
    let Some(highest) = lineages.pop() else {
        return Ok(None);
    };
    let incarnation = highest.lineage().get_current();
    for other in lineages {
        let other_incarnation = other.lineage().get_current();
        ensure!(
            other_incarnation.number < incarnation.number || other.lineage() == highest.lineage(),
            "the incarnations {incarnation} and {other_incarnation} have the same number; resume the live branch once more, which gives it a higher one"
        );
    }
    Ok(Some(highest))
}
