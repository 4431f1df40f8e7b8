//! Verifies the active follower's blocks, and publishes them to the API in order.

use std::sync::Arc;
use std::time::Duration;

use meterchain_api::link::{FollowerStatus, ProvenBlock, create_contracts_read};
use meterchain_api::{Api, RemoteHead, SyncReport};
use meterchain_state::MultiProof;
use meterchain_types::{Block, SignedHeader};
use tokio::time::timeout;

use crate::bodies::needs_whole_block;
use crate::error::{LinkError, Violation};
use crate::recovery::{ProvenOperator, fetch_operator_keys};
use crate::shared::{CALL_TIMEOUT, LONG_CALL_TIMEOUT, Session, Shared};
use crate::state::ProvenState;
use crate::state_reads::{MAX_BATCH_SIZE, create_request};
use crate::submissions::resubmit_transactions;

/// A correct follower is never this far ahead of the state that it has announced.
const MAX_UNAPPLIED_BLOCK_COUNT: usize = 64;

/// The gateway's position, which outlives each follower.
#[derive(Default)]
pub struct BlockQueue {
    /// The last block that any follower has sent.
    pub last_header: Option<Arc<SignedHeader>>,
    /// The consecutive blocks up to that one which are above the API's head.
    unapplied: Vec<ProvenBlock>,
}

impl BlockQueue {
    pub fn get_height(&self) -> u64 {
        self.last_header.as_ref().map_or(0, |header| header.height)
    }
}

/// Takes the messages of one session. Those that arrive after it was replaced have no effect.
pub struct Publisher<'a> {
    pub shared: &'a Arc<Shared>,
    pub api: &'a Api,
    pub session: &'a Arc<Session>,
}

impl Publisher<'_> {
    pub async fn accept_block(
        &self,
        proven: ProvenBlock,
        is_applied: bool,
    ) -> Result<(), LinkError> {
        let (shared, header) = (self.shared, proven.block.header.clone());
        shared.verifier.verify_block(&proven)?;
        let verification = shared.bodies.verify_body(self.session, &proven, true);
        (timeout(LONG_CALL_TIMEOUT, verification).await).map_err(LinkError::closed)??;
        let head = shared.head.borrow().clone().filter(|_| !is_applied);
        if let Some(head) = &head {
            self.load_code(head, &proven.block).await?;
        }
        let mut queue = shared.blocks.lock();
        if !shared.is_active(self.session) {
            return Ok(());
        }
        let is_child =
            (queue.last_header.as_ref()).is_some_and(|last| last.id() == header.parent_id);
        // A follower skips the blocks that are too old to replay. The API then searches them.
        let is_jump = is_applied
            && (queue.last_header.as_ref()).is_none_or(|last| header.height > last.height + 1);
        if is_jump {
            queue.unapplied.clear();
        } else if !is_child {
            return Err(Violation::BrokenLink(header.height).into());
        } else if queue.unapplied.len() >= MAX_UNAPPLIED_BLOCK_COUNT {
            return Err(Violation::Protocol("it announces no state").into());
        }
        if head.is_some() {
            self.api.publish_certified_part(&proven);
        }
        let mut interests = shared.interests.lock();
        interests.select_whole_blocks(needs_whole_block(&header));
        (proven.block.entries.iter())
            .for_each(|entry| interests.remove_final_id(&entry.transaction.id()));
        if is_jump {
            // The skipped blocks can hold any of them.
            let pending = Vec::from_iter(interests.list_pending_transactions().cloned());
            let session = self.session.clone();
            tokio::spawn(resubmit_transactions(shared.clone(), session, pending));
        }
        shared
            .metrics
            .entries
            .inc_by(proven.block.entries.len() as u64);
        shared.block_height.send_replace(header.height);
        queue.last_header = Some(header);
        queue.unapplied.push(proven);
        Ok(())
    }

    pub async fn accept_state(
        &self,
        height: u64,
        age: Duration,
        contracts: MultiProof,
        status: &FollowerStatus,
    ) -> Result<(), LinkError> {
        let shared = self.shared;
        let is_applied = |proven: &&ProvenBlock| proven.block.header.height <= height;
        let blocks = Vec::from_iter(
            shared
                .blocks
                .lock()
                .unapplied
                .iter()
                .filter(is_applied)
                .cloned(),
        );
        // The previous follower can have applied more.
        let Some(header) = blocks.last().map(|proven| proven.block.header.clone()) else {
            return Ok(());
        };
        let contracts = (contracts.verify(&header.state_root))
            .filter(|state| state.read_entries(&create_contracts_read()).is_ok())
            .ok_or(Violation::WrongState(header.height))?;
        match ProvenOperator::read_keys(&header, &contracts) {
            Some(operator) => operator.record_keys(shared),
            // Only a follower of release 0.5.0, which ends with version 5, omits them.
            None if needs_whole_block(&header) => {
                let (shared, session, header) =
                    (shared.clone(), self.session.clone(), header.clone());
                tokio::spawn(async move { fetch_operator_keys(&shared, &header, &session).await });
            }
            None => return Err(Violation::WrongState(header.height).into()),
        }
        let state = ProvenState::new(Arc::downgrade(shared), header.clone(), Some(contracts));
        for proven in &blocks {
            self.load_code(&state, &proven.block).await?;
        }
        let (state, epoch) = (Arc::new(state), shared.verifier.get_next_epoch(&header)?);
        let mut queue = shared.blocks.lock();
        if !shared.is_active(self.session) {
            return Ok(());
        }
        queue.unapplied.drain(..blocks.len());
        let head = RemoteHead {
            header: header.clone(),
            epoch,
            state: state.clone(),
        };
        (self.api).publish_remote_head(&blocks, head, age, self.create_report(status));
        shared.head.send_replace(Some(state));
        drop(queue);
        shared.metrics.final_height.set(header.height as i64);
        self.api.release_blocks();
        let mut interests = shared.interests.lock();
        interests.remove_unused_ids(header.slot, |id| self.api.is_watched(id));
        Ok(())
    }

    pub fn accept_status(&self, status: &FollowerStatus) {
        if !self.shared.is_active(self.session) {
            return;
        }
        // A follower that stops applying blocks is replaced, or else the head becomes stale.
        if self.shared.head.borrow().is_some() && status.phase.has_caught_up() {
            self.api.publish_sync_report(self.create_report(status));
        }
    }

    fn create_report(&self, status: &FollowerStatus) -> SyncReport {
        let shared = Arc::downgrade(self.shared);
        SyncReport {
            phase: status.phase,
            max_delay: status.max_delay_ms.map(Duration::from_millis),
            is_connected: Arc::new(move || {
                shared.upgrade().is_some_and(|shared| shared.is_connected())
            }),
        }
    }

    /// Fetches the modules whose ABIs decode `block`, because an I/O thread cannot wait for them.
    async fn load_code(&self, state: &ProvenState, block: &Block) -> Result<(), LinkError> {
        for reads in (state.list_missing_code(self.shared, block)).chunks(MAX_BATCH_SIZE) {
            let call = self.session.call(create_request(&state.header, reads));
            let reply = (timeout(CALL_TIMEOUT, call).await).map_err(LinkError::closed)??;
            state.store_code(self.shared, reply, reads)?;
        }
        Ok(())
    }
}
