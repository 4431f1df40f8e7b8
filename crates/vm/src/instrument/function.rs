//! Instruments one function body.
//!
//! The [`super::Counter`] arrives as the last parameter and leaves as the last result. Each
//! straight-line segment subtracts its cost on entry. The counter is compared with zero at function
//! entry, loop headers and bulk memory instructions.

use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{BlockType, BranchHint, Function, Instruction, InstructionSink, ValType};
use wasmparser::Operator;

use super::{
    ABORT_STACK_FUNCTION, CHECK_FUEL_FUNCTION, GROW_MEMORY_FUNCTION, TypeLayout,
    shift_function_index,
};
use crate::counter::{FUEL_UNIT, STACK_OVERFLOW_BIT};
use crate::fuel::{BULK_BYTES_SHIFT, get_instruction_fuel};
use crate::limits::{FRAME_BASE_UNITS, MAX_MEMORY_PAGES};
use crate::to_usize;
use crate::validate::{ValidFunction, ValidModule};

/// Returns the new body, and hints that mark its added branches as not taken.
pub(super) fn instrument_function(
    module: &ValidModule<'_>,
    function: &ValidFunction<'_>,
    types: TypeLayout,
) -> Result<(Function, Vec<BranchHint>), reencode::Error> {
    let mut locals = Vec::new();
    let mut parameter_count = function.local_count;
    for group in function.body.get_locals_reader()? {
        let (count, value_type) = group?;
        locals.push((count, RoundtripReencoder.val_type(value_type)?));
        parameter_count = parameter_count.saturating_sub(count);
    }
    locals.push((1, ValType::I32));
    let mut writer = BodyWriter {
        output: Function::new(locals),
        hints: Vec::new(),
        types,
        counter_local: parameter_count,
        scratch_local: function.local_count.saturating_add(1),
        frame_units: count_frame_units(function),
    };

    writer.enter_frame();
    // Branches to the function's own label now end at this block, before the epilogue.
    let body_type = types.get_body_type(module.function_types[to_usize(function.index)]);
    writer.get_sink().block(BlockType::FunctionType(body_type));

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
            writer.write_instruction(RoundtripReencoder.instruction(operator.clone())?);
        }
        needs_check = matches!(segment.last(), Some(Operator::Loop { .. }));
    }
    writer.leave_frame();
    writer.get_sink().end();
    Ok((writer.output, writer.hints))
}

/// A function without calls cannot recurse and takes no stack units. In the others, an optimizer
/// may keep any instruction's result alive across a call, so only the instruction count bounds the
/// size of the native frame.
fn count_frame_units(function: &ValidFunction<'_>) -> i64 {
    if !function.has_calls {
        return 0;
    }
    let units = FRAME_BASE_UNITS
        .saturating_add(to_usize(function.local_count))
        .saturating_add(function.instruction_count);
    units.try_into().unwrap_or(i64::MAX).min(STACK_OVERFLOW_BIT)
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

struct BodyWriter {
    output: Function,
    hints: Vec<BranchHint>,
    types: TypeLayout,
    counter_local: u32,
    scratch_local: u32,
    frame_units: i64,
}

impl BodyWriter {
    fn get_sink(&mut self) -> InstructionSink<'_> {
        self.output.instructions()
    }

    fn write_instruction(&mut self, mut instruction: Instruction<'_>) {
        use Instruction::*;
        match &mut instruction {
            LocalGet(index) | LocalSet(index) | LocalTee(index) if *index >= self.counter_local => {
                *index = index.saturating_add(1);
            }
            Call(index) => *index = shift_function_index(*index),
            CallIndirect { type_index, .. } => {
                *type_index = self.types.get_metered_type(*type_index)
            }
            MemoryGrow(_) => instruction = Call(GROW_MEMORY_FUNCTION),
            MemoryCopy { .. } | MemoryFill(_) => self.charge_length(),
            Return => self.leave_frame(),
            _ => {}
        }
        if matches!(instruction, Call(_) | CallIndirect { .. }) {
            self.write_call(&instruction);
        } else {
            self.output.instruction(&instruction);
        }
    }

    fn write_call(&mut self, call: &Instruction<'_>) {
        let mut sink = self.output.instructions();
        if matches!(call, Instruction::CallIndirect { .. }) {
            // The table index has to stay above the arguments.
            sink.local_set(self.scratch_local)
                .local_get(self.counter_local)
                .local_get(self.scratch_local);
        } else {
            sink.local_get(self.counter_local);
        }
        self.output.instruction(call);
        self.output.instructions().local_set(self.counter_local);
    }

    fn enter_frame(&mut self) {
        if self.frame_units == 0 {
            return;
        }
        self.output
            .instructions()
            .local_get(self.counter_local)
            .i64_const(self.frame_units)
            .i64_add()
            .local_tee(self.counter_local)
            .i64_const(STACK_OVERFLOW_BIT)
            .i64_and()
            .i64_const(0)
            .i64_ne();
        self.begin_unlikely_if();
        self.get_sink()
            .call(ABORT_STACK_FUNCTION)
            .unreachable()
            .end();
    }

    /// Pushes the counter that the function returns.
    fn leave_frame(&mut self) {
        self.output
            .instructions()
            .local_get(self.counter_local)
            .i64_const(self.frame_units)
            .i64_sub();
    }

    fn charge_fuel(&mut self, fuel: u32) {
        if fuel > 0 {
            self.output
                .instructions()
                .local_get(self.counter_local)
                .i64_const(FUEL_UNIT.saturating_mul(fuel.into()))
                .i64_sub()
                .local_set(self.counter_local);
        }
    }

    fn check_fuel(&mut self) {
        self.output
            .instructions()
            .local_get(self.counter_local)
            .i64_const(0)
            .i64_lt_s();
        self.begin_unlikely_if();
        self.write_call(&Instruction::Call(CHECK_FUEL_FUNCTION));
        self.get_sink().end();
    }

    /// Without the hint, the register allocator spills a loop's variables in every iteration
    /// because of the call inside this `if`.
    fn begin_unlikely_if(&mut self) {
        self.hints.push(BranchHint {
            branch_func_offset: self.output.byte_len().try_into().unwrap_or(u32::MAX),
            branch_hint_value: 0,
        });
        self.get_sink().if_(BlockType::Empty);
    }

    /// Charges for the length on top of the operand stack. A length above the memory limit is
    /// about to trap; it is capped so that one instruction cannot use up a block's fuel budget.
    fn charge_length(&mut self) {
        let max_length = i32::from(MAX_MEMORY_PAGES) << 16;
        self.output
            .instructions()
            .local_tee(self.scratch_local)
            .local_get(self.counter_local)
            .local_get(self.scratch_local)
            .i32_const(max_length)
            .local_get(self.scratch_local)
            .i32_const(max_length)
            .i32_lt_u()
            .select()
            .i32_const(BULK_BYTES_SHIFT)
            .i32_shr_u()
            .i64_extend_i32_u()
            .i64_const(FUEL_UNIT)
            .i64_mul()
            .i64_sub()
            .local_set(self.counter_local);
        self.check_fuel();
    }
}
