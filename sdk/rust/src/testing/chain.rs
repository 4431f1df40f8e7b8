//! The handle to a test chain.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::string::String;
use std::vec::Vec;
use std::{env, fs, mem};

use super::projects::Projects;
use super::protocol::{
    self, Deployment, Envelope, LeadingCall, LoadResult, RequestKind, Row, Script, Transaction,
    read_frame, write_frame,
};
use super::{CallList, Receipt, ScheduledAttempt, SigningKey};
use crate::key::encode_row_key;
use crate::{AnyTable, Call, Data, Key, Name};

const SLOT_DURATION_US: u64 = 500_000;
/// 2030-01-01T00:00:00Z.
const INITIAL_TIME_US: u64 = 1_893_456_000_000_000;
const HARNESS_FAILURE: &str = "`meterchain contract harness` has exited; its error is on stderr";

#[allow(
    clippy::disallowed_methods,
    reason = "the test runner passes its settings in the environment"
)]
#[track_caller]
fn read_variable(name: &str) -> String {
    env::var(name).unwrap_or_else(|_| {
        panic!("{name} is not set; run the tests with `meterchain contract test`")
    })
}

/// A chain on which the project's contract is deployed under its package name.
///
/// Every sender exists, without a limit on allowance or storage. Transactions are metered as on
/// the slowest permitted producer. Inputs that are not scripted are deterministic too.
pub struct TestChain {
    harness: Child,
    contract: Name,
    height: u64,
    time_us: u64,
    seed: u64,
    max_cpu_us: Option<u64>,
    script: Script,
    allows_warnings: bool,
    /// Without leading calls.
    envelope: Envelope,
    projects: Projects,
}

impl TestChain {
    /// Starts the chain at height 1.
    ///
    /// # Panics
    /// If the test does not run under `meterchain contract test`.
    #[expect(clippy::new_without_default, reason = "it starts a process")]
    #[track_caller]
    pub fn new() -> Self {
        let mut chain = Self::start_harness();
        chain.deploy_project();
        chain
    }

    /// Starts the chain in the block after the file of `meterchain snapshot export` at `path`, with its
    /// accounts, contracts, rows, scheduled calls and tickets. The project's contract is deployed on it
    /// as an upgrade.
    ///
    /// # Panics
    /// As [`new`](Self::new) does, or if the file is not a valid snapshot.
    #[track_caller]
    pub fn from_snapshot(path: impl AsRef<Path>) -> Self {
        let (mut chain, path) = (Self::start_harness(), path.as_ref());
        let request = String::from(path.to_str().expect("the snapshot's path is not UTF-8"));
        match chain.send_request(RequestKind::LoadSnapshot, &request) {
            LoadResult::Loaded(position) => {
                (chain.height, chain.time_us) = (position.height, position.time_us)
            }
            LoadResult::Failed(error) => panic!("cannot read {}: {error}", path.display()),
        }
        chain.deploy_project();
        chain
    }

    #[track_caller]
    fn deploy_project(&mut self) {
        let contract = self.contract;
        self.deploy_module(contract.as_str(), read_variable(protocol::MODULE_VARIABLE));
    }

    #[track_caller]
    fn start_harness() -> Self {
        let harness = Command::new(read_variable(protocol::BINARY_VARIABLE))
            .args(["contract", "harness"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("cannot start `meterchain contract harness`");
        let contract = read_variable(protocol::CONTRACT_VARIABLE);
        let mut chain = Self {
            harness,
            contract: Name::new(&contract),
            height: 1,
            time_us: INITIAL_TIME_US,
            seed: 0,
            max_cpu_us: None,
            script: Script::default(),
            allows_warnings: false,
            envelope: Envelope::default(),
            projects: Projects::default(),
        };
        assert_eq!(
            chain.read_response::<u32>(),
            protocol::VERSION,
            "the binary and the SDK have different versions; replace sdk/ with the one from `meterchain contract new`"
        );
        chain
    }

    /// Deploys the module at `path` as `contract`, effective at once. An upgrade keeps the rows
    /// and builds its indexes.
    #[track_caller]
    pub fn deploy_module(&mut self, contract: &str, path: impl AsRef<Path>) {
        let path = path.as_ref();
        let code = fs::read(path)
            .unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()));
        let deployment = Deployment {
            contract: Name::new(contract),
            code,
        };
        if let Some::<String>(error) = self.send_request(RequestKind::Deploy, &deployment) {
            panic!("{} is not a valid contract: {error}", path.display());
        }
        let file_stem = path.file_stem().unwrap_or_default().to_string_lossy();
        (self.projects).record_deployment(deployment.contract, &file_stem);
    }

