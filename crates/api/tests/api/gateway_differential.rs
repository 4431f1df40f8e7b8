//! Generated requests and faults: a gateway answers as a current follower does, or says that it cannot.
//!
//! Its first follower is the reference. The second applies blocks late, and is restored from backups.

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_types::{Rules, SignedTransaction};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::gateway_fixture::{Fixture, Replica, TestGateway, run_gateway_test};
use crate::server::{encode_batch, send_request};
use crate::socket_client::SocketClient;

const STEP_COUNT: usize = 150;
const ROWS_PATH: &str = "/v1/contracts/arcade/tables/balances/rows";

/// The values of `balances` by key.
type Table = BTreeMap<String, Value>;

struct Run {
    generator: StdRng,
    fixture: Fixture,
    replica: Replica,
    gateway: TestGateway,
    is_first_link_up: bool,
    /// The table after each block.
    tables: BTreeMap<u64, Table>,
    /// Those that the gateway has accepted, and that are in no block.
    pending: Vec<SignedTransaction>,
    finalized: Vec<SignedTransaction>,
    /// Each with its `limit`.
    row_sockets: Vec<(SocketClient, usize)>,
    /// The same feed on the gateway and on the reference.
    feeds: Vec<[SocketClient; 2]>,
    /// Watches each transaction that the gateway has accepted.
    watcher: SocketClient,
    watched_count: usize,
}

fn insert_rows(table: &mut Table, rows: &Value) {
    for row in rows.as_array().unwrap() {
        table.insert(row["key"].to_string(), row["value"].clone());
    }
}

impl Run {
    fn get_height(&self) -> u64 {
        self.fixture.follower.chain.head.header.height
    }

    fn generate_player(&mut self) -> String {
        format!("player{}", self.generator.random_range(0..8))
    }

    fn generate_transfer(&mut self) -> SignedTransaction {
        let (sender, recipient) = (self.generate_player(), self.generate_player());
        let follower = &self.fixture.follower;
        let args = json!({ "to": recipient, "amount": self.generator.random_range(1..9) });
        let mut body = follower
            .sign_arcade_call(&sender, "transfer", args)
            .body()
            .clone();
        body.options.incarnation = self.generator.random_bool(0.8).then_some(0);
        follower.chain.sign_transaction(body)
    }

    async fn finalize_block(&mut self, mut transactions: Vec<SignedTransaction>) {
        transactions
            .extend((0..self.generator.random_range(1..4)).map(|_| self.generate_transfer()));
        let block = self.fixture.follower.finalize_block(&transactions);
        self.replica.certify_block(&block);
        self.finalized.extend(transactions);
        let table = self.tables.entry(block.block.header.height).or_default();
        insert_rows(
            table,
            &self.fixture.follower.get_json(ROWS_PATH).await["rows"],
        );
        if self.get_height().is_multiple_of(4) {
            self.replica.apply_blocks();
        }
    }

    /// A request can wait for the replica, which therefore catches up soon.
    async fn send_to_gateway(&mut self, request: reqwest::RequestBuilder) -> (u16, Value) {
        let mut response = Box::pin(send_request(request));
        tokio::select! {
            response = &mut response => return response,
            () = tokio::time::sleep(Duration::from_millis(30)) => self.replica.apply_blocks(),
        }
        response.await
    }

    /// Returns whether the gateway has answered.
    async fn compare_read(&mut self) -> bool {
        let (player, height) = (self.generate_player(), self.get_height());
        let past_height = height - self.generator.random_range(0..2);
        let id = match self.generator.random_range(0..4) {
            0 => self.generate_transfer().id(),
            _ => self.finalized.choose(&mut self.generator).unwrap().id(),
        };
        let path = match self.generator.random_range(0..8) {
            0 => format!("/v1/accounts/{player}?proof=true"),
            1 => format!("/v1/accounts/{player}x?height={past_height}"),
            2 => format!("{ROWS_PATH}/{player}?height={past_height}"),
            3 => format!(
                "{ROWS_PATH}?limit={}&reverse=true",
                self.generator.random_range(1..10)
            ),
            4 => format!("/v1/blocks/{past_height}?receipts=none"),
            5 => format!("/v1/transactions/{id}?receipts=brief"),
            _ => format!("/v1/transactions/{id}"),
        };
        let request =
            (self.gateway.server.build_get(&path)).header("meterchain-min-height", height);
        let (status, body) = self.send_to_gateway(request).await;
        if status == 503 || body["error"]["code"] == "state_unavailable" {
            return false;
        }
        let expected = send_request(self.fixture.follower.build_get(&path)).await;
        assert_eq!((status, body), expected, "{path}");
        true
    }

