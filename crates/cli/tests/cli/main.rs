//! Drives the `meterchain` binary from outside, against networks of real processes on loopback.

mod accounts;
mod archive;
mod archive_restore;
mod backup;
mod bench;
mod command_answers;
mod compatibility;
mod contract;
mod contract_features;
mod contract_safety;
mod damaged_state;
mod day_behind;
mod deferred_draws;
mod delegation;
mod demo;
mod devnet;
mod epochs;
mod export;
mod export_consistency;
mod faults;
mod followers;
mod installation;
mod intercepted_requests;
mod interface;
mod investigation;
mod lost_disks;
mod monitoring;
mod operator_errors;
mod owed_calls;
mod protocol_upgrade;
#[cfg(target_os = "linux")]
mod proxies;
mod recovery;
#[cfg(target_os = "linux")]
mod relay_port;
mod row_evolution;
mod s3_server;
mod season;
mod several_calls;
mod snapshot_sync;
mod support;
mod tls;
mod tx;
mod upgrade_checks;
mod verify;
mod watched_rows;
