//! Hashes, signs and sends a leader's chunks on a task of its own, beside the executing thread.

use std::sync::Arc;

use meterchain_types::{BlockEntry, SignedHeader};
use tokio::sync::mpsc;

use super::StreamSender;
use super::sender::EncodedEntries;
use crate::wire::split_by_size;

/// A chunk ends before the entry that would take it past this size.
const CHUNK_BYTES: usize = 256 * 1024;

enum Command {
    Begin(Box<StreamSender>),
    Append(EncodedEntries),
    AnnounceRoot,
    Release,
    Seal(Arc<SignedHeader>),
}

/// The executing thread's handle to the current outgoing stream. The queue holds at most one block.
#[derive(Clone)]
pub(crate) struct StreamPublisher(mpsc::UnboundedSender<Command>);

impl StreamPublisher {
    /// Returns the handle, and the task that ends with its last clone.
    pub fn start() -> (Self, impl Future<Output = ()>) {
        let (commands, mut receiver) = mpsc::unbounded_channel();
        let task = async move {
            let mut stream = None;
            while let Some(command) = receiver.recv().await {
                match (command, &mut stream) {
                    (Command::Begin(sender), _) => stream = Some(sender),
                    (_, None) => {}
                    (Command::Append(entries), Some(sender)) => sender.append_chunk(entries),
                    (Command::AnnounceRoot, Some(sender)) => sender.announce_root(),
                    (Command::Release, Some(sender)) => sender.release_chunks(),
                    (Command::Seal(header), Some(sender)) => sender.send_seal(header),
                }
            }
        };
        (Self(commands), task)
    }

    /// Replaces the stream. The chunks that the previous one has withheld are never sent.
    pub fn begin_stream(&self, sender: StreamSender) {
        self.send_command(Command::Begin(Box::new(sender)));
    }

    /// The caller's thread encodes `entries`, since they are in its cache and it keeps them.
    pub fn send_entries(&self, entries: &[BlockEntry]) {
        for entries in split_by_size(entries, CHUNK_BYTES) {
            self.send_command(Command::Append(EncodedEntries::new(entries)));
        }
    }

    /// Tells the voters to compute the state root while the leader does.
    pub fn announce_root(&self) {
        self.send_command(Command::AnnounceRoot);
    }

    /// Sends the chunks so far, and later ones at once.
    pub fn release_chunks(&self) {
        self.send_command(Command::Release);
    }

    pub fn send_seal(&self, header: Arc<SignedHeader>) {
        self.send_command(Command::Seal(header));
    }

    fn send_command(&self, command: Command) {
        // The task ends only when the node stops.
        let _ = self.0.send(command);
    }
}