    async fn submit_transaction(&mut self, transaction: &SignedTransaction) -> Value {
        let batch = encode_batch(std::slice::from_ref(transaction));
        let request = (self.gateway.server.build_post("/v1/transactions", batch))
            .header("meterchain-min-height", self.get_height());
        self.send_to_gateway(request).await.1["results"][0].take()
    }

    async fn take_step(&mut self) {
        match self.generator.random_range(0..20) {
            0..4 => {
                let count = self.generator.random_range(0..=self.pending.len().min(2));
                let transactions = self.pending.drain(..count).collect();
                self.finalize_block(transactions).await;
            }
            4..9 => drop(self.compare_read().await),
            9..11 => {
                let transaction = self.generate_transfer();
                if self.submit_transaction(&transaction).await["status"] == "pending" {
                    let message = json!({ "type": "watch", "ids": [transaction.id()] });
                    self.watcher.send_json(message).await;
                    self.watched_count += 1;
                    self.pending.push(transaction);
                }
            }
            11 => {
                let transaction = self.finalized.choose(&mut self.generator).unwrap().clone();
                let result = self.submit_transaction(&transaction).await;
                let path = format!("/v1/transactions/{}", transaction.id());
                if !(result.is_null()
                    || result["status"] == "unknown" && result["error"].is_object())
                {
                    assert_eq!(result, self.fixture.follower.get_json(&path).await);
                }
            }
            12 if !self.pending.is_empty() => {
                let body = self
                    .pending
                    .choose(&mut self.generator)
                    .unwrap()
                    .body()
                    .clone();
                let copy =
                    SignedTransaction::new(body, self.finalized[0].authorizations().to_vec());
                self.submit_transaction(&copy).await;
            }
            13..15 => {
                // Each limit is another query.
                let limit = self.row_sockets.len() + 1;
                let query = json!({ "contract": "arcade", "table": "balances", "limit": limit });
                (self.row_sockets).push((self.gateway.server.subscribe_rows(query).await, limit));
            }
            15..17 => {
                let filter = json!({
                    "sender": self.generate_player(),
                    "skip_empty": self.generator.random_bool(0.7),
                    "from_height": self.generator.random_range(1..=self.get_height() + 1),
                });
                let mut sockets = [
                    self.gateway.server.open_socket("").await,
                    self.fixture.follower.open_socket("").await,
                ];
                for socket in &mut sockets {
                    socket.start_subscription(0, filter.clone()).await;
                }
                self.feeds.push(sockets);
            }
            17..19 => self.switch_follower().await,
            _ => self.restore_replica().await,
        }
    }

    async fn switch_follower(&mut self) {
        self.is_first_link_up ^= true;
        let [first, second] = &self.gateway.relays;
        if self.is_first_link_up {
            first.connect_follower(&self.fixture.admin_address);
            second.disconnect_follower();
        } else {
            second.connect_follower(&self.replica.admin_address);
            first.disconnect_follower();
        }
        (self
            .gateway
            .wait_until_active(usize::from(!self.is_first_link_up)))
        .await;
    }

    /// Replaces the replica with one that has an empty mempool, and has not applied the last blocks.
    async fn restore_replica(&mut self) {
        let height = self.get_height();
        let backup_height = height
            .saturating_sub(self.generator.random_range(0..4))
            .max(1);
        let mut replica = self.fixture.start_replica(backup_height).await;
        if !self.is_first_link_up {
            self.gateway.relays[1].connect_follower(&replica.admin_address);
        }
        (backup_height + 1..=height)
            .for_each(|height| replica.certify_block(&self.fixture.read_block(height)));
        self.replica = replica;
    }

