//! Starts a sandbox from the state of a real chain.

use std::path::Path;

use anyhow::{Context, Result};
use meterchain_abi::Abi;
use meterchain_chain::records::{list_contracts, read_code};
use meterchain_chain::{ChainState, RecentHistory};
use meterchain_sdk::testing::protocol;
use meterchain_storage::snapshot::{SnapshotFile, import_state};
use meterchain_types::{Commitment, get_block_time_us};

use super::Sandbox;
use super::tickets::Attempt;
use crate::replay::ScratchStore;

impl Sandbox {
    /// Returns a sandbox with the state of the snapshot at `path`, and the position of its next block.
    pub fn from_snapshot(path: &Path) -> Result<(Self, protocol::Position)> {
        let (snapshot, scratch) = (SnapshotFile::open(path)?, ScratchStore::create()?);
        let (manifest, header) = (snapshot.manifest(), snapshot.manifest().header());
        let state = import_state(manifest, |index| snapshot.read_part(index), &scratch.store)?;
        let seeds = snapshot.read_or_derive_seeds()?;
        let history = RecentHistory::restore(header, seeds, std::iter::empty())?;
        let head = ChainState::restore(header.clone(), state, history)?;

        let mut sandbox = Self::from_state(head.state.with_commitment(Commitment::Ordered)?)?;
        sandbox.epoch.parameters = head.epoch.parameters.clone();
        sandbox.tickets = Vec::from_iter(head.list_pending_tickets()?.into_iter().map(Into::into));
        sandbox.tickets.extend(
            head.list_failed_tickets()?
                .into_iter()
                .map(|failed| Attempt {
                    ticket: failed.ticket,
                    index: failed.attempt_count,
                    slot: failed.due_slot,
                    seed: Some(failed.seed),
                }),
        );
        sandbox.initial_history = (head.history, header.height + 1);
        (sandbox.history, sandbox.history_height) = sandbox.initial_history.clone();
        for (name, record) in list_contracts(&head.state, usize::MAX)? {
            if let Some(version) = record.get_active_version(header.slot + 1)
                && let Ok(abi) = Abi::from_wasm(&read_code(&head.state, &version.code_hash)?)
            {
                sandbox.abis.insert(name, abi);
            }
        }
        sandbox._scratch = Some(scratch);
        let position = protocol::Position {
            height: header.height + 1,
            time_us: get_block_time_us(header.slot + 1).context("its slot has no block time")?,
        };
        Ok((sandbox, position))
    }
}
