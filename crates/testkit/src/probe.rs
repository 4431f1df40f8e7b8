//! A contract that runs a script of host calls, so that a test can generate contract behaviour.

use borsh::BorshSerialize;
use meterchain_types::encode;

/// One instruction of the probe's action `run`. `probe.wat` dispatches on the variant index.
///
/// A step that reads sets the *value* and mixes it into the *checksum*, which `run` returns.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum Step {
    /// Reads the time.
    ReadTime,
    /// Reads the CPU meter.
    ReadCpu,
    /// Reserves this much fuel.
    Reserve(u64),
    /// Draws this many bytes. The first one becomes the value.
    Draw(u64),
    /// Runs this many iterations of an empty loop.
    Loop(u64),
    /// Stores the checksum under this one-byte key.
    SetRow(u8),
    /// Reads the row with this key, or 0.
    GetRow(u8),
    /// Removes the row with this key.
    RemoveRow(u8),
    /// Reads the first key after this one, or 0.
    GetNextKey(u8),
    /// Emits the checksum as an event.
    EmitEvent,
    /// Aborts with this code.
    Abort(u32),
    /// Reports an arithmetic overflow.
    Overflow,
    /// Executes `unreachable`.
    Trap,
    /// Reads the first 8 bytes of the seed at this height.
    ReadSeed(u64),
    /// Skips the next step if the value is below this one.
    SkipIfBelow(u64),
    /// Runs the next steps, as many as given, in the contract `callee` and reads its checksum.
    CallNested(u8),
}

/// Returns the arguments of `run`: 9 bytes per step.
pub fn encode_script(script: &[Step]) -> Vec<u8> {
    script
        .iter()
        .flat_map(|step| encode(step).into_iter().chain([0; 8]).take(9))
        .collect()
}

/// Returns the probe's module.
pub fn compile_probe() -> Vec<u8> {
    wat::parse_str(include_str!("probe.wat")).unwrap()
}
