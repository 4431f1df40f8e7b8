//! An in-memory state on which test transactions run through the node's own execution function.

mod scheduled_calls;
mod snapshot;
mod tickets;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use meterchain_abi::{Abi, Index};
use meterchain_chain::RecentHistory;
use meterchain_chain::execution::{Environment, TransactionOutput, execute_transaction};
use meterchain_chain::records::{
    ROW_OVERHEAD_BYTES, read_contract, read_draw_limit, read_sender, read_storage_usage,
};
use meterchain_platform::WorkerPool;
use meterchain_sdk::testing::{self, EmittedEvent, protocol};
use meterchain_state::{State, StateReader};
use meterchain_types::{
    Account, ContractRecord, ContractVersion, EpochConfig, ErrorCode, Hash, Name, Outcome,
    PROTOCOL_VERSION, Parameters, Refusal, SignedTransaction, Ticket, Transaction, UsageWindow,
    Version, compute_producers_hash, encode, get_slot, state_key,
};
use meterchain_vm::validate_module;

use super::envelope::apply_envelope;
use super::scripted_source::ScriptedSource;
use crate::replay::ScratchStore;
use crate::tracer::Tracer;

/// Only sizes the block budget, which does not apply to single transactions.
const CAPACITY_PER_SECOND: u64 = 6_000;
/// Rows of the largest size fit in a transaction.
const BUILD_STEP_COUNT: u32 = 8;

pub struct Sandbox {
    state: State,
    epoch: EpochConfig,
    abis: BTreeMap<Name, Abi>,
    /// The contracts and actions that build indexes before the next transaction.
    pending_builds: BTreeSet<(Name, Name)>,
    /// Holds the seeds below `history_height`, derived from `history_seed`.
    history: RecentHistory,
    history_height: u64,
    history_seed: u64,
    /// The `history` and `history_height` of the start, which no `history_seed` changes.
    initial_history: (RecentHistory, u64),
    transaction_count: u64,
    /// One for each ticket that is not settled. The first attempts are in the order of their commits.
    tickets: Vec<tickets::Attempt>,
    /// Of the latest transaction.
    pub diagnostics: protocol::Diagnostics,
    pub bill: testing::Bill,
    pub failed_call_index: Option<u8>,
    /// See [`protocol::RequestKind::TakeAbortingContracts`].
    pub aborting_contracts: Vec<meterchain_sdk::Name>,
    /// Of the next transaction that the test sends.
    pub envelope: protocol::Envelope,
    /// Holds the state of a snapshot.
    _scratch: Option<ScratchStore>,
}

impl Sandbox {
    pub fn from_state(state: State) -> Result<Self> {
        // A commit requires only that the record exists.
        let keys_key = state_key::draw_keys(&compute_producers_hash(&[]));
        let writes = [(keys_key, Some(Bytes::from_static(&[0])))]
            .into_iter()
            .collect();
        Ok(Self {
            state: state.apply(writes, &WorkerPool::inline())?,
            epoch: EpochConfig {
                version: Version,
                epoch: 0,
                activation_height: 1,
                protocol_version: PROTOCOL_VERSION,
                producers: Vec::new(),
                parameters: Parameters::for_capacity(CAPACITY_PER_SECOND),
            },
            abis: BTreeMap::new(),
            pending_builds: BTreeSet::new(),
            history: RecentHistory::default(),
            history_height: 0,
            history_seed: 0,
            initial_history: Default::default(),
            _scratch: None,
            transaction_count: 0,
            tickets: Vec::new(),
            diagnostics: protocol::Diagnostics::default(),
            bill: testing::Bill::default(),
            failed_call_index: None,
            aborting_contracts: Vec::new(),
            envelope: protocol::Envelope::default(),
        })
    }

