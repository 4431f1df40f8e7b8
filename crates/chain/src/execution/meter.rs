//! Numbers a transaction's checkpoints, bounds the meter at each, and turns the input source's
//! answers into outcomes.

use meterchain_metering::{
    Checkpoint, CheckpointKind, FuelBand, InputSource, MeterValue, TimeStop,
};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{ErrorCode, Receipt, Rules, get_encoded_length};
use meterchain_vm::{Execution, ModuleSize, ResourceCharge};

use super::Environment;
use super::resources::ResourceCounter;
use super::stop_guard::StopGuard;

pub(super) struct Meter<S: InputSource> {
    pub source: S,
    band: FuelBand,
    max_cpu_us: u64,
    checkpoint_count: u32,
    source_error: Option<S::Error>,
    /// `None` under rules that bill only CPU time.
    resources: Option<ResourceCounter>,
    /// What the sender's earlier bills left unpaid.
    unpaid_us: u64,
    reserved_fuel: u64,
    /// The total of [`Self::renew_reservation`], on which no verdict depends.
    pub renewed_fuel: u64,
    /// Whether the fuel was within a reservation at the latest checkpoint.
    is_reserved: bool,
    /// Whether the action has drawn, and has not returned.
    pub is_drawn_action_running: bool,
    /// `None` if the run cannot end as `time_exceeded`.
    pub stop_guard: Option<StopGuard>,
    /// Whether fuel alone decides `cpu_exceeded`, so that no producer can choose that outcome.
    pub is_scheduled: bool,
}

impl<S: InputSource> Meter<S> {
    pub fn start(
        mut source: S,
        band: FuelBand,
        max_cpu_us: u64,
        resources: Option<ResourceCounter>,
        unpaid_us: u64,
        stop_guard: Option<StopGuard>,
    ) -> Self {
        source.set_meter_running(true);
        Self {
            source,
            band,
            max_cpu_us,
            checkpoint_count: 0,
            source_error: None,
            resources,
            unpaid_us,
            reserved_fuel: 0,
            renewed_fuel: 0,
            is_reserved: false,
            is_drawn_action_running: false,
            is_scheduled: false,
            stop_guard,
        }
    }

    /// Calls `read` on the source. If that fails, the returned code only unwinds the contract:
    /// [`Self::into_receipt`] reports the source's error instead. The first error is final, because
    /// a replayer would judge the rest of an interrupted run against the receipt of a whole one.
    pub fn read_source<T>(
        &mut self,
        read: impl FnOnce(&mut S) -> Result<T, S::Error>,
    ) -> Result<T, ErrorCode> {
        // The engine goes on after a failed deferred call.
        if self.source_error.is_some() {
            return Err(ErrorCode::InputLimitExceeded);
        }
        read(&mut self.source).map_err(|error| {
            self.source_error = Some(error);
            ErrorCode::InputLimitExceeded
        })
    }

    /// Applies `record` to the resources, and stops the run once their charge passes `max_cpu_us`.
    /// A stop within a reservation could cancel a draw, so there the excess stays unpaid for now.
    pub fn use_resources(
        &mut self,
        record: impl FnOnce(&mut ResourceCounter),
    ) -> Result<(), ErrorCode> {
        let Some(resources) = &mut self.resources else {
            return Ok(());
        };
        record(resources);
        if !self.is_reserved && resources.compute_charge_us() > self.max_cpu_us {
            return Err(ErrorCode::ResourcesExceeded);
        }
        Ok(())
    }

    /// Makes the run a settlement: with a `max_cpu_us` of 0, every reading and the bill are 0, and
    /// no producer can stop it.
    pub fn begin_settlement(&mut self, max_fuel: u64) {
        // An error is kept, and ends the run at its first checkpoint.
        let _ = self.read_source(|source| source.begin_settlement(max_fuel));
        (self.reserved_fuel, self.is_reserved, self.stop_guard) = (u64::MAX, true, None);
    }

