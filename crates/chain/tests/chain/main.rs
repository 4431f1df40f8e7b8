//! Tests of building and replaying blocks.

mod abandonment;
mod billing;
mod builder;
mod deployment_limits;
mod fair_draws;
mod formats;
mod genesis;
mod history;
mod honest_blocks;
mod parallel;
mod rows;
mod rules;
mod simulation;
mod support;
mod system_actions;