    /// Creates the account `name`, which senders and contracts do not need.
    pub fn create_account(&mut self, name: &str) {
        self.send_request(RequestKind::CreateAccount, &Name::new(name))
    }

    /// Lets the selected contract reserve up to `fuel` for a draw, as the operator's
    /// `contract set-draw-limit` does. A new contract has a limit of 16 million.
    pub fn set_draw_limit(&mut self, fuel: u64) {
        let contract = self.contract;
        self.send_request(
            RequestKind::SetDrawLimit,
            &protocol::DrawLimit { contract, fuel },
        )
    }

    /// Directs later transactions and row accesses to `contract`.
    pub fn select_contract(&mut self, contract: &str) -> &mut Self {
        self.contract = Name::new(contract);
        self
    }

    /// Runs `call` as a transaction of `sender` in the current block.
    ///
    /// # Panics
    /// If the action fails after a draw or uses more fuel than it reserved, unless
    /// [`allow_warnings`](Self::allow_warnings) was called. Either lets a player cancel a loss.
    /// Also if a call after a draw fails.
    #[track_caller]
    pub fn send_call<R: Data>(&mut self, sender: &str, call: Call<R>) -> Receipt<R> {
        let call = LeadingCall {
            contract: self.contract,
            action: call.action.into(),
            args: call.arguments,
        };
        self.send_transaction(sender, std::vec![call])
    }

    /// Runs 2 to 8 `calls` as one transaction, which keeps the writes of all or of none. Only the
    /// last may draw. It panics as [`send_call`](Self::send_call) does.
    ///
    /// ```no_run
    /// # use meterchain_sdk::{Call, testing::TestChain};
    /// # let (approve, buy) = (Call::<()>::new("approve"), Call::<u64>::new("buy"));
    /// let ((), item) = TestChain::new().send_calls("ann", (("token", approve), ("shop", buy))).unwrap();
    /// ```
    #[track_caller]
    pub fn send_calls<L: CallList>(&mut self, sender: &str, calls: L) -> Receipt<L::ReturnValues> {
        self.send_transaction(sender, calls.into_calls())
    }

    /// Signs later transactions with `key`. A call outside a session key's entries is `Rejected` as
    /// `invalid_signature`, with which a node refuses it.
    pub fn set_signing_key(&mut self, key: SigningKey) {
        self.envelope.key = key;
    }

    /// Gives later transactions a sponsor whose offer lists `entries`, each `contract` or
    /// `contract:action`. Any other call is `Rejected` as `not_sponsored`.
    pub fn set_sponsored_calls(&mut self, entries: Option<&[&str]>) {
        self.envelope.sponsored_calls =
            entries.map(|entries| entries.iter().copied().map(String::from).collect());
    }

    #[track_caller]
    fn send_transaction<R: Data>(
        &mut self,
        sender: &str,
        mut leading_calls: Vec<LeadingCall>,
    ) -> Receipt<R> {
        let call = leading_calls.pop().expect("a transaction has a call");
        let envelope = Envelope {
            leading_calls,
            ..self.envelope.clone()
        };
        self.send_request::<()>(RequestKind::SetEnvelope, &envelope);
        let transaction = Transaction {
            sender: Name::new(sender),
            contract: call.contract,
            action: call.action.clone(),
            args: call.args,
            max_cpu_us: self.max_cpu_us,
            height: self.height,
            time_us: self.time_us,
            seed: self.seed,
            script: mem::take(&mut self.script),
        };
        let execution = self.send_request(RequestKind::Execute, &transaction);
        let failed_call_index = self.send_request(RequestKind::GetFailedCallIndex, &());
        self.create_receipt(&call.action, execution, failed_call_index)
    }

