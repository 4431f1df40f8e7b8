//! What a client has seen of its chain, and the headers that hold every node to it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Hash, SLOT_DURATION_US, get_slot};
use reqwest::RequestBuilder;
use reqwest::header::HeaderMap;

use crate::ClientError;

const CHAIN_ID_HEADER: &str = "meterchain-chain-id";
const HEIGHT_HEADER: &str = "meterchain-height";
const MIN_HEIGHT_HEADER: &str = "meterchain-min-height";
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
    /// Nothing, but later reads must include its height.
    Submission,
    /// Its height is not below that of any earlier response.
    Monotonic,
    /// It is monotonic, and the node does not mark it as stale.
    Fresh,
}

/// The chain id, the highest final height and the time, shared by the node clients of one client.
#[derive(Debug, Default)]
pub(crate) struct ChainView {
    chain_id: OnceLock<Hash>,
    min_height: AtomicU64,
    /// The chain's time less the local clock.
    clock_offset_slots: AtomicI64,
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

    pub fn get_min_height(&self) -> u64 {
        self.min_height.load(Ordering::Relaxed)
    }

    pub fn record_height(&self, height: u64) {
        self.min_height.fetch_max(height, Ordering::Relaxed);
    }

    /// `age_ms` is `None` for a stale node, whose `final_slot` is only a lower bound of the chain's time.
    pub fn adjust_clock(&self, final_slot: u64, age_ms: Option<u64>) {
        let age_slots = age_ms.unwrap_or(0) / (SLOT_DURATION_US / 1_000);
        let offset_slots = (final_slot.saturating_add(age_slots))
            .checked_signed_diff(get_slot(SystemClock.now_us()))
            .filter(|offset| *offset > 0 || age_ms.is_some() && *offset < -CLOCK_TOLERANCE_SLOTS);
        self.clock_offset_slots
            .store(offset_slots.unwrap_or(0), Ordering::Relaxed);
    }

    pub fn get_current_slot(&self) -> u64 {
        get_slot(SystemClock.now_us())
            .saturating_add_signed(self.clock_offset_slots.load(Ordering::Relaxed))
    }

    pub fn add_headers(
        &self,
        mut request: RequestBuilder,
        consistency: Consistency,
    ) -> RequestBuilder {
        if let Some(chain_id) = self.chain_id.get() {
            request = request.header(CHAIN_ID_HEADER, chain_id.to_string());
        }
        if matches!(consistency, Consistency::Monotonic | Consistency::Fresh) {
            request = request.header(MIN_HEIGHT_HEADER, self.get_min_height());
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
        let Some(height) = parse_header(headers, HEIGHT_HEADER) else {
            return Ok(());
        };
        if consistency == Consistency::Fresh && parse_header(headers, STALE_HEADER) == Some(true) {
            return Err(ClientError::Stale {
                url: url.to_owned(),
                height,
            });
        }
        if consistency != Consistency::Unconstrained {
            // Block time can run slower than the clock. A response at a known height can be a cached one.
            if height > self.get_min_height()
                && parse_header(headers, STALE_HEADER) == Some(false)
                && let Some(slot) = parse_header(headers, SLOT_HEADER)
            {
                self.adjust_clock(slot, parse_header(headers, AGE_HEADER));
            }
            self.record_height(height);
        }
        Ok(())
    }
}

fn parse_header<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}
