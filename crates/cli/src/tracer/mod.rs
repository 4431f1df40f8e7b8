//! Records the host calls and the costs of one transaction.

mod profile;

use std::sync::Mutex;

use bytes::Bytes;
use meterchain_chain::execution::ContractRunner;
use meterchain_sdk::testing::Bill;
use meterchain_types::{Hash, LocalFault, Name, Receipt, ScheduledCallId, Ticket, TransactionId};
use meterchain_vm::{
    Call, CodeUse, Engine, Execution, FuelScope, Halt, Host, ModuleSize, ResourceCharge, RowValue,
    ScanDirection,
};

use self::profile::Profile;

/// One call from the engine to the chain.
pub enum HostCall {
    /// A call that names no row, with its arguments and result as text.
    Plain {
        function: &'static str,
        detail: String,
    },
    /// A call that reads or writes a row.
    Row {
        function: &'static str,
        contract: Name,
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
}

/// A [`ContractRunner`] that keeps the host calls and the profile of one transaction.
#[derive(Default)]
pub struct Tracer(Mutex<(Vec<HostCall>, Profile)>);

impl Tracer {
    /// Returns the host calls and the bill of the transaction, whose result is `receipt`.
    pub fn finish(self, receipt: &Receipt) -> (Vec<HostCall>, Bill) {
        let (calls, profile) = self.0.into_inner().unwrap_or_default();
        (calls, profile.into_bill(receipt))
    }
}

impl ContractRunner for Tracer {
    fn run_call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault> {
        let (calls, profile) = &mut *self.0.lock().expect("only one thread uses a tracer");
        let mut tracing_host = TracingHost {
            host,
            calls,
            profile,
        };
        let execution = Engine::shared().call(&mut tracing_host, call)?;
        profile.leave_scope(execution.fuel, host.list_resource_charges());
        Ok(execution)
    }

    fn record_final_charges(&self, list_charges: &dyn Fn() -> Vec<ResourceCharge>) {
        let (_, profile) = &mut *self.0.lock().expect("only one thread uses a tracer");
        profile.final_charges = list_charges();
    }
}

struct TracingHost<'a> {
    host: &'a mut dyn Host,
    calls: &'a mut Vec<HostCall>,
    profile: &'a mut Profile,
}

impl TracingHost<'_> {
    fn record_call(&mut self, function: &'static str, detail: String) {
        self.calls.push(HostCall::Plain { function, detail });
    }

    fn record_result<T>(
        &mut self,
        function: &'static str,
        result: Result<T, Halt>,
        describe: impl FnOnce(&T) -> String,
    ) -> Result<T, Halt> {
        self.record_call(
            function,
            result.as_ref().map_or_else(Halt::to_string, describe),
        );
        result
    }

    fn record_row(
        &mut self,
        function: &'static str,
        contract: &Name,
        key: &[u8],
        value: Option<&[u8]>,
    ) {
        self.calls.push(HostCall::Row {
            function,
            contract: *contract,
            key: key.into(),
            value: value.map(Vec::from),
        });
    }
}

