//! The boundary between the engine and the chain.

use bytes::Bytes;
use meterchain_types::{
    CallReceipt, ErrorCode, Event, FailedCall, Hash, LeadingCall, LeadingResult, LocalFault, Name,
    Rules, ScheduledCallId, Ticket, TransactionId,
};

use crate::{CodeUse, LogEntry, ModuleSize};

/// The top-level action of a transaction.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    /// The rules of the block.
    pub rules: &'static Rules,
    /// The account that signed the transaction.
    pub sender: &'a Name,
    /// The debtor, if this is the retry of an owed call.
    pub caller: Option<&'a Name>,
    /// The calls that run first, and share this one's limits and outcome.
    pub leading_calls: &'a [LeadingCall],
    /// The contract to run.
    pub contract: &'a Name,
    /// The exported function to run.
    pub action: &'a str,
    /// The bytes that `read_args` returns.
    pub args: &'a [u8],
    /// The height of the block.
    pub height: u64,
    /// The slot of the block.
    pub slot: u64,
    /// Fuel used before the call, normally that of the transaction's bytes.
    pub initial_fuel: u64,
    /// Whether to fill [`Execution::logs`]. Nothing else depends on it.
    pub collects_logs: bool,
}

/// The result of a [`Call`]. It is equal on all nodes whose [`Host`] gives equal answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Execution {
    /// The return value, or the reason why execution stopped.
    pub result: Result<Vec<u8>, ErrorCode>,
    /// The results of [`Call::leading_calls`] up to the first that failed.
    pub leading_results: Vec<LeadingResult>,
    /// Total fuel at exit, including [`Call::initial_fuel`].
    pub fuel: u64,
    /// The events of all contracts in emission order; empty if `result` is an error.
    pub events: Vec<Event>,
    /// See [`Receipt::failed_calls`](meterchain_types::Receipt); empty if `result` is an error.
    pub failed_calls: Vec<FailedCall>,
    /// See [`Receipt::calls`](meterchain_types::Receipt); empty if `result` is an error.
    pub calls: Vec<CallReceipt>,
    /// The number of events that precede the first draw, where the limits start anew there.
    pub event_count_before_draw: usize,
    /// The contracts' messages, also after a failure.
    pub logs: Vec<LogEntry>,
    /// Whether the contract drew random bytes.
    pub has_drawn: bool,
    /// The highest total fuel covered by a `reserve_fuel` call, if there was one.
    pub reserved_fuel: Option<u64>,
    /// What [`Host::extend_reservation`] added, which `reserved_fuel` does not include.
    pub extension_fuel: u64,
}

impl Execution {
    /// Returns the execution of something that has used `fuel` and entered no contract.
    pub fn without_contract(result: Result<Vec<u8>, ErrorCode>, fuel: u64) -> Self {
        Self {
            result,
            leading_results: Vec::new(),
            fuel,
            events: Vec::new(),
            failed_calls: Vec::new(),
            calls: Vec::new(),
            event_count_before_draw: 0,
            logs: Vec::new(),
            has_drawn: false,
            reserved_fuel: None,
            extension_fuel: 0,
        }
    }
}

/// A row's value. A usual one needs no allocation.
pub type RowValue = smallvec::SmallVec<[u8; 88]>;

/// The order in which a scan visits keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanDirection {
    /// Ascending byte order.
    Next,
    /// Descending byte order.
    Previous,
}

/// The part of a contract that uses fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FuelScope {
    /// The start of an action, and its instructions up to the first host function.
    Entry,
    /// The instructions after a host function.
    Code,
    /// The host function with this name, without a contract that it calls.
    HostFunction(&'static str),
}

/// What a transaction has used of one resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResourceCharge {
    /// The name of the resource.
    pub resource: &'static str,
    /// Its units, or 0 if only its price is counted.
    pub count: u64,
    /// Its part of the resource charge.
    pub charge_ns: u64,
}

/// Why execution stops before the action returns.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Halt {
    /// An agreed transaction outcome, reported in [`Execution::result`].
    #[error("transaction stopped with {0:?}")]
    Outcome(ErrorCode),
    /// A failure of this node, which must never become an outcome.
    #[error(transparent)]
    Fault(#[from] LocalFault),
}

impl From<ErrorCode> for Halt {
    fn from(code: ErrorCode) -> Self {
        Self::Outcome(code)
    }
}

/// State and recorded inputs for one transaction.
///
/// The engine checks the size and count limits and the draw restrictions before it calls a
/// method, and calls no method after one has returned an error. A `fuel` parameter is the
/// transaction's total so far and never decreases. Any failure ends the whole transaction, except
/// within a deferred call, which the host then reverts.
pub trait Host {
    /// Returns the hash of the code that is active for `contract`.
    fn find_code_hash(&mut self, contract: &Name) -> Result<Option<Hash>, Halt>;

    /// Returns the module with `code_hash`. Called only when it is not in the code cache.
    fn load_code(&mut self, contract: &Name, code_hash: &Hash) -> Result<Bytes, LocalFault>;

    /// Called with `true` before and `false` after work that is not billed: loading code, and
    /// interpreting a contract that this node has yet to compile.
    fn set_meter_paused(&mut self, is_paused: bool);

    /// Called at short intervals during work whose time fuel does not bound. The calls depend on
    /// the code cache, so an error must abandon the run and never become its outcome.
    fn check_interruption(&mut self) -> Result<(), Halt>;

