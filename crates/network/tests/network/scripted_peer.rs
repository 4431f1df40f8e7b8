//! A peer that speaks the wire protocol itself and has one fault.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Error, Listener, Network, Sink, Spawner, Supervisor};
use meterchain_network::message::{
    CertifiedHeader, Hello, LENGTH_BYTES, Message, NodeId, PeerStatus,
};
use meterchain_transport::NetworkKeys;
use meterchain_types::{BlockHeader, FinalBlock, Signature, SignedHeader, decode, encode};
use parking_lot::Mutex;

use crate::chain::{CHAIN_ID, TestChain};
use crate::cluster::{Cluster, NETWORK_KEY, PeerSink, PeerStream, SLOT, get_address};
use crate::host::create_snapshot_part;

pub const SCRIPTED_NAME: &str = "scripted";
pub static IS_LARGE_FRAME_ACCEPTED: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Accepts connections and never sends a byte.
    NoHandshake,
    /// Sends nothing after the handshake, or after accepting a child.
    Silence,
    /// Closes the connection in the middle of a frame.
    Disconnect,
    /// Sends each fragment of an endless frame just within the timeout.
    SlowTransfer,
    /// Declines every range, and sends a child only heartbeats.
    Withhold,
    /// Sends blocks that are two segments old.
    Delay,
    ReverseOrder,
    SkipBlock,
    WrongBody,
    WrongHeaderSignature,
    WrongCertificate,
    MissingCertificate,
    /// Reports a height that no certificate supports.
    InflatedHeight,
    /// Reports a path that contains the child.
    CyclicPath,
    OversizedFrame,
    /// Sends more bytes of one frame than a block can have, and sets [`IS_LARGE_FRAME_ACCEPTED`].
    LargeFrame,
    /// Like `LargeFrame`, but it announces 200 MiB, and panics if the node keeps reading.
    InvalidLongRun,
    MalformedFrame,
    InvalidStream,
    /// Claims to have pruned its history, and serves a corrupt snapshot part.
    CorruptSnapshot,
    /// Claims to have pruned its history, and stops serving in the middle of a snapshot.
    TruncatedSnapshot,
    /// Closes the connection at a request for the calls of digests, as release 0.5.0 does.
    OldRelease,
}

pub const BLOCK_FAULTS: [Fault; 17] = [
    Fault::NoHandshake,
    Fault::Silence,
    Fault::Disconnect,
    Fault::SlowTransfer,
    Fault::Withhold,
    Fault::Delay,
    Fault::ReverseOrder,
    Fault::SkipBlock,
    Fault::WrongBody,
    Fault::WrongHeaderSignature,
    Fault::WrongCertificate,
    Fault::MissingCertificate,
    Fault::InflatedHeight,
    Fault::CyclicPath,
    Fault::OversizedFrame,
    Fault::MalformedFrame,
    Fault::InvalidStream,
];

pub fn create_hello(address: String) -> Hello {
    Hello {
        incarnation: Default::default(),
        chain_id: CHAIN_ID,
        node_id: 1,
        node_name: SCRIPTED_NAME.to_owned(),
        address,
        is_producer: true,
    }
}

async fn read_bytes(stream: &mut PeerStream, length: usize) -> Result<Bytes, Error> {
    let mut bytes = Vec::new();
    while bytes.len() < length {
        bytes.put(stream.recv_bytes(length - bytes.len()).await?);
    }
    Ok(bytes.into())
}

pub async fn read_message(stream: &mut PeerStream) -> Result<Message, Error> {
    let length = read_bytes(stream, LENGTH_BYTES).await?.get_u32_le() as usize;
    Ok(decode(&read_bytes(stream, length).await?).unwrap())
}