    #[track_caller]
    fn create_receipt<R: Data>(
        &mut self,
        action: &str,
        execution: protocol::Execution,
        failed_call_index: Option<u8>,
    ) -> Receipt<R> {
        let diagnostics = self.send_request(RequestKind::GetDiagnostics, &());
        let bill = self.send_request(RequestKind::GetBill, &());
        let mut receipt = Receipt::from_execution(execution, diagnostics, bill, failed_call_index);
        self.identify_contracts([&mut receipt]);
        for message in &receipt.logs {
            std::println!("{action}: {message}");
        }
        assert!(
            self.allows_warnings || receipt.warnings.is_empty(),
            "action `{action}`: {}",
            receipt.warnings.join("; ")
        );
        receipt
    }

    /// Tells `receipts`, which are all those of the latest request, whose errors and events they hold.
    fn identify_contracts<'a, R: 'a>(
        &mut self,
        receipts: impl IntoIterator<Item = &'a mut Receipt<R>>,
    ) {
        let contracts: Vec<Name> = self.send_request(RequestKind::TakeAbortingContracts, &());
        let mut contracts = contracts.into_iter();
        for receipt in receipts {
            receipt.abort_contract = receipt.abort_code.and_then(|_| contracts.next());
            receipt.projects = self.projects.clone();
        }
    }

    /// Settles the selected contract's next ticket, whose action returns `R`. Scripted draws apply.
    /// Nothing else settles a ticket, so a test can send other calls in between. One that fails is
    /// next again after the tickets that were committed before its retry is due.
    ///
    /// # Panics
    /// If there is no ticket, or the contract is paused. Also if the settlement or one of its calls fails, or
    /// if it uses more than its `max_fuel`, unless [`allow_warnings`](Self::allow_warnings) was called.
    #[track_caller]
    pub fn settle_ticket<R: Data>(&mut self) -> Receipt<R> {
        let settlement = protocol::Settlement {
            contract: self.contract,
            height: self.height,
            time_us: self.time_us,
            seed: self.seed,
            script: mem::take(&mut self.script),
        };
        let execution: Option<_> = self.send_request(RequestKind::SettleTicket, &settlement);
        let (action, execution): (String, _) =
            execution.expect("the contract has no ticket, or is paused");
        self.create_receipt(&action, execution, None)
    }

    /// Runs a `#[view]` function of the selected contract.
    #[track_caller]
    pub fn call_view<R: Data>(&mut self, call: Call<R>) -> Receipt<R> {
        assert!(call.is_view, "`{}` is not a view", call.action);
        let contract = self.contract;
        let envelope = mem::take(&mut self.envelope);
        let receipt = self.send_call(contract.as_str(), call);
        self.envelope = envelope;
        receipt
    }

    /// Reports unfair draws in [`Receipt::warnings`], and returns failed scheduled calls, instead of panicking.
    pub fn allow_warnings(&mut self) {
        self.allows_warnings = true;
    }

    /// Returns a row of the selected contract.
    #[track_caller]
    pub fn get_row<K: Key, V: Data>(&mut self, table: &impl AnyTable<K, V>, key: &K) -> Option<V> {
        let row = Row {
            contract: self.contract,
            key: encode_row_key(table.get_name(), key),
            value: Vec::new(),
        };
        let bytes: Option<Vec<u8>> = self.send_request(RequestKind::GetRow, &row);
        Some(V::from_row_bytes(&bytes?).expect("the row does not match the table's type"))
    }

    /// Writes a row of the selected contract without a transaction. Its indexes follow.
    pub fn set_row<K: Key, V: Data>(&mut self, table: &impl AnyTable<K, V>, key: &K, value: &V) {
        let row = Row {
            contract: self.contract,
            key: encode_row_key(table.get_name(), key),
            value: value.to_bytes(),
        };
        self.send_request(RequestKind::SetRow, &row)
    }

    /// Returns the current height.
    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Returns the current time, which every reading returns unless it is scripted.
    pub fn get_time_us(&self) -> u64 {
        self.time_us
    }

    /// Sets the current time, in microseconds since the Unix epoch.
    pub fn set_time_us(&mut self, time_us: u64) {
        self.time_us = time_us;
    }

