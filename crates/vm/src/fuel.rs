//! The fuel schedule. Changing a value changes which blocks are valid.
//!
//! One unit is one simple instruction. `journal/fuel-schedule.md` has the calibration.

use wasmparser::Operator;

/// Fuel between interval checkpoints.
pub const CHECKPOINT_INTERVAL: u64 = 100_000;

/// A fixed charge plus a charge per byte or page.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    base: u64,
    per_unit: u64,
}

impl Cost {
    const fn new(base: u64, per_unit: u64) -> Self {
        Self { base, per_unit }
    }

    /// Returns the fuel for `unit_count` bytes or pages. Saturation would take terabytes.
    pub fn compute_fuel(self, unit_count: usize) -> u64 {
        u64::try_from(unit_count)
            .unwrap_or(u64::MAX)
            .saturating_mul(self.per_unit)
            .saturating_add(self.base)
    }
}

/// Any transaction, per encoded byte.
pub const TRANSACTION: Cost = Cost::new(8_000, 20);
/// A system action.
pub const SYSTEM_ACTION: u64 = 40_000;
/// Validating a deployed module, per byte.
pub const DEPLOY: Cost = Cost::new(200_000, 100);
/// Entering a contract, per page of initial memory.
pub const INSTANTIATE: Cost = Cost::new(8_000, 8_000);
/// A `memory.grow` that adds pages, per page.
pub const GROW_MEMORY: Cost = Cost::new(400_000, 200_000);
/// Any host call, in addition to the costs below.
pub const HOST_CALL: u64 = 200;
/// Copying between the host and contract memory, per byte.
pub const COPY: Cost = Cost::new(0, 1);
/// `has_account`.
pub const READ_ACCOUNT: u64 = 6_500;
/// `get_row`, per byte of key and value.
pub const READ_ROW: Cost = Cost::new(6_000, 2);
/// `set_row` and `remove_row`, per byte of key and value.
pub const WRITE_ROW: Cost = Cost::new(10_000, 40);
/// `get_next_key`.
pub const SCAN_ROW: u64 = 30_000;
/// `emit_event`, per byte of name and data.
pub const EMIT_EVENT: Cost = Cost::new(2_000, 20);
/// `set_return_value`, per byte.
pub const RETURN_VALUE: Cost = Cost::new(300, 20);
/// `get_time_us`.
pub const READ_TIME: u64 = 1_000;
/// `get_cpu_us`.
pub const READ_CPU: u64 = 5_000;
/// `draw_random`, per byte.
pub const DRAW: Cost = Cost::new(2_000, 50);
/// `get_block_seed`.
pub const READ_SEED: u64 = 2_000;
/// `call_contract`, per byte of names and arguments.
pub const CALL_CONTRACT: Cost = Cost::new(8_000, 1);

/// `memory.copy` and `memory.fill` cost one unit per `2^BULK_BYTES_SHIFT` bytes.
pub(crate) const BULK_BYTES_SHIFT: i32 = 2;

/// Returns the fuel that a transaction of `byte_count` encoded bytes uses before its action runs.
pub fn compute_transaction_fuel(byte_count: usize) -> u64 {
    TRANSACTION.compute_fuel(byte_count)
}

/// Returns the fuel for validating a module of `byte_count` bytes.
pub fn compute_deploy_fuel(byte_count: usize) -> u64 {
    DEPLOY.compute_fuel(byte_count)
}

/// Returns the fuel of one instruction, without the part that depends on its operands.
pub fn get_instruction_fuel(operator: &Operator<'_>) -> u32 {
    use Operator::*;
    match operator {
        Block { .. } | Else | End | Nop => 0,
        I32Mul | I64Mul => 2,
        Loop { .. } | If { .. } | BrIf { .. } => 3,
        F32Add | F32Sub | F32Mul | F32Min | F32Max | F32Ceil | F32Floor | F32Trunc | F32Nearest
        | F64Add | F64Sub | F64Mul | F64Min | F64Max | F64Ceil | F64Floor | F64Trunc
        | F64Nearest | F32DemoteF64 | F64PromoteF32 | F32ConvertI32S | F32ConvertI32U
        | F32ConvertI64S | F32ConvertI64U | F64ConvertI32S | F64ConvertI32U | F64ConvertI64S
        | F64ConvertI64U | I32TruncF32S | I32TruncF32U | I32TruncF64S | I32TruncF64U
        | I64TruncF32S | I64TruncF32U | I64TruncF64S | I64TruncF64U | I32TruncSatF32S
        | I32TruncSatF32U | I32TruncSatF64S | I32TruncSatF64U | I64TruncSatF32S
        | I64TruncSatF32U | I64TruncSatF64S | I64TruncSatF64U => 12,
        BrTable { .. } | Call { .. } => 20,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU | F32Div
        | F64Div | F32Sqrt | F64Sqrt => 24,
        CallIndirect { .. } => 40,
        MemoryCopy { .. } | MemoryFill { .. } => 80,
        MemoryGrow { .. } => 200,
        _ => 1,
    }
}
