//! A gateway whose two followers are relays, by default to one test server.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use meterchain_api::ApiConfig;
use meterchain_gateway::{Gateway, GatewayConfig, GatewayResources};
use meterchain_platform::{AllowAllPeers, read_boot_time};
use meterchain_storage::{OperatorKeys, SignedLineage, TrustAnchor};
use meterchain_testkit::TestChain;
use meterchain_types::{FinalBlock, Lineage, Rules};
use serde_json::Value;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

pub use crate::gateway_relay::Relay;
use crate::server::{TestServer, create_config, run_with_chain, send_request};

pub struct Fixture {
    pub follower: TestServer,
    pub admin_address: String,
    /// The clock of the gateways that start later.
    pub read_boot_time: Arc<dyn Fn() -> Duration + Send + Sync>,
    anchor: TrustAnchor,
    genesis: TestChain,
}

/// Another follower, which replays the blocks that the test gives it.
pub struct Replica {
    pub server: TestServer,
    pub admin_address: String,
    unapplied: VecDeque<FinalBlock>,
    _stop_sender: oneshot::Sender<()>,
}

pub struct TestGateway {
    /// Its `api` and `url` are the gateway's.
    pub server: TestServer,
    pub relays: [Arc<Relay>; 2],
    pub later_lineage: JoinHandle<Arc<SignedLineage>>,
    pub serving: JoinHandle<std::io::Result<()>>,
}

/// Runs `test` with a server of `chain` and its admin address.
fn run_follower(chain: TestChain, test: impl AsyncFnOnce(TestServer, String)) {
    // A bound socket that does not listen keeps the port from other tests, and lets the server bind it.
    let reservation = TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let admin_address = reservation.local_addr().unwrap();
    let config = ApiConfig {
        admin_address: Some(admin_address),
        ..create_config()
    };
    run_with_chain(config, Default::default(), chain, async |server| {
        // The admin address listens before the public one answers.
        server.get_json("/v1/status").await;
        test(server, admin_address.to_string()).await;
    });
}

pub fn run_gateway_test(rules: &Rules, test: impl AsyncFnOnce(Fixture)) {
    let genesis = TestChain::with_rules(rules);
    let anchor = TrustAnchor {
        chain_id: genesis.chain.id(),
        epoch: (*genesis.head.epoch).clone(),
        operator: OperatorKeys::read(&genesis.head.state).unwrap(),
    };
    run_follower(genesis.clone(), async |mut follower, admin_address| {
        follower.finalize_block(&[]);
        test(Fixture {
            follower,
            admin_address,
            read_boot_time: Arc::new(read_boot_time),
            anchor,
            genesis,
        })
        .await;
    });
}

/// Runs `test` on version 5, whose link has whole blocks in place of proofs of receipts, and on the latest.
pub fn run_on_each_protocol(test: impl AsyncFn(Fixture)) {
    for rules in [Rules::V5, Rules::LATEST] {
        eprintln!("protocol version {}", rules.version);
        run_gateway_test(rules, &test);
    }
}

impl Replica {
    /// Makes `block` known as final, without its state.
    pub fn certify_block(&mut self, block: &FinalBlock) {
        self.server.api.publish_certified(block);
        self.unapplied.push_back(block.clone());
    }

    /// Replays the certified blocks.
    pub fn apply_blocks(&mut self) {
        for block in self.unapplied.drain(..) {
            let server = &mut self.server;
            server.chain.apply_block(&block.block).unwrap();
            (server.state_store).finalize(&block.block.header, &server.chain.head.state);
            server.apply_block(&(block, server.chain.head.clone()));
        }
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    while !condition().await {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

impl Fixture {
    /// Starts a follower that has only the genesis.
    pub async fn start_empty_replica(&self) -> Replica {
        let (genesis, (sender, receiver)) = (self.genesis.clone(), oneshot::channel());
        std::thread::spawn(move || {
            run_follower(genesis, async |mut server, admin_address| {
                let (stop_sender, stop) = oneshot::channel();
                server.move_state_to_store();
                drop(sender.send(Replica {
                    server,
                    admin_address,
                    unapplied: VecDeque::new(),
                    _stop_sender: stop_sender,
                }));
                drop(stop.await);
            })
        });
        receiver.await.unwrap()
    }

    /// Starts a follower that has applied the blocks up to `height`.
    pub async fn start_replica(&self, height: u64) -> Replica {
        let mut replica = self.start_empty_replica().await;
        for height in 1..=height {
            replica.certify_block(&self.read_block(height));
            replica.apply_blocks();
        }
        replica
    }

    pub fn read_block(&self, height: u64) -> FinalBlock {
        self.follower.history.read_block(height).unwrap().unwrap()
    }

    /// Starts a gateway of the followers at `admin_addresses`, and waits until it has the head.
    pub async fn start_gateway_of(&self, admin_addresses: [&str; 2]) -> TestGateway {
        let relays = [
            Relay::start(admin_addresses[0]).await,
            Relay::start(admin_addresses[1]).await,
        ];
        let gateway = self.start_gateway_with(Lineage::default(), relays).await;
        self.wait_for_gateway(&gateway).await;
        gateway
    }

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
        let relays = [
            Relay::start(&self.admin_address).await,
            Relay::start(&self.admin_address).await,
        ];
        relays[1].set_filter(|_| false);
        self.start_gateway_with(lineage, relays).await
    }

    pub async fn start_gateway_with(
        &self,
        lineage: Lineage,
        relays: [Arc<Relay>; 2],
    ) -> TestGateway {
        let config = GatewayConfig {
            followers: Vec::from_iter(relays.iter().map(|relay| relay.address.clone())),
        };
        let resources = GatewayResources {
            anchor: self.anchor.clone(),
            lineage,
            is_devnet: true,
            peer_filter: Arc::new(AllowAllPeers),
            read_boot_time: self.read_boot_time.clone(),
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
        TestGateway {
            server,
            relays,
            serving: tokio::spawn(gateway.api.clone().serve(listener)),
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

    pub async fn wait_until_active(&self, index: usize) {
        wait_until(async || self.get_follower(index).await["is_active"] == true).await;
    }

    /// The standby has missed the tips so far, so it becomes usable with the next block.
    pub fn enable_standby(&self) {
        self.relays[1].set_filter(|_| true);
    }
}
