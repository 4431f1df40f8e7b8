//! An in-memory host and helpers that build modules.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_platform::{CpuClock, SystemClock};
use meterchain_types::{ErrorCode, Hash, LocalFault, Name, Rules, Ticket, TransactionId};
use meterchain_vm::{
    Call, Compilation, DEFAULT_CACHE_BYTES, Engine, Execution, Halt, Host, ModuleSize, RowValue,
    ScanDirection,
};

pub const V1_PRICES: &meterchain_types::FuelSchedule = &Rules::V1.engine.fuel;
pub const HEIGHT: u64 = 70;
pub const SLOT: u64 = 900;
pub const TIME_US: u64 = 1_234_567;
pub const CPU_EXCEEDED: ErrorCode = ErrorCode::CpuExceeded {
    checkpoint_index: 0,
};

const IMPORTS: [(&str, &str, &str); 22] = [
    ("read_args", "i32 i32", "i32"),
    ("set_return_value", "i32 i32", ""),
    ("get_sender", "i32 i32", "i32"),
    ("get_caller", "i32 i32", "i32"),
    ("get_contract", "i32 i32", "i32"),
    ("has_account", "i32 i32", "i32"),
    ("get_height", "", "i64"),
    ("get_slot", "", "i64"),
    ("get_time_us", "", "i64"),
    ("get_cpu_us", "", "i64"),
    ("reserve_fuel", "i64", ""),
    ("draw_random", "i32 i32", ""),
    ("get_block_seed", "i64 i32", ""),
    ("get_row", "i32 i32 i32 i32", "i32"),
    ("set_row", "i32 i32 i32 i32", ""),
    ("remove_row", "i32 i32", ""),
    ("get_next_key", "i32 i32 i32 i32 i32 i32", "i32"),
    ("emit_event", "i32 i32 i32 i32", ""),
    ("abort", "i32", ""),
    ("abort_overflow", "", ""),
    ("call_contract", "i32 i32 i32 i32 i32 i32", "i32"),
    ("read_call_result", "i32 i32", "i32"),
];

const VERSION_2_IMPORTS: [(&str, &str, &str); 5] = [
    ("get_previous_key", "i32 i32 i32 i32 i32 i32", "i32"),
    ("compute_sha256", "i32 i32 i32", ""),
    ("verify_ed25519", "i32 i32 i32 i32", "i32"),
    ("debug_log", "i32 i32", ""),
    ("abort_panic", "i32 i32", ""),
];

pub fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

/// Builds a one-page module from `fields`. It imports every host function as `$name`, and defines
/// `$return`, which makes an `i64` the return value.
pub fn build_module(fields: &str) -> Vec<u8> {
    build_module_with("", fields)
}

fn format_imports(imports: &[(&str, &str, &str)]) -> String {
    String::from_iter(imports.iter().map(|(name, parameters, result)| {
        format!(r#"(import "meterchain" "{name}" (func ${name} (param {parameters}) (result {result})))"#)
    }))
}

fn build_module_with(more_imports: &str, fields: &str) -> Vec<u8> {
    let text = format!(
        "(module {} {more_imports} (memory 1) {fields}
           (func $return (param i64)
             (i64.store (i32.const 60000) (local.get 0))
             (call $set_return_value (i32.const 60000) (i32.const 8))))",
        format_imports(&IMPORTS)
    );
    wat::parse_str(text).unwrap()
}

