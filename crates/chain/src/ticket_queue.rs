//! The tickets of deferred draws between their commit and their settlement.
//!
//! Only the committing thread uses the queue, and it writes its records at the seal. Transactions
//! that commit or settle tickets therefore share no key, and run in parallel.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_crypto::verify_threshold_signature;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::state_key::TICKET_PREFIX;
use meterchain_types::{
    BlockEntry, DrawKeys, DrawTerms, EpochConfig, FailedTicket, Hash, LocalFault, Name, Outcome,
    Rules, SignedTransaction, SystemAction, ThresholdSignature, Ticket, Transaction, Version,
    compute_producers_hash, encode, state_key,
};

use crate::failed_tickets::{FAILED_TAG, FailedTickets, scan_failed_tickets};
use crate::records::{decode_record, read_record};
use crate::{BlockError, ChainState, InvalidBlock};

/// The tickets in one record.
const PAGE_LENGTH: usize = 128;
/// The second byte of the key of a [`SeedRequest`], which the height follows.
const REQUEST_TAG: u8 = 0;
/// The same for a [`RecordedSeed`].
const SEED_TAG: u8 = 1;
/// The same for a page, with the contract, the height and the page's index.
const PAGE_TAG: u8 = 2;

/// A block whose tickets wait for their seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeedRequest {
    /// The block's height.
    pub height: u64,
    /// The block's own seed. No other block that can be notarized has it.
    pub block_seed: Hash,
    /// Whether the keys are about to change, so that no producer may sign yet.
    pub is_held: bool,
    page_count: u64,
}

impl SeedRequest {
    /// Returns what the producers of the chain `chain_id` sign.
    pub fn compute_message(&self, chain_id: &Hash) -> Hash {
        let content = (chain_id, self.height, self.block_seed);
        Hash::of_value("meterchain/seed-request/v1", &content)
    }
}

/// The seed of a block, kept until its last ticket is settled.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RecordedSeed {
    seed: Hash,
    page_count: u64,
}

/// Consecutive tickets of one contract and one block.
struct Page {
    key: Bytes,
    height: u64,
    tickets: VecDeque<Ticket>,
    is_changed: bool,
}

/// A ticket that is not settled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PendingTicket {
    /// It waits for its first attempt.
    Queued(Ticket),
    /// It waits for a retry.
    Failed(FailedTicket),
}

/// The callers follow the tickets, unless none has one.
fn encode_page(tickets: &[Ticket]) -> Bytes {
    let callers = Vec::from_iter(tickets.iter().map(|ticket| ticket.caller));
    match callers.iter().any(Option::is_some) {
        true => encode(&(tickets, callers)).into(),
        false => encode(tickets).into(),
    }
}

fn decode_page(key: &[u8], value: &[u8]) -> Result<Vec<Ticket>, LocalFault> {
    decode_record(key, value).or_else(|_| {
        let (tickets, callers): (Vec<Ticket>, Vec<Option<Name>>) = decode_record(key, value)?;
        let pairs = tickets.into_iter().zip(callers);
        Ok(Vec::from_iter(
            pairs.map(|(ticket, caller)| Ticket { caller, ..ticket }),
        ))
    })
}

/// Returns up to a page of the pending tickets of `contract` that follow the key `cursor`,
/// and the cursor of the next call if there can be more. The queued ones come first.
pub fn list_contract_tickets(
    state: &impl StateReader,
    contract: &Name,
    cursor: Option<&[u8]>,
) -> Result<(Vec<PendingTicket>, Option<Bytes>), LocalFault> {
    let (prefix, mut tickets) = (encode(&(TICKET_PREFIX, PAGE_TAG, contract)), Vec::new());
    if cursor.is_none_or(|cursor| cursor.starts_with(&prefix))
        && let Some((key, value)) = state.scan(&prefix, cursor, 1)?.pop()
    {
        tickets.extend(
            decode_page(&key, &value)?
                .into_iter()
                .map(PendingTicket::Queued),
        );
        return Ok((tickets, Some(key)));
    }
    let cursor = cursor.filter(|cursor| !cursor.starts_with(&prefix));
    let records = scan_failed_tickets(state, contract, cursor, PAGE_LENGTH)?;
    let next_cursor =
        (records.last().filter(|_| records.len() == PAGE_LENGTH)).map(|(key, _)| key.clone());
    tickets.extend(
        records
            .into_iter()
            .map(|(_, failed)| PendingTicket::Failed(failed)),
    );
    Ok((tickets, next_cursor))
}

