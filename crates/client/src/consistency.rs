//! What a client has seen of its chain, and the headers that hold every node to it.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Hash, Rules, SLOT_DURATION_US, get_slot};
use reqwest::RequestBuilder;
use reqwest::header::HeaderMap;

use crate::{ClientError, NodeStatus};

const CHAIN_ID_HEADER: &str = "meterchain-chain-id";
const HEIGHT_HEADER: &str = "meterchain-height";
const MIN_HEIGHT_HEADER: &str = "meterchain-min-height";
const INCARNATION_HEADER: &str = "meterchain-incarnation";
const PROTOCOL_VERSION_HEADER: &str = "meterchain-protocol-version";
const STALE_HEADER: &str = "meterchain-stale";
const SLOT_HEADER: &str = "meterchain-slot";
const AGE_HEADER: &str = "meterchain-age-ms";
/// A final block's age does not include the time that it took to become final.
const CLOCK_TOLERANCE_SLOTS: i64 = 4;

/// What a response must satisfy, besides coming from the client's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Consistency {
    /// Nothing, for requests about one particular node.
    Unconstrained,
    /// It is not from an earlier incarnation, and later reads must include its height.
    Submission,
    /// Its height is not below that of any earlier response.
    Monotonic,
    /// It is monotonic, and the node does not mark it as stale.
    Fresh,
}

/// What the node clients of one client have seen together.
#[derive(Debug, Default)]
pub(crate) struct ChainView {
    chain_id: OnceLock<Hash>,
    branch: Mutex<BranchView>,
}

/// What holds only within one incarnation, since a recovery can lower each value.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BranchView {
    pub incarnation: u32,
    pub min_height: u64,
    /// 0 until a node has reported one.
    pub protocol_version: u32,
    /// The chain's time less the local clock.
    clock_offset_slots: i64,
}

impl BranchView {
    /// Forgets the branch if `incarnation` is a later one. Fails if it is an earlier one.
    fn enter_incarnation(&mut self, url: &str, incarnation: u32) -> Result<(), ClientError> {
        if incarnation < self.incarnation {
            return Err(ClientError::EarlierIncarnation {
                url: url.to_owned(),
                expected: self.incarnation,
                actual: incarnation,
            });
        }
        if incarnation > self.incarnation {
            *self = Self {
                incarnation,
                ..Self::default()
            };
        }
        Ok(())
    }

    fn record_block(&mut self, height: u64, protocol_version: u32) {
        self.min_height = self.min_height.max(height);
        self.protocol_version = self.protocol_version.max(protocol_version);
    }

    /// `age_ms` is `None` for a stale node, whose `final_slot` is only a lower bound of the chain's time.
    fn adjust_clock(&mut self, final_slot: u64, age_ms: Option<u64>) {
        let age_slots = age_ms.unwrap_or(0) / (SLOT_DURATION_US / 1_000);
        self.clock_offset_slots = (final_slot.saturating_add(age_slots))
            .checked_signed_diff(get_slot(SystemClock.now_us()))
            .filter(|offset| *offset > 0 || age_ms.is_some() && *offset < -CLOCK_TOLERANCE_SLOTS)
            .unwrap_or(0);
    }

    pub fn get_current_slot(&self) -> u64 {
        get_slot(SystemClock.now_us()).saturating_add_signed(self.clock_offset_slots)
    }
}

/// Returns the `incarnation` option of a transaction for a chain in `incarnation`. It is `None`
/// under a `protocol_version` without that option.
pub fn select_transaction_incarnation(protocol_version: u32, incarnation: u32) -> Option<u32> {
    let rules = Rules::find(protocol_version.max(1));
    rules
        .is_none_or(|rules| rules.has_incarnations)
        .then_some(incarnation)
}

impl ChainView {
    pub fn get_chain_id(&self) -> Option<Hash> {
        self.chain_id.get().copied()
    }

    /// Adopts `chain_id` if it is the first, and otherwise fails unless it is the same.
    pub fn check_chain_id(&self, url: &str, chain_id: Hash) -> Result<(), ClientError> {
        match *self.chain_id.get_or_init(|| chain_id) {
            expected if expected == chain_id => Ok(()),
            expected => Err(ClientError::WrongChain {
                url: url.to_owned(),
                expected,
                actual: chain_id,
            }),
        }
    }

    pub fn get_branch(&self) -> BranchView {
        *self.lock_branch()
    }

    fn lock_branch(&self) -> MutexGuard<'_, BranchView> {
        self.branch.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Fails if the node at `url` has missed a recovery that another node has reported.
    pub fn check_incarnation(&self, url: &str, incarnation: u32) -> Result<(), ClientError> {
        self.lock_branch().enter_incarnation(url, incarnation)
    }

    /// Makes later reads include the final block of `status`, and takes its time.
    pub fn record_status(&self, url: &str, status: &NodeStatus) -> Result<(), ClientError> {
        let mut branch = self.lock_branch();
        branch.enter_incarnation(url, status.incarnation)?;
        branch.record_block(status.final_height, status.protocol_version);
        branch.adjust_clock(status.final_slot, status.ready.then_some(status.age_ms));
        Ok(())
    }

    pub fn add_headers(
        &self,
        mut request: RequestBuilder,
        consistency: Consistency,
    ) -> RequestBuilder {
        if let Some(chain_id) = self.chain_id.get() {
            request = request.header(CHAIN_ID_HEADER, chain_id.to_string());
        }
        let branch = self.get_branch();
        if consistency != Consistency::Unconstrained {
            request = request.header(INCARNATION_HEADER, branch.incarnation);
        }
        if matches!(consistency, Consistency::Monotonic | Consistency::Fresh) {
            request = request.header(MIN_HEIGHT_HEADER, branch.min_height);
        }
        request
    }

    /// Accepts absent headers, because a proxy's error page has none.
    pub fn check_headers(
        &self,
        url: &str,
        headers: &HeaderMap,
        consistency: Consistency,
    ) -> Result<(), ClientError> {
        // Node selection compares all nodes before it adopts a chain id.
        if self.chain_id.get().is_some()
            && let Some(chain_id) = parse_header(headers, CHAIN_ID_HEADER)
        {
            self.check_chain_id(url, chain_id)?;
        }
        let height = parse_header(headers, HEIGHT_HEADER);
        let Some(height) = height.filter(|_| consistency != Consistency::Unconstrained) else {
            return Ok(());
        };
        let mut branch = self.lock_branch();
        branch.enter_incarnation(url, parse_header(headers, INCARNATION_HEADER).unwrap_or(0))?;
        let is_stale = parse_header(headers, STALE_HEADER);
        if consistency == Consistency::Fresh && is_stale == Some(true) {
            return Err(ClientError::Stale {
                url: url.to_owned(),
                height,
            });
        }
        // Block time can run slower than the clock. A response at a known height can be a cached one.
        if height > branch.min_height
            && is_stale == Some(false)
            && let Some(slot) = parse_header(headers, SLOT_HEADER)
        {
            branch.adjust_clock(slot, parse_header(headers, AGE_HEADER));
        }
        branch.record_block(
            height,
            parse_header(headers, PROTOCOL_VERSION_HEADER).unwrap_or(0),
        );
        Ok(())
    }
}

fn parse_header<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}
