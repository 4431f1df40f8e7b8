//! Instruments one function body.
//!
//! The [`super::Counter`] arrives as the last parameter and leaves as the last result. Each
//! straight-line segment subtracts its cost on entry. The counter is compared with zero at function
//! entry, loop headers and bulk memory instructions. `journal/decisions/execution/fuel-instrumentation.md` has what
//! each detail of these sequences gains.

use meterchain_types::InstructionPrices;
use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{BlockType, BranchHint, Function, Instruction, InstructionSink, ValType};
use wasmparser::Operator;

use super::{CHECK_COUNTER_FUNCTION, GROW_MEMORY_FUNCTION, TypeLayout, shift_function_index};
use crate::counter::{FUEL_UNIT, STACK_OVERFLOW_BIT};
use crate::fuel::{BULK_BYTES_SHIFT, get_instruction_fuel};
use crate::limits::{FRAME_BASE_UNITS, MAX_MEMORY_PAGES};
use crate::to_usize;
use crate::validate::{ValidFunction, ValidModule};

/// The segments that check the counter after their charge.
enum CheckSite {
    FunctionEntry,
    Loop,
    LoopWithParameters,
}

/// Returns the new body, and hints that mark its added branches as not taken.
pub(super) fn instrument_function(
    prices: &InstructionPrices,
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

    writer.add_to_counter(writer.frame_units);
    // Branches to the function's own label now end at this block, before the epilogue.
    let body_type = types.get_body_type(module.function_types[to_usize(function.index)]);
    writer.get_sink().block(BlockType::FunctionType(body_type));

    let operators = function.body.get_operators_reader()?.into_iter();
    let operators = operators.collect::<Result<Vec<_>, _>>()?;
    let mut is_panic_exit = find_panic_exits(&operators).into_iter();
    let mut deferred_fuel = function.local_count;
    let mut check = Some(CheckSite::FunctionEntry);
    for segment in operators.split_inclusive(ends_segment) {
        let costs = segment
            .iter()
            .map(|operator| get_instruction_fuel(prices, operator));
        deferred_fuel = costs.fold(deferred_fuel, u32::saturating_add);
        let can_defer = matches!(segment.last(), Some(Operator::BrIf { .. }))
            && is_panic_exit.next() == Some(true)
            && check.is_none()
            && !segment.iter().any(reads_counter);
        if !can_defer {
            let fuel = std::mem::take(&mut deferred_fuel);
            writer.charge_fuel(fuel);
            match check {
                Some(CheckSite::FunctionEntry) if writer.frame_units > 0 => {
                    writer.check_fuel_and_stack()
                }
                Some(CheckSite::Loop) => writer.check_fuel_and_restart_loop(fuel),
                Some(CheckSite::FunctionEntry | CheckSite::LoopWithParameters) => {
                    writer.check_fuel()
                }
                None => {}
            }
        }
        for operator in segment {
            match RoundtripReencoder.instruction(operator.clone())? {
                Instruction::BrIf(depth) if can_defer => {
                    writer.charge_on_branch(deferred_fuel, depth)
                }
                instruction => writer.write_instruction(instruction),
            }
        }
        check = match segment.last() {
            Some(Operator::Loop {
                blockty: wasmparser::BlockType::FuncType(_),
            }) => Some(CheckSite::LoopWithParameters),
            Some(Operator::Loop { .. }) => Some(CheckSite::Loop),
            _ => None,
        };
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

fn reads_counter(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        Call { .. }
            | CallIndirect { .. }
            | MemoryGrow { .. }
            | MemoryCopy { .. }
            | MemoryFill { .. }
    )
}

/// Returns, for each `br_if` in order, whether it passes no values and jumps to a segment that ends
/// in `unreachable`, as bounds and overflow checks do. The charge before such a branch is merged
/// into the next one, which does not change any total that a check or a call observes.
fn find_panic_exits(operators: &[Operator<'_>]) -> Vec<bool> {
    // Blocks are numbered in order of appearance; block 0 is the function body.
    let (mut is_exit, mut open_blocks, mut targets) = (vec![false], vec![0], Vec::new());
    let mut closed_block: Option<usize> = None;
    for operator in operators {
        if ends_segment(operator)
            && let Some(block) = closed_block.take()
        {
            is_exit[block] &= matches!(operator, Operator::Unreachable);
        }
        match operator {
            Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => {
                open_blocks.push(is_exit.len());
                is_exit.push(matches!(
                    operator,
                    Operator::Block {
                        blockty: wasmparser::BlockType::Empty
                    }
                ));
            }
            Operator::End => closed_block = open_blocks.pop(),
            Operator::BrIf { relative_depth } => targets.extend(
                open_blocks
                    .iter()
                    .copied()
                    .nth_back(to_usize(*relative_depth)),
            ),
            _ => {}
        }
    }
    targets.into_iter().map(|block| is_exit[block]).collect()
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

    /// Pushes the counter that the function returns.
    fn leave_frame(&mut self) {
        self.output
            .instructions()
            .local_get(self.counter_local)
            .i64_const(self.frame_units)
            .i64_sub();
    }

    fn add_to_counter(&mut self, value: i64) {
        if value != 0 {
            self.output
                .instructions()
                .local_get(self.counter_local)
                .i64_const(value.saturating_neg())
                .i64_sub()
                .local_set(self.counter_local);
        }
    }

    fn charge_fuel(&mut self, fuel: u32) {
        self.add_to_counter((-FUEL_UNIT).saturating_mul(fuel.into()));
    }

    /// Replaces `br_if depth` with a branch that charges `fuel` only when it is taken.
    fn charge_on_branch(&mut self, fuel: u32, depth: u32) {
        self.begin_unlikely_if();
        self.charge_fuel(fuel);
        self.get_sink().br(depth.saturating_add(1)).end();
    }

    fn check_fuel(&mut self) {
        self.test_fuel();
        self.begin_host_check();
        self.get_sink().end();
    }

    /// One branch covers both limits.
    fn check_fuel_and_stack(&mut self) {
        self.output
            .instructions()
            .local_get(self.counter_local)
            .i64_const(i64::MIN | STACK_OVERFLOW_BIT)
            .i64_and()
            .i64_const(0)
            .i64_ne();
        self.begin_host_check();
        self.get_sink().end();
    }

    /// After a checkpoint, refunds the `fuel` that the loop header has just charged and repeats the
    /// header. The fast path then has no join, which would hinder the optimizer.
    fn check_fuel_and_restart_loop(&mut self, fuel: u32) {
        self.test_fuel();
        self.begin_host_check();
        self.add_to_counter(FUEL_UNIT.saturating_mul(fuel.into()));
        self.get_sink().br(1).end();
    }

    fn test_fuel(&mut self) {
        self.output
            .instructions()
            .local_get(self.counter_local)
            .i64_const(0)
            .i64_lt_s();
    }

    /// Opens an `if` and calls `check_counter` in it. The argument has the counter's bits in an
    /// `f64`, because an integer argument register causes register moves on the fast path.
    fn begin_host_check(&mut self) {
        self.begin_unlikely_if();
        self.output
            .instructions()
            .local_get(self.counter_local)
            .f64_reinterpret_i64()
            .call(CHECK_COUNTER_FUNCTION)
            .local_set(self.counter_local);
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