fn create_height_key(tag: u8, height: u64) -> Bytes {
    encode(&(TICKET_PREFIX, tag, height.to_be_bytes())).into()
}

/// Returns the contract in `key`, and the height of its page or the due slot of its failed ticket.
fn decode_position(key: &[u8]) -> Result<(Name, u64), LocalFault> {
    let (_, contract, position) =
        <([u8; 2], Name, [u8; 8])>::deserialize(&mut &*key).map_err(|_| {
            LocalFault::Corruption(format!("ticket key {} does not decode", key.escape_ascii()))
        })?;
    Ok((contract, u64::from_be_bytes(position)))
}

fn decode_requests(records: Vec<(Bytes, Bytes)>) -> Result<Vec<SeedRequest>, LocalFault> {
    (records.iter())
        .map(|(key, value)| decode_record(key, value))
        .collect()
}

/// Returns the oldest `limit` requests in `state`. The held ones follow all others.
fn list_requests(state: &State, limit: usize) -> Result<Vec<SeedRequest>, LocalFault> {
    decode_requests(state.scan(&[TICKET_PREFIX, REQUEST_TAG], None, limit)?)
}

impl ChainState {
    /// Returns the keys of deferred draws for the producers of `epoch`, if they have been dealt.
    pub fn get_draw_keys(&self, epoch: &EpochConfig) -> Result<Option<DrawKeys>, LocalFault> {
        let producers_hash = compute_producers_hash(&epoch.producers);
        read_record(&self.state, &state_key::draw_keys(&producers_hash))
    }

    /// Returns the oldest `limit` requests whose seeds the next block can record.
    pub fn list_seed_requests(&self, limit: usize) -> Result<Vec<SeedRequest>, LocalFault> {
        if !self.header.get_rules()?.has_deferred_draws {
            return Ok(Vec::new());
        }
        let mut requests = list_requests(&self.state, limit)?;
        requests.retain(|request| !request.is_held);
        Ok(requests)
    }

    /// Returns all tickets that wait for their first attempt, each contract's oldest first.
    pub fn list_pending_tickets(&self) -> Result<Vec<Ticket>, LocalFault> {
        let mut tickets = Vec::new();
        for (key, value) in (self.state).scan(&[TICKET_PREFIX, PAGE_TAG], None, usize::MAX)? {
            tickets.extend(decode_page(&key, &value)?);
        }
        Ok(tickets)
    }

    /// Returns all tickets that wait for a retry, each contract's in the order of their retries.
    pub fn list_failed_tickets(&self) -> Result<Vec<FailedTicket>, LocalFault> {
        let records = (self.state).scan(&[TICKET_PREFIX, FAILED_TAG], None, usize::MAX)?;
        (records.iter().map(|(key, value)| decode_record(key, value))).collect()
    }

    /// Returns the request of the block at `height`, if the next block can record its seed.
    pub fn get_seed_request(&self, height: u64) -> Result<Option<SeedRequest>, LocalFault> {
        let request = read_record(&self.state, &create_height_key(REQUEST_TAG, height))?;
        Ok(request.filter(|request: &SeedRequest| !request.is_held))
    }
}

/// Returns whether `entry` is a settlement that writes nothing, so that the next entry keeps its ticket.
pub(crate) fn needs_postponement(entry: &BlockEntry) -> bool {
    entry.transaction.is_settlement()
        && entry.transaction.is_sponsored_draw_entry()
        && entry.receipt.outcome() == Outcome::Rejected
}

/// The parent's tickets, and what one block does to them.
pub(crate) struct TicketQueue {
    parent: ChainState,
    rules: &'static Rules,
    slot: u64,
    /// The seeds that the block has recorded or looked up. `None` is one that does not exist yet.
    seeds: BTreeMap<u64, Option<RecordedSeed>>,
    /// The page with the next ticket of each contract that the block has looked up.
    pages: BTreeMap<Name, Page>,
    /// The failed tickets of the same contracts.
    failed: BTreeMap<Name, FailedTickets>,
    /// The latest entry, if it is a rejected attempt. Its postponement applies it.
    rejected_attempt: Option<BlockEntry>,
    committed: BTreeMap<Name, Vec<Ticket>>,
    writes: WriteSet,
}

impl TicketQueue {
    pub fn new(parent: &ChainState, rules: &'static Rules, slot: u64) -> Self {
        Self {
            parent: parent.clone(),
            rules,
            slot,
            failed: BTreeMap::new(),
            rejected_attempt: None,
            seeds: BTreeMap::new(),
            pages: BTreeMap::new(),
            committed: BTreeMap::new(),
            writes: WriteSet::new(),
        }
    }

