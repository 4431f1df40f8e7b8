//! Serves a transaction's host calls from state and from its input source.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_metering::{CheckpointKind, InputSource};
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::state_key::{ACCOUNT_PREFIX, ROW_PREFIX, with_name_key};
use meterchain_types::{ErrorCode, Hash, LocalFault, Name, state_key};
use meterchain_vm::{Halt, Host};

use super::Environment;
use super::meter::Meter;
use crate::records;
use crate::scan_index::ScanIndex;

pub(super) struct TransactionHost<'a, R, S: InputSource> {
    pub environment: &'a Environment<'a>,
    pub state: &'a R,
    pub meter: Meter<S>,
    pub writes: WriteSet,
    pub storage_deltas: BTreeMap<Name, i64>,
    /// The state key and the value of the latest row read, unless a write has followed. A contract
    /// usually writes the row that it has just read, and this saves that write a lookup.
    pub latest_read: Option<(Bytes, Option<Bytes>)>,
    /// Built from `writes` by the first scan.
    pub scan_index: Option<ScanIndex>,
}

impl<R: StateReader, S: InputSource> TransactionHost<'_, R, S> {
    /// Returns the row's state key and its value.
    fn read_row(
        &self,
        contract: &Name,
        row_key: &[u8],
    ) -> Result<(Bytes, Option<Bytes>), LocalFault> {
        let key = state_key::row(contract, row_key);
        let value = match self.writes.get(&key) {
            Some(value) => value.clone(),
            None => self.state.get(&key)?,
        };
        Ok((key, value))
    }

    fn write_row(
        &mut self,
        contract: &Name,
        row_key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Halt> {
        let is_same_row = |(key, _): &(Bytes, _)| {
            with_name_key(ROW_PREFIX, contract, |prefix| {
                key.strip_prefix(prefix) == Some(row_key)
            })
        };
        let (key, old_value) = match self.latest_read.take().filter(is_same_row) {
            Some(row) => row,
            None => self.read_row(contract, row_key)?,
        };
        let compute_bytes = |value: Option<&[u8]>| {
            value
                .map_or(Some(0), |value| records::compute_row_bytes(row_key, value))
                .ok_or(ErrorCode::ArithmeticOverflow)
        };
        let (old_bytes, new_bytes) = (compute_bytes(old_value.as_deref())?, compute_bytes(value)?);
        if old_bytes != new_bytes {
            let total = self.storage_deltas.entry(*contract).or_default();
            *total = new_bytes
                .checked_signed_diff(old_bytes)
                .and_then(|delta| total.checked_add(delta))
                .ok_or(ErrorCode::ArithmeticOverflow)?;
        }
        if let Some(index) = &mut self.scan_index {
            index.record_write(&key, value.is_some());
        }
        self.writes.insert(key, value.map(Bytes::copy_from_slice));
        Ok(())
    }
}

impl<R: StateReader, S: InputSource> Host for TransactionHost<'_, R, S> {
    fn find_code_hash(&mut self, contract: &Name) -> Result<Option<Hash>, LocalFault> {
        records::read_active_code_hash(self.state, contract, self.environment.slot)
    }

    fn load_code(&mut self, _: &Name, code_hash: &Hash) -> Result<Bytes, LocalFault> {
        records::read_code(self.state, code_hash)
    }

    fn set_meter_paused(&mut self, is_paused: bool) {
        self.meter.source.set_meter_running(!is_paused);
    }

    fn has_account(&mut self, name: &Name) -> Result<bool, LocalFault> {
        Ok(with_name_key(ACCOUNT_PREFIX, name, |key| self.state.get(key))?.is_some())
    }

    fn get_row(&mut self, contract: &Name, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let row = self.read_row(contract, key)?;
        Ok(self.latest_read.insert(row).1.clone())
    }

    fn set_row(&mut self, contract: &Name, key: &[u8], value: &[u8]) -> Result<(), Halt> {
        self.write_row(contract, key, Some(value))
    }

    fn remove_row(&mut self, contract: &Name, key: &[u8]) -> Result<(), Halt> {
        self.write_row(contract, key, None)
    }

    fn get_next_key(
        &mut self,
        contract: &Name,
        prefix: &[u8],
        after: Option<&[u8]>,
    ) -> Result<Option<Bytes>, LocalFault> {
        let after = after.map(|after| state_key::row(contract, after));
        let index = self
            .scan_index
            .get_or_insert_with(|| ScanIndex::new(&self.writes));
        let key = index.find_next_key(
            self.state,
            |key| self.writes.contains_key(key),
            &state_key::row(contract, prefix),
            after.as_deref(),
        )?;
        Ok(key.map(|key| key.slice(state_key::row(contract, &[]).len()..)))
    }

    fn get_block_seed(&mut self, height: u64) -> Option<Hash> {
        self.environment.history.get_seed(height)
    }

    fn check_meter(&mut self, fuel: u64) -> Result<(), Halt> {
        self.meter.run_checkpoint(CheckpointKind::Interval, fuel)?;
        Ok(())
    }

    fn read_time_us(&mut self) -> Result<u64, Halt> {
        Ok(self.meter.read_source(S::read_time_us)?)
    }

    fn read_cpu_us(&mut self, fuel: u64) -> Result<u64, Halt> {
        Ok(self.meter.run_checkpoint(CheckpointKind::Reading, fuel)?)
    }

    fn check_reservation(&mut self, total_fuel: u64) -> Result<(), Halt> {
        Ok(self.meter.check_reservation(total_fuel)?)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Halt> {
        Ok(self
            .meter
            .read_source(|source| source.draw_random(output))?)
    }
}
