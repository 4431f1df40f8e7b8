//! The operator's declarations that let a producer vote without the confirmation of others.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use meterchain_consensus::{
    RECORD_PARTITION, SteadyContext, authorize_voting, is_journal_partition,
    read_journal_certificates, read_voting_record,
};
use meterchain_crypto::SecretKey;
use meterchain_node::NodeConfig;
use meterchain_storage::HistoryStore;
use meterchain_types::{Certificate, FinalBlock, Incarnation};

use crate::data_directory::run_with_storage;
use crate::files::read_key_file;
use crate::{DataDirectory, copy_detection};

/// An incarnation in which some node on this machine has started.
pub struct StartedIncarnation {
    /// The incarnation.
    pub incarnation: Incarnation,
    /// Whether that node had the producer key of the one that asks or, without a key, its name.
    pub is_own: bool,
}

impl DataDirectory {
    /// Lets the producer with `key_file` vote from genesis on, unless it may already have voted.
    ///
    /// An emptied directory looks like a new one, so files outside it list the created chains.
    pub fn create_chain(&self, key_file: &Path, genesis_file: &Path) -> anyhow::Result<()> {
        let record =
            self.run_on_runtime(|context| async move { read_voting_record(&context).await })?;
        ensure!(
            record.is_none_or(|entry| entry == (0, 0)) && self.list_journal_names()?.is_empty(),
            "{} shows that this producer has already voted on the chain; start it without this command",
            self.get_consensus_path().display()
        );
        let lists = self.locate_chain_lists(key_file, genesis_file)?;
        open_chain_list(&lists[0].path).with_context(|| {
            format!("cannot record the new chain in {}", lists[0].path.display())
        })?;
        let is_repetition = record.is_some() && !copy_detection::is_copy(self.get_path())?;
        for list in &lists {
            let path = list.path.display();
            ensure!(
                is_repetition
                    || !(list.has_line()).with_context(|| format!("cannot read {path}"))?,
                "{path} shows that this key has already created chain {}, and a second one would replace its final blocks; start the producer without this command, or see `meterchain chain resume --help` if the chain has halted",
                self.get_chain_id()
            );
        }
        self.write_voting_record(0, 0)?;
        self.record_chain(key_file, genesis_file)
    }

    /// Adds this chain to the lists of `key_file`, so that [`Self::create_chain`] refuses it. Only the
    /// one beside `key_file` must be writable.
    pub(crate) fn record_chain(&self, key_file: &Path, genesis_file: &Path) -> anyhow::Result<()> {
        let [key_list, other_lists @ ..] = self.locate_chain_lists(key_file, genesis_file)?;
        let result = key_list.add_line();
        for error in other_lists.iter().filter_map(|list| list.add_line().err()) {
            tracing::info!("{error:#}");
        }
        result
    }

    /// Returns the lists beside `key_file`, beside its target if it is a symbolic link, and beside
    /// `genesis_file`. The last one names the public key, so it also covers a copy of `key_file`.
    fn locate_chain_lists(
        &self,
        key_file: &Path,
        genesis_file: &Path,
    ) -> anyhow::Result<[ChainList; 3]> {
        let public_key = SecretKey::from_seed(read_key_file(key_file)?).public_key();
        let chain_id = self.get_chain_id();
        let create_list = |path: PathBuf, line| ChainList {
            path: path.with_added_extension("chains"),
            line,
        };
        Ok([
            create_list(absolute(key_file)?, chain_id.to_string()),
            create_list(key_file.canonicalize()?, chain_id.to_string()),
            create_list(absolute(genesis_file)?, format!("{chain_id} {public_key}")),
        ])
    }

    /// Records outside the data directory that the node has started in `incarnation`, so that a later
    /// recovery from an older backup creates a new one. One writable list is enough.
    pub(crate) fn record_incarnation(
        &self,
        config: &NodeConfig,
        incarnation: Incarnation,
    ) -> anyhow::Result<()> {
        let (paths, node) = locate_incarnation_lists(config)?;
        let line = format!("{} incarnation {incarnation} {node}", self.get_chain_id());
        let add_line = |path| {
            ChainList {
                path,
                line: line.clone(),
            }
            .add_line()
        };
        paths
            .into_iter()
            .map(add_line)
            .reduce(Result::or)
            .unwrap_or(Ok(()))
    }

    /// Returns what [`Self::record_incarnation`] has recorded.
    pub fn list_started_incarnations(
        &self,
        config: &NodeConfig,
    ) -> anyhow::Result<Vec<StartedIncarnation>> {
        let (paths, own_node) = locate_incarnation_lists(config)?;
        let prefix = format!("{} incarnation ", self.get_chain_id());
        let parse_line = |line: &str| {
            let (incarnation, node) = line.strip_prefix(&prefix)?.split_once(' ')?;
            let (number, salt) = incarnation.split_once('-')?;
            Some(StartedIncarnation {
                incarnation: Incarnation {
                    number: number.parse().ok()?,
                    salt: u64::from_str_radix(salt, 16).ok()?,
                },
                is_own: node == own_node,
            })
        };
        let mut started = Vec::new();
        for path in paths {
            let text = read_chain_list(&path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            started.extend(text.lines().filter_map(parse_line));
        }
        Ok(started)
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

/// A file of created chains, and the line that stands for one chain and key in it.
struct ChainList {
    path: PathBuf,
    line: String,
}

impl ChainList {
    fn has_line(&self) -> io::Result<bool> {
        Ok(read_chain_list(&self.path)?.contains(&self.line))
    }

    fn add_line(&self) -> anyhow::Result<()> {
        let Self { path, line } = self;
        if self.has_line().unwrap_or(false) {
            return Ok(());
        }
        let append_line = || {
            let mut file = open_chain_list(path)?;
            // Producers can share the file, so the line takes one write.
            file.write_all(format!("{line}\n").as_bytes())?;
            file.sync_all()?;
            File::open(path.with_file_name(""))?.sync_all()
        };
        append_line().with_context(|| format!("cannot add the line {line} to {}", path.display()))
    }
}

/// Returns the lists beside the genesis file and a producer's key file, and what names the node there.
fn locate_incarnation_lists(config: &NodeConfig) -> anyhow::Result<(Vec<PathBuf>, String)> {
    let (mut paths, mut node) = (vec![absolute(&config.genesis_file)?], config.name.clone());
    if let Some(producer) = &config.producer {
        paths.push(absolute(&producer.key_file)?);
        node = (SecretKey::from_seed(read_key_file(&producer.key_file)?).public_key()).to_string();
    }
    let paths = paths.iter().map(|path| path.with_added_extension("chains"));
    Ok((paths.collect(), node))
}

fn read_chain_list(path: &Path) -> io::Result<String> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        result => result,
    }
}

fn open_chain_list(path: &Path) -> io::Result<File> {
    OpenOptions::new()
        .read(true)
        .append(true)
        .create(true)
        .open(path)
}