    /// Returns the contracts that have a ticket from an earlier block whose attempt is due.
    pub fn list_contracts(&self) -> Result<Vec<Name>, LocalFault> {
        let mut contracts = Vec::new();
        for tag in [PAGE_TAG, FAILED_TAG] {
            let mut cursor = None::<Vec<u8>>;
            while let Some((key, _)) = (self.parent.state)
                .scan(&[TICKET_PREFIX, tag], cursor.as_deref(), 1)?
                .pop()
            {
                let (contract, position) = decode_position(&key)?;
                contracts.extend((tag == PAGE_TAG || position <= self.slot).then_some(contract));
                cursor = Some(encode(&(TICKET_PREFIX, tag, contract, u64::MAX)));
            }
        }
        contracts.sort_by_cached_key(encode);
        contracts.dedup();
        Ok(contracts)
    }

    fn load_seed(&mut self, height: u64) -> Result<Option<RecordedSeed>, LocalFault> {
        if let Some(seed) = self.seeds.get(&height) {
            return Ok(*seed);
        }
        let seed = read_record(&self.parent.state, &create_height_key(SEED_TAG, height))?;
        self.seeds.insert(height, seed);
        Ok(seed)
    }

    /// Makes `pages` hold the next ticket of `contract`, if it has one.
    fn load_page(&mut self, contract: Name) -> Result<(), LocalFault> {
        let page = self.pages.get(&contract);
        if page.is_none_or(|page| page.tickets.is_empty()) {
            let prefix = encode(&(TICKET_PREFIX, PAGE_TAG, contract));
            let cursor = page.map(|page| &page.key[..]);
            if let Some((key, value)) = self.parent.state.scan(&prefix, cursor, 1)?.pop() {
                let page = Page {
                    height: decode_position(&key)?.1,
                    tickets: decode_page(&key, &value)?.into(),
                    key,
                    is_changed: false,
                };
                self.pages.insert(contract, page);
            }
        }
        Ok(())
    }

    /// Returns the next settlements of `contract` that are possible now: at most `limit`, and at least one
    /// if there is any. A retry precedes the tickets that were committed from its due slot on, but waits
    /// unless the contract `has_allowance`.
    pub fn list_settlements(
        &mut self,
        contract: Name,
        limit: usize,
        has_allowance: impl FnOnce() -> Result<bool, LocalFault>,
    ) -> Result<Vec<Transaction>, LocalFault> {
        let (rules, slot) = (self.rules, self.slot);
        self.load_page(contract)?;
        if rules.has_sponsored_settlements && !self.failed.contains_key(&contract) {
            (self.failed).insert(contract, FailedTickets::load(&self.parent.state, contract)?);
        }
        let page = (self.pages.get(&contract)).filter(|page| !page.tickets.is_empty());
        let next_slot = page.map_or(slot, |page| page.tickets[0].get_commit_slot());
        if let Some(failed) = self
            .failed
            .get(&contract)
            .and_then(FailedTickets::get_first)
            && failed.due_slot <= next_slot
            && has_allowance()?
        {
            let retry =
                (failed.ticket).create_settlement(rules, slot, failed.seed, failed.attempt_count);
            return Ok(vec![retry]);
        }
        let Some(height) = page.map(|page| page.height) else {
            return Ok(Vec::new());
        };
        let Some(RecordedSeed { seed, .. }) = self.load_seed(height)? else {
            return Ok(Vec::new());
        };
        let tickets = self.pages[&contract].tickets.iter().take(limit);
        Ok(Vec::from_iter(tickets.map(|ticket| {
            ticket.create_settlement(rules, slot, seed, 0)
        })))
    }

    /// Returns the entry that must be the block's next, if its latest is a rejected attempt.
    pub fn get_postponement(&self) -> Option<Transaction> {
        let BlockEntry {
            transaction,
            receipt,
        } = self.rejected_attempt.as_ref()?;
        Some(DrawTerms::create_postponement(
            transaction.contract,
            transaction.id(),
            receipt.resource_us,
            self.slot,
        ))
    }

    /// Fails if the block's latest entry needs a postponement, and `next` is not that.
    pub fn check_postponement(&self, next: Option<&Transaction>) -> Result<(), InvalidBlock> {
        match &self.rejected_attempt {
            Some(attempt) if self.get_postponement().as_ref() != next => {
                let id = attempt.transaction.id();
                Err(InvalidBlock::MissingPostponement { id })
            }
            _ => Ok(()),
        }
    }

