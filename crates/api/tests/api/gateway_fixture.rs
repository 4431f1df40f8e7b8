//! A gateway whose two followers are relays to one test server. A relay can alter or withhold messages.

use std::sync::Arc;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use meterchain_api::ApiConfig;
use meterchain_api::link::{FollowerMessage, GatewayMessage, LINK_PATH};
use meterchain_gateway::{Gateway, GatewayConfig, GatewayResources};
use meterchain_platform::{AllowAllPeers, read_boot_time};
use meterchain_storage::{OperatorKeys, SignedLineage, TrustAnchor};
use meterchain_testkit::TestChain;
use meterchain_types::{Lineage, Rules, decode, encode};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{accept_async, client_async};

use crate::server::{TestServer, create_config, run_with_chain, send_request};

/// Alters a follower's message, and returns whether it is passed on.
type Filter = Box<dyn FnMut(&mut FollowerMessage) -> bool + Send>;

pub struct Relay {
    filter: Mutex<Filter>,
    /// Everything that the gateway has sent.
    pub messages: Mutex<Vec<GatewayMessage>>,
}

impl Relay {
    pub fn set_filter(&self, filter: impl FnMut(&mut FollowerMessage) -> bool + Send + 'static) {
        *self.filter.lock() = Box::new(filter);
    }

    async fn relay_link(self: Arc<Self>, stream: TcpStream, address: String) -> Option<()> {
        let url = format!("ws://{address}{LINK_PATH}");
        let upstream = TcpStream::connect(&address).await.ok()?;
        (stream.set_nodelay(true).and(upstream.set_nodelay(true))).ok()?;
        let (mut follower, _) = client_async(url, upstream).await.ok()?;
        let mut gateway = accept_async(stream).await.ok()?;
        loop {
            tokio::select! {
                message = gateway.next() => {
                    let message = message?.ok()?;
                    self.messages.lock().push(decode(&message.clone().into_data()).ok()?);
                    follower.send(message).await.ok()?;
                }
                message = follower.next() => {
                    let mut message = decode(&message?.ok()?.into_data()).ok()?;
                    if (self.filter.lock())(&mut message) {
                        gateway.send(Message::binary(encode(&message))).await.ok()?;
                    }
                }
            }
        }
    }
}

pub struct Fixture {
    pub follower: TestServer,
    anchor: TrustAnchor,
    admin_address: String,
}

pub struct TestGateway {
    /// Its `api` and `url` are the gateway's.
    pub server: TestServer,
    pub relays: [Arc<Relay>; 2],
    pub later_lineage: JoinHandle<Arc<SignedLineage>>,
}

pub fn run_gateway_test(rules: &Rules, test: impl AsyncFnOnce(Fixture)) {
    // A bound socket that does not listen keeps the port from other tests, and lets the server bind it.
    let reservation = TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let admin_address = reservation.local_addr().unwrap();
    let config = ApiConfig {
        admin_address: Some(admin_address),
        ..create_config()
    };
    let chain = TestChain::with_rules(rules);
    let anchor = TrustAnchor {
        chain_id: chain.chain.id(),
        epoch: (*chain.head.epoch).clone(),
        operator: OperatorKeys::read(&chain.head.state).unwrap(),
    };
    run_with_chain(config, Default::default(), chain, async |mut follower| {
        follower.finalize_block(&[]);
        let admin_address = admin_address.to_string();
        test(Fixture {
            follower,
            anchor,
            admin_address,
        })
        .await;
    });
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    while !condition().await {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

impl Fixture {
    /// Starts a gateway whose second follower is silent, and waits until it has the follower's head.
    pub async fn start_ready_gateway(&self) -> TestGateway {
        let gateway = self.start_gateway(Lineage::default()).await;
        self.wait_for_gateway(&gateway).await;
        gateway
    }

    pub async fn wait_for_gateway(&self, gateway: &TestGateway) {
        let height = self.follower.chain.head.header.height;
        wait_until(async || gateway.get_status().await["final_height"] == height).await;
    }

    pub async fn start_gateway(&self, lineage: Lineage) -> TestGateway {
        let (mut config, mut relays) = (GatewayConfig::default(), Vec::new());
        for is_active in [true, false] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            (config.followers).push(listener.local_addr().unwrap().to_string());
            let relay = Arc::new(Relay {
                filter: Mutex::new(Box::new(move |_| is_active)),
                messages: Mutex::default(),
            });
            relays.push(relay.clone());
            let address = self.admin_address.clone();
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(relay.clone().relay_link(stream, address.clone()));
                }
            });
        }
        let resources = GatewayResources {
            anchor: self.anchor.clone(),
            lineage,
            is_devnet: true,
            peer_filter: Arc::new(AllowAllPeers),
            read_boot_time: Arc::new(read_boot_time),
        };
        let api_config = ApiConfig {
            public_raw_blocks: Some(false),
            ..create_config()
        };
        let gateway = Gateway::new(&config, api_config, resources);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = TestServer {
            api: gateway.api.clone(),
            url: format!("http://{}", listener.local_addr().unwrap()),
            ..self.follower.clone()
        };
        tokio::spawn(gateway.api.clone().serve(listener));
        TestGateway {
            server,
            relays: [relays[0].clone(), relays[1].clone()],
            later_lineage: tokio::spawn(async move { gateway.follow_chain().await }),
        }
    }
}

impl TestGateway {
    /// Returns the status, or before the first block the details of its error.
    async fn get_status(&self) -> Value {
        match send_request(self.server.build_get("/v1/status")).await {
            (200, status) => status,
            (_, mut body) => body["error"]["details"].take(),
        }
    }

    pub async fn get_follower(&self, index: usize) -> Value {
        self.get_status().await["followers"][index].take()
    }

    /// Waits until the gateway gives `cause` as the reason why it does not use its first follower.
    pub async fn wait_for_error(&self, cause: &str) {
        let has_cause = |error: &Value| error.as_str().is_some_and(|text| text.contains(cause));
        wait_until(async || has_cause(&self.get_follower(0).await["error"])).await;
    }

    /// The standby has missed the tips so far, so it becomes usable with the next block.
    pub fn enable_standby(&self) {
        self.relays[1].set_filter(|_| true);
    }
}