    /// Caps the bill at `max_cpu_us`, so that neither a clock nor a resource can end the run.
    pub fn cap_bill(&mut self) {
        (self.reserved_fuel, self.is_reserved) = (u64::MAX, true);
    }

    /// Like [`Self::cap_bill`], with a bill of exactly `max_cpu_us`.
    pub fn fix_bill(&mut self) {
        self.cap_bill();
        self.unpaid_us = self.max_cpu_us;
    }

    /// Charges for a later settlement of `fuel` and `byte_count`, in full even within a reservation.
    pub fn prepay_settlement(&mut self, fuel: u64, byte_count: usize) -> Result<(), ErrorCode> {
        if let Some(mut resources) = self.resources {
            resources.add_growth(self.band, fuel);
            resources.add_bytes(byte_count);
            if resources.compute_charge_us() > self.max_cpu_us {
                return Err(ErrorCode::ResourcesExceeded);
            }
            self.resources = Some(resources);
        }
        Ok(())
    }

    /// Counts the estimated compile time of a deployed module.
    pub fn count_compilation(&mut self, estimated_us: u64, rules: &Rules) -> Result<(), ErrorCode> {
        let previous = self.resources;
        let result = self.use_resources(|resources| resources.record_compilation(estimated_us));
        if result.is_err() && !rules.charges_uncovered_compilation {
            self.resources = previous;
        }
        result
    }

    pub fn list_resource_charges(&self) -> Vec<ResourceCharge> {
        (self.resources.as_ref()).map_or_else(Vec::new, ResourceCounter::list_charges)
    }

    fn get_cold_key_count(&self) -> u32 {
        (self.resources.as_ref()).map_or(0, |resources| resources.cold_key_count)
    }

    /// Counts a cold key.
    pub fn count_cold_key(&mut self) -> Result<(), ErrorCode> {
        let previous_count = self.get_cold_key_count();
        emit_event(NodeEvent::ColdKeyAccessed { previous_count });
        self.use_resources(ResourceCounter::add_cold_key)?;
        (self.stop_guard.as_ref()).map_or(Ok(()), |guard| guard.check_cold_keys(previous_count))
    }

    /// Counts the path of a key, which has `node_count` inner nodes that are not free.
    pub fn count_path(&mut self, node_count: u64, changes_leaf: bool) -> Result<(), ErrorCode> {
        if (self.resources.as_mut())
            .is_some_and(|resources| resources.add_path(node_count, changes_leaf))
        {
            self.use_resources(|_| ())?;
        }
        Ok(())
    }

    /// Counts a value that a contract writes.
    pub fn count_written_bytes(&mut self, byte_count: usize) -> Result<(), ErrorCode> {
        if (self.resources.as_mut())
            .is_some_and(|resources| resources.add_written_bytes(byte_count))
        {
            self.use_resources(|_| ())?;
        }
        Ok(())
    }

    /// Counts a module that the transaction enters for the first time. Once the run `has_drawn`, all
    /// `rules` defer this charge, because the sender's `max_cpu_us` must not decide a call's outcome.
    pub fn count_module(
        &mut self,
        size: ModuleSize,
        has_drawn: bool,
        rules: &Rules,
    ) -> Result<(), ErrorCode> {
        if let Some(resources) = &mut self.resources
            && resources.add_module(size)
            && !(has_drawn || self.is_reserved && rules.defers_module_charges)
            && resources.compute_charge_us() > self.max_cpu_us
        {
            return Err(ErrorCode::ResourcesExceeded);
        }
        Ok(())
    }

    /// Counts a cold key of the node's own, which cannot fail the run.
    pub fn record_cold_key(&mut self) {
        self.resources
            .iter_mut()
            .for_each(ResourceCounter::add_cold_key);
    }