    /// Returns the request that `transaction` answers, and the signature, if it records a new seed.
    fn find_request(
        &mut self,
        transaction: &Transaction,
    ) -> Result<Option<(SeedRequest, ThresholdSignature)>, LocalFault> {
        let Ok(SystemAction::RecordSeed { height, signature }) =
            SystemAction::decode(&transaction.action, &transaction.args)
        else {
            return Ok(None);
        };
        let is_new = *transaction == DrawTerms::create_seed_record(height, signature, self.slot)
            && self.load_seed(height)?.is_none();
        let request = self.parent.get_seed_request(height)?.filter(|_| is_new);
        Ok(request.map(|request| (request, signature)))
    }

    /// Returns whether `transaction`, of format 4 or 5, records a requested seed, is its contract's next
    /// settlement, or postpones the previous one. It does not verify the seed.
    pub fn is_next_entry(
        &mut self,
        transaction: &Transaction,
        has_allowance: impl FnOnce() -> Result<bool, LocalFault>,
    ) -> Result<bool, LocalFault> {
        Ok(match (self.get_postponement(), transaction.contract) {
            (Some(postponement), _) => postponement == *transaction,
            (None, Name::SYSTEM) => self.find_request(transaction)?.is_some(),
            (None, contract) => {
                self.list_settlements(contract, 1, has_allowance)?.first() == Some(transaction)
            }
        })
    }

    /// R14: "Each entry of format 4 or 5 records a requested seed whose signature verifies, is its
    /// contract's next settlement, or postpones the rejected one before it."
    pub fn check_entry(
        &mut self,
        chain_id: &Hash,
        transaction: &SignedTransaction,
        has_allowance: impl FnOnce() -> Result<bool, LocalFault>,
    ) -> Result<(), BlockError> {
        if !self.is_next_entry(transaction, has_allowance)? {
            let id = transaction.id();
            return Err(InvalidBlock::UnexpectedDrawEntry { id }.into());
        }
        if transaction.contract == Name::SYSTEM
            && let Some((request, signature)) = self.find_request(transaction)?
            && !(self.parent.get_draw_keys(&self.parent.epoch)?).is_some_and(|keys| {
                verify_threshold_signature(&keys, &request.compute_message(chain_id), &signature)
            })
        {
            let height = request.height;
            return Err(InvalidBlock::InvalidTicketSeed { height }.into());
        }
        Ok(())
    }

    /// Applies `entry`, which has passed [`Self::is_next_entry`] if it has format 4 or 5.
    pub fn append_entry(&mut self, entry: &BlockEntry) -> Result<(), LocalFault> {
        for ticket in entry.receipt.events.iter().filter_map(Ticket::from_event) {
            self.committed
                .entry(ticket.contract)
                .or_default()
                .push(ticket);
        }
        let transaction = &entry.transaction;
        let Some(terms) = &transaction.options.draw else {
            return Ok(());
        };
        if let Some(attempt) = self.rejected_attempt.take() {
            self.apply_attempt(&attempt)?;
        } else if !transaction.is_settlement() {
            if let Some((request, _)) = self.find_request(transaction)? {
                (self.writes).insert(create_height_key(REQUEST_TAG, request.height), None);
                self.write_seed(request.height, terms.seed, request.page_count);
            }
        } else if needs_postponement(entry) {
            self.rejected_attempt = Some(entry.clone());
        } else {
            self.apply_attempt(entry)?;
        }
        Ok(())
    }

    /// Removes the first ticket of the loaded page of `contract`, which has `seed`.
    fn pop_ticket(&mut self, contract: &Name, seed: Hash) -> Result<Option<Ticket>, LocalFault> {
        let Some(page) = self.pages.get_mut(contract) else {
            return Ok(None);
        };
        let (ticket, height) = (page.tickets.pop_front(), page.height);
        page.is_changed = true;
        if page.tickets.is_empty() {
            self.writes.insert(page.key.clone(), None);
            if let Some(RecordedSeed { page_count, .. }) = self.load_seed(height)? {
                self.write_seed(height, seed, page_count.saturating_sub(1));
            }
        }
        Ok(ticket)
    }

