//! Tests of the HTTP interface over loopback, with a real mempool, history and chain.

mod fair_shares;
mod limits;
mod openapi;
mod private_access;
mod reads;
mod server;
mod staleness;
mod stream;
mod transactions;
