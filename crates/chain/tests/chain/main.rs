//! Tests of building and replaying blocks.

mod abandonment;
mod abi_fingerprints;
mod billing;
mod builder;
mod cold_state;
mod deferred_calls;
mod deployment_limits;
mod fair_draws;
mod formats;
mod genesis;
mod history;
mod honest_blocks;
mod parallel;
mod protocol_versions;
mod rejections;
mod resources;
mod roles;
mod rows;
mod rules;
mod simulation;
mod slow_calls;
mod sponsors;
mod support;
mod system_actions;
mod worst_costs;
