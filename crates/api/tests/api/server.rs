//! An API server whose blocks the test produces.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use commonware_runtime::Runner as _;
use commonware_runtime::tokio::{Config, Runner};
use meterchain_abi::Abi;
use meterchain_api::{Api, ApiConfig, Services, SyncPhase};
use meterchain_chain::ChainState;
use meterchain_mempool::{Admission, AdmissionConfig, Mempool, MempoolConfig};
use meterchain_platform::{Clocks, CpuClock, SystemClock, read_boot_time};
use meterchain_state::State;
use meterchain_storage::snapshot::{SnapshotExport, SnapshotImport, SnapshotVerifier};
use meterchain_storage::{
    HistoryConfig, HistoryStore, MemoryFileSystem, OperatorKeys, StateStore, TrustAnchor,
};
use meterchain_testkit::{ARCADE_CODE, TestChain};
use meterchain_types::{Block, FinalBlock, Hash, SignedTransaction};
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use crate::faulty_disk::FaultyDisk;

const TEST_TIMEOUT: Duration = Duration::from_secs(180);

/// `player6` has the largest allowance and usage; `player7` has used all of its allowance.
#[derive(Clone)]
pub struct TestServer {
    pub api: Api,
    pub chain: TestChain,
    pub history: HistoryStore,
    pub disk: Arc<FaultyDisk>,
    pub state_store: StateStore,
    /// The store has the writes of each state that descends from this one.
    pub empty_state: State,
    pub mempool: Mempool,
    pub client: Client,
    pub url: String,
    /// The seconds that the boot clock has counted and `Instant` has not.
    pub suspended_seconds: Arc<AtomicU64>,
}

/// The clock of a simulation thread on a saturated machine: 1 s of real time passes between readings.
#[derive(Default)]
struct PreemptedClock(AtomicU64);

impl CpuClock for PreemptedClock {
    fn thread_cpu_ns(&self) -> u64 {
        SystemClock.thread_cpu_ns()
    }

    fn monotonic_ns(&self) -> u64 {
        self.0.fetch_add(1_000_000_000, Ordering::Relaxed)
    }
}

/// Returns the defaults, except that the time between a test's blocks does not make the node stale,
/// and that the thread counts do not depend on the machine.
pub fn create_config() -> ApiConfig {
    ApiConfig {
        io_threads: NonZeroUsize::new(4),
        read_threads: Some(2),
        simulation_threads: Some(1),
        max_age_ms: u64::MAX,
        ..ApiConfig::default()
    }
}

pub fn run_test(test: impl AsyncFnOnce(TestServer)) {
    run_with_config(create_config(), test);
}

pub fn run_with_config(config: ApiConfig, test: impl AsyncFnOnce(TestServer)) {
    run_with_mempool_config(config, MempoolConfig::default(), test);
}

pub fn run_with_mempool_config(
    config: ApiConfig,
    mempool_config: MempoolConfig,
    test: impl AsyncFnOnce(TestServer),
) {
    let chain = TestChain::with_genesis(|genesis| {
        (
            genesis.accounts[6].allowance_us,
            genesis.accounts[6].used_us,
        ) = (u64::MAX, u64::MAX - 1);
        (
            genesis.accounts[7].allowance_us,
            genesis.accounts[7].used_us,
        ) = (172_800, 172_800);
    });
    run_with_chain(config, mempool_config, chain, test);
}

pub fn run_with_chain(
    config: ApiConfig,
    mempool_config: MempoolConfig,
    chain: TestChain,
    test: impl AsyncFnOnce(TestServer),
) {
    let open_history =
        |disk: Arc<FaultyDisk>| HistoryStore::open(disk, HistoryConfig::default()).unwrap();
    run_with_history(config, mempool_config, chain, open_history, test);
}