    /// Counts an entry of the input log whose value has `value_bytes` bytes.
    pub fn count_input(&mut self, value_bytes: usize) -> Result<(), ErrorCode> {
        const TAG_BYTES: usize = 1;
        self.use_resources(|resources| resources.add_bytes(value_bytes.saturating_add(TAG_BYTES)))
    }

    fn compute_owed_us(&self) -> u64 {
        (self.resources.as_ref())
            .map_or(0, ResourceCounter::compute_charge_us)
            .saturating_add(self.unpaid_us)
    }

    /// Returns the meter in microseconds.
    pub fn run_checkpoint(&mut self, kind: CheckpointKind, fuel: u64) -> Result<u64, ErrorCode> {
        if kind == CheckpointKind::Interval {
            emit_event(NodeEvent::FuelIntervalUsed);
        }
        let index = self.checkpoint_count;
        self.checkpoint_count = index.checked_add(1).ok_or(ErrorCode::ArithmeticOverflow)?;
        self.is_reserved = fuel <= self.reserved_fuel;
        let lowest_us = match kind {
            CheckpointKind::Exit => self.compute_owed_us().min(self.max_cpu_us),
            CheckpointKind::Interval | CheckpointKind::Reading => 0,
        };
        let highest_us = if self.is_reserved {
            self.max_cpu_us
        } else {
            u64::MAX
        };
        let protects_draw =
            self.is_drawn_action_running && (self.is_reserved || fuel <= self.renewed_fuel);
        let ceiling_us = self.band.compute_ceiling_us(fuel);
        let floor_us = match self.is_scheduled && ceiling_us > self.max_cpu_us {
            true => ceiling_us,
            false => self.band.compute_floor_us(fuel),
        };
        let checkpoint = Checkpoint {
            kind,
            index,
            fuel,
            floor_us: floor_us.clamp(lowest_us, highest_us),
            ceiling_us: ceiling_us.clamp(lowest_us, highest_us),
            is_reserved: self.is_reserved,
            protects_draw,
            time_stop: match (&self.stop_guard, kind) {
                (Some(guard), CheckpointKind::Interval)
                    if !(protects_draw && guard.protects_draws) =>
                {
                    guard.classify_checkpoint(fuel, self.reserved_fuel, self.get_cold_key_count())
                }
                _ => TimeStop::Forbidden,
            },
        };
        match self.read_source(|source| source.run_checkpoint(checkpoint))? {
            MeterValue::Within(meter_us) => Ok(meter_us),
            MeterValue::Exceeded => Err(ErrorCode::CpuExceeded {
                checkpoint_index: index,
            }),
            MeterValue::TimeExceeded => Err(ErrorCode::TimeExceeded {
                checkpoint_index: index,
            }),
        }
    }

    pub fn check_reservation(&mut self, total_fuel: u64) -> Result<(), ErrorCode> {
        let fuel_us = match &self.resources {
            Some(resources) => resources.compute_reservation_us(self.band, total_fuel),
            None => self.band.compute_ceiling_us(total_fuel),
        };
        if fuel_us.max(self.compute_owed_us()) > self.max_cpu_us {
            return Err(ErrorCode::ReservationExceeded);
        }
        self.reserved_fuel = self.reserved_fuel.max(total_fuel);
        self.is_reserved = true;
        self.read_source(|source| source.record_reservation(total_fuel))
    }

    /// Above the band's floor, `cpu_exceeded` is the producer's choice, so it can honour
    /// `total_fuel` although the rules do not require that.
    pub fn renew_reservation(&mut self, total_fuel: u64) -> Result<(), ErrorCode> {
        self.renewed_fuel = total_fuel;
        self.source.renew_reservation(total_fuel);
        match self.band.compute_floor_us(total_fuel) > self.max_cpu_us {
            true => self.read_source(S::check_depleted_limit),
            false => Ok(()),
        }
    }

    pub fn extend_reservation(&mut self, fuel: u64) {
        self.reserved_fuel = self.reserved_fuel.saturating_add(fuel);
    }

