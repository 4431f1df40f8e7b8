//! The state of one client connection.

use std::sync::atomic::AtomicBool;

use crate::client_limits::ConnectionPermit;
use crate::refusal_budget::LastRefusal;

/// Each request in progress holds a reference, which keeps the connection from being idle.
pub struct Connection {
    pub permit: ConnectionPermit,
    pub was_active: AtomicBool,
    pub last_refusal: LastRefusal,
}
