//! The state that answers come from, on a node that holds it and on a gateway that does not.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_chain::ChainState;
use meterchain_state::{Proof, ScanOrder, State, StateRead, StateReader};
use meterchain_storage::PastState;
use meterchain_types::{EpochConfig, LocalFault, SignedHeader};

use crate::error::{ApiError, ApiResult};

/// The chain as of one final block. Cloning is cheap.
#[derive(Clone)]
pub struct HeadState {
    pub header: Arc<SignedHeader>,
    /// The epoch that governs the next block.
    pub epoch: Arc<EpochConfig>,
    pub state: StateView,
    /// `None` on a gateway.
    pub replica: Option<ChainState>,
}

impl From<ChainState> for HeadState {
    fn from(chain_state: ChainState) -> Self {
        Self {
            header: chain_state.header.clone(),
            epoch: chain_state.epoch.clone(),
            state: StateView::Latest(chain_state.state.clone()),
            replica: Some(chain_state),
        }
    }
}

impl HeadState {
    /// Returns what a transaction can be executed on.
    pub fn get_replica(&self) -> ApiResult<&ChainState> {
        self.replica.as_ref().ok_or_else(ApiError::not_on_gateway)
    }
}

/// A state that a gateway reads from its followers, with a proof of each answer.
///
/// The records of contracts, and the code that published entries refer to, are in memory. Any other
/// read waits for the network, and fails on a thread of an asynchronous runtime.
pub trait RemoteState: StateReader + Send + Sync {
    /// Proves the value or the absence of `key`.
    fn prove_key(&self, key: &[u8]) -> Result<Proof, LocalFault>;

    /// Returns the start of the scan `read`, which can end at [`MAX_SCAN_BYTES`](crate::link::MAX_SCAN_BYTES).
    fn read_page(&self, read: StateRead) -> Result<Vec<(Bytes, Bytes)>, LocalFault>;
}

/// The contents after one final block. A read can wait for the disk or the network, so it belongs on a
/// read thread.
#[derive(Clone)]
pub enum StateView {
    Latest(State),
    Past(Arc<PastState>),
    Remote(Arc<dyn RemoteState>),
}

impl StateView {
    /// Returns `None` for a state without a tree.
    pub fn prove_key(&self, key: &[u8]) -> Result<Option<Proof>, LocalFault> {
        match self {
            Self::Latest(state) => state.prove(key).map(Some),
            Self::Past(_) => Ok(None),
            Self::Remote(state) => state.prove_key(key).map(Some),
        }
    }

    /// Like [`StateReader::scan_in_order`], but it can end at [`MAX_SCAN_BYTES`](crate::link::MAX_SCAN_BYTES).
    pub fn scan_page(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        match self {
            Self::Remote(state) => {
                state.read_page(StateRead::from_scan(order, prefix, cursor, limit))
            }
            _ => self.scan_in_order(order, prefix, cursor, limit),
        }
    }

    fn get_reader(&self) -> &dyn StateReader {
        match self {
            Self::Latest(state) => state,
            Self::Past(state) => &**state,
            Self::Remote(state) => &**state,
        }
    }
}

impl StateReader for StateView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        self.get_reader().get(key)
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        (self.get_reader()).scan_in_order(order, prefix, cursor, limit)
    }
}
