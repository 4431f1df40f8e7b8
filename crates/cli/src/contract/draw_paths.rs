//! Refuses a module in which a call that must fail can follow a draw.
//!
//! Such a failure drops the transaction's writes, so it would cancel every loss that reaches it. The
//! analysis follows calls and branches in the built module, and assumes that any branch can be taken.

use std::collections::HashSet;

use anyhow::{Result, bail};
use meterchain_types::Rules;
use wasmparser::{
    ElementItems, ExternalKind, FuncType, FunctionBody, Operator, Parser, Payload, TypeRef,
};

use super::module::uses_rust_sdk;

/// Checks `code`, which must be a valid module, for a chain with `rules`.
pub fn check_draw_paths(rules: &Rules, code: &[u8]) -> Result<()> {
    let module = Module::parse(code)?;
    // Without the SDK, reading the empty result of a queued call need not be an error.
    if uses_rust_sdk(code)
        && let Some(action) = module.find_action_with_path("read_call_result")?
    {
        bail!(
            "action {action} can reach `invoke` after a draw, where it has no return value and aborts, which lets a player cancel a loss; use `send_to` there, or call before the draw"
        );
    }
    if rules.max_deferred_calls == 0
        && let Some(action) = module.find_action_with_path("call_contract")?
    {
        bail!(
            "action {action} can call a contract after a draw, which fails in protocol version {} and lets a player cancel a loss; call before the draw, or upgrade the chain",
            rules.version
        );
    }
    Ok(())
}

/// What is known at one instruction. Where paths join, the greater value holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Unreachable,
    BeforeDraw,
    AfterDraw,
}

/// What a function can do, including through its callees.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Summary {
    returns_after_draw: bool,
    calls_target: bool,
    calls_target_after_draw: bool,
}

/// An open `block`, `loop` or `if`, or the function's body.
struct Label {
    /// The offset of a `loop`, whose label is its start.
    loop_offset: Option<usize>,
    /// For an `if` before its `else`: what holds when the condition is false.
    skipped: Reach,
    /// The join of the branches to its end.
    exit: Reach,
}

#[derive(Default)]
struct Module<'a> {
    types: Vec<FuncType>,
    imports: Vec<&'a str>,
    /// The type index of every function, imports first.
    function_types: Vec<u32>,
    bodies: Vec<FunctionBody<'a>>,
    actions: Vec<(&'a str, u32)>,
    table_functions: Vec<u32>,
}

impl<'a> Module<'a> {
    fn parse(code: &'a [u8]) -> Result<Self> {
        let mut module = Self::default();
        for payload in Parser::new(0).parse_all(code) {
            match payload? {
                Payload::TypeSection(section) => {
                    module.types =
                        (section.into_iter_err_on_gc_types()).collect::<Result<_, _>>()?;
                }
                Payload::ImportSection(section) => {
                    for import in section.into_imports() {
                        let import = import?;
                        if let TypeRef::Func(type_index) = import.ty {
                            module.imports.push(import.name);
                            module.function_types.push(type_index);
                        }
                    }
                }
                Payload::FunctionSection(section) => {
                    for type_index in section {
                        module.function_types.push(type_index?);
                    }
                }
                Payload::ExportSection(section) => {
                    for export in section {
                        let export = export?;
                        if export.kind == ExternalKind::Func {
                            module.actions.push((export.name, export.index));
                        }
                    }
                }
                Payload::ElementSection(section) => {
                    for element in section {
                        if let ElementItems::Functions(indexes) = element?.items {
                            for index in indexes {
                                module.table_functions.push(index?);
                            }
                        }
                    }
                }
                Payload::CodeSectionEntry(body) => module.bodies.push(body),
                _ => {}
            }
        }
        Ok(module)
    }