    pub fn deploy_contract(
        &mut self,
        protocol::Deployment { contract, code }: protocol::Deployment,
    ) -> Result<()> {
        let (contract, code_hash) = (contract.as_str().parse()?, Hash::of_bytes(&code));
        validate_module(meterchain_types::Rules::LATEST, &code)?;
        let abi = Abi::from_wasm(&code)?;
        let mut new_indexes = abi.indexes().to_vec();
        if let Some(previous_abi) = self.abis.get(&contract) {
            new_indexes.retain(|index| !previous_abi.indexes().contains(index));
        }
        self.pending_builds.retain(|(other, _)| *other != contract);
        self.restart_builds(contract, &new_indexes)?;
        // The build of an index that is already complete ends at its first step.
        let builds = abi.indexes().iter().map(|index| (contract, index.action));
        self.pending_builds.extend(builds);
        let previous = read_contract(&self.state, &contract)?;
        if let Some(limits) = self.epoch.get_rules()?.engine.draw_limits
            && previous.is_none()
            && read_draw_limit(&self.state, &contract)?.is_none()
        {
            self.write_values([(
                state_key::draw_limit(&contract),
                encode(&limits.default_fuel),
            )])?;
        }
        self.abis.insert(contract, abi);
        let record = ContractRecord {
            latest_deployment_slot: 0,
            is_paused: previous.is_some_and(|record| record.is_paused),
            versions: vec![ContractVersion {
                activation_slot: 0,
                code_hash,
            }],
        };
        self.write_values([
            (
                state_key::account(&contract),
                encode(&create_unlimited_account()),
            ),
            (state_key::contract(&contract), encode(&record)),
            (state_key::code(&code_hash), code),
        ])
    }

    pub fn set_draw_limit(&mut self, limit: protocol::DrawLimit) -> Result<()> {
        let key = state_key::draw_limit(&limit.contract.as_str().parse()?);
        self.write_values([(key, encode(&limit.fuel))])
    }

    pub fn set_paused(&mut self, pause: protocol::Pause) -> Result<()> {
        let contract = pause.contract.as_str().parse()?;
        let mut record = read_contract(&self.state, &contract)?
            .with_context(|| format!("the contract {contract} is not deployed"))?;
        record.is_paused = pause.is_paused;
        self.write_values([(state_key::contract(&contract), encode(&record))])
    }

    pub fn create_account(&mut self, name: meterchain_sdk::Name) -> Result<()> {
        let key = state_key::account(&name.as_str().parse()?);
        self.write_values([(key, encode(&create_unlimited_account()))])
    }

    pub fn get_row(&self, row: protocol::Row) -> Result<Option<Vec<u8>>> {
        let contract = row.contract.as_str().parse()?;
        let key = state_key::row(&contract, &self.convert_row_key(contract, row.key)?);
        Ok(self.state.get(&key)?.map(Vec::from))
    }

    /// A test encodes each key as that of an ordered table.
    fn convert_row_key(&self, contract: Name, key: Vec<u8>) -> Result<Vec<u8>> {
        let table_name = std::ffi::CStr::from_bytes_until_nul(&key)?.to_str()?;
        match (self.abis.get(&contract)).and_then(|abi| abi.get_table(table_name).ok()) {
            Some(table) => Ok(table.convert_ordered_key(key)?),
            None => Ok(key),
        }
    }

    pub fn set_row(&mut self, mut row: protocol::Row) -> Result<()> {
        let contract = row.contract.as_str().parse()?;
        row.key = self.convert_row_key(contract, row.key)?;
        let table_name = row.key.split(|byte| *byte == 0).next();
        let indexes = self.abis.get(&contract).into_iter().flat_map(Abi::indexes);
        let indexes = indexes.filter(|index| Some(index.table.as_bytes()) == table_name);
        self.restart_builds(contract, &Vec::from_iter(indexes.cloned()))?;
        // An upper bound of the usage suffices: the quota is unlimited, and it must only not
        // underflow when the contract removes the row.
        let row_bytes = (row.key.len() + row.value.len()) as u64 + ROW_OVERHEAD_BYTES;
        let used_bytes = read_storage_usage(&self.state, &contract)? + row_bytes;
        self.write_values([
            (state_key::row(&contract, &row.key), row.value),
            (state_key::storage_usage(&contract), encode(&used_bytes)),
        ])
    }

    fn restart_builds(&mut self, contract: Name, indexes: &[Index]) -> Result<()> {
        for index in indexes {
            let key = state_key::row(&contract, &index.encode_progress_key());
            self.state =
                (self.state).apply([(key, None)].into_iter().collect(), &WorkerPool::inline())?;
            self.pending_builds.insert((contract, index.action));
        }
        Ok(())
    }

