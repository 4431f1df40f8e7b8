//! Lends a mesh channel to one epoch's engine. Each message starts with its epoch, because the
//! engine treats a message of another epoch as misbehaviour.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Error, IoBufs};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};

use crate::mesh::{ChannelSender, MeshReceiver};

/// A view causes two votes and two certificates.
const REPEATED_BROADCAST_COUNT: usize = 2;

/// A mesh channel that outlives epochs.
pub struct EngineChannel {
    /// The sending half.
    pub sender: ChannelSender,
    /// The receiving half, locked by the epoch that reads it.
    pub receiver: Arc<Mutex<MeshReceiver>>,
}

impl EngineChannel {
    /// Waits until the previous engine has released the channel, then opens it for `epoch`.
    /// The receiver also yields the messages of `local_messages`.
    pub async fn open_epoch(
        &self,
        epoch: u64,
        local_messages: Option<mpsc::Receiver<Message<PublicKey>>>,
    ) -> (EpochSender, EpochReceiver) {
        let prefix = epoch.to_le_bytes();
        let receiver = self.receiver.clone().lock_owned().await;
        (
            EpochSender {
                prefix,
                sender: self.sender.clone(),
                latest_broadcasts: Arc::default(),
            },
            EpochReceiver {
                prefix,
                receiver,
                local_messages,
            },
        )
    }
}

/// Sends the messages of one epoch.
#[derive(Clone)]
pub struct EpochSender {
    prefix: [u8; 8],
    sender: ChannelSender,
    latest_broadcasts: Arc<parking_lot::Mutex<VecDeque<IoBufs>>>,
}

impl EpochSender {
    /// Sends the latest messages to all peers again.
    pub(crate) fn repeat_broadcasts(&self) {
        let keys = self.sender.filter_recipients(&Recipients::All);
        for message in self.latest_broadcasts.lock().iter() {
            self.sender.send_to_keys(keys.clone(), message.clone());
        }
    }
}

impl LimitedSender for EpochSender {
    type PublicKey = PublicKey;
    type Checked<'a> = FilteredSender<'a>;

    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<FilteredSender<'_>, SystemTime> {
        Ok(FilteredSender {
            keys: self.sender.filter_recipients(&recipients),
            is_broadcast: matches!(recipients, Recipients::All),
            channel: self,
        })
    }
}

pub struct FilteredSender<'a> {
    channel: &'a EpochSender,
    keys: Vec<PublicKey>,
    is_broadcast: bool,
}

impl CheckedSender for FilteredSender<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.keys.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let mut message = message.into();
        message.prepend(self.channel.prefix.to_vec().into());
        if self.is_broadcast {
            let mut messages = self.channel.latest_broadcasts.lock();
            messages.push_back(message.clone());
            if messages.len() > REPEATED_BROADCAST_COUNT {
                messages.pop_front();
            }
        }
        self.channel.sender.send_to_keys(self.keys, message);
        Unreliable::new(Feedback::Ok)
    }
}

/// Receives the messages of one epoch and drops all others.
#[derive(Debug)]
pub struct EpochReceiver {
    prefix: [u8; 8],
    receiver: OwnedMutexGuard<MeshReceiver>,
    local_messages: Option<mpsc::Receiver<Message<PublicKey>>>,
}

impl Receiver for EpochReceiver {
    type Error = Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Error> {
        loop {
            let (key, _, message) = tokio::select! {
                biased;
                Some(message) = async { self.local_messages.as_mut()?.recv().await } => return Ok(message),
                received = self.receiver.recv_with_key() => received.ok_or(Error::Closed)?,
            };
            if message.as_ref().starts_with(&self.prefix) {
                return Ok((key, message.slice(self.prefix.len()..)));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.get_capacity()
    }
}
