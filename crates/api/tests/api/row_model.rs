//! Generated writes, queries and reconnections, and the model that every message must match.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::row_client::{Rows, apply_update};
use crate::server::TestServer;
use crate::socket_client::SocketClient;

pub struct RowModel {
    generator: StdRng,
    watchers: Vec<Watcher>,
    /// The table after each block.
    history: BTreeMap<u64, Rows>,
}

impl RowModel {
    pub fn new(seed: u64) -> Self {
        let mut generator = StdRng::seed_from_u64(seed);
        let watchers = Vec::from_iter((0..24).map(|_| Watcher::generate(&mut generator)));
        Self {
            generator,
            watchers,
            history: BTreeMap::new(),
        }
    }

    /// Returns the height of a block with generated writes, and `idle_write_count` that change nothing.
    pub fn finalize_block(&mut self, server: &mut TestServer, idle_write_count: u32) -> u64 {
        let generator = &mut self.generator;
        let mut table = (self.history.values().next_back().cloned()).unwrap_or_default();
        for _ in 0..generator.random_range(0..4) {
            let write_count = generator.random_range(0..7);
            let generate_write = |_| {
                let key = (generator.random_range(0..3), generator.random_range(0..8));
                (
                    key,
                    generator
                        .random_bool(0.6)
                        .then(|| generator.random_range(0..3)),
                )
            };
            let writes = BTreeMap::from_iter((0..write_count).map(generate_write));
            for (key, value) in &writes {
                table.remove(key);
                table.extend(value.map(|value| (*key, value)));
            }
            server.write_scores(writes);
        }
        let height =
            server.finalize_scores((0..idle_write_count).map(|number| ((1, 100 + number), None)));
        self.history.insert(height, table);
        height
    }

    pub fn allow_snapshots(&mut self) {
        (self.watchers.iter_mut()).for_each(|watcher| watcher.may_skip_blocks = true);
    }

    /// Lets each watcher connect, disconnect, read or idle. One that resumes at `server` must get the
    /// changes that it has missed if that `can_replay`.
    pub async fn step_watchers(&mut self, server: &TestServer, can_replay: bool) {
        for watcher in &mut self.watchers {
            match (&watcher.socket, self.generator.random_range(0..10)) {
                (None, 0..3) => {
                    watcher.may_skip_blocks |= !can_replay;
                    watcher.connect(server).await;
                }
                (Some(_), 0) => watcher.socket = None,
                (Some(_), 1..6) => watcher.check_messages(&self.history).await,
                _ => {}
            }
        }
    }
}

/// A subscriber, and the model of its query.
struct Watcher {
    query: Value,
    socket: Option<SocketClient>,
    rows: Rows,
    /// The height at which it has `rows`.
    height: Option<u64>,
    /// Whether it may get a snapshot in place of changes, until its next check.
    may_skip_blocks: bool,
}

impl Watcher {
    fn generate(generator: &mut StdRng) -> Self {
        let (group, limit) = (generator.random_range(0..2), generator.random_range(1..6));
        let query = match generator.random_range(0..5) {
            0 => json!({}),
            1 => json!({ "prefix": group }),
            2 => json!({ "key": [group, limit] }),
            3 => json!({ "limit": limit, "reverse": generator.random_bool(0.5) }),
            _ => {
                json!({ "prefix": [group], "limit": limit, "reverse": generator.random_bool(0.5) })
            }
        };
        Self {
            query,
            socket: None,
            rows: Rows::new(),
            height: None,
            may_skip_blocks: true,
        }
    }

    fn select_rows(&self, table: &Rows) -> Rows {
        let Value::Object(query) = &self.query else {
            unreachable!()
        };
        let mut rows = Vec::from_iter(table.clone());
        rows.retain(|(key, _)| {
            query
                .get("key")
                .is_none_or(|expected| *expected == json!(key))
                && (query.get("prefix")).is_none_or(|prefix| *prefix == key.0 || prefix[0] == key.0)
        });
        if self.query["reverse"] == true {
            rows.reverse();
        }
        rows.truncate(
            self.query["limit"]
                .as_u64()
                .map_or(usize::MAX, |limit| limit as usize),
        );
        rows.into_iter().collect()
    }

    async fn connect(&mut self, server: &TestServer) {
        let mut fields = self.query.clone();
        if let Some(height) = self.height {
            (fields["after_height"], fields["incarnation"]) = (json!(height), json!(0));
        }
        self.socket = Some(server.subscribe_rows(fields).await);
    }

    /// Reads up to the last block of `history`. Each block that changes its rows must have a message.
    async fn check_messages(&mut self, history: &BTreeMap<u64, Rows>) {
        let mut socket = self.socket.take().unwrap();
        while self.height.as_ref() != history.keys().next_back() {
            socket.send_json(json!({ "type": "get_status" })).await;
            let mut message = socket.receive_any_message().await;
            while message["type"] != "status" {
                let height = message["height"]
                    .as_u64()
                    .unwrap_or_else(|| panic!("{message}"));
                assert!(Some(height) > self.height, "{message}");
                match message["is_snapshot"] == true {
                    true => assert!(self.may_skip_blocks, "{} got {message}", self.query),
                    false => self.check_unchanged(history, height - 1),
                }
                let previous_rows = self.rows.clone();
                let (_, is_snapshot) = apply_update(&message, &mut self.rows);
                assert!(is_snapshot || self.rows != previous_rows, "{message}");
                assert_eq!(
                    self.rows,
                    self.select_rows(&history[&height]),
                    "{}",
                    self.query
                );
                (self.height, message) = (Some(height), socket.receive_any_message().await);
            }
            if let Some(next_height) = message["subscriptions"][0]["next_height"].as_u64() {
                self.check_unchanged(history, next_height - 1);
            }
        }
        (self.socket, self.may_skip_blocks) = (Some(socket), false);
    }

    fn check_unchanged(&mut self, history: &BTreeMap<u64, Rows>, last_height: u64) {
        for (height, table) in history.range(self.height.unwrap()..=last_height) {
            assert_eq!(
                self.rows,
                self.select_rows(table),
                "{} at {height}",
                self.query
            );
        }
        self.height = Some(last_height);
    }
}
