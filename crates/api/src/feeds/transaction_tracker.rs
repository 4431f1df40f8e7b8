//! Watches transactions until each is final or expired, for sockets and for HTTP requests.

use std::collections::VecDeque;
use std::sync::Arc;

use ahash::HashMap;
use meterchain_models::{ReceiptDetail, TransactionResult, TransactionStatus};
use meterchain_types::TransactionId;

use crate::caller::Caller;
use crate::context::Context;
use crate::delivery::{Inbox, Notice};
use crate::error::{ApiError, ApiResult};
use crate::feeds::history_lookup::HistoryLookups;
use crate::limits::{Lease, Resource};
use crate::queries::indexed_block::is_large_receipt;
use crate::queries::receipts::{FinalEntry, ReceiptDecoder};

/// The memory of one transaction's result and registration, without what its ABI decodes.
pub const RESULT_BYTES: usize = 512;
/// After decoding this much, a tracker waits for a bulk turn.
const MAX_BURST_BYTES: usize = 256 << 10;

/// A transaction that is final or expired, or whose outcome the node cannot look up.
pub struct Decision {
    pub result: TransactionResult,
    /// The height of its block, or of the state that shows that it has none.
    pub height: u64,
    /// The memory of what its ABI decoded.
    pub decoded_bytes: usize,
}

pub struct TransactionTracker {
    caller: Caller,
    pub inbox: Arc<Inbox>,
    detail: ReceiptDetail,
    watched: HashMap<TransactionId, WatchedTransaction>,
    /// The ids that may be decided.
    notices: VecDeque<Notice>,
    /// The ids that need a read thread, if there are any.
    lookups: Option<Box<HistoryLookups>>,
    /// The output of the last lookup, in reverse order.
    looked_up: Option<(Vec<Decision>, Lease)>,
    burst_bytes: usize,
}

struct WatchedTransaction {
    /// The calls of `watch_transaction` that have not been withdrawn.
    request_count: u64,
    needs_lookup: bool,
    /// On a gateway: whether blocks were skipped that the lookup in progress may not have searched.
    is_lookup_outdated: bool,
    /// On a gateway: whether its follower has the transaction in its mempool.
    is_pending: bool,
    _lease: Lease,
}

impl TransactionTracker {
    pub fn new(caller: Caller, inbox: Arc<Inbox>, detail: ReceiptDetail) -> Self {
        Self {
            caller,
            inbox,
            detail,
            watched: HashMap::default(),
            notices: VecDeque::new(),
            lookups: None,
            looked_up: None,
            burst_bytes: 0,
        }
    }

    /// Makes room for `count` more transactions.
    pub fn reserve_watches(&mut self, count: usize) {
        self.watched.reserve(count);
        self.notices.reserve(count);
    }

    /// Watches `id`, and searches for it again if it is already watched.
    /// `is_admitted` means that this node holds the transaction, or refuses it at once.
    pub fn watch_transaction(&mut self, id: TransactionId, is_admitted: bool) {
        let caller = &self.caller;
        // Only a submission or a lookup makes a gateway's follower watch an id.
        let mut notice = Notice::Search(id);
        let watched = self.watched.entry(id).or_insert_with(|| {
            if !is_admitted {
                notice = Notice::Lookup(id);
            }
            caller.context.delivery.add_watcher(id, &self.inbox);
            WatchedTransaction {
                request_count: 0,
                needs_lookup: false,
                is_lookup_outdated: false,
                is_pending: false,
                _lease: (caller.connection).acquire_wait_lease(RESULT_BYTES, is_admitted),
            }
        });
        watched.request_count += 1;
        // A socket watches before it submits, and a follower reports what was decided earlier.
        if !(is_admitted && self.inbox.accepts_unapplied && caller.context.gateway.is_some()) {
            self.notices.push_back(notice);
        }
    }

    /// Returns whether a gateway's lookup has found `id` in the mempool of its follower.
    pub fn is_pending_upstream(&self, id: &TransactionId) -> bool {
        self.watched
            .get(id)
            .is_some_and(|watched| watched.is_pending)
    }