    /// Advances the height by `block_count`, and the time by 500 ms for each block. Each of these blocks
    /// runs the scheduled calls that are due. Returns their attempts in order.
    ///
    /// # Panics
    /// If one fails, unless [`allow_warnings`](Self::allow_warnings) was called.
    #[track_caller]
    pub fn advance_blocks(&mut self, block_count: u64) -> Vec<ScheduledAttempt> {
        let blocks = protocol::Blocks {
            height: self.height,
            time_us: self.time_us,
            seed: self.seed,
            count: block_count,
        };
        self.height += block_count;
        self.time_us += block_count * SLOT_DURATION_US;
        let executions: Vec<_> = self.send_request(RequestKind::RunScheduledCalls, &blocks);
        let mut attempts =
            Vec::from_iter(executions.into_iter().map(ScheduledAttempt::from_execution));
        self.identify_contracts(attempts.iter_mut().map(|attempt| &mut attempt.receipt));
        if !self.allows_warnings {
            attempts.iter().for_each(ScheduledAttempt::assert_executed);
        }
        attempts
    }

    /// Returns the slot at which the selected contract's call of that action under `key` is due, if it
    /// is pending. The arguments of `call` do not matter.
    pub fn get_due_slot<R: Data>(&mut self, call: Call<R>, key: u64) -> Option<u64> {
        let id = protocol::ScheduledCallId {
            contract: self.contract,
            action: Name::new(call.action),
            key,
        };
        self.send_request(RequestKind::GetDueSlot, &id)
    }

    /// Pauses or resumes `contract`, as the operator's `contract pause` and `resume` do.
    pub fn set_paused(&mut self, contract: &str, is_paused: bool) {
        let contract = Name::new(contract);
        self.send_request(
            RequestKind::SetPaused,
            &protocol::Pause {
                contract,
                is_paused,
            },
        )
    }

    /// Changes all block seeds and all draws that are not scripted.
    pub fn set_seed(&mut self, seed: u64) {
        self.seed = seed;
    }

    /// Sets the `max_cpu_us` of later transactions. The default is the chain's maximum.
    pub fn set_max_cpu_us(&mut self, max_cpu_us: u64) {
        self.max_cpu_us = Some(max_cpu_us);
    }

    /// Sets the first time readings of the next transaction.
    pub fn script_times_us(&mut self, times_us: impl IntoIterator<Item = u64>) -> &mut Self {
        self.script.times_us.extend(times_us);
        assert!(
            self.script.times_us.is_sorted(),
            "time never decreases within a transaction"
        );
        self
    }

    /// Sets the first CPU readings of the next transaction.
    pub fn script_cpu_readings_us(
        &mut self,
        readings_us: impl IntoIterator<Item = u64>,
    ) -> &mut Self {
        self.script.cpu_readings_us.extend(readings_us);
        assert!(
            self.script.cpu_readings_us.is_sorted(),
            "CPU readings never decrease within a transaction"
        );
        self
    }

    /// Sets the first `next_u64` draws of the next transaction. `next_below(bound)` returns the
    /// scripted value modulo `bound`.
    pub fn script_draws(&mut self, values: impl IntoIterator<Item = u64>) -> &mut Self {
        self.script_random_bytes(values.into_iter().flat_map(u64::to_le_bytes))
    }

    /// Sets the first random bytes of the next transaction.
    pub fn script_random_bytes(&mut self, bytes: impl IntoIterator<Item = u8>) -> &mut Self {
        self.script.random_bytes.extend(bytes);
        self
    }

    fn send_request<T: Data>(&mut self, kind: RequestKind, payload: &impl Data) -> T {
        let stdin = self.harness.stdin.as_mut().expect("stdin is piped");
        write_frame(stdin, &kind)
            .and_then(|()| write_frame(stdin, payload))
            .expect(HARNESS_FAILURE);
        self.read_response()
    }

    fn read_response<T: Data>(&mut self) -> T {
        read_frame(self.harness.stdout.as_mut().expect("stdout is piped")).expect(HARNESS_FAILURE)
    }
}

impl Drop for TestChain {
    fn drop(&mut self) {
        // `wait` closes stdin, at which the harness exits.
        self.harness.wait().ok();
    }
}
