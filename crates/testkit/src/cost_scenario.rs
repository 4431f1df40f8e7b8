//! Generates modules, rows and calls whose cost to a validator can exceed their bill. The example
//! `search_worst_cost` of `meterchain-chain` varies them, and tests keep its worst finds.

use meterchain_types::{
    Genesis, GenesisAccount, GenesisContract, GenesisRow, Parameters, Rules, SignedTransaction,
    Transaction, encode,
};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{TestChain, create_genesis, parse_name};

/// Where the module keeps its key, the callee's name, the action's name and a value.
const KEY_ADDRESS: usize = 64;
const CALLEE_ADDRESS: usize = 400;
const VALUE_ADDRESS: usize = 1_024;
const DATA_ADDRESS: usize = 20_000;

/// The host call that a scenario repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant names a host function")]
pub enum HostOperation {
    GetRow,
    SetRow,
    RemoveRow,
    GetNextKey,
    EmitEvent,
}

macro_rules! define_scenario {
    ($($(#[$comment:meta])* $field:ident: $type:ty = [$default:expr $(, $choice:expr)*],)*) => {
        /// The shape of a workload. The default is an empty action of a small module.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct CostScenario {
            $($(#[$comment])* pub $field: $type,)*
        }

        impl Default for CostScenario {
            fn default() -> Self {
                Self { $($field: $default,)* }
            }
        }

        impl CostScenario {
            /// Returns a copy in which each field has a random value with `probability`.
            #[must_use]
            pub fn mutate_fields(mut self, probability: f64, rng: &mut impl Rng) -> Self {
                $(if rng.random_bool(probability) {
                    self.$field = *[$default $(, $choice)*].choose(rng).unwrap();
                })*
                self
            }

            /// Lists the fields that differ from the default.
            pub fn format_changes(&self) -> String {
                let mut changes = Vec::new();
                $(if self.$field != Self::default().$field {
                    changes.push(format!("{}: {:?}", stringify!($field), self.$field));
                })*
                changes.join(", ")
            }
        }
    };
}

define_scenario! {
    /// What the padding functions repeat.
    statement: &'static str = ["(loop)", "(call $noop)", "(if (local.get 0) (then))",
        "(memory.fill (local.get 0) (local.get 0) (local.get 0))", "(local.set 0 (i32.load (local.get 0)))"],
    /// The statements of each padding function.
    statement_count: usize = [0, 4, 38, 160],
    /// The padding functions.
    function_count: usize = [0, 100, 900, 3_900],
    /// Whether the action enters each padding function, which returns at once.
    calls_functions: bool = [false, true],
    /// The elements of the function table.
    element_count: usize = [0, 900, 4_096],
    /// The mutable globals.
    global_count: usize = [0, 128],
    /// The initial pages of memory.
    page_count: usize = [1, 8, 32],
    /// The data segments, which are spread over the memory.
    segment_count: usize = [0, 30, 450, 1_000],
    /// The length of each data segment.
    segment_bytes: usize = [1, 400],
    /// Whether the action adds a page and fills it.
    grows_memory: bool = [false, true],
    /// The distinct modules that each transaction calls.
    callee_count: usize = [0, 1, 7, 24],
    /// The host call that each transaction repeats, each time with another key.
    operation: HostOperation = [HostOperation::GetRow, HostOperation::SetRow,
        HostOperation::RemoveRow, HostOperation::GetNextKey, HostOperation::EmitEvent],
    /// The number of those calls.
    operation_count: usize = [0, 1, 8, 60, 250],
    /// The length of a written value or of an event.
    written_bytes: usize = [8, 256, 4_000, 16_384],
    /// The length of a key.
    key_bytes: usize = [8, 32, 96, 160],
    /// Whether the keys of a transaction differ only in their last byte, instead of their first.
    has_adjacent_keys: bool = [false, true],
    /// The length of the value that a key has in the genesis, if it has one.
    stored_bytes: Option<usize> = [None, Some(8), Some(16_384)],
    /// The further rows around each key. Each differs from it in one bit, and deepens its path.
    sibling_count: usize = [0, 7, 50, 700],
    /// The length of their values.
    sibling_bytes: usize = [0, 100, 1_000],
}

impl CostScenario {
    /// Returns the genesis for `transaction_count` transactions that share no module and no key.
    pub fn create_genesis(&self, rules: &Rules, transaction_count: usize) -> Genesis {
        let mut genesis = Genesis {
            protocol_version: rules.version,
            parameters: Parameters::for_capacity(1_000_000),
            ..create_genesis(1, 1)
        };
        let (template, owner) = (
            self.build_module(),
            genesis.accounts.last().unwrap().clone(),
        );
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for transaction_index in 0..transaction_count {
            for callee_index in 0..=self.callee_count {
                let name = format_contract_name(transaction_index, callee_index);
                genesis.accounts.push(GenesisAccount {
                    name: parse_name(&name),
                    ..owner.clone()
                });
                genesis.contracts.push(GenesisContract {
                    name: parse_name(&name),
                    // A custom section gives each contract a hash of its own.
                    code: [&template, &[0, 4, 3][..], name.as_bytes()].concat(),
                    rows: match callee_index {
                        0 => self.create_rows(&mut rng),
                        _ => Vec::new(),
                    },
                });
            }
        }
        genesis
    }

    /// Returns the transaction at `index`, with the highest valid `max_cpu_us`.
    pub fn sign_call(&self, chain: &TestChain, index: usize) -> SignedTransaction {
        let contract = format_contract_name(index, 0);
        let args = encode(&(chain.next_slot, contract.as_bytes()[1]));
        chain.sign_transaction(Transaction {
            max_cpu_us: chain.head.epoch.parameters.max_transaction_cpu_us,
            ..chain.create_transaction("player0", &contract, "run", args)
        })
    }

    /// Estimates the bytes of the rows that the genesis has for one transaction.
    pub fn estimate_row_bytes(&self) -> usize {
        let sibling_bytes = self.sibling_count * (self.key_bytes + 90 + self.sibling_bytes);
        self.operation_count * (sibling_bytes + self.stored_bytes.unwrap_or(0))
    }

    fn get_index_offset(&self) -> usize {
        if self.has_adjacent_keys {
            self.key_bytes - 1
        } else {
            0
        }
    }

    fn create_rows(&self, rng: &mut impl Rng) -> Vec<GenesisRow> {
        let mut rows = Vec::new();
        let mut add_row = |key, length| {
            let value = Vec::from_iter(std::iter::repeat_with(|| rng.random()).take(length));
            rows.push(GenesisRow { key, value });
        };
        for index in 0..self.operation_count {
            let mut key = vec![0; self.key_bytes];
            key[self.get_index_offset()] = index as u8;
            // Adjacent keys have no other bits to vary, so their siblings are longer.
            let first_bit = 8 * (self.get_index_offset() + 1);
            for bit_index in first_bit..first_bit + self.sibling_count {
                let mut sibling = key.clone();
                sibling.resize(key.len().max(bit_index / 8 + 1), 0);
                sibling[bit_index / 8] |= 0x80 >> (bit_index % 8);
                add_row(sibling, self.sibling_bytes);
            }
            if let Some(length) = self.stored_bytes {
                add_row(key, length);
            }
        }
        rows
    }

    /// Returns the module, which may exceed the limits of the engine.
    pub fn build_module(&self) -> Vec<u8> {
        let Self {
            page_count,
            element_count,
            operation_count,
            callee_count,
            ..
        } = *self;
        let padding = format!(
            "(func (local i32) (br_if 0 (i32.eqz (local.get 0))) {})",
            self.statement.repeat(self.statement_count)
        );
        // The imports and `$noop` come first.
        let padding_calls = (0..self.function_count).map(|index| format!("(call {})", index + 8));
        let padding_calls = String::from_iter(padding_calls.filter(|_| self.calls_functions));
        let segments = String::from_iter((0..self.segment_count).map(|index| {
            let span = (page_count << 16) - DATA_ADDRESS - self.segment_bytes;
            let address = DATA_ADDRESS + span * index / self.segment_count;
            format!(
                r#"(data (i32.const {address}) "{}")"#,
                "x".repeat(self.segment_bytes)
            )
        }));
        let growth = match self.grows_memory && page_count < 32 {
            true => {
                "(memory.fill (i32.shl (memory.grow (i32.const 1)) (i32.const 16)) (i32.const 1) (i32.const 65536))"
            }
            false => "",
        };
        let key = format!("(i32.const {KEY_ADDRESS}) (i32.const {})", self.key_bytes);
        let value = |max_bytes| {
            format!(
                "(i32.const {VALUE_ADDRESS}) (i32.const {})",
                self.written_bytes.min(max_bytes)
            )
        };
        let (action, empty) = (
            format!("(i32.const {})", CALLEE_ADDRESS + 3),
            "(i32.const 0) (i32.const 0)",
        );
        let operation = match self.operation {
            HostOperation::GetRow => format!("(drop (call $get_row {key} {empty}))"),
            HostOperation::SetRow => format!("(call $set_row {key} {})", value(usize::MAX)),
            HostOperation::RemoveRow => format!("(call $remove_row {key})"),
            HostOperation::GetNextKey => {
                format!("(drop (call $get_next_key {empty} {key} {empty}))")
            }
            HostOperation::EmitEvent => {
                format!("(call $emit_event {action} (i32.const 4) {})", value(1_000))
            }
        };
        let value_end = if self.operation == HostOperation::SetRow {
            self.written_bytes
        } else {
            0
        };
        let text = format!(
            r#"(module
            (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
            (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
            (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
            (import "meterchain" "remove_row" (func $remove_row (param i32 i32)))
            (import "meterchain" "get_next_key" (func $get_next_key (param i32 i32 i32 i32 i32 i32) (result i32)))
            (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
            (import "meterchain" "call_contract" (func $call_contract (param i32 i32 i32 i32 i32 i32) (result i32)))
            (memory {page_count}) (table {element_count} funcref) (elem (i32.const 0) func {elements})
            (data (i32.const {CALLEE_ADDRESS}) "caawork") {segments} {globals}
            (func $noop) {functions}
            (func $work (export "work") {padding_calls} {growth})
            (func (export "run") (local $index i32) (local $random i64)
              (call $work)
              (drop (call $read_args (i32.const 0) (i32.const 9)))
              (i32.store8 offset=1 (i32.const {CALLEE_ADDRESS}) (i32.load8_u (i32.const 8)))
              (block (loop (br_if 1 (i32.ge_u (local.get $index) (i32.const {callee_count})))
                (local.set $index (i32.add (local.get $index) (i32.const 1)))
                (i32.store8 offset=2 (i32.const {CALLEE_ADDRESS}) (i32.add (local.get $index) (i32.const 97)))
                (drop (call $call_contract (i32.const {CALLEE_ADDRESS}) (i32.const 3) {action} (i32.const 4) {empty}))
                (br 0)))
              ;; The value does not compress, and differs in each slot.
              (local.set $index (i32.const 0))
              (local.set $random (i64.load (i32.const 0)))
              (block (loop (br_if 1 (i32.ge_u (local.get $index) (i32.const {value_end})))
                (local.set $random (i64.add (i64.mul (local.get $random) (i64.const 6364136223846793005)) (i64.const 1)))
                (i64.store offset={VALUE_ADDRESS} (local.get $index) (local.get $random))
                (local.set $index (i32.add (local.get $index) (i32.const 8)))
                (br 0)))
              (local.set $index (i32.const 0))
              (block (loop (br_if 1 (i32.ge_u (local.get $index) (i32.const {operation_count})))
                (i32.store8 (i32.const {index_address}) (local.get $index))
                {operation}
                (local.set $index (i32.add (local.get $index) (i32.const 1)))
                (br 0)))))"#,
            elements = "$noop ".repeat(element_count),
            globals = "(global (mut i64) (i64.const 0))".repeat(self.global_count),
            functions = padding.repeat(self.function_count),
            index_address = KEY_ADDRESS + self.get_index_offset(),
        );
        wat::parse_str(text).unwrap()
    }
}

/// Both indexes must be below 26. Callee 0 is the contract that the transaction names.
fn format_contract_name(transaction_index: usize, callee_index: usize) -> String {
    let [first, second] =
        [transaction_index, callee_index].map(|index| char::from(b'a' + index as u8));
    format!("c{first}{second}")
}