    async fn compare_outcomes(mut self) {
        self.replica.apply_blocks();
        self.switch_follower().await;
        let active = match self.is_first_link_up {
            true => &self.fixture.follower,
            false => &self.replica.server,
        };
        for transaction in &self.pending {
            active.wait_until_pending(transaction).await;
        }
        // Every feed and every query has a message for this block.
        let mut transactions = std::mem::take(&mut self.pending);
        transactions.extend((0..8).map(|index| {
            let args = json!({ "to": "arcade", "amount": 100 });
            (self.fixture.follower).sign_arcade_call(&format!("player{index}"), "transfer", args)
        }));
        self.finalize_block(transactions).await;
        self.replica.apply_blocks();
        let (follower, height) = (&self.fixture.follower, self.get_height());
        for _ in 0..self.watched_count {
            let result = self.watcher.receive_message("result").await;
            let path = format!("/v1/transactions/{}", result["id"].as_str().unwrap());
            if !(result["status"] == "unknown" && result["error"].is_object()) {
                assert_eq!(result, follower.get_json(&path).await);
            }
        }
        for [actual, expected] in &mut self.feeds {
            let mut message = Value::Null;
            while message["block"]["height"] != height {
                message = expected.receive_message("block").await;
                assert_eq!(actual.receive_message("block").await, message);
            }
        }
        for (socket, limit) in &mut self.row_sockets {
            let (mut table, mut update) = (Table::new(), Value::Null);
            while update["height"] != height {
                update = socket.receive_message("rows").await;
                if update["is_snapshot"] == true {
                    table.clear();
                }
                insert_rows(&mut table, &update["rows"]);
                // Keys are only added, so a row leaves only at the end.
                (update["removed"].as_array().unwrap().iter()).for_each(|_| drop(table.pop_last()));
                let expected = self.tables[&update["height"].as_u64().unwrap()]
                    .iter()
                    .take(*limit);
                assert!(table.iter().eq(expected), "{update}");
            }
        }
        for _ in 0..20 {
            while !self.compare_read().await {}
        }
    }
}

fn compare_run(rules: &Rules, is_revision_1: bool, seed: u64) {
    run_gateway_test(rules, async |mut fixture| {
        fixture.follower.move_state_to_store();
        let replica = fixture.start_replica(1).await;
        let gateway =
            (fixture.start_gateway_of([&fixture.admin_address, &replica.admin_address])).await;
        if is_revision_1 {
            gateway.relays[0].connect_revision_1(&fixture.admin_address);
            gateway.relays[1].connect_revision_1(&replica.admin_address);
        }
        let mut run = Run {
            generator: StdRng::seed_from_u64(seed),
            watcher: gateway.server.open_socket("").await,
            fixture,
            replica,
            gateway,
            is_first_link_up: true,
            tables: BTreeMap::new(),
            pending: Vec::new(),
            finalized: Vec::new(),
            row_sockets: Vec::new(),
            feeds: Vec::new(),
            watched_count: 0,
        };
        for _ in 0..2 {
            run.finalize_block(Vec::new()).await;
        }
        run.fixture.wait_for_gateway(&run.gateway).await;
        for _ in 0..STEP_COUNT {
            run.take_step().await;
        }
        run.compare_outcomes().await;
    });
}

#[test]
fn gateway_answers_as_a_follower_on_protocol_5() {
    (0..2).for_each(|seed| compare_run(Rules::V5, false, seed));
}

#[test]
fn gateway_answers_as_a_follower_with_the_messages_of_release_0_5_0() {
    compare_run(Rules::V5, true, 4);
}

#[test]
fn gateway_answers_as_a_follower() {
    (2..4).for_each(|seed| compare_run(Rules::LATEST, false, seed));
}