pub fn run_with_history(
    config: ApiConfig,
    mempool_config: MempoolConfig,
    chain: TestChain,
    open_history: impl FnOnce(Arc<FaultyDisk>) -> HistoryStore,
    test: impl AsyncFnOnce(TestServer),
) {
    let disk = Arc::new(FaultyDisk::default());
    let history = open_history(disk.clone());
    let block = Block::new((*chain.head.header).clone(), Vec::new());
    history
        .append_final(&[FinalBlock {
            block,
            certificate: None,
        }])
        .unwrap();
    let state_store = StateStore::open(Arc::new(MemoryFileSystem::default())).unwrap();
    let empty_state = state_store.get_empty_state();
    state_store.finalize(&chain.head.header, &chain.head.state);
    let mempool = Mempool::new(mempool_config, chain.head.clone());

    let directory = tempfile::tempdir().unwrap();
    Runner::new(Config::new().with_storage_directory(directory.path())).start(async |context| {
        let verifier = chain.chain.verifier().clone();
        let suspended_seconds = Arc::new(AtomicU64::new(0));
        let boot_offset = suspended_seconds.clone();
        let services = Services {
            node_name: "f0".to_owned(),
            read_boot_time: Arc::new(move || {
                read_boot_time() + Duration::from_secs(boot_offset.load(Ordering::Relaxed))
            }),
            chain: chain.chain.clone(),
            history: history.clone(),
            mempool: mempool.clone(),
            admission: Admission::start(
                context,
                mempool.clone(),
                verifier,
                Clocks::system(),
                AdmissionConfig::default(),
            ),
            clocks: Clocks {
                cpu: Arc::new(PreemptedClock::default()),
                ..Clocks::system()
            },
            is_devnet: true,
            list_skipped_producers: Arc::new(|| None),
            list_reachable_peers: Arc::new(|| None),
            producer_key: None,
            state_store: state_store.clone(),
            read_snapshot: Arc::new(|_| Box::pin(async { Err("no snapshot".to_owned()) })),
            record_refusal: Arc::new(|_| {}),
            render_metrics: Arc::new(|| "meterchain_test 1\n".into()),
        };
        let api = Api::new(config, services, chain.head.clone());
        api.publish_sync_report(SyncPhase::Current.into());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let serving = tokio::spawn(api.clone().serve(listener));
        let server = TestServer {
            api,
            chain,
            history,
            disk,
            state_store,
            empty_state,
            mempool,
            client: create_client(),
            url,
            suspended_seconds,
        };
        tokio::time::timeout(TEST_TIMEOUT, test(server))
            .await
            .expect("the test timed out");
        serving.abort();
    });
}

pub fn create_client() -> Client {
    Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap()
}

pub fn create_http2_client() -> Client {
    Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .http2_prior_knowledge()
        .build()
        .unwrap()
}

pub async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (
        response.status().as_u16(),
        serde_json::from_slice(&response.bytes().await.unwrap()).unwrap(),
    )
}

/// Returns the HTTP status and the error code, as in `404 not_found`.
pub async fn get_error(request: RequestBuilder) -> String {
    let (status, body) = send_request(request).await;
    format!(
        "{status} {}",
        body["error"]["code"]
            .as_str()
            .unwrap_or_else(|| panic!("{body}"))
    )
}

pub fn encode_batch(transactions: &[SignedTransaction]) -> Value {
    let encoded: Vec<_> = transactions
        .iter()
        .map(|transaction| STANDARD.encode(transaction.as_bytes()))
        .collect();
    json!({ "transactions": encoded })
}

impl TestServer {
    pub fn set_phase(&self, phase: SyncPhase) {
        self.api.publish_sync_report(phase.into());
    }

