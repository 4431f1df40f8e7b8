//! One connection to a follower.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use ahash::HashMap;
use futures::{SinkExt, StreamExt};
use meterchain_api::link::{
    ByteBudget, FollowerMessage, GatewayMessage, LINK_PATH, LINK_QUERY, RemoteError, Reply,
    Request, create_socket_config,
};
use meterchain_platform::injected_faults::RegionLink;
use meterchain_types::encode;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::error::{LinkError, Violation};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A silent link is replaced after this long. Another follower takes over much earlier.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Many seconds of messages, so that the socket is read while their handling lags.
const MAX_INPUT_BYTES: u32 = 64 << 20;

/// A message that waits to be handled.
pub struct Input {
    pub message: FollowerMessage,
    pub arrival_time: Instant,
    pub permit: OwnedSemaphorePermit,
}

type Calls = HashMap<u64, oneshot::Sender<Result<Reply, RemoteError>>>;

/// The handle through which any thread uses the connection.
pub struct Link {
    output: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
    /// `None` once the connection has ended.
    calls: Mutex<Option<Calls>>,
    next_number: AtomicU64,
    pub arrivals: Mutex<Arrivals>,
    /// The last ping's round trip, and the start of the unanswered one.
    pings: Mutex<(Duration, Option<Instant>)>,
}

/// What has come out of the socket, however far its handling lags. None of it is verified yet.
#[derive(Clone, Copy, Default)]
pub struct Arrivals {
    /// The gateway's own time since the last message.
    pub silence: Duration,
    pub block_height: u64,
    pub applied_height: u64,
}

/// The socket of a [`Link`]. Dropping it fails the link's calls.
pub struct Connection {
    link: Arc<Link>,
    socket: WebSocketStream<TcpStream>,
    queue: mpsc::UnboundedReceiver<(Instant, Vec<u8>)>,
    /// The delays that a devnet emulates.
    region_link: RegionLink,
}

impl Link {
    pub async fn connect(address: &str) -> Result<(Arc<Self>, Connection), LinkError> {
        let connect = async {
            let stream = TcpStream::connect(address)
                .await
                .map_err(LinkError::closed)?;
            stream.set_nodelay(true).map_err(LinkError::closed)?;
            let peer = stream.peer_addr().map_err(LinkError::closed)?;
            let url = format!("ws://{address}{LINK_PATH}?{LINK_QUERY}");
            let handshake = client_async_with_config(url, stream, Some(create_socket_config()));
            let (socket, _) = handshake.await.map_err(|error| {
                LinkError::Closed(format!(
                    "{error}; expected the api.admin_address of a follower of this release"
                ))
            })?;
            Ok::<_, LinkError>((socket, peer))
        };
        let (socket, peer) =
            (timeout(CONNECT_TIMEOUT, connect).await).map_err(LinkError::closed)??;
        let (output, queue) = mpsc::unbounded_channel();
        let link = Arc::new(Self {
            output,
            calls: Mutex::new(Some(Calls::default())),
            next_number: AtomicU64::new(0),
            arrivals: Mutex::default(),
            pings: Mutex::default(),
        });
        let connection = Connection {
            link: link.clone(),
            socket,
            queue,
            region_link: RegionLink::find(peer.ip()),
        };
        Ok((link, connection))
    }

    /// Messages arrive in the order of these calls, or the connection ends.
    pub fn send_message(&self, message: &GatewayMessage) {
        drop(self.output.send((Instant::now(), encode(message))));
    }

    /// Sends `request` at once, and returns its reply.
    pub fn call(&self, request: Request) -> impl Future<Output = Result<Reply, LinkError>> + use<> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        if let Some(calls) = &mut *self.calls.lock() {
            calls.insert(number, sender);
        }
        self.send_message(&GatewayMessage::Call(number, request));
        async {
            let reply = (receiver.await).map_err(|_| LinkError::closed("the link has closed"))?;
            Ok(reply.map_err(|error| error.to_failure())?)
        }
    }

    /// Keeps [`Self::get_round_trip`] current, until the connection ends.
    pub async fn send_pings(&self) -> Result<Infallible, LinkError> {
        loop {
            let start_time = *self.pings.lock().1.insert(Instant::now());
            self.call(Request::GetNextHeight).await?;
            *self.pings.lock() = (start_time.elapsed(), None);
            sleep(PING_INTERVAL).await;
        }
    }

    /// Returns the longest time that a message can have spent on the link. A ping's reply waits in the
    /// same queues.
    pub fn get_round_trip(&self) -> Duration {
        let (round_trip, start_time) = *self.pings.lock();
        round_trip.max(start_time.map_or(Duration::ZERO, |time| time.elapsed()))
    }
}

impl Arrivals {
    fn record_message(&mut self, message: &FollowerMessage) {
        self.silence = Duration::ZERO;
        match message {
            FollowerMessage::Block { block, .. } => self.block_height = block.block.header.height,
            FollowerMessage::Applied { height, .. } => self.applied_height = *height,
            _ => {}
        }
    }
}

impl Connection {
    /// Carries messages until the connection fails. `input` gets all but the replies. Nothing passes
    /// while `is_reachable` is false.
    pub async fn carry_messages(
        mut self,
        input: Option<mpsc::Sender<Input>>,
        is_reachable: impl Fn() -> bool,
    ) -> Result<Infallible, LinkError> {
        let ((mut sink, mut stream), link) = ((&mut self.socket).split(), &self.link);
        let wait_until_reachable = || async {
            while !is_reachable() {
                sleep(PARTITION_POLL_INTERVAL).await;
            }
        };
        let read = async {
            let budget = ByteBudget::new(MAX_INPUT_BYTES);
            loop {
                let receive = async {
                    let message = stream.next().await;
                    wait_until_reachable().await;
                    message
                };
                let message = timeout(READ_TIMEOUT, receive).await;
                let message = message.map_err(|_| LinkError::closed("it is silent"))?;
                let Some(Ok(Message::Binary(bytes))) = message else {
                    return Err(LinkError::closed("it has closed the connection"));
                };
                let arrival_time = Instant::now();
                let message =
                    FollowerMessage::decode_checked(&bytes).map_err(Violation::Protocol)?;
                link.arrivals.lock().record_message(&message);
                match message {
                    FollowerMessage::Reply(number, reply) => {
                        let sender =
                            (link.calls.lock().as_mut()).and_then(|calls| calls.remove(&number));
                        drop(sender.map(|sender| sender.send(reply)));
                    }
                    message => {
                        if let Some(input) = &input {
                            let permit = budget.reserve_bytes(bytes.len()).await;
                            let message = Input {
                                message,
                                arrival_time,
                                permit,
                            };
                            input.send(message).await.map_err(LinkError::closed)?;
                        }
                    }
                }
            }
        };
        let write = async {
            while let Some((send_time, bytes)) = self.queue.recv().await {
                // The API does not emulate regions, so this direction takes the whole round trip.
                let return_delay = Duration::from_micros(self.region_link.delay_us.into());
                let delay = self.region_link.get_delay() + return_delay;
                if !delay.is_zero() {
                    sleep_until(send_time + delay).await;
                }
                wait_until_reachable().await;
                sink.feed(Message::binary(bytes))
                    .await
                    .map_err(LinkError::closed)?;
                if self.queue.is_empty() || !delay.is_zero() {
                    sink.flush().await.map_err(LinkError::closed)?;
                }
            }
            Err(LinkError::closed("the link has closed"))
        };
        tokio::select! {
            end = read => end,
            end = write => end,
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.link.calls.lock().take();
    }
}