    pub fn run_transaction(
        &mut self,
        request: protocol::Transaction,
    ) -> Result<protocol::Execution> {
        let envelope = std::mem::take(&mut self.envelope);
        self.build_pending_indexes(request.height, request.time_us, request.seed)?;
        self.transaction_count += 1;
        self.envelope = envelope;
        self.execute_request(request)
    }

    /// Does what `contract deploy` does, in the block at `height`.
    fn build_pending_indexes(&mut self, height: u64, time_us: u64, seed: u64) -> Result<()> {
        // A paused contract builds its indexes once it is resumed.
        let mut builds = Vec::new();
        for &(contract, action) in self.pending_builds.iter().rev() {
            let is_paused =
                read_contract(&self.state, &contract)?.is_some_and(|record| record.is_paused);
            builds.extend((!is_paused).then_some((contract, action)));
        }
        while let Some(&build @ (contract, action)) = builds.last() {
            let contract = meterchain_sdk::Name::new(contract.as_str());
            let execution = self.execute_request(protocol::Transaction {
                sender: contract,
                contract,
                action: action.to_string(),
                args: encode(&BUILD_STEP_COUNT),
                max_cpu_us: None,
                script: protocol::Script::default(),
                height,
                time_us,
                seed,
            })?;
            if let Some(error) = execution.abort_name.or(execution.error_code) {
                let logs = &self.diagnostics.logs;
                bail!("building an index of {contract} failed with {error} {logs:?}");
            }
            if execution.return_value == encode(&true) {
                self.pending_builds.remove(&build);
                builds.pop();
            }
        }
        Ok(())
    }

    fn execute_request(&mut self, request: protocol::Transaction) -> Result<protocol::Execution> {
        self.create_account(request.sender)?;
        self.extend_history(request.seed, request.height);
        let slot = get_slot(request.time_us);
        let transaction = Transaction {
            sender: request.sender.as_str().parse()?,
            contract: request.contract.as_str().parse()?,
            action: request.action.parse()?,
            args: request.args,
            max_cpu_us: request
                .max_cpu_us
                .unwrap_or(self.epoch.parameters.max_transaction_cpu_us),
            expiry_slot: slot,
            salt: self.transaction_count,
            options: Default::default(),
        };
        let transaction = match apply_envelope(std::mem::take(&mut self.envelope), transaction)? {
            Ok(transaction) => transaction,
            Err(refusal) => return Ok(self.describe_refusal(&refusal)),
        };
        let seed = derive_block_seed(request.seed, request.height);
        let source = ScriptedSource::new(&transaction, request.script, request.time_us, seed);
        let output = self.execute_in_block(&transaction, source, request.height, slot)?;
        self.failed_call_index = output.receipt.failed_call_index;
        Ok(self.describe_execution(output))
    }

    /// Applies the writes of `transaction`, and keeps its diagnostics and its bill.
    fn execute_in_block(
        &mut self,
        transaction: &SignedTransaction,
        source: ScriptedSource<'_>,
        height: u64,
        slot: u64,
    ) -> Result<TransactionOutput> {
        let tracer = Tracer::default();
        let environment = Environment {
            rules: self.epoch.get_rules()?,
            runner: &tracer,
            epoch: &self.epoch,
            history: &self.history,
            height,
            slot,
        };
        let sender = read_sender(&self.state, transaction)?.unwrap_or_default();
        let mut output =
            execute_transaction(&environment, &self.state, transaction, sender, source)?;
        let writes = std::mem::take(&mut output.writes);
        self.state = self.state.apply(writes, &WorkerPool::inline())?;
        self.diagnostics = self.collect_diagnostics(&output);
        (_, self.bill) = tracer.finish(&output.receipt);
        Ok(output)
    }

    fn describe_refusal(&mut self, refusal: &Refusal) -> protocol::Execution {
        (self.diagnostics, self.bill, self.failed_call_index) = Default::default();
        self.diagnostics.logs.push(refusal.to_string());
        protocol::Execution {
            outcome: testing::Outcome::Rejected,
            error_code: Some(refusal.code().into()),
            ..self.describe_execution(TransactionOutput::default())
        }
    }