    /// Undoes one call of [`Self::watch_transaction`]. Returns false if `id` has a decision instead.
    pub fn withdraw_transaction(&mut self, id: TransactionId) -> bool {
        // A gateway also looks up undecided ids, for the calls that were not submissions.
        let is_gateway = self.caller.context.gateway.is_some();
        let Some(watched) = (self.watched.get_mut(&id))
            .filter(|entry| !entry.needs_lookup || (is_gateway && entry.request_count > 1))
        else {
            return false;
        };
        watched.request_count -= 1;
        if watched.request_count == 0 {
            self.remove_transaction(id);
        }
        true
    }

    fn remove_transaction(&mut self, id: TransactionId) {
        self.watched.remove(&id);
        (self.caller.context.delivery).remove_watcher(id, &self.inbox);
        if self.is_empty() {
            // One large batch must not leave its memory with a socket.
            self.watched.shrink_to(3);
            self.notices = VecDeque::new();
        }
    }

    /// An id that was watched repeatedly counts once for each search that it still needs.
    pub fn count_watched(&self) -> usize {
        self.watched.len().max(self.notices.len())
    }

    pub fn is_empty(&self) -> bool {
        self.watched.is_empty()
    }

    /// Returns whether [`Self::take_decision`] has stopped for a bulk turn or for memory.
    pub fn is_blocked(&self) -> bool {
        !self.notices.is_empty()
    }

    /// Returns whether a decision can come without another block.
    pub fn is_searching(&self) -> bool {
        self.is_blocked() || self.lookups.is_some()
    }

    /// Returns the next decision that needs no wait. It must be leased without a wait.
    pub fn take_decision(&mut self) -> Option<Decision> {
        let decision = match self.looked_up.as_mut().and_then(|output| output.0.pop()) {
            Some(decision) => decision,
            None => {
                self.looked_up = None;
                self.process_notices()?
            }
        };
        if let Some(id) = decision.result.id {
            self.remove_transaction(id);
        }
        Some(decision)
    }

    /// Returns when [`Self::take_decision`], which has returned `None`, may have more, or when the
    /// inbox is signalled. It fails only with `overloaded`, and then repeats the lookup.
    /// It is cancel safe.
    pub async fn wait_for_progress(&mut self) -> ApiResult<()> {
        let context = &self.caller.context;
        if self.is_blocked() {
            Box::pin(async {
                context.wait_for_bulk_turn().await;
                context.connections.wait_for_room(Resource::Bytes).await;
            })
            .await;
            self.burst_bytes = 0;
            return Ok(());
        }
        self.burst_bytes = 0;
        let Some(lookups) = &mut self.lookups else {
            self.inbox.signal.notified().await;
            return Ok(());
        };
        let mut output = tokio::select! {
            output = lookups.wait_for_decisions(&self.caller, self.detail) => output?,
            () = self.inbox.signal.notified() => return Ok(()),
        };
        self.lookups.take_if(|lookups| lookups.is_empty());
        for (id, is_pending) in output.undecided_ids {
            if let Some(watched) = self.watched.get_mut(&id) {
                (watched.needs_lookup, watched.is_pending) = (false, is_pending);
                // A notice that arrived during the lookup was dropped.
                self.notices
                    .push_back(match std::mem::take(&mut watched.is_lookup_outdated) {
                        true => Notice::Lookup(id),
                        false => Notice::Search(id),
                    });
            }
        }
        output.decisions.reverse();
        self.looked_up = Some((output.decisions, output.lease));
        Ok(())
    }

