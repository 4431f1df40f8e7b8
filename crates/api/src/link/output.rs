//! The queue of a link's outgoing messages, which is bounded in bytes.

use std::sync::Arc;

use meterchain_types::{encode, get_encoded_length};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::messages::{FollowerMessage, MAX_MESSAGE_BYTES};
use crate::error::{ApiError, ApiResult};

const QUEUE_LENGTH: usize = 256;
/// The most that one kind of message has in the queue, and so delays another kind.
const MAX_QUEUED_BYTES: u32 = 4 << 20;
/// A message up to this size waits for no larger one. The queue's length bounds those.
const MAX_SMALL_MESSAGE_BYTES: usize = 16 << 10;

/// Bounds the bytes of the messages in a queue.
#[derive(Clone)]
pub struct ByteBudget {
    semaphore: Arc<Semaphore>,
    max_bytes: u32,
}

impl ByteBudget {
    /// Returns an unused budget of `max_bytes`.
    pub fn new(max_bytes: u32) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(max_bytes as usize)),
            max_bytes,
        }
    }

    /// Waits until `byte_count` more fit. A message beyond the whole budget passes alone.
    pub async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let count = byte_count.min(self.max_bytes as usize) as u32;
        let permit = self.semaphore.clone().acquire_many_owned(count).await;
        permit.expect("the semaphore is never closed")
    }
}

pub type QueuedMessage = (Vec<u8>, OwnedSemaphorePermit);

/// Clones share a budget.
#[derive(Clone)]
pub struct Output {
    sender: mpsc::Sender<QueuedMessage>,
    budget: ByteBudget,
}

impl Output {
    pub fn create_queue() -> (Self, mpsc::Receiver<QueuedMessage>) {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        let budget = ByteBudget::new(MAX_QUEUED_BYTES);
        (Self { sender, budget }, receiver)
    }

    /// Returns a handle of the same queue with a budget of its own.
    pub fn with_new_budget(&self) -> Self {
        Self {
            sender: self.sender.clone(),
            budget: ByteBudget::new(MAX_QUEUED_BYTES),
        }
    }

    /// Encodes `message` once it has room. Fails if the link has closed, or cannot carry it.
    pub async fn send_message(&self, message: FollowerMessage) -> ApiResult<()> {
        let byte_count = get_encoded_length(&message);
        if byte_count > MAX_MESSAGE_BYTES {
            return Err(ApiError::internal(format!(
                "the answer has {byte_count} bytes, and a gateway's link carries {MAX_MESSAGE_BYTES}; query a follower"
            )));
        }
        let is_large = byte_count > MAX_SMALL_MESSAGE_BYTES;
        let permit = (self
            .budget
            .reserve_bytes(if is_large { byte_count } else { 0 }))
        .await;
        (self.sender.send((encode(&message), permit)).await)
            .map_err(|_| ApiError::internal("the gateway has closed the link"))
    }
}
