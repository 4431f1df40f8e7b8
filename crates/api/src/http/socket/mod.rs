//! One WebSocket for a player's submissions, receipts and subscriptions.
//! `docs/reference/websocket.md` describes the protocol.

mod authenticator;
mod channel;
mod frame_decoder;
mod input_pacer;
mod requests;
mod row_subscriptions;
mod session;
mod submission_queue;

pub use session::serve_socket;
pub use submission_queue::SubmissionQueue;
