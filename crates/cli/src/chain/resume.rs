//! `meterchain chain resume` and `meterchain chain sign`: the operator's statement of a recovery.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use meterchain_crypto::{SecretKey, derive_devnet_key};
use meterchain_metering::compute_resume_gap;
use meterchain_node::recover_final_state;
use meterchain_server::{read_key_file, write_lineage_file};
use meterchain_storage::{HistoryStore, SignedLineage, intersect_ranges};
use meterchain_types::{Incarnation, Name, Recovery, decode};
use serde_json::json;

use super::StoppedNode;
use super::lost_transactions::{AbandonedSlots, LastSlot};
use crate::options::KeyOptions;
use crate::output::Output;
use crate::replay::create_chain;

#[derive(clap::Args)]
pub struct ResumeOptions {
    /// The stopped node's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The height from which all producers continue; it must be this node's final height
    #[arg(long)]
    height: u64,
    /// The signed statement of this recovery. The first node creates it, and the others need a copy
    /// [default: RECORD_DIRECTORY/recovery or GENESIS_FILE.recovery, which a later recovery replaces]
    #[arg(long, value_name = "FILE")]
    recovery: Option<PathBuf>,
    /// The number of the new incarnation. It must exceed that of every earlier recovery [default: one
    /// more than this node, its seeds and its archive know]
    #[arg(long, value_name = "NUMBER")]
    incarnation: Option<u32>,
    /// The highest `final_slot` that the chain has reached, or `now` if the producers' clocks were never
    /// ahead. Before protocol version 5, the first run requires it, and waits until 5 minutes after it,
    /// so that no transaction of a lost block runs again. 0 skips the wait
    #[arg(long, value_name = "SLOT")]
    last_slot: Option<LastSlot>,
    #[command(flatten)]
    keys: KeyOptions,
}

impl ResumeOptions {
    pub fn resume_chain(self, output: Output) -> anyhow::Result<()> {
        let config = meterchain_server::load_config(&self.config)?;
        let writes_archive = (config.archive.as_ref()).is_some_and(|archive| !archive.read_only);
        ensure!(
            config.producer.is_some() || writes_archive,
            "{} has no [producer] section; a follower needs no such step",
            self.config.display()
        );
        let node = StoppedNode::open(config, self.height)?;
        let StoppedNode {
            config,
            directory,
            history,
            ..
        } = &node;
        let archived = history.list_archived_lineages(&node.anchor).context(
            "cannot read the archive's recoveries; if the archive is lost, remove [archive] from the configuration",
        )?;
        let default_path = match &config.record_directory {
            Some(directory) => directory.join("recovery"),
            None => config.genesis_file.with_added_extension("recovery"),
        };
        let path = self.recovery.as_ref().unwrap_or(&default_path);
        let (signed, is_new) = self.prepare_statement(&node, &archived, path)?;
        let recovery = *(signed.lineage().get_latest()).context("the lineage is empty")?;
        let incarnation = recovery.incarnation;

        let earlier = (archived.iter()).rfind(|other| other.lineage() != signed.lineage());
        let abandoned_count = history.count_later_archived_blocks(earlier)?;
        let is_archived = (archived.iter()).any(|other| other.lineage() == signed.lineage());
        ensure!(
            writes_archive || is_archived || abandoned_count == 0,
            "the archive has {abandoned_count} later blocks, which this node cannot abandon with archive.read_only; run the command first on a node that writes to the archive"
        );
        directory.record_recovery(config, incarnation)?;
        (history.archive_lineage(&signed)).context("cannot record the recovery in the archive")?;
        let rules = match &signed.header().next_epoch {
            Some(next_epoch) => next_epoch.get_rules()?,
            None => signed.header().get_rules()?,
        };
        directory.adopt_lineage(history, signed)?;
        (history.revoke_obsolete_marks())
            .context("cannot revoke the archive's marks of this branch")?;
        let lost_heights = (history.declare_lost_blocks())
            .context("cannot record in the archive which blocks are lost")?;
        if config.producer.is_some() {
            let gap = compute_resume_gap(rules, incarnation);
            directory.resume_chain(recovery.epoch, recovery.view + gap)?;
        }

        let (chain_id, height) = (node.anchor.chain_id, self.height);
        let verb = config.producer.as_ref().map_or("follow", |_| "vote on");
        let mut text = format!(
            "{} will {verb} chain {chain_id} after block {height}, in incarnation {}",
            config.name, incarnation.number
        );
        if is_new {
            text += &format!(
                "\ncopy {} to the other producers, and pass it to this command as --recovery",
                path.display()
            );
        }
        if abandoned_count > 0 {
            let earlier_number =
                earlier.map_or(0, |earlier| earlier.lineage().get_current().number);
            text += &format!(
                "\nthe archive has {abandoned_count} later final blocks, which are now abandoned; to keep them, start no node, empty the data directory, run `meterchain blocks import --from-archive --incarnation {earlier_number}`, and repeat this command with the new height"
            );
        }
        if let Some(heights) = lost_heights {
            report_lost_blocks(history, &heights);
        }
        output.print_result(
            &json!({ "chain_id": chain_id, "final_height": height, "epoch": recovery.epoch, "incarnation": incarnation.number, "recovery_file": path, "abandoned_block_count": abandoned_count }),
            text,
        )
    }

