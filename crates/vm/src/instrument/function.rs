//! Instruments one function body.
//!
//! The remaining fuel lives in a local. Each straight-line segment subtracts its cost on entry.
//! The local is compared with zero at function entry, loop headers and bulk memory instructions,
//! and is exchanged with the fuel global around calls.

use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{BlockType, Function, InstructionSink, ValType};
use wasmparser::Operator;

use super::{CHECK_FUEL_FUNCTION, GROW_MEMORY_FUNCTION, Layout, shift_function_index};
use crate::fuel::{BULK_BYTES_SHIFT, get_instruction_fuel};
use crate::limits::{FRAME_BASE_UNITS, MAX_MEMORY_PAGES};
use crate::to_usize;
use crate::validate::{ValidFunction, ValidModule};

pub(super) fn instrument_function(
    module: &ValidModule<'_>,
    function: &ValidFunction<'_>,
    layout: &Layout,
) -> Result<Function, reencode::Error> {
    let mut locals = Vec::new();
    for group in function.body.get_locals_reader()? {
        let (count, value_type) = group?;
        locals.push((count, RoundtripReencoder.val_type(value_type)?));
    }
    locals.extend([(1, ValType::I64), (2, ValType::I32)]);
    let mut writer = BodyWriter {
        output: Function::new(locals),
        layout,
        fuel_local: function.local_count,
        stack_local: function.local_count.saturating_add(1),
        length_local: function.local_count.saturating_add(2),
        uses_stack: function.has_calls,
    };

    writer.enter_frame(function);
    writer.load_fuel();
    // Branches to the function's own label now end at this block, before the epilogue.
    let type_index = module.function_types[to_usize(function.index)];
    let block_type = BlockType::FunctionType(layout.first_block_type.saturating_add(type_index));
    writer.get_sink().block(block_type);

    let operators = function.body.get_operators_reader()?.into_iter();
    let operators = operators.collect::<Result<Vec<_>, _>>()?;
    let mut entry_fuel = function.local_count;
    let mut needs_check = true;
    for segment in operators.split_inclusive(ends_segment) {
        let costs = segment.iter().map(get_instruction_fuel);
        writer.charge_fuel(costs.fold(std::mem::take(&mut entry_fuel), u32::saturating_add));
        if needs_check {
            writer.check_fuel();
        }
        for operator in segment {
            writer.write_operator(operator)?;
        }
        needs_check = matches!(segment.last(), Some(Operator::Loop { .. }));
    }
    writer.leave_frame();
    writer.get_sink().end();
    Ok(writer.output)
}

fn ends_segment(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        Loop { .. }
            | If { .. }
            | Else
            | End
            | Br { .. }
            | BrIf { .. }
            | BrTable { .. }
            | Return
            | Unreachable
    )
}

struct BodyWriter<'a> {
    output: Function,
    layout: &'a Layout,
    fuel_local: u32,
    /// The stack global's value at entry.
    stack_local: u32,
    length_local: u32,
    /// A function without calls cannot recurse, so it takes no stack units.
    uses_stack: bool,
}

impl BodyWriter<'_> {
    fn get_sink(&mut self) -> InstructionSink<'_> {
        self.output.instructions()
    }

    fn write_operator(&mut self, operator: &Operator<'_>) -> Result<(), reencode::Error> {
        use wasm_encoder::Instruction::{
            Call, CallIndirect, MemoryCopy, MemoryFill, Return, Unreachable,
        };
        let instruction = match operator {
            Operator::Call { function_index } => Call(shift_function_index(*function_index)),
            Operator::MemoryGrow { .. } => Call(GROW_MEMORY_FUNCTION),
            other => RoundtripReencoder.instruction(other.clone())?,
        };
        match instruction {
            Call(_) | CallIndirect { .. } | Unreachable => self.store_fuel(),
            MemoryCopy { .. } | MemoryFill(_) => self.charge_length(),
            Return => self.leave_frame(),
            _ => {}
        }
        self.output.instruction(&instruction);
        if matches!(instruction, Call(_) | CallIndirect { .. }) {
            self.load_fuel();
        }
        Ok(())
    }

    fn enter_frame(&mut self, function: &ValidFunction<'_>) {
        if !self.uses_stack {
            return;
        }
        // An optimizer may keep the result of any instruction alive across a call, so only the
        // instruction count bounds the size of the native frame.
        let units = FRAME_BASE_UNITS
            .saturating_add(to_usize(function.local_count))
            .saturating_add(function.instruction_count);
        self.output
            .instructions()
            .global_get(self.layout.stack_global)
            .local_tee(self.stack_local)
            .i32_const(units.try_into().unwrap_or(i32::MAX))
            .i32_sub()
            .global_set(self.layout.stack_global)
            .global_get(self.layout.stack_global)
            .i32_const(0)
            .i32_lt_s()
            .if_(BlockType::Empty)
            .unreachable()
            .end();
    }

    fn leave_frame(&mut self) {
        self.store_fuel();
        if self.uses_stack {
            self.output
                .instructions()
                .local_get(self.stack_local)
                .global_set(self.layout.stack_global);
        }
    }

    fn load_fuel(&mut self) {
        self.output
            .instructions()
            .global_get(self.layout.fuel_global)
            .local_set(self.fuel_local);
    }

    fn store_fuel(&mut self) {
        self.output
            .instructions()
            .local_get(self.fuel_local)
            .global_set(self.layout.fuel_global);
    }

    fn charge_fuel(&mut self, fuel: u32) {
        if fuel > 0 {
            self.output
                .instructions()
                .local_get(self.fuel_local)
                .i64_const(fuel.into())
                .i64_sub()
                .local_set(self.fuel_local);
        }
    }

    fn check_fuel(&mut self) {
        self.output
            .instructions()
            .local_get(self.fuel_local)
            .i64_const(0)
            .i64_lt_s()
            .if_(BlockType::Empty);
        self.store_fuel();
        self.get_sink().call(CHECK_FUEL_FUNCTION);
        self.load_fuel();
        self.get_sink().end();
    }

    /// Charges for the length on top of the operand stack. A length above the memory limit is
    /// about to trap; it is capped so that one instruction cannot use up a block's fuel budget.
    fn charge_length(&mut self) {
        let max_length = i32::from(MAX_MEMORY_PAGES) << 16;
        self.output
            .instructions()
            .local_tee(self.length_local)
            .local_get(self.fuel_local)
            .local_get(self.length_local)
            .i32_const(max_length)
            .local_get(self.length_local)
            .i32_const(max_length)
            .i32_lt_u()
            .select()
            .i32_const(BULK_BYTES_SHIFT)
            .i32_shr_u()
            .i64_extend_i32_u()
            .i64_sub()
            .local_set(self.fuel_local);
        self.check_fuel();
    }
}
