//! One WebSocket for a player's submissions, receipts and subscriptions.
//! `docs/reference/websocket.md` describes the protocol.

mod authenticator;
mod buffered_io;
mod channel;
mod frame_meter;
mod input_pacer;
mod replies;
mod requests;
mod row_subscriptions;
mod session;

pub use session::serve_socket;