    /// Called for a module without native code that can run after a draw: the transaction's own, or
    /// a deferred callee before its checkpoint. Loading it can take `estimated_ns` and almost no fuel.
    fn expect_load(&mut self, _estimated_ns: u64) {}

    /// Returns whether the run must interpret native code that other producers may not have.
    fn requires_shared_code(&self) -> bool {
        false
    }

    /// Reports work for [`crate::Engine::record_block_uses`]. It can follow an error.
    fn record_code_use(&mut self, _code_use: CodeUse) {}

    /// Called at each entry into the module with `code_hash`, whether or not it was cached.
    fn record_module(&mut self, code_hash: &Hash, size: ModuleSize) -> Result<(), Halt>;

    /// Returns whether the account `name` exists.
    fn has_account(&mut self, name: &Name) -> Result<bool, Halt>;

    /// Returns the value of a row of `contract`.
    fn get_row(&mut self, contract: &Name, key: &[u8]) -> Result<Option<RowValue>, Halt>;

    /// Creates or replaces a row. The host enforces the storage quota.
    fn set_row(&mut self, contract: &Name, key: &[u8], value: &[u8]) -> Result<(), Halt>;

    /// Removes a row if it exists.
    fn remove_row(&mut self, contract: &Name, key: &[u8]) -> Result<(), Halt>;

    /// Returns the nearest row key beyond `cursor` that starts with `prefix`, including this
    /// transaction's writes. `cursor` does not have to start with `prefix`.
    fn find_key(
        &mut self,
        contract: &Name,
        direction: ScanDirection,
        prefix: &[u8],
        cursor: Option<&[u8]>,
    ) -> Result<Option<Bytes>, Halt>;

    /// Replaces the scheduled call `id` with `call`, a due slot and arguments, or cancels it. Returns
    /// whether it was pending. The host enforces the storage quota.
    fn replace_scheduled_call(
        &mut self,
        id: &ScheduledCallId,
        call: Option<(u64, &[u8])>,
    ) -> Result<bool, Halt>;

    /// Returns the seed of the block at `height`, or `None` outside the readable range.
    fn get_block_seed(&mut self, height: u64) -> Option<Hash>;

    /// An interval checkpoint: called once at the first fuel check after `fuel` passes a multiple
    /// of [`crate::fuel::CHECKPOINT_INTERVAL`]. Only an error from here ends an endless loop.
    /// The exit checkpoint is the caller's, at [`Execution::fuel`].
    fn check_meter(&mut self, fuel: u64) -> Result<(), Halt>;

    /// Called when a contract is entered with, or grows to, `page_count` pages of memory.
    fn record_memory_size(&mut self, page_count: u64);

    /// Records or replays the time.
    fn read_time_us(&mut self) -> Result<u64, Halt>;

    /// Runs the checkpoint of a CPU reading, then records or replays the reading.
    fn read_cpu_us(&mut self, fuel: u64) -> Result<u64, Halt>;

    /// Fails with `reservation_exceeded` unless `max_cpu_us` covers `total_fuel`.
    /// `total_fuel` is the fuel used plus the amount that the contract reserves.
    fn check_reservation(&mut self, total_fuel: u64) -> Result<(), Halt>;

    /// Returns the draw limit of the transaction's contract, if it has one. Precedes a first draw
    /// under rules that have draw limits.
    fn read_draw_limit(&mut self) -> Result<Option<u64>, Halt>;

    /// Adds `fuel` to the reservation, for the first page that the action adds after a draw.
    fn extend_reservation(&mut self, fuel: u64);

    /// Precedes a first draw whose reservation a callee has used, under rules that do not renew it.
    /// The rest of the action can need up to `total_fuel`.
    fn renew_reservation(&mut self, _total_fuel: u64) -> Result<(), Halt> {
        Ok(())
    }

    /// Precedes a first draw for which other contracts have left little of a limit that it shares.
    /// No rule of validity forbids that draw, so an error must abandon the run.
    fn check_depleted_limit(&mut self) -> Result<(), Halt> {
        Ok(())
    }

    /// Records or replays one draw that fills `output`.
    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Halt>;

    /// Returns the fuel that the transaction can use, if it settles a ticket.
    fn get_settlement_fuel(&self) -> Option<u64>;

    /// Charges the transaction for the settlement of `ticket`, and returns the ticket's id.
    fn pay_for_ticket(&mut self, ticket: &Ticket) -> Result<TransactionId, Halt>;

    /// Starts a call that the action made after a draw. An error fails the transaction.
    fn begin_deferred_call(&mut self) -> Result<(), Halt>;

    /// Keeps the writes of that call. An error fails only the call.
    fn commit_deferred_call(&mut self) -> Result<(), Halt>;

    /// Drops the writes of that call.
    fn revert_deferred_call(&mut self);

    /// Returns whether the engine calls [`Self::enter_fuel_scope`]. Nothing else depends on it.
    fn is_profiled(&self) -> bool {
        false
    }

    /// Reports that what the transaction uses after `fuel` belongs to `scope` of `contract`.
    fn enter_fuel_scope(&mut self, _contract: &Name, _scope: FuelScope, _fuel: u64) {}

    /// Returns the resources so far, always in the same order. Only a profiler calls it.
    fn list_resource_charges(&self) -> Vec<ResourceCharge> {
        Vec::new()
    }
}
