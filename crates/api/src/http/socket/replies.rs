//! The messages that a socket's other tasks have for its session.

use std::sync::Arc;

use meterchain_models::ServerMessage;
use parking_lot::Mutex;

use crate::delivery::Inbox;
use crate::limits::{Connection, Lease, Resource};
use crate::payload::append_json;

pub struct Replies {
    inbox: Arc<Inbox>,
    messages: Mutex<Vec<(Vec<u8>, Lease)>>,
}

impl Replies {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self {
            inbox,
            messages: Mutex::default(),
        }
    }

    /// The message leaves after [`Self::wake_session`].
    pub fn push_message(&self, connection: &Arc<Connection>, message: &ServerMessage) {
        let mut text = Vec::new();
        append_json(&mut text, message);
        let lease = connection.acquire_lease(Resource::Bytes, text.capacity());
        self.messages.lock().push((text, lease));
    }

    pub fn wake_session(&self) {
        self.inbox.signal.notify_one();
    }

    pub fn take_messages(&self) -> Vec<(Vec<u8>, Lease)> {
        std::mem::take(&mut *self.messages.lock())
    }
}