    /// Returns the verified statement that is in the file at `path` afterwards, and whether this call
    /// has changed that file.
    fn prepare_statement(
        &self,
        node: &StoppedNode,
        archived: &[SignedLineage],
        path: &Path,
    ) -> anyhow::Result<(SignedLineage, bool)> {
        let started = node.directory.list_started_incarnations(&node.config)?;
        let stored = node.history.get_highest_lineage();
        let mut known = Vec::from_iter(
            (archived.iter().chain(stored.as_deref()))
                .map(|signed| signed.lineage().get_current())
                .chain(
                    node.seed_answers
                        .iter()
                        .map(|answer| answer.get_incarnation()),
                )
                .chain(started.iter().map(|started| started.incarnation)),
        );
        let existing = match read_lineage_file(path) {
            Err(error) if is_not_found(&error) => None,
            existing => Some(existing?),
        };
        let mut reusable = None;
        if let Some(existing) = &existing {
            let incarnation = existing.lineage().get_current();
            let has_started = (started.iter())
                .any(|started| started.is_own && started.incarnation == incarnation);
            match self.check_statement(node, existing, &known, has_started) {
                Ok(()) if node.history.has_archived_incarnation(incarnation)? => bail!(
                    "the archive shows that incarnation {} has run, and a second start from block {} would replace its final blocks; start this node without the command, or run `meterchain blocks import --from-archive`. For a new recovery, name a new file as --recovery",
                    incarnation.number,
                    self.height
                ),
                Ok(()) => reusable = Some(existing.clone()),
                Err(error) if self.recovery.is_some() => {
                    bail!(
                        "cannot use {}: {error:#}; for a new recovery, name a new file",
                        path.display()
                    )
                }
                Err(_) if existing.chain_id() == node.anchor.chain_id => known.push(incarnation),
                Err(_) => {}
            }
        }
        let mut signed = match reusable {
            Some(signed) => signed,
            None => self.create_statement(node, &known, archived.last())?,
        };
        if signed.verify(&node.anchor).is_err() {
            add_signatures(&mut signed, &self.keys)?;
            if self.keys.key_files.is_empty() && node.genesis.is_devnet {
                signed.add_signature(&derive_devnet_key(Name::OPERATOR.as_str()));
            }
        }
        let is_changed = existing.as_ref() != Some(&signed);
        if is_changed {
            write_lineage_file(path, &signed).context("pass a writable path as --recovery")?;
        }
        signed.verify(&node.anchor).with_context(|| {
            format!(
                "the recovery needs the operator's keys at block {}; have their holders run `meterchain chain sign {} --key-file FILE`, and repeat this command",
                self.height,
                path.display()
            )
        })?;
        Ok((signed, is_changed))
    }

    /// Checks that `signed` states this recovery. `known` are the incarnations that exist.
    fn check_statement(
        &self,
        node: &StoppedNode,
        signed: &SignedLineage,
        known: &[Incarnation],
        has_started: bool,
    ) -> anyhow::Result<()> {
        let (header, incarnation) = (signed.header(), signed.lineage().get_current());
        ensure!(
            signed.chain_id() == node.anchor.chain_id,
            "it belongs to chain {}",
            signed.chain_id()
        );
        ensure!(
            header.height == self.height && node.history.is_on_branch(signed.lineage())?,
            "it continues block {} at height {}, which is not this node's final block",
            header.id(),
            header.height
        );
        ensure!(
            !has_started,
            "this node has already run in incarnation {}, and a second start from block {} would replace its final blocks",
            incarnation.number,
            header.height
        );
        ensure!(
            self.incarnation
                .is_none_or(|number| number == incarnation.number),
            "its incarnation is {}, which differs from --incarnation",
            incarnation.number
        );
        check_number(incarnation, known)
    }