    /// `max_cpu_us` was not checked for the extension, so the part of it that `execution` used is
    /// charged as a resource, which can stay unpaid.
    fn charge_extension(&mut self, execution: &Execution) {
        let covered_fuel = self.reserved_fuel.saturating_sub(execution.extension_fuel);
        let excess_fuel =
            (execution.fuel.saturating_sub(covered_fuel)).min(execution.extension_fuel);
        if let Some(resources) = self.resources.as_mut().filter(|_| excess_fuel > 0) {
            resources.add_growth(self.band, excess_fuel);
        }
    }

    /// Runs the exit checkpoint, where `cpu_exceeded` takes precedence over the action's result.
    pub fn into_receipt(
        mut self,
        execution: Execution,
        failed_call_index: Option<u8>,
        &Environment { rules, runner, .. }: &Environment<'_>,
    ) -> Result<Receipt, S::Error> {
        self.charge_extension(&execution);
        let mut receipt = Receipt {
            fuel: execution.fuel,
            events: execution.events,
            failed_calls: execution.failed_calls,
            calls: execution.calls,
            ..Receipt::default()
        };
        match execution.result {
            Ok(return_value) => {
                receipt.return_value = return_value;
                receipt.leading_results = execution.leading_results.into();
            }
            Err(code) => {
                (receipt.error_code, receipt.failed_call_index) = (Some(code), failed_call_index)
            }
        }
        let resources_without_output = self.resources;
        self.is_reserved = receipt.fuel <= self.reserved_fuel;
        if self.resources.is_some()
            && let Err(code) =
                self.use_resources(|resources| resources.add_bytes(count_output_bytes(&receipt)))
            && receipt.error_code.is_none()
        {
            receipt.record_failure(code);
        }
        if rules.rejects_every_overflow && receipt.error_code == Some(ErrorCode::ArithmeticOverflow)
        {
            // As within a reservation, the meter is capped at `max_cpu_us` instead of exceeding it.
            self.reserved_fuel = u64::MAX;
        }
        let bill = match receipt.error_code {
            Some(code @ ErrorCode::CpuExceeded { .. }) => Err(code),
            // The producer has no choice of bill, so nothing but the stop needs to be recorded.
            Some(ErrorCode::TimeExceeded { .. }) => {
                Ok((self.band.compute_ceiling_us(receipt.fuel))
                    .max(self.compute_owed_us())
                    .min(self.max_cpu_us))
            }
            _ => self.run_checkpoint(CheckpointKind::Exit, receipt.fuel),
        };
        if let Some(error) = self.source_error {
            return Err(error);
        }
        receipt.cpu_us = bill.unwrap_or(self.max_cpu_us);
        if let Err(code) = bill {
            receipt.record_failure(code);
        }
        if let Some(mut resources) = resources_without_output {
            resources.add_bytes(count_output_bytes(&receipt));
            // The limits on a call keep the charge far below 2^32.
            receipt.resource_us = resources.compute_charge_us().try_into().unwrap_or(u32::MAX);
            receipt.cold_key_count = resources.cold_key_count;
            runner.record_final_charges(&|| resources.list_charges());
        }
        receipt.inputs = self.source.into_inputs()?;
        Ok(receipt)
    }
}

/// Returns what the result of an action adds to the encoding of an empty receipt.
fn count_output_bytes(receipt: &Receipt) -> usize {
    let error_bytes = receipt.error_code.iter().map(get_encoded_length);
    let results = &receipt.leading_results;
    (error_bytes.chain([receipt.return_value.len()]))
        .chain(receipt.failed_call_index.iter().map(get_encoded_length))
        .chain((!results.is_empty()).then(|| get_encoded_length(results)))
        .chain(receipt.events.iter().map(get_encoded_length))
        .chain(receipt.failed_calls.iter().map(get_encoded_length))
        .chain((!receipt.calls.is_empty()).then(|| get_encoded_length(&receipt.calls)))
        .fold(0, usize::saturating_add)
}
