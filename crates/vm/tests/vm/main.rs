//! Integration tests of the contract engine.

mod differential;
mod host_functions;
mod isolation;
mod loading;
mod loop_checkpoints;
mod metering;
mod reference;
mod stack;
mod stack_programs;
mod support;
mod validation;
mod version_1;
mod version_2;