/// Starts a peer that claims to be a producer with a vacancy, and returns its address.
pub async fn start_scripted_peer(cluster: &Cluster, fault: Fault) -> String {
    let address = get_address(10_000 + fault as usize);
    let mut listener = cluster.context.bind(address).await.unwrap();
    let chain = cluster.chain.clone();
    cluster
        .context
        .child("scripted")
        .spawn(async move |context| {
            while let Ok((_, sink, stream)) = listener.accept().await {
                let chain = chain.clone();
                context.child("connection").spawn(async move |context| {
                    let keys = NetworkKeys::new(&[NETWORK_KEY]);
                    let securing = keys.secure_inbound(context.child("handshake"), (sink, stream));
                    let (sink, stream) = securing.await.ok_or(Error::Closed)?;
                    ScriptedConnection {
                        context,
                        chain,
                        fault,
                        sink,
                    }
                    .serve(address.to_string(), stream)
                    .await
                });
            }
        });
    address.to_string()
}

struct ScriptedConnection {
    context: Context,
    chain: Arc<Mutex<TestChain>>,
    fault: Fault,
    sink: PeerSink,
}

impl ScriptedConnection {
    async fn serve(mut self, address: String, mut stream: PeerStream) -> Result<(), Error> {
        let Message::Hello(hello) = read_message(&mut stream).await? else {
            panic!("the first message is not Hello");
        };
        if self.fault != Fault::NoHandshake {
            self.send_message(Message::Hello(create_hello(address)))
                .await?;
            self.send_message(Message::Status(Box::new(self.create_status())))
                .await?;
            let (time_us, position) = Default::default();
            self.send_message(Message::Pong { time_us, position })
                .await?;
        }
        loop {
            let response = match (read_message(&mut stream).await?, self.fault) {
                (Message::Subscribe { .. }, _) => return self.serve_child(hello.node_id).await,
                (Message::GetBoundaries { first_epoch }, _) => {
                    let chain = self.chain.lock();
                    let boundaries = chain.blocks.iter().filter(|block| {
                        block.block.header.next_epoch.is_some()
                            && block.block.header.epoch >= first_epoch
                    });
                    Message::Boundaries(
                        boundaries
                            .filter_map(CertifiedHeader::from_block)
                            .take(64)
                            .collect(),
                    )
                }
                (
                    Message::GetBlocks {
                        first_height,
                        last_height,
                    },
                    fault,
                ) if fault != Fault::Withhold => {
                    self.send_blocks(first_height, last_height).await?;
                    continue;
                }
                (Message::GetSnapshotManifest, _) => {
                    let height = self.chain.lock().get_height();
                    Message::SnapshotManifest {
                        height,
                        manifest: encode(&height).into(),
                    }
                }
                (Message::GetSnapshotPart { height, index }, _) if index < 10 => {
                    Message::SnapshotPart(create_snapshot_part(height, index))
                }
                (Message::GetSnapshotPart { height, .. }, Fault::CorruptSnapshot) => {
                    Message::SnapshotPart(create_snapshot_part(height, 0))
                }
                (Message::GetDigestCalls(_), Fault::OldRelease) => return Ok(()),
                _ => Message::Declined,
            };
            self.send_message(response).await?;
        }
    }

    fn create_status(&self) -> PeerStatus {
        let chain = self.chain.lock();
        let mut certified = CertifiedHeader::from_block(chain.blocks.last().unwrap());
        if let Some(tip) = certified
            .as_mut()
            .filter(|_| self.fault == Fault::InflatedHeight)
        {
            let header = BlockHeader {
                height: u64::MAX,
                ..tip.header.header().clone()
            };
            tip.header = Arc::new(SignedHeader::new(header, *tip.header.signature()));
        }
        let is_pruned = !BLOCK_FAULTS.contains(&self.fault)
            && ![Fault::LargeFrame, Fault::InvalidLongRun, Fault::OldRelease].contains(&self.fault);
        PeerStatus {
            certified,
            first_height: if is_pruned { chain.get_height() } else { 0 },
            stored_height: u64::MAX,
            is_ready: true,
            path: vec![1],
            has_vacancy: !is_pruned,
            ..PeerStatus::default()
        }
    }

