//! Serves a transaction's host calls from state and from its input source.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_metering::{CheckpointKind, InputSource};
use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key, with_row_key};
use meterchain_types::{
    ErrorCode, Hash, LocalFault, Name, ScheduledCallId, Ticket, TransactionId, get_encoded_length,
    state_key,
};
use meterchain_vm::{CodeUse, Halt, Host, ModuleSize, ResourceCharge, RowValue, ScanDirection};

use super::Environment;
use super::meter::Meter;
use super::resources::{AccessedKeys, EnteredModules, KeyAccess};
use super::settlement::{StorageDeltas, check_quota};
use crate::records;
use crate::transaction_state::TransactionState;
use crate::versioned_map::KeyId;

pub(super) struct TransactionHost<'a, 'block, S: InputSource> {
    pub environment: &'a Environment<'a>,
    pub state: &'a mut TransactionState<'block>,
    pub meter: Meter<S>,
    /// The contract that the transaction calls.
    pub contract: Name,
    pub sender: Name,
    pub transaction_id: TransactionId,
    /// The tickets that the transaction has committed.
    pub ticket_count: u32,
    /// Present in an entry of format 4.
    pub settlement_fuel: Option<u64>,
    pub storage_deltas: &'a mut StorageDeltas,
    pub accessed_keys: AccessedKeys,
    pub entered_modules: EnteredModules,
    pub code_uses: &'a mut Vec<CodeUse>,
    /// The total storage deltas at the start of the current deferred call.
    pub saved_storage_deltas: BTreeMap<Name, i64>,
}

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Returns `value`, which a state access gave, unless the run is abandoned meanwhile.
    fn finish_access<T>(&mut self, value: T) -> Result<T, Halt> {
        self.meter.read_source(S::check_interruption)?;
        Ok(value)
    }

    /// Returns the id of a key that a contract accesses, and counts it if it is new.
    pub fn access_key(&mut self, key: &[u8]) -> Result<KeyId, Halt> {
        let id = self.state.intern_key(key)?;
        let state = self.state.get_block_state();
        if let Some(rules) = &self.environment.rules.resources {
            let previous = self.accessed_keys.get_previous();
            let reaches_leaf = self.environment.rules.charges_paths_to_leaves;
            let access = self.accessed_keys.record_access(id, state, reaches_leaf)?;
            if access != KeyAccess::Repeated {
                let node_count = state.count_new_nodes(
                    id,
                    previous,
                    rules.path_nodes.ordinary_count,
                    reaches_leaf,
                )?;
                (self.meter).count_path(node_count, access == KeyAccess::OtherLeaf)?;
            }
            if access == KeyAccess::Cold {
                self.meter.count_cold_key()?;
            }
        }
        Ok(id)
    }

    /// Checks now what settling would check later, where a failure would cancel the draw.
    fn check_quotas(&self) -> Result<(), Halt> {
        let has_isolated_draws = self.environment.rules.has_isolated_draws;
        for (contract, &delta) in &self.storage_deltas.total {
            let previous_delta = self.saved_storage_deltas.get(contract).copied();
            let is_changed_by_call = delta > previous_delta.unwrap_or(0);
            if delta > 0 && (is_changed_by_call || !has_isolated_draws) {
                check_quota(self.state, contract, delta)?;
            }
        }
        Ok(())
    }

    fn write_row(
        &mut self,
        contract: &Name,
        row_key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Halt> {
        // A failure below ends the transaction, which discards this write.
        let id = with_row_key(contract, row_key, |key| self.access_key(key))?;
        self.count_write(id, value)?;
        self.replace_counted_value(contract, id, row_key, value)?;
        self.finish_access(())
    }

    /// Counts the work of writing `value` under the accessed key `id`.
    pub fn count_write(&mut self, id: KeyId, value: Option<&[u8]>) -> Result<(), Halt> {
        let value_bytes = value.map_or(0, <[u8]>::len);
        let write_ns = (self.accessed_keys).estimate_write_ns(
            id,
            value_bytes,
            self.state.get_block_state(),
        )?;
        self.meter.source.add_deferred_work(write_ns);
        Ok(self.meter.count_written_bytes(value_bytes)?)
    }

    /// Writes `value` under `id`, and counts it with `row_key` against the quota of `contract`.
    pub fn replace_counted_value(
        &mut self,
        contract: &Name,
        id: KeyId,
        row_key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Halt> {
        let old_length = self.state.replace_value(id, value)?;
        let compute_bytes = |length: Option<usize>| {
            length
                .map_or(Some(0), |length| {
                    records::compute_row_bytes(row_key, length)
                })
                .ok_or(ErrorCode::ArithmeticOverflow)
        };
        let (old_bytes, new_bytes) = (
            compute_bytes(old_length)?,
            compute_bytes(value.map(<[u8]>::len))?,
        );
        if old_bytes != new_bytes {
            let total = self.storage_deltas.total.entry(*contract).or_default();
            *total = new_bytes
                .checked_signed_diff(old_bytes)
                .and_then(|delta| total.checked_add(delta))
                .ok_or(ErrorCode::ArithmeticOverflow)?;
        }
        Ok(())
    }
}

impl<S: InputSource> Host for TransactionHost<'_, '_, S> {
    fn find_code_hash(&mut self, contract: &Name) -> Result<Option<Hash>, Halt> {
        if *contract != self.contract && !self.state.permit_contract_call() {
            // The code only unwinds an early run whose result will be discarded.
            return Err(ErrorCode::Unreachable.into());
        }
        match records::read_active_deployment(self.state, contract, self.environment.slot)? {
            Some(deployment) if deployment.is_paused => Err(ErrorCode::ContractPaused.into()),
            deployment => Ok(deployment.map(|deployment| deployment.code_hash)),
        }
    }

    fn load_code(&mut self, _: &Name, code_hash: &Hash) -> Result<Bytes, LocalFault> {
        records::read_code(self.state, code_hash)
    }

    fn set_meter_paused(&mut self, is_paused: bool) {
        self.meter.source.set_meter_running(!is_paused);
    }

    fn check_interruption(&mut self) -> Result<(), Halt> {
        self.finish_access(())
    }

    fn expect_load(&mut self, estimated_ns: u64) {
        self.meter.source.expect_load(estimated_ns);
    }

    fn requires_shared_code(&self) -> bool {
        self.meter.source.requires_shared_code()
    }

    fn record_code_use(&mut self, code_use: CodeUse) {
        self.code_uses.push(code_use);
    }

    fn record_module(&mut self, code_hash: &Hash, size: ModuleSize) -> Result<(), Halt> {
        if self.entered_modules.record_entry(code_hash) {
            self.meter.count_module(
                size,
                self.storage_deltas.has_drawn(),
                self.environment.rules,
            )?;
        }
        Ok(())
    }

    fn has_account(&mut self, name: &Name) -> Result<bool, Halt> {
        let id = with_name_key(ACCOUNT_PREFIX, name, |key| self.access_key(key))?;
        let has_account = self.state.ignore_sums().has_value(id)?;
        self.finish_access(has_account)
    }

    fn get_row(&mut self, contract: &Name, key: &[u8]) -> Result<Option<RowValue>, Halt> {
        let id = with_row_key(contract, key, |key| self.access_key(key))?;
        let value = self
            .state
            .read_by_id(id)?
            .as_deref()
            .map(RowValue::from_slice);
        self.finish_access(value)
    }

    fn set_row(&mut self, contract: &Name, key: &[u8], value: &[u8]) -> Result<(), Halt> {
        self.write_row(contract, key, Some(value))
    }

    fn remove_row(&mut self, contract: &Name, key: &[u8]) -> Result<(), Halt> {
        self.write_row(contract, key, None)
    }

    fn find_key(
        &mut self,
        contract: &Name,
        direction: ScanDirection,
        prefix: &[u8],
        cursor: Option<&[u8]>,
    ) -> Result<Option<Bytes>, Halt> {
        let order = match direction {
            ScanDirection::Next => ScanOrder::Ascending,
            ScanDirection::Previous => ScanOrder::Descending,
        };
        let cursor = cursor.map(|cursor| state_key::row(contract, cursor));
        let prefix = state_key::row(contract, prefix);
        let row = self
            .state
            .scan_in_order(order, &prefix, cursor.as_deref(), 1)?
            .pop();
        if let Some(rules) = &self.environment.rules.resources {
            // A scan accesses the key that it finds, or else the key at which it starts.
            let start = cursor.as_ref().unwrap_or(&prefix);
            if row.is_some() {
                let (id, previous) = (
                    self.state.intern_key(start)?,
                    self.accessed_keys.get_previous(),
                );
                let node_count = (self.state.get_block_state()).count_new_nodes(
                    id,
                    previous,
                    rules.path_nodes.ordinary_count,
                    self.environment.rules.charges_paths_to_leaves,
                )?;
                self.meter.count_path(node_count, false)?;
            }
            self.access_key(row.as_ref().map_or(start, |(key, _)| key))?;
        }
        self.finish_access(row.map(|(key, _)| key.slice(state_key::row(contract, &[]).len()..)))
    }

    fn replace_scheduled_call(
        &mut self,
        id: &ScheduledCallId,
        call: Option<(u64, &[u8])>,
    ) -> Result<bool, Halt> {
        let was_pending = self.write_scheduled_call(id, call)?;
        self.finish_access(was_pending)
    }

    fn get_block_seed(&mut self, height: u64) -> Option<Hash> {
        self.environment.history.get_seed(height)
    }

    fn check_meter(&mut self, fuel: u64) -> Result<(), Halt> {
        if !self.state.report_progress() {
            // The code only unwinds an early run whose result will be discarded.
            return Err(ErrorCode::Unreachable.into());
        }
        self.meter.run_checkpoint(CheckpointKind::Interval, fuel)?;
        Ok(())
    }

    fn record_memory_size(&mut self, page_count: u64) {
        if let Some(guard) = &mut self.meter.stop_guard {
            guard.record_memory_size(page_count);
        }
    }

    fn read_time_us(&mut self) -> Result<u64, Halt> {
        let time_us = self.meter.read_source(S::read_time_us)?;
        self.meter.count_input(size_of_val(&time_us))?;
        Ok(time_us)
    }

    fn read_cpu_us(&mut self, fuel: u64) -> Result<u64, Halt> {
        let reading_us = self.meter.run_checkpoint(CheckpointKind::Reading, fuel)?;
        self.meter.count_input(size_of_val(&reading_us))?;
        Ok(reading_us)
    }

    fn check_reservation(&mut self, total_fuel: u64) -> Result<(), Halt> {
        Ok(self.meter.check_reservation(total_fuel)?)
    }

    fn read_draw_limit(&mut self) -> Result<Option<u64>, Halt> {
        // No leader can postpone a scheduled call, so no debt could ration the time after its draw.
        if self.meter.is_scheduled {
            return Err(ErrorCode::ScheduledDraw.into());
        }
        let max_fuel = records::read_draw_limit(self.state, &self.contract)?;
        let limits = self.environment.rules.engine.draw_limits;
        if (max_fuel.zip(limits)).is_some_and(|(fuel, limits)| fuel <= limits.default_fuel) {
            self.meter.source.record_default_draw_limit();
        }
        Ok(max_fuel)
    }

    fn extend_reservation(&mut self, fuel: u64) {
        self.meter.extend_reservation(fuel);
    }

    fn renew_reservation(&mut self, total_fuel: u64) -> Result<(), Halt> {
        Ok(self.meter.renew_reservation(total_fuel)?)
    }

    fn check_depleted_limit(&mut self) -> Result<(), Halt> {
        Ok(self.meter.read_source(S::check_depleted_limit)?)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Halt> {
        self.check_owed_bytes(&self.contract)?;
        if self.environment.rules.has_isolated_draws {
            self.storage_deltas.record_draw();
        }
        self.meter
            .read_source(|source| source.draw_random(output))?;
        self.meter.is_drawn_action_running = true;
        Ok(self.meter.count_input(get_encoded_length(output))?)
    }

    fn get_settlement_fuel(&self) -> Option<u64> {
        self.settlement_fuel
    }

    fn pay_for_ticket(&mut self, ticket: &Ticket) -> Result<TransactionId, Halt> {
        self.prepare_ticket(ticket)
    }

    fn begin_deferred_call(&mut self) -> Result<(), Halt> {
        let has_isolated_draws = self.environment.rules.has_isolated_draws;
        self.meter.is_drawn_action_running = false;
        let is_stoppable = has_isolated_draws && self.settlement_fuel.is_none();
        (self.meter).read_source(|source| source.begin_deferred_call(is_stoppable))?;
        if has_isolated_draws {
            // A later failure would drop the calls' receipts, which replay needs for their stops.
            (self.storage_deltas).check_before_draw(self.state, &self.contract)?;
        } else {
            if let Some(guard) = &mut self.meter.stop_guard {
                guard.begin_deferred_calls();
            }
            // Otherwise a callee could free its storage only after a win.
            self.check_quotas()?;
        }
        (self.saved_storage_deltas).clone_from(&self.storage_deltas.total);
        self.state.create_savepoint();
        Ok(())
    }

    fn commit_deferred_call(&mut self) -> Result<(), Halt> {
        self.check_quotas()
    }

    fn revert_deferred_call(&mut self) {
        std::mem::swap(
            &mut self.storage_deltas.total,
            &mut self.saved_storage_deltas,
        );
        self.state.revert_to_savepoint();
    }

    fn list_resource_charges(&self) -> Vec<ResourceCharge> {
        self.meter.list_resource_charges()
    }
}