#[deny(
    clippy::missing_trait_methods,
    reason = "a method that is not passed on could change the result"
)]
impl Host for TracingHost<'_> {
    fn is_profiled(&self) -> bool {
        true
    }

    fn enter_fuel_scope(&mut self, contract: &Name, scope: FuelScope, fuel: u64) {
        let charges = self.list_resource_charges();
        self.profile.enter_scope(*contract, scope, fuel, charges);
    }

    fn list_resource_charges(&self) -> Vec<ResourceCharge> {
        self.host.list_resource_charges()
    }

    fn expect_load(&mut self, estimated_ns: u64) {
        self.host.expect_load(estimated_ns);
    }

    fn requires_shared_code(&self) -> bool {
        self.host.requires_shared_code()
    }

    fn record_code_use(&mut self, code_use: CodeUse) {
        self.host.record_code_use(code_use);
    }

    fn renew_reservation(&mut self, total_fuel: u64) -> Result<(), Halt> {
        self.host.renew_reservation(total_fuel)
    }

    fn check_depleted_limit(&mut self) -> Result<(), Halt> {
        self.host.check_depleted_limit()
    }

    fn find_code_hash(&mut self, contract: &Name) -> Result<Option<Hash>, Halt> {
        self.record_call("call_contract", contract.to_string());
        self.host.find_code_hash(contract)
    }

    fn load_code(&mut self, contract: &Name, code_hash: &Hash) -> Result<Bytes, LocalFault> {
        self.host.load_code(contract, code_hash)
    }

    fn set_meter_paused(&mut self, is_paused: bool) {
        self.host.set_meter_paused(is_paused);
    }

    fn check_interruption(&mut self) -> Result<(), Halt> {
        self.host.check_interruption()
    }

    fn record_module(&mut self, code_hash: &Hash, size: ModuleSize) -> Result<(), Halt> {
        self.host.record_module(code_hash, size)
    }

    fn has_account(&mut self, name: &Name) -> Result<bool, Halt> {
        let has_account = self.host.has_account(name)?;
        self.record_call("has_account", format!("{name}: {has_account}"));
        Ok(has_account)
    }

    fn get_row(&mut self, contract: &Name, key: &[u8]) -> Result<Option<RowValue>, Halt> {
        self.profile.select_table(key);
        let value = self.host.get_row(contract, key)?;
        self.record_row("get_row", contract, key, value.as_deref());
        Ok(value)
    }

    fn set_row(&mut self, contract: &Name, key: &[u8], value: &[u8]) -> Result<(), Halt> {
        self.profile.select_table(key);
        self.record_row("set_row", contract, key, Some(value));
        self.host.set_row(contract, key, value)
    }

    fn remove_row(&mut self, contract: &Name, key: &[u8]) -> Result<(), Halt> {
        self.profile.select_table(key);
        self.record_row("remove_row", contract, key, None);
        self.host.remove_row(contract, key)
    }

    fn find_key(
        &mut self,
        contract: &Name,
        direction: ScanDirection,
        prefix: &[u8],
        cursor: Option<&[u8]>,
    ) -> Result<Option<Bytes>, Halt> {
        self.profile.select_table(prefix);
        let key = self.host.find_key(contract, direction, prefix, cursor)?;
        let result = key
            .as_ref()
            .map_or("none".into(), |key| key.escape_ascii().to_string());
        self.record_call(
            match direction {
                ScanDirection::Next => "get_next_key",
                ScanDirection::Previous => "get_previous_key",
            },
            format!("prefix {}: {result}", prefix.escape_ascii()),
        );
        Ok(key)
    }

    fn replace_scheduled_call(
        &mut self,
        id: &ScheduledCallId,
        call: Option<(u64, &[u8])>,
    ) -> Result<bool, Halt> {
        let subject = format!("{}.{} under key {}", id.contract, id.action, id.key);
        let (function, subject) = match call {
            Some((slot, _)) => ("schedule_call", format!("{subject} at slot {slot}")),
            None => ("cancel_scheduled_call", subject),
        };
        let result = self.host.replace_scheduled_call(id, call);
        self.record_result(function, result, |was_pending| {
            format!("{subject}; was pending: {was_pending}")
        })
    }

    fn get_block_seed(&mut self, height: u64) -> Option<Hash> {
        let seed = self.host.get_block_seed(height);
        let result = seed.map_or("unavailable".into(), |seed| seed.to_string());
        self.record_call("get_block_seed", format!("height {height}: {result}"));
        seed
    }

    fn check_meter(&mut self, fuel: u64) -> Result<(), Halt> {
        self.host.check_meter(fuel)
    }

    fn record_memory_size(&mut self, page_count: u64) {
        self.host.record_memory_size(page_count);
    }

    fn read_time_us(&mut self) -> Result<u64, Halt> {
        let result = self.host.read_time_us();
        self.record_result("get_time_us", result, u64::to_string)
    }

    fn read_cpu_us(&mut self, fuel: u64) -> Result<u64, Halt> {
        let result = self.host.read_cpu_us(fuel);
        self.record_result("get_cpu_us", result, |cpu_us| {
            format!("{cpu_us} at {fuel} fuel")
        })
    }

    fn check_reservation(&mut self, total_fuel: u64) -> Result<(), Halt> {
        self.record_call("reserve_fuel", format!("up to {total_fuel} fuel"));
        self.host.check_reservation(total_fuel)
    }

    fn read_draw_limit(&mut self) -> Result<Option<u64>, Halt> {
        self.host.read_draw_limit()
    }

    fn extend_reservation(&mut self, fuel: u64) {
        self.host.extend_reservation(fuel);
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Halt> {
        let result = self.host.draw_random(output);
        self.record_result("draw_random", result, |()| hex::encode(output))
    }

    fn get_settlement_fuel(&self) -> Option<u64> {
        self.host.get_settlement_fuel()
    }

    fn pay_for_ticket(&mut self, ticket: &Ticket) -> Result<TransactionId, Halt> {
        let result = self.host.pay_for_ticket(ticket);
        self.record_result("defer_draw", result, |id| {
            format!("{}: ticket {id}", ticket.action)
        })
    }

    fn begin_deferred_call(&mut self) -> Result<(), Halt> {
        self.record_call("begin_deferred_call", String::new());
        self.host.begin_deferred_call()
    }

    fn commit_deferred_call(&mut self) -> Result<(), Halt> {
        self.host.commit_deferred_call()
    }

    fn revert_deferred_call(&mut self) {
        self.record_call("revert_deferred_call", String::new());
        self.host.revert_deferred_call();
    }
}

#[cfg(test)]
mod tests;