    fn process_notices(&mut self) -> Option<Decision> {
        (self.notices).extend(std::mem::take(&mut *self.inbox.notices.lock()));
        let context = &self.caller.context;
        while !self.notices.is_empty() {
            if self.burst_bytes > MAX_BURST_BYTES
                || context.connections.is_overdrawn(Resource::Bytes)
            {
                return None;
            }
            let notice = self.notices.pop_front()?;
            let id = notice.get_id();
            let Some(watched) = self.watched.get_mut(&id) else {
                continue;
            };
            if watched.needs_lookup {
                watched.is_lookup_outdated |= matches!(notice, Notice::Lookup(_));
                continue;
            }
            let search = match notice {
                Notice::Final(stored) => {
                    let head = context.source.get_head();
                    let mut decoder = ReceiptDecoder::new(&context.source.abis, &head.chain_state);
                    Search::Decided(create_final_decision(
                        (&*stored).into(),
                        self.detail,
                        &mut decoder,
                    ))
                }
                Notice::Search(id) | Notice::Lookup(id) => {
                    let needs_follower =
                        context.gateway.is_some() && matches!(notice, Notice::Lookup(_));
                    match search_recent_blocks(
                        context,
                        id,
                        self.inbox.accepts_unapplied,
                        self.detail,
                    ) {
                        Search::Undecided if needs_follower => Search::NeedsLookup,
                        search => search,
                    }
                }
            };
            match search {
                Search::Decided(decision) => {
                    self.burst_bytes += decision.decoded_bytes;
                    return Some(decision);
                }
                Search::NeedsLookup => {
                    watched.needs_lookup = true;
                    self.lookups.get_or_insert_default().add_id(id);
                }
                Search::Undecided => {}
            }
        }
        None
    }
}

impl Drop for TransactionTracker {
    fn drop(&mut self) {
        for id in self.watched.keys() {
            (self.caller.context.delivery).remove_watcher(*id, &self.inbox);
        }
    }
}

#[expect(clippy::large_enum_variant, reason = "it is only returned")]
enum Search {
    Decided(Decision),
    /// It is final or past its expiry in the applied state.
    NeedsLookup,
    Undecided,
}

fn search_recent_blocks(
    context: &Context,
    id: TransactionId,
    accepts_unapplied: bool,
    detail: ReceiptDetail,
) -> Search {
    let delivered_height = context.delivery.get_height();
    let head = context.source.get_head();
    let (state, height) = (&head.chain_state, head.chain_state.header.height);
    let is_applied = state.header.slot > id.expiry_slot() || context.source.is_final(state, &id);
    let (heights, fallback) = match is_applied {
        true => (0..=height, Search::NeedsLookup),
        false if accepts_unapplied => (height + 1..=delivered_height, Search::Undecided),
        false => return Search::Undecided,
    };
    let block = context
        .source
        .recent_blocks
        .find_transaction_block(&id, heights);
    let entry = block.as_ref().and_then(|block| block.find_entry(&id));
    let is_cheap = |entry: &FinalEntry<'_>| !is_large_receipt(entry.entry, detail);
    entry.filter(is_cheap).map_or(fallback, |entry| {
        let mut decoder = ReceiptDecoder::new(&context.source.abis, state);
        Search::Decided(create_final_decision(entry, detail, &mut decoder))
    })
}

pub fn create_result(id: Option<TransactionId>, status: TransactionStatus) -> TransactionResult {
    TransactionResult {
        id,
        status,
        error: None,
        receipt: None,
    }
}

pub fn create_refused_result(id: Option<TransactionId>, error: ApiError) -> TransactionResult {
    TransactionResult {
        error: Some(*error.body),
        ..create_result(id, TransactionStatus::Refused)
    }
}

pub fn create_final_decision(
    entry: FinalEntry<'_>,
    detail: ReceiptDetail,
    decoder: &mut ReceiptDecoder<'_>,
) -> Decision {
    let previous_bytes = decoder.decoded_bytes;
    Decision {
        result: TransactionResult {
            receipt: decoder.select_receipt(entry, detail),
            ..create_result(Some(entry.entry.transaction.id()), TransactionStatus::Final)
        },
        height: entry.height,
        decoded_bytes: decoder.decoded_bytes - previous_bytes,
    }
}