/// Builds a host under version 2 whose action `run` also has the imports of that version.
pub fn create_version_2_host(fields: &str, body: &str) -> TestHost {
    let imports = format_imports(&VERSION_2_IMPORTS);
    let fields = format!(r#"{fields} (func (export "run") {body})"#);
    let mut host = TestHost::new(build_module_with(&imports, &fields));
    host.rules = Rules::V2;
    host
}

/// Builds a module with `fields` and the action `run`.
pub fn build_action(fields: &str, body: &str) -> Vec<u8> {
    build_module(&format!(r#"{fields} (func (export "run") {body})"#))
}

/// Builds a module with the action `run`, and a function whose nests of `if` each assign all its
/// locals, so that every one of the `if_count` joins merges `local_count` values.
pub fn build_nested_merges(if_count: usize, local_count: usize, body: &str) -> Vec<u8> {
    const NEST_DEPTH: usize = 487;
    let locals = 0..local_count;
    let assignments = String::from_iter(
        (locals.clone()).map(|index| format!("(local.set {index} (i32.load (local.get {index})))")),
    );
    let uses = String::from_iter(locals.map(|index| format!("(local.get {index}) i32.xor ")));
    let depth = NEST_DEPTH.min(if_count);
    let nest = format!(
        "{}{assignments}{}",
        "local.get 0 if ".repeat(depth),
        "end ".repeat(depth)
    );
    let function = format!(
        "(func (param i32) (result i32) (local {}) {} (i32.const 0) {uses})",
        "i32 ".repeat(local_count - 1),
        nest.repeat(if_count / depth)
    );
    build_action(&function, body)
}

/// Formats a call with constant `i32` arguments.
pub fn format_call(function: &str, arguments: &[i32]) -> String {
    let arguments: Vec<_> = arguments
        .iter()
        .map(|value| format!("(i32.const {value})"))
        .collect();
    format!("(call ${function} {})", arguments.concat())
}

pub fn run_action(fields: &str, body: &str) -> Execution {
    TestHost::new(build_action(fields, body)).run_action("run")
}

/// Decodes the value passed to `$return`.
pub fn decode_integer(execution: &Execution) -> i64 {
    i64::from_le_bytes(execution.result.clone().unwrap().try_into().unwrap())
}

#[derive(Clone)]
pub struct TestHost {
    pub rules: &'static Rules,
    pub engine: Engine,
    pub contracts: BTreeMap<Name, (Hash, Bytes)>,
    pub rows: BTreeMap<Name, BTreeMap<Bytes, Bytes>>,
    saved_rows: BTreeMap<Name, BTreeMap<Bytes, Bytes>>,
    /// The fuel at each interval checkpoint.
    pub checkpoints: Vec<u64>,
    pub max_fuel: u64,
    pub load_count: usize,
    pub has_storage_fault: bool,
    /// The CPU time that each reading of the time takes.
    pub clock_cpu_ns: u64,
    pub interruption_check_count: usize,
    /// Further checks for an interruption fail.
    pub max_interruption_checks: usize,
    /// The interval checkpoints at which the meter was running.
    pub billed_checkpoint_count: usize,
    interpreter: Engine,
    is_meter_paused: bool,
}

impl TestHost {
    /// Creates a host with `code` deployed as `game`.
    pub fn new(code: Vec<u8>) -> Self {
        let mut host = Self {
            rules: Rules::V1,
            engine: Engine::default(),
            contracts: BTreeMap::new(),
            rows: BTreeMap::new(),
            saved_rows: BTreeMap::new(),
            checkpoints: Vec::new(),
            max_fuel: 100_000_000,
            load_count: 0,
            has_storage_fault: false,
            clock_cpu_ns: 0,
            interruption_check_count: 0,
            max_interruption_checks: usize::MAX,
            billed_checkpoint_count: 0,
            interpreter: Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES),
            is_meter_paused: false,
        };
        host.deploy_contract("game", code);
        host
    }

    pub fn deploy_contract(&mut self, name: &str, code: Vec<u8>) {
        self.contracts
            .insert(parse_name(name), (Hash::of_bytes(&code), code.into()));
    }

    /// Runs the action on `engine`, and checks that the interpreter does exactly the same.
    pub fn call_action(&mut self, action: &str, args: &[u8]) -> Result<Execution, LocalFault> {
        let mut twin = self.clone();
        twin.engine = self.interpreter.clone();
        let result = self.call_engine(action, args);
        assert_eq!(result, twin.call_engine(action, args));
        assert_eq!(self.checkpoints, twin.checkpoints);
        assert_eq!(self.rows, twin.rows);
        result
    }

    pub fn call_engine(&mut self, action: &str, args: &[u8]) -> Result<Execution, LocalFault> {
        self.checkpoints.clear();
        self.billed_checkpoint_count = 0;
        let call = Call {
            rules: self.rules,
            sender: &parse_name("alice"),
            caller: None,
            leading_calls: &[],
            contract: &parse_name("game"),
            action,
            args,
            height: HEIGHT,
            slot: SLOT,
            initial_fuel: 0,
            collects_logs: true,
        };
        self.engine.clone().call(self, call)
    }

    pub fn run_action(&mut self, action: &str) -> Execution {
        self.call_action(action, b"").unwrap()
    }

    pub fn get_rows(&mut self, contract: &Name) -> &mut BTreeMap<Bytes, Bytes> {
        self.rows.entry(*contract).or_default()
    }
}

impl Host for TestHost {
    fn find_code_hash(&mut self, contract: &Name) -> Result<Option<Hash>, Halt> {
        Ok(self.contracts.get(contract).map(|(hash, _)| *hash))
    }

    fn load_code(&mut self, contract: &Name, _: &Hash) -> Result<Bytes, LocalFault> {
        assert!(self.is_meter_paused, "compilation must not be billed");
        self.load_count += 1;
        Ok(self.contracts[contract].1.clone())
    }

    fn set_meter_paused(&mut self, is_paused: bool) {
        assert_ne!(self.is_meter_paused, is_paused);
        self.is_meter_paused = is_paused;
    }

    fn check_interruption(&mut self) -> Result<(), Halt> {
        self.interruption_check_count += 1;
        if self.interruption_check_count > self.max_interruption_checks {
            return Err(LocalFault::Engine("interrupted".to_owned()).into());
        }
        Ok(())
    }

    fn record_module(&mut self, _: &Hash, _: ModuleSize) -> Result<(), Halt> {
        Ok(())
    }

    fn has_account(&mut self, name: &Name) -> Result<bool, Halt> {
        Ok(["alice", "bob"].contains(&name.as_str()))
    }

    fn get_row(&mut self, contract: &Name, key: &[u8]) -> Result<Option<RowValue>, Halt> {
        if self.has_storage_fault {
            return Err(LocalFault::Storage("injected".to_owned()).into());
        }
        Ok(self
            .get_rows(contract)
            .get(key)
            .map(|value| value[..].into()))
    }

    fn set_row(&mut self, contract: &Name, key: &[u8], value: &[u8]) -> Result<(), Halt> {
        self.get_rows(contract)
            .insert(key.to_vec().into(), value.to_vec().into());
        Ok(())
    }

    fn remove_row(&mut self, contract: &Name, key: &[u8]) -> Result<(), Halt> {
        self.get_rows(contract).remove(key);
        Ok(())
    }

    fn find_key(
        &mut self,
        contract: &Name,
        direction: ScanDirection,
        prefix: &[u8],
        cursor: Option<&[u8]>,
    ) -> Result<Option<Bytes>, Halt> {
        let mut keys = self
            .get_rows(contract)
            .keys()
            .filter(|key| key.starts_with(prefix));
        let key = match direction {
            ScanDirection::Next => keys.find(|key| Some(&key[..]) > cursor),
            ScanDirection::Previous => {
                keys.rfind(|key| cursor.is_none_or(|cursor| &key[..] < cursor))
            }
        };
        Ok(key.cloned())
    }

    fn get_block_seed(&mut self, height: u64) -> Option<Hash> {
        (height < HEIGHT).then_some(Hash([height as u8; 32]))
    }

    fn check_meter(&mut self, fuel: u64) -> Result<(), Halt> {
        self.checkpoints.push(fuel);
        self.billed_checkpoint_count += usize::from(!self.is_meter_paused);
        if fuel > self.max_fuel {
            Err(CPU_EXCEEDED.into())
        } else {
            Ok(())
        }
    }

    fn record_memory_size(&mut self, _: u64) {}

    fn read_time_us(&mut self) -> Result<u64, Halt> {
        let end_ns = SystemClock.thread_cpu_ns() + self.clock_cpu_ns;
        while SystemClock.thread_cpu_ns() < end_ns {}
        Ok(TIME_US)
    }

    /// Returns `fuel` itself, so that a test can observe the total.
    fn read_cpu_us(&mut self, fuel: u64) -> Result<u64, Halt> {
        Ok(fuel)
    }

    fn check_reservation(&mut self, total_fuel: u64) -> Result<(), Halt> {
        if total_fuel > self.max_fuel {
            Err(ErrorCode::ReservationExceeded.into())
        } else {
            Ok(())
        }
    }

    fn replace_scheduled_call(
        &mut self,
        _: &meterchain_types::ScheduledCallId,
        _: Option<(u64, &[u8])>,
    ) -> Result<bool, Halt> {
        Ok(false)
    }

    fn read_draw_limit(&mut self) -> Result<Option<u64>, Halt> {
        Ok(None)
    }

    fn extend_reservation(&mut self, _: u64) {}

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Halt> {
        output.fill(0x5a);
        Ok(())
    }

    fn get_settlement_fuel(&self) -> Option<u64> {
        None
    }

    fn pay_for_ticket(&mut self, _: &Ticket) -> Result<TransactionId, Halt> {
        Ok(TransactionId::ZERO)
    }

    fn begin_deferred_call(&mut self) -> Result<(), Halt> {
        self.saved_rows = self.rows.clone();
        Ok(())
    }

    fn commit_deferred_call(&mut self) -> Result<(), Halt> {
        Ok(())
    }

    fn revert_deferred_call(&mut self) {
        self.rows = std::mem::take(&mut self.saved_rows);
    }
}