    pub fn build_get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.url))
    }

    pub fn build_post(&self, path: &str, body: impl ToString) -> RequestBuilder {
        self.client
            .post(format!("{}{path}", self.url))
            .body(body.to_string())
    }

    pub async fn get_json(&self, path: &str) -> Value {
        let (status, body) = send_request(self.build_get(path)).await;
        assert_eq!(status, 200, "{body}");
        body
    }

    /// Starts a submission whose output is the `results` array.
    pub fn submit_batch(
        &self,
        query: &str,
        transactions: &[SignedTransaction],
    ) -> JoinHandle<Value> {
        let request = self.build_post(
            &format!("/v1/transactions?{query}"),
            encode_batch(transactions),
        );
        tokio::spawn(async { send_request(request).await.1["results"].take() })
    }

    pub async fn wait_until_pending(&self, transaction: &SignedTransaction) {
        while !self.mempool.contains(&transaction.id()) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    fn append_block(&mut self, transactions: &[SignedTransaction]) -> FinalBlock {
        let block = self.chain.append_final_block(transactions);
        assert_eq!(block.block.entries.len(), transactions.len());
        self.history
            .append_final(std::slice::from_ref(&block))
            .unwrap();
        block
    }

    /// Finalizes a block without informing the mempool.
    pub fn publish_block(&mut self, transactions: &[SignedTransaction]) -> FinalBlock {
        let block = self.append_block(transactions);
        self.api.publish_final(&block, &self.chain.head);
        block
    }

    pub fn finalize_block(&mut self, transactions: &[SignedTransaction]) -> FinalBlock {
        let block = self.append_block(transactions);
        self.state_store
            .finalize(&block.block.header, &self.chain.head.state);
        self.api.publish_final(&block, &self.chain.head);
        self.mempool.apply_final(&block.block, &self.chain.head);
        block
    }

    /// Gives the API only the certificate of a new block.
    pub fn certify_block(
        &mut self,
        transactions: &[SignedTransaction],
    ) -> (FinalBlock, ChainState) {
        let block = self.chain.append_final_block(transactions);
        assert_eq!(block.block.entries.len(), transactions.len());
        self.api.publish_certified(&block);
        (block, self.chain.head.clone())
    }

    pub fn apply_block(&self, (block, state): &(FinalBlock, ChainState)) {
        (self.history.append_final(std::slice::from_ref(block))).unwrap();
        self.api.publish_final(block, state);
        self.mempool.apply_final(&block.block, state);
    }

    /// Installs a snapshot at the last of `blocks`, which are all of `self.chain` after genesis.
    pub fn install_snapshot(&self, blocks: &[FinalBlock]) {
        let mut seeds = self.history.read_seeds(0..=0).unwrap();
        seeds.extend(blocks.iter().map(|block| block.block.header.seed()));
        let entries = blocks.iter().flat_map(|block| block.block.entries.iter());
        let ids = entries.map(|entry| entry.transaction.id()).collect();
        let block = blocks.last().unwrap();
        (self
            .history
            .install_snapshot(block, Hash::ZERO, seeds, ids, Vec::new()))
        .unwrap();
        self.api.publish_final(block, &self.chain.head);
        self.mempool.apply_final(&block.block, &self.chain.head);
    }

    /// Installs the snapshot that `source` exports, with all its parts, on a node that is in the first epoch.
    pub fn import_snapshot(&mut self, source: &Self) {
        let head = &source.chain.head;
        let block = (source.history.read_block(head.header.height).unwrap()).unwrap();
        let export =
            SnapshotExport::new(source.chain.chain.id(), block.clone(), head.state.clone());
        let export = export.unwrap().add_history(&source.history).unwrap();
        let anchor = TrustAnchor {
            chain_id: self.chain.chain.id(),
            epoch: (*self.chain.head.epoch).clone(),
            operator: OperatorKeys::read(&self.chain.head.state).unwrap(),
        };
        let verifier = SnapshotVerifier::new(export.manifest().clone(), &anchor).unwrap();
        let mut import = SnapshotImport::begin(verifier, &self.state_store).unwrap();
        (export.iter_parts()).for_each(|part| import.import_part(&part.unwrap()).unwrap());
        let snapshot = import.finish().unwrap();
        snapshot.install(&self.history, &self.state_store).unwrap();
        self.chain = source.chain.clone();
        self.api.publish_final(&block, head);
        self.mempool.apply_final(&block.block, head);
    }

    pub fn finalize_empty_blocks(&mut self, block_count: usize) {
        (0..block_count).for_each(|_| drop(self.finalize_block(&[])));
    }

    pub fn sign_arcade_call(&self, sender: &str, action: &str, args: Value) -> SignedTransaction {
        let args = Abi::from_wasm(ARCADE_CODE)
            .unwrap()
            .encode_args(action, &args)
            .unwrap();
        self.chain.sign_transaction(
            self.chain
                .create_transaction(sender, "arcade", action, args),
        )
    }
}
