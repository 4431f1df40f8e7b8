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
    BlockEntry, DrawKeys, DrawTerms, EpochConfig, Hash, LocalFault, Name, SignedTransaction,
    SystemAction, ThresholdSignature, Ticket, Transaction, compute_producers_hash, encode,
    state_key,
};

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

fn create_height_key(tag: u8, height: u64) -> Bytes {
    encode(&(TICKET_PREFIX, tag, height.to_be_bytes())).into()
}

fn decode_page_key(key: &[u8]) -> Result<(Name, u64), LocalFault> {
    let (_, contract, height, _): ([u8; 2], Name, [u8; 8], [u8; 4]) = decode_record(key, key)?;
    Ok((contract, u64::from_be_bytes(height)))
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

    /// Returns all tickets that are not settled, each contract's oldest first.
    pub fn list_pending_tickets(&self) -> Result<Vec<Ticket>, LocalFault> {
        let mut tickets = Vec::new();
        for (key, value) in (self.state).scan(&[TICKET_PREFIX, PAGE_TAG], None, usize::MAX)? {
            tickets.extend(decode_record::<Vec<Ticket>>(&key, &value)?);
        }
        Ok(tickets)
    }

    /// Returns the request of the block at `height`, if the next block can record its seed.
    pub fn get_seed_request(&self, height: u64) -> Result<Option<SeedRequest>, LocalFault> {
        let request = read_record(&self.state, &create_height_key(REQUEST_TAG, height))?;
        Ok(request.filter(|request: &SeedRequest| !request.is_held))
    }
}

/// The parent's tickets, and what one block does to them.
pub(crate) struct TicketQueue {
    parent: ChainState,
    slot: u64,
    /// The seeds that the block has recorded or looked up. `None` is one that does not exist yet.
    seeds: BTreeMap<u64, Option<RecordedSeed>>,
    /// The page with the next ticket of each contract that the block has looked up.
    pages: BTreeMap<Name, Page>,
    committed: BTreeMap<Name, Vec<Ticket>>,
    writes: WriteSet,
}

impl TicketQueue {
    pub fn new(parent: &ChainState, slot: u64) -> Self {
        Self {
            parent: parent.clone(),
            slot,
            seeds: BTreeMap::new(),
            pages: BTreeMap::new(),
            committed: BTreeMap::new(),
            writes: WriteSet::new(),
        }
    }

    /// Returns the contracts that have tickets from earlier blocks.
    pub fn list_contracts(&self) -> Result<Vec<Name>, LocalFault> {
        let (mut contracts, mut cursor) = (Vec::new(), None::<Vec<u8>>);
        let scan =
            |cursor: Option<&[u8]>| (self.parent.state).scan(&[TICKET_PREFIX, PAGE_TAG], cursor, 1);
        while let Some((key, _)) = scan(cursor.as_deref())?.pop() {
            let (contract, _) = decode_page_key(&key)?;
            contracts.push(contract);
            cursor = Some(encode(&(TICKET_PREFIX, PAGE_TAG, contract, u64::MAX)));
        }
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

    /// Returns the settlements of the next tickets of `contract` that have their seed: at most
    /// `limit`, and at least one if there is any.
    pub fn list_settlements(
        &mut self,
        contract: Name,
        limit: usize,
    ) -> Result<Vec<Transaction>, LocalFault> {
        let page = self.pages.get(&contract);
        if page.is_none_or(|page| page.tickets.is_empty()) {
            let prefix = encode(&(TICKET_PREFIX, PAGE_TAG, contract));
            let cursor = page.map(|page| &page.key[..]);
            let Some((key, value)) = self.parent.state.scan(&prefix, cursor, 1)?.pop() else {
                return Ok(Vec::new());
            };
            let page = Page {
                height: decode_page_key(&key)?.1,
                tickets: decode_record(&key, &value)?,
                key,
                is_changed: false,
            };
            self.pages.insert(contract, page);
        }
        let Some(RecordedSeed { seed, .. }) = self.load_seed(self.pages[&contract].height)? else {
            return Ok(Vec::new());
        };
        let tickets = self.pages[&contract].tickets.iter().take(limit);
        Ok(Vec::from_iter(
            tickets.map(|ticket| ticket.create_settlement(self.slot, seed)),
        ))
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

    /// Returns whether `transaction`, of format 4, records a requested seed or settles its contract's
    /// oldest ticket. It does not verify the seed.
    pub fn is_next_entry(&mut self, transaction: &Transaction) -> Result<bool, LocalFault> {
        Ok(match transaction.contract {
            Name::SYSTEM => self.find_request(transaction)?.is_some(),
            contract => self.list_settlements(contract, 1)?.first() == Some(transaction),
        })
    }

    /// R14: "Each entry of format 4 records a requested seed whose signature verifies, or settles its
    /// contract's oldest ticket with that ticket's seed."
    pub fn check_entry(
        &mut self,
        chain_id: &Hash,
        transaction: &SignedTransaction,
    ) -> Result<(), BlockError> {
        if !self.is_next_entry(transaction)? {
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

    /// Applies `entry`, which has passed [`Self::is_next_entry`] if it has format 4. A settlement uses its ticket up,
    /// whatever its outcome.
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
        if let Some(page) = self.pages.get_mut(&transaction.contract) {
            page.tickets.pop_front();
            page.is_changed = true;
            let height = page.height;
            if page.tickets.is_empty() {
                self.writes.insert(page.key.clone(), None);
                if let Some(RecordedSeed { page_count, .. }) = self.load_seed(height)? {
                    self.write_seed(height, terms.seed, page_count.saturating_sub(1));
                }
            }
        } else if let Some((request, _)) = self.find_request(transaction)? {
            (self.writes).insert(create_height_key(REQUEST_TAG, request.height), None);
            self.write_seed(request.height, terms.seed, request.page_count);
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
        for page in self.pages.values() {
            if page.is_changed && !page.tickets.is_empty() {
                (self.writes).insert(page.key.clone(), Some(encode(&page.tickets).into()));
            }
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
                self.writes.insert(key.into(), Some(encode(page).into()));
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