    /// Removes the ticket of the settlement `attempt`, or keeps it for a retry if that has failed.
    /// Version 5 removes it in any case.
    fn apply_attempt(&mut self, attempt: &BlockEntry) -> Result<(), LocalFault> {
        let (transaction, contract) = (&attempt.transaction, attempt.transaction.contract);
        let (Some(terms), Some(rules)) = (&transaction.options.draw, &self.rules.scheduled_calls)
        else {
            return Ok(());
        };
        let removed = match self
            .failed
            .get_mut(&contract)
            .filter(|_| terms.attempt_index > 0)
        {
            Some(failed) => (failed.pop_first(rules, &self.parent.state)?)
                .map(|failed| (failed.due_slot, failed.ticket)),
            None => (self.pop_ticket(&contract, terms.seed)?)
                .map(|ticket| (ticket.get_commit_slot(), ticket)),
        };
        if let (Some((due_slot, ticket)), Some(error_code), Some(failed)) = (
            removed,
            attempt.receipt.error_code,
            self.failed.get_mut(&contract),
        ) {
            let attempt_count = terms.attempt_index.saturating_add(1);
            let failed_ticket = FailedTicket {
                version: Version,
                ticket,
                seed: terms.seed,
                due_slot: due_slot.saturating_add(rules.compute_retry_delay_slots(attempt_count)),
                attempt_count,
                transaction_id: transaction.id(),
                error_code,
            };
            failed.insert(rules, failed_ticket);
        }
        Ok(())
    }

    fn write_seed(&mut self, height: u64, seed: Hash, page_count: u64) {
        let record = RecordedSeed { seed, page_count };
        self.seeds.insert(height, Some(record));
        let value = (page_count > 0).then(|| encode(&record).into());
        self.writes
            .insert(create_height_key(SEED_TAG, height), value);
    }

    fn write_request(&mut self, request: SeedRequest) {
        let key = create_height_key(REQUEST_TAG, request.height);
        self.writes.insert(key, Some(encode(&request).into()));
    }

    /// Returns the writes of the block with `block_seed`, whose transactions left `state`.
    ///
    /// A seed must have one value, so only one set of keys may ever sign a request. While
    /// `next_epoch` is due and has other keys, new requests are therefore held, and it is postponed
    /// until the earlier ones have their seeds.
    pub fn finish_block(
        mut self,
        state: &State,
        block_seed: Hash,
        next_epoch: &mut Option<EpochConfig>,
    ) -> Result<WriteSet, LocalFault> {
        for page in self.pages.values_mut() {
            if page.is_changed && !page.tickets.is_empty() {
                let value = encode_page(page.tickets.make_contiguous());
                self.writes.insert(page.key.clone(), Some(value));
            }
        }
        for failed in std::mem::take(&mut self.failed).into_values() {
            failed.finish_block(state, &mut self.writes)?;
        }
        let latest = state.scan_reverse(&[TICKET_PREFIX, REQUEST_TAG], None, 1)?;
        let latest = decode_requests(latest)?.pop();
        if latest.is_none() && self.committed.is_empty() {
            return Ok(self.writes);
        }
        let height = self.parent.header.height.saturating_add(1);
        let producers_hash = compute_producers_hash(&self.parent.epoch.producers);
        let is_held = (next_epoch.as_ref())
            .is_some_and(|epoch| compute_producers_hash(&epoch.producers) != producers_hash);
        if is_held {
            let requests = list_requests(state, self.seeds.len().saturating_add(1))?;
            let has_seed = |height| self.seeds.get(&height).is_some_and(Option::is_some);
            if (requests.iter()).any(|request| !request.is_held && !has_seed(request.height)) {
                *next_epoch = None;
            }
        } else if latest.is_some_and(|request| request.is_held)
            && state.get(&state_key::draw_keys(&producers_hash))?.is_some()
        {
            for request in list_requests(state, usize::MAX)? {
                if request.is_held {
                    self.write_request(SeedRequest { is_held, ..request });
                }
            }
        }
        if let Some(epoch) = next_epoch
            .as_mut()
            .filter(|epoch| epoch.activation_height <= height)
        {
            epoch.activation_height = height.saturating_add(1);
            (self.writes).insert(state_key::epoch(epoch.epoch), Some(encode(epoch).into()));
        }
        let mut page_count = 0_u64;
        for (contract, tickets) in &self.committed {
            for (page, index) in tickets.chunks(PAGE_LENGTH).zip(0..=u32::MAX) {
                let position = (height.to_be_bytes(), index.to_be_bytes());
                let key = encode(&(TICKET_PREFIX, PAGE_TAG, contract, position));
                self.writes.insert(key.into(), Some(encode_page(page)));
                page_count = page_count.saturating_add(1);
            }
        }
        if page_count > 0 {
            self.write_request(SeedRequest {
                height,
                block_seed,
                is_held,
                page_count,
            });
        }
        Ok(self.writes)
    }
}
