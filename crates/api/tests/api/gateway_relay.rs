//! A relay between a gateway and a follower, which can alter, withhold or delay messages.

use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use meterchain_api::link::{FollowerMessage, GatewayMessage, LINK_PATH, LINK_QUERY};
use meterchain_types::{decode, encode};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{accept_async, client_async};

/// Alters a follower's message, and returns whether it is passed on.
type Filter = Box<dyn FnMut(&mut FollowerMessage) -> bool + Send>;
type Predicate = fn(&FollowerMessage) -> bool;

pub struct Relay {
    /// The address that the gateway connects to.
    pub address: String,
    /// `None` while the follower is down.
    url: watch::Sender<Option<String>>,
    query: Mutex<&'static str>,
    filter: Mutex<Filter>,
    is_held: watch::Sender<Predicate>,
    /// Everything that the gateway has sent.
    pub messages: Mutex<Vec<GatewayMessage>>,
}

impl Relay {
    pub async fn start(admin_address: &str) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Arc::new(Self {
            address: listener.local_addr().unwrap().to_string(),
            url: watch::Sender::new(None),
            query: Mutex::new(LINK_QUERY),
            filter: Mutex::new(Box::new(|_| true)),
            is_held: watch::Sender::new(|_| false),
            messages: Mutex::default(),
        });
        relay.connect_follower(admin_address);
        let acceptor = relay.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(acceptor.clone().relay_link(stream));
            }
        });
        relay
    }

    /// Closes the links, and leads later ones to `admin_address`.
    pub fn connect_follower(&self, admin_address: &str) {
        let url = format!("ws://{admin_address}{LINK_PATH}?{}", self.query.lock());
        self.url.send_replace(Some(url));
    }

    /// Like [`Self::connect_follower`], with the messages of release 0.5.0 from now on.
    pub fn connect_revision_1(&self, admin_address: &str) {
        *self.query.lock() = "";
        self.connect_follower(admin_address);
    }

    /// Closes the links, and refuses new ones.
    pub fn disconnect_follower(&self) {
        self.url.send_replace(None);
    }

    pub fn set_filter(&self, filter: impl FnMut(&mut FollowerMessage) -> bool + Send + 'static) {
        *self.filter.lock() = Box::new(filter);
    }

    /// Delays the follower's messages for which `is_held` is true, until the next call.
    pub fn hold_messages(&self, is_held: Predicate) {
        self.is_held.send_replace(is_held);
    }

    async fn relay_link(self: Arc<Self>, stream: TcpStream) -> Option<()> {
        let (mut urls, mut is_held) = (self.url.subscribe(), self.is_held.subscribe());
        let url = urls.borrow_and_update().clone()?;
        let upstream = TcpStream::connect(url.split('/').nth(2)?).await.ok()?;
        (stream.set_nodelay(true).and(upstream.set_nodelay(true))).ok()?;
        let (mut follower, _) = client_async(url, upstream).await.ok()?;
        let mut gateway = accept_async(stream).await.ok()?;
        let mut queue = Vec::new();
        loop {
            tokio::select! {
                _ = urls.changed() => return None,
                _ = is_held.changed() => {}
                message = gateway.next() => {
                    let message = message?.ok()?;
                    self.messages.lock().push(decode(&message.clone().into_data()).ok()?);
                    follower.send(message).await.ok()?;
                }
                message = follower.next() => {
                    let mut message = decode(&message?.ok()?.into_data()).ok()?;
                    if (self.filter.lock())(&mut message) {
                        queue.push(message);
                    }
                }
            }
            let is_held = *is_held.borrow();
            for message in Vec::from_iter(queue.extract_if(.., |message| !is_held(message))) {
                gateway.send(Message::binary(encode(&message))).await.ok()?;
            }
        }
    }
}