    async fn serve_child(&mut self, child_id: NodeId) -> Result<(), Error> {
        let mut sent_height = self.chain.lock().get_height();
        let mut path = vec![1];
        loop {
            self.send_message(Message::ParentHeartbeat { path: path.clone() })
                .await?;
            self.context.sleep(SLOT / 10).await;
            let height = self.chain.lock().get_height();
            if height > sent_height && self.fault != Fault::Withhold {
                self.send_blocks(sent_height.saturating_sub(2).max(1), height)
                    .await?;
                sent_height = height;
                if self.fault == Fault::CyclicPath {
                    path.push(child_id);
                }
            }
        }
    }

    async fn send_blocks(&mut self, first_height: u64, last_height: u64) -> Result<(), Error> {
        let delay = if self.fault == Fault::Delay { 2 } else { 0 };
        let shift_height = |height: u64| height.saturating_sub(delay).max(1);
        let mut blocks = self
            .chain
            .lock()
            .get_range(shift_height(first_height), shift_height(last_height));
        corrupt_blocks(&mut blocks, self.fault);
        let frame = Message::Blocks(blocks).to_frame();
        match self.fault {
            Fault::Silence => std::future::pending().await,
            Fault::Disconnect => {
                self.sink.send(frame.slice(..frame.len() / 2)).await?;
                Err(Error::Closed)
            }
            Fault::SlowTransfer => {
                self.sink.send(encode(&(90_u32 << 20))).await?;
                loop {
                    self.context.sleep(Duration::from_secs(1)).await;
                    self.sink.send(vec![0; 128 << 10]).await?;
                }
            }
            Fault::LargeFrame if !IS_LARGE_FRAME_ACCEPTED.load(Ordering::Relaxed) => {
                self.send_frame_start(90 << 20, meterchain_types::MAX_BLOCK_BYTES)
                    .await?;
                IS_LARGE_FRAME_ACCEPTED.store(true, Ordering::Relaxed);
                Err(Error::Closed)
            }
            Fault::InvalidLongRun => {
                self.send_frame_start(200 << 20, 2 << 20).await?;
                panic!("the node reads an unverified response of 200 MiB");
            }
            Fault::OversizedFrame => self.sink.send(encode(&u32::MAX)).await,
            Fault::MalformedFrame => self.sink.send(encode(&vec![0xff_u8; 9])).await,
            Fault::InvalidStream => self.send_message(Message::Stream(Bytes::new())).await,
            _ => self.sink.send(frame).await,
        }
    }

    /// Sends `byte_count` zeros of a frame of `length`, and fails if the node closes the connection.
    async fn send_frame_start(&mut self, length: u32, byte_count: u64) -> Result<(), Error> {
        self.sink.send(encode(&length)).await?;
        for _ in 0..byte_count >> 17 {
            self.sink.send(vec![0; 1 << 17]).await?;
        }
        self.context.sleep(SLOT).await;
        self.sink.send(vec![0]).await
    }

    async fn send_message(&mut self, message: Message) -> Result<(), Error> {
        self.sink.send(message.to_frame()).await
    }
}

fn corrupt_blocks(blocks: &mut Vec<FinalBlock>, fault: Fault) {
    match fault {
        Fault::ReverseOrder => blocks.reverse(),
        Fault::SkipBlock if blocks.len() > 2 => drop(blocks.remove(1)),
        Fault::WrongBody => {
            Arc::make_mut(&mut blocks[0].block.entries)[0]
                .receipt
                .cpu_us += 1
        }
        Fault::WrongHeaderSignature => {
            let header = blocks[0].block.header.header().clone();
            blocks[0].block.header = Arc::new(SignedHeader::new(header, Signature([1; 64])));
        }
        Fault::WrongCertificate => {
            blocks
                .iter_mut()
                .find_map(|block| block.certificate.as_mut())
                .unwrap()
                .view += 1;
        }
        Fault::MissingCertificate => blocks.last_mut().unwrap().certificate = None,
        _ => {}
    }
}
