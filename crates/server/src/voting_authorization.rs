//! The operator's declarations that let a producer vote without the confirmation of others.

use std::{fs, io};

use anyhow::{Context, ensure};
use meterchain_consensus::{
    RECORD_PARTITION, SteadyContext, authorize_voting, is_journal_partition,
    read_journal_certificates, read_voting_record,
};
use meterchain_node::NodeConfig;
use meterchain_storage::HistoryStore;
use meterchain_types::{Certificate, FinalBlock};

use crate::data_directory::run_with_storage;
use crate::{DataDirectory, copy_detection};

impl DataDirectory {
    /// Lets the producer of `config` vote from genesis on, unless it may already have voted.
    ///
    /// An emptied directory looks like a new one, so files outside it list the created chains.
    pub fn create_chain(&self, config: &NodeConfig) -> anyhow::Result<()> {
        let record =
            self.run_on_runtime(|context| async move { read_voting_record(&context).await })?;
        ensure!(
            record.is_none_or(|entry| entry == (0, 0)) && self.list_journal_names()?.is_empty(),
            "{} shows that this producer has already voted on the chain; start it without this command",
            self.get_consensus_path().display()
        );
        self.check_chain_lists_are_writable(config)?;
        if record.is_none() || copy_detection::is_copy(self.get_path())? {
            self.check_chain_is_unlisted(config)?;
        }
        self.write_voting_record(0, 0)?;
        self.record_chain(config)
    }

    /// Makes final each candidate in `history` that a certificate in the journal proves. A crash can
    /// leave a certificate only there, and [`Self::resume_chain`] deletes it.
    pub fn finalize_certified_candidates(&self, history: &HistoryStore) -> anyhow::Result<()> {
        let final_header = history.read_header(history.get_final_height()?.unwrap_or(0))?;
        let (Some(header), false) = (final_header, history.list_candidate_ids()?.is_empty()) else {
            return Ok(());
        };
        let mut final_id = header.id();
        let epoch = header.epoch + u64::from(header.next_epoch.is_some());
        let certificates =
            (self.read_certificates(epoch)).context("cannot read the consensus journal")?;
        for certificate in certificates {
            let (mut block_id, mut blocks) = (certificate.block_id, Vec::new());
            while let Some(block) = history.read_candidate(&block_id)? {
                block_id = block.header.parent_id;
                let certificate = blocks.is_empty().then(|| certificate.clone());
                blocks.push(FinalBlock { block, certificate });
            }
            if block_id == final_id {
                blocks.reverse();
                history.append_final(&blocks)?;
                final_id = certificate.block_id;
            }
        }
        Ok(())
    }

    fn read_certificates(&self, epoch: u64) -> anyhow::Result<Vec<Certificate>> {
        let copy = tempfile::tempdir_in(self.get_path())?;
        let copy_path = copy.path();
        for name in self.list_journal_names()? {
            fs::create_dir(copy_path.join(&name))?;
            for entry in fs::read_dir(self.get_consensus_path().join(&name))? {
                let entry = entry?;
                if entry.file_type()?.is_file() {
                    fs::copy(entry.path(), copy_path.join(&name).join(entry.file_name()))?;
                }
            }
        }
        Ok(run_with_storage(copy_path, |context| async move {
            read_journal_certificates(&SteadyContext::new(context, copy_path), epoch).await
        })?)
    }

    /// Lets the producer vote from `epoch` on, for no block up to the view `skip_through`.
    pub fn resume_chain(&self, epoch: u64, skip_through: u64) -> anyhow::Result<()> {
        self.remove_votes()?;
        self.write_voting_record(epoch, skip_through)
    }

    /// Deletes the voting record and the journals. A certificate there can name a lost block, which
    /// every leader would have to extend.
    pub(crate) fn remove_votes(&self) -> io::Result<()> {
        // The record goes first, so an interruption leaves a lost disk.
        self.remove_partition(RECORD_PARTITION)?;
        (self.list_journal_names()?.iter()).try_for_each(|name| self.remove_partition(name))
    }

    fn write_voting_record(&self, epoch: u64, skip_through: u64) -> anyhow::Result<()> {
        self.run_on_runtime(|context| async move {
            authorize_voting(&context, epoch, skip_through).await
        })?;
        // The declaration covers this directory, even if it is a copy, but no later copy of it.
        Ok(copy_detection::renew_stamp(self.get_path())?)
    }

    fn list_journal_names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.get_consensus_path())? {
            let name = entry?.file_name().into_string().ok();
            names.extend(name.filter(|name| is_journal_partition(name)));
        }
        Ok(names)
    }
}