    fn create_statement(
        &self,
        node: &StoppedNode,
        known: &[Incarnation],
        archived: Option<&SignedLineage>,
    ) -> anyhow::Result<SignedLineage> {
        let (history, chain_id) = (&node.history, node.anchor.chain_id);
        let highest_number = known.iter().map(|other| other.number).max().unwrap_or(0);
        let incarnation = Incarnation {
            number: self.incarnation.unwrap_or(highest_number.saturating_add(1)),
            salt: rand::random(),
        };
        check_number(incarnation, known)?;
        let chain = create_chain(chain_id)?.with_lineage(history.get_lineage());
        let head = recover_final_state(&chain, &node.genesis, history, &node.state_store)?;
        let block = (history.read_block(self.height)?).context("the final block is not stored")?;
        let lineage = (history.get_lineage())
            .append_recovery(Recovery::new(incarnation, &head.header))
            .context("--incarnation is 0, expected at least 1")?;
        // No producer can resume without the statement, so it exists only after the wait.
        if !head.epoch.get_rules()?.has_incarnations {
            AbandonedSlots {
                kept_slot: head.header.slot,
                stated_slot: self.last_slot,
                archived_slot: history.find_last_archived_slot(archived)?,
            }
            .wait_for_expiry()?;
        }
        let boundaries = history.read_epoch_boundaries()?;
        Ok(SignedLineage::new(
            chain_id,
            lineage,
            boundaries,
            &block,
            &head.state,
        )?)
    }
}

/// Warns of the gap `heights` in the archive, of which `history` can have some blocks.
fn report_lost_blocks(history: &HistoryStore, heights: &Range<u64>) {
    let format_parts = |ranges: Vec<Range<u64>>| {
        let parts = ranges.iter().map(|range| intersect_ranges(range, heights));
        let parts = parts.filter(|part| !part.is_empty());
        Vec::from_iter(parts.map(|part| format!("{} to {}", part.start, part.end - 1))).join(", ")
    };
    let missing = format_parts(history.list_missing_heights());
    if !missing.is_empty() {
        tracing::warn!(
            "neither this node nor the archive has the blocks {missing}, which the archive's lost/ now records; if another node has them, make it a writer"
        );
    }
    let stored = format_parts(history.list_earlier_heights());
    if !stored.is_empty() {
        tracing::warn!(
            "this node has the blocks {stored}, which the archive lacks; it takes only packs that have their last block, so save them with `meterchain blocks export`"
        );
    }
}

/// Checks that `incarnation` wins over every other one in `known`.
fn check_number(incarnation: Incarnation, known: &[Incarnation]) -> anyhow::Result<()> {
    let others = known.iter().filter(|other| **other != incarnation);
    let highest_number = others.map(|other| other.number).max().unwrap_or(0);
    ensure!(
        incarnation.number > highest_number,
        "the incarnation is {}, expected more than {highest_number}, which already exists",
        incarnation.number
    );
    Ok(())
}

fn is_not_found(error: &anyhow::Error) -> bool {
    (error.downcast_ref()).is_some_and(|error: &std::io::Error| error.kind() == ErrorKind::NotFound)
}

fn read_lineage_file(path: &Path) -> anyhow::Result<SignedLineage> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode(&bytes).with_context(|| format!("{} is not a recovery file", path.display()))
}

fn add_signatures(signed: &mut SignedLineage, keys: &KeyOptions) -> anyhow::Result<()> {
    let operator = signed.get_operator_keys()?;
    for path in &keys.key_files {
        let key = SecretKey::from_seed(read_key_file(path)?);
        ensure!(
            operator.public_keys.contains(&key.public_key()),
            "{} is not a full key of the operator at block {}; a key that was added in a lost block cannot sign, and one that was removed there can",
            path.display(),
            signed.header().height
        );
        signed.add_signature(&key);
    }
    Ok(())
}

/// Adds the signatures of `keys` to the recovery file at `path`.
pub fn sign_recovery(path: &Path, keys: &KeyOptions, output: Output) -> anyhow::Result<()> {
    ensure!(!keys.key_files.is_empty(), "expected --key-file");
    let mut signed = read_lineage_file(path)?;
    let recovery = *(signed.lineage().get_latest()).context("the file states no recovery")?;
    add_signatures(&mut signed, keys)?;
    write_lineage_file(path, &signed)?;
    let check = signed.check_signatures(&signed.get_operator_keys()?);
    let (chain_id, number) = (signed.chain_id(), recovery.incarnation.number);
    let Recovery {
        height, block_id, ..
    } = recovery;
    output.print_result(
        &json!({ "chain_id": chain_id, "incarnation": number, "height": height, "block_id": block_id, "is_complete": check.is_ok() }),
        format!(
            "signed incarnation {number} of chain {chain_id}, which abandons every block after {block_id} at height {height}; {}",
            check.map_or_else(|error| error.to_string(), |()| "it has enough signatures".to_owned())
        ),
    )
}