    fn write_values(&mut self, values: impl IntoIterator<Item = (Bytes, Vec<u8>)>) -> Result<()> {
        let writes = values
            .into_iter()
            .map(|(key, value)| (key, Some(value.into())));
        self.state = self.state.apply(writes.collect(), &WorkerPool::inline())?;
        Ok(())
    }

    fn extend_history(&mut self, seed: u64, height: u64) {
        if seed != self.history_seed {
            (self.history, self.history_height) = self.initial_history.clone();
            self.history_seed = seed;
        }
        while self.history_height < height {
            self.history
                .push_block(0, derive_block_seed(seed, self.history_height), Vec::new());
            self.history_height += 1;
        }
    }

    fn find_abort_name(&self, error_code: ErrorCode) -> Option<String> {
        let ErrorCode::Aborted { contract, code } = error_code else {
            return None;
        };
        Some(self.abis.get(&contract)?.get_error_name(code)?.into())
    }

    fn collect_diagnostics(&self, output: &TransactionOutput) -> protocol::Diagnostics {
        let failed_calls = output
            .receipt
            .iter_failed_calls()
            .map(|call| testing::FailedCall {
                index: call.index,
                error_code: call.error_code.as_str().into(),
                abort_name: self.find_abort_name(call.error_code),
            });
        protocol::Diagnostics {
            logs: Vec::from_iter(output.logs.iter().map(|entry| entry.message.clone())),
            failed_calls: failed_calls.collect(),
        }
    }

    /// Also takes the tickets of `output`.
    fn describe_execution(&mut self, output: TransactionOutput) -> protocol::Execution {
        let tickets = output.receipt.events.iter().filter_map(Ticket::from_event);
        self.tickets.extend(tickets.map(Into::into));
        let warnings = output.find_draw_warnings();
        let receipt = output.receipt;
        let convert_name = |name: Name| meterchain_sdk::Name::new(name.as_str());
        let abort_code = match receipt.error_code {
            Some(ErrorCode::Aborted { contract, code }) => {
                self.aborting_contracts.push(convert_name(contract));
                Some(code)
            }
            _ => None,
        };
        protocol::Execution {
            outcome: match receipt.outcome() {
                Outcome::Executed => testing::Outcome::Executed,
                Outcome::Failed => testing::Outcome::Failed,
                Outcome::Rejected => testing::Outcome::Rejected,
            },
            error_code: receipt.error_code.map(|code| code.as_str().into()),
            abort_code,
            abort_name: receipt
                .error_code
                .and_then(|code| self.find_abort_name(code)),
            fuel: receipt.fuel,
            return_value: (receipt.leading_results.into_iter())
                .flat_map(|result| result.return_value)
                .chain(receipt.return_value)
                .collect(),
            events: receipt
                .events
                .into_iter()
                .map(|event| EmittedEvent {
                    contract: convert_name(event.contract),
                    name: convert_name(event.name),
                    data: event.data,
                })
                .collect(),
            warnings: warnings.iter().map(ToString::to_string).collect(),
        }
    }
}

fn derive_block_seed(seed: u64, height: u64) -> Hash {
    Hash::of_value("meterchain/test-seed/v1", &(seed, height))
}

fn create_unlimited_account() -> Account {
    Account {
        window: UsageWindow {
            allowance_us: u64::MAX,
            ..UsageWindow::default()
        },
        storage_quota_bytes: u64::MAX,
        can_deploy: true,
        threshold: 1,
        keys: Vec::new(),
        ..Default::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_first_deployment_gets_the_default_draw_limit() {
        let mut sandbox = Sandbox::from_state(State::empty()).unwrap();
        let genesis_key = state_key::contract(&"genesis".parse().unwrap());
        (sandbox.write_values([(genesis_key, encode(&ContractRecord::default()))])).unwrap();
        for (name, expected) in [("genesis", None), ("new", Some(16_000_000))] {
            let deployment = protocol::Deployment {
                contract: meterchain_sdk::Name::new(name),
                code: include_bytes!("../../../../../contracts/counter/counter.wasm").to_vec(),
            };
            sandbox.deploy_contract(deployment).unwrap();
            let limit = read_draw_limit(&sandbox.state, &name.parse().unwrap());
            assert_eq!(limit.unwrap(), expected);
        }
    }
}
