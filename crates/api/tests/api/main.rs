//! Tests of the HTTP interface over loopback, with a real mempool, history and chain.

mod abandoned_branch;
mod account_limits;
mod answer_height;
mod fair_shares;
mod faulty_disk;
mod feeds;
mod gateway_fixture;
mod gateways;
mod incarnations;
mod limits;
mod openapi;
mod parameters;
mod private_access;
mod reads;
mod row_client;
mod row_subscriptions;
mod server;
mod simulation;
mod slow_reads;
mod socket;
mod socket_client;
mod staleness;
mod stream;
mod topics;
mod transactions;