    /// Returns an action in which the host function `target` can run after `draw_random`.
    fn find_action_with_path(&self, target: &str) -> Result<Option<&'a str>> {
        let mut summaries = vec![Summary::default(); self.function_types.len()];
        for (summary, name) in summaries.iter_mut().zip(&self.imports) {
            summary.returns_after_draw = matches!(*name, "draw_random" | "is_settlement");
            summary.calls_target = *name == target;
        }
        // Summaries and loops only gain facts, so this ends.
        let mut drawn_loops = HashSet::new();
        loop {
            let previous = (summaries.clone(), drawn_loops.len());
            for (index, body) in (self.imports.len()..).zip(&self.bodies) {
                summaries[index] = self.summarize_function(body, &summaries, &mut drawn_loops)?;
            }
            if (&summaries, drawn_loops.len()) == (&previous.0, previous.1) {
                break;
            }
        }
        let has_path = |index: u32| summaries[index as usize].calls_target_after_draw;
        Ok((self.actions.iter()).find_map(|&(name, index)| has_path(index).then_some(name)))
    }

    /// `drawn_loops` holds the offsets of the loops that can repeat after a draw.
    fn summarize_function(
        &self,
        body: &FunctionBody<'_>,
        summaries: &[Summary],
        drawn_loops: &mut HashSet<usize>,
    ) -> Result<Summary> {
        let create_label = |loop_offset, skipped| Label {
            loop_offset,
            skipped,
            exit: Reach::Unreachable,
        };
        let mut labels = vec![create_label(None, Reach::Unreachable)];
        let (mut summary, mut reach) = (Summary::default(), Reach::BeforeDraw);
        for item in body.get_operators_reader()?.into_iter_with_offsets() {
            let (operator, offset) = item?;
            let (mut depths, mut callees) = (Vec::new(), Vec::new());
            match &operator {
                Operator::Block { .. } => labels.push(create_label(None, Reach::Unreachable)),
                Operator::If { .. } => labels.push(create_label(None, reach)),
                Operator::Loop { .. } => {
                    labels.push(create_label(Some(offset), Reach::Unreachable));
                    if drawn_loops.contains(&offset) {
                        reach = Reach::AfterDraw;
                    }
                }
                Operator::Else => {
                    let label = labels.last_mut().expect("the module is valid");
                    label.exit = label.exit.max(reach);
                    reach = std::mem::replace(&mut label.skipped, Reach::Unreachable);
                }
                Operator::End => {
                    let label = labels.pop().expect("the module is valid");
                    reach = reach.max(label.exit).max(label.skipped);
                }
                Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => {
                    depths.push(*relative_depth);
                }
                Operator::BrTable { targets } => {
                    depths = targets.targets().collect::<Result<_, _>>()?;
                    depths.push(targets.default());
                }
                Operator::Return => depths.push(labels.len() as u32 - 1),
                Operator::Call { function_index } => callees.push(*function_index),
                Operator::CallIndirect { type_index, .. } => {
                    callees.extend(self.table_functions.iter().filter(|&&index| {
                        let callee_type = self.function_types[index as usize];
                        self.types[callee_type as usize] == self.types[*type_index as usize]
                    }));
                }
                _ => {}
            }
            for depth in depths {
                let index = labels.len() - 1 - depth as usize;
                match labels[index].loop_offset {
                    Some(offset) => {
                        drawn_loops.extend((reach == Reach::AfterDraw).then_some(offset))
                    }
                    None => labels[index].exit = labels[index].exit.max(reach),
                }
            }
            let reach_at_call = reach;
            for callee in callees.iter().map(|&index| summaries[index as usize]) {
                if reach_at_call != Reach::Unreachable {
                    summary.calls_target |= callee.calls_target;
                    summary.calls_target_after_draw |= callee.calls_target_after_draw
                        || (callee.calls_target && reach_at_call == Reach::AfterDraw);
                    if callee.returns_after_draw {
                        reach = Reach::AfterDraw;
                    }
                }
            }
            if matches!(
                operator,
                Operator::Br { .. }
                    | Operator::BrTable { .. }
                    | Operator::Return
                    | Operator::Unreachable
            ) {
                reach = Reach::Unreachable;
            }
        }
        summary.returns_after_draw = reach == Reach::AfterDraw;
        Ok(summary)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_path(functions: &str) -> bool {
        let text = format!(
            r#"(module
                (import "meterchain" "draw_random" (func $draw))
                (import "meterchain" "call_contract" (func $call))
                (global $flag i32 (i32.const 0))
                (func $helper call $call)
                (func $roll call $draw)
                (func $other (param i32) call $call)
                (table funcref (elem $helper $other))
                {functions})"#
        );
        check_draw_paths(Rules::V1, &wat::parse_str(text).unwrap()).is_err()
    }

    #[test]
    fn finds_exactly_the_calls_that_can_follow_a_draw() {
        let cases = [
            ("call $roll call $helper", true),
            ("call $helper call $roll", false),
            (
                "(if (global.get $flag) (then call $roll)) call $helper",
                true,
            ),
            (
                "(if (global.get $flag) (then call $roll) (else call $helper))",
                false,
            ),
            (
                "(if (global.get $flag) (then call $roll return)) call $helper",
                false,
            ),
            (
                "(if (global.get $flag) (then call $roll unreachable)) call $helper",
                false,
            ),
            (
                "(block call $roll (br_if 0 (global.get $flag)) return) call $helper",
                true,
            ),
            (
                "(block (block call $roll (br_table 0 1 (global.get $flag))) return) call $helper",
                true,
            ),
            (
                "(loop call $helper call $roll (br_if 0 (global.get $flag)))",
                true,
            ),
            (
                "(loop call $helper (br_if 0 (global.get $flag))) call $roll",
                false,
            ),
            ("call $roll (call_indirect (global.get $flag))", true),
            (
                "call $roll (call_indirect (param i64) (i64.const 0) (global.get $flag))",
                false,
            ),
            ("call $helper call $roll call $play", true),
        ];
        for (body, expected) in cases {
            let action = format!(r#"(func $play (export "play") {body})"#);
            assert_eq!(has_path(&action), expected, "{body}");
        }
        assert!(!has_path(
            r#"(export "first" (func $roll)) (export "second" (func $helper))"#
        ));
    }
}
