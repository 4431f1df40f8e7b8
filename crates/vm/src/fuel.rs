//! Applies a [`FuelSchedule`](meterchain_types::FuelSchedule) to instructions.

use meterchain_types::InstructionPrices;
use wasmparser::Operator;

/// Fuel between interval checkpoints.
pub const CHECKPOINT_INTERVAL: u64 = 100_000;

/// `memory.copy` and `memory.fill` cost one unit per `2^BULK_BYTES_SHIFT` bytes.
pub(crate) const BULK_BYTES_SHIFT: i32 = 2;

/// Returns the fuel of one instruction, without the part that depends on its operands.
pub fn get_instruction_fuel(prices: &InstructionPrices, operator: &Operator<'_>) -> u32 {
    use Operator::*;
    match operator {
        Block { .. } | Else | End | Nop => 0,
        I32Mul | I64Mul => prices.multiply,
        Loop { .. } | If { .. } | BrIf { .. } => prices.branch,
        F32Add | F32Sub | F32Mul | F32Min | F32Max | F32Ceil | F32Floor | F32Trunc | F32Nearest
        | F64Add | F64Sub | F64Mul | F64Min | F64Max | F64Ceil | F64Floor | F64Trunc
        | F64Nearest | F32DemoteF64 | F64PromoteF32 | F32ConvertI32S | F32ConvertI32U
        | F32ConvertI64S | F32ConvertI64U | F64ConvertI32S | F64ConvertI32U | F64ConvertI64S
        | F64ConvertI64U | I32TruncF32S | I32TruncF32U | I32TruncF64S | I32TruncF64U
        | I64TruncF32S | I64TruncF32U | I64TruncF64S | I64TruncF64U | I32TruncSatF32S
        | I32TruncSatF32U | I32TruncSatF64S | I32TruncSatF64U | I64TruncSatF32S
        | I64TruncSatF32U | I64TruncSatF64S | I64TruncSatF64U => prices.float,
        BrTable { .. } | Call { .. } => prices.call,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU | F32Div
        | F64Div | F32Sqrt | F64Sqrt => prices.divide,
        CallIndirect { .. } => prices.call_indirect,
        MemoryCopy { .. } | MemoryFill { .. } => prices.bulk_memory,
        MemoryGrow { .. } => prices.grow_memory,
        _ => 1,
    }
}
