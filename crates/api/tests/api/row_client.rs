//! A contract whose rows a test writes directly, and a client that keeps one subscription's rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::StateReader;
use meterchain_testkit::parse_name;
use meterchain_types::{SystemAction, state_key};
use serde_json::{Value, json};

use crate::gateway_fixture::wait_until;
use crate::server::TestServer;
use crate::socket_client::SocketClient;

/// The group and the number of a row of `scores`.
pub type Key = (u8, u32);
pub type Rows = BTreeMap<Key, u32>;

pub fn create_table(name: &str, value_type: &str) -> Value {
    json!({ "name": name, "key": ["u8", "u32"], "value": value_type })
}

pub fn encode_key(table: &str, (group, number): Key) -> Vec<u8> {
    [table.as_bytes(), &[0, group], &number.to_be_bytes()].concat()
}

impl TestServer {
    /// Moves the state into the store, which then has each block's writes.
    pub fn move_state_to_store(&mut self) {
        let state = &self.chain.head.state;
        let entries = state.scan(&[], None, usize::MAX).unwrap();
        let empty = &self.empty_state;
        let writes = entries.into_iter().map(|(key, value)| (key, Some(value)));
        self.chain.head.state = (empty.with_commitment(state.get_commitment()).unwrap())
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
    }

    /// Calls [`Self::move_state_to_store`], and deploys `scores`.
    pub fn prepare_scores(&mut self) {
        self.move_state_to_store();
        self.deploy_tables(&[create_table("scores", "u32")], json!({}));
    }

    /// Deploys `probe` with these declarations, and returns the height of the activation.
    pub fn deploy_tables(&mut self, tables: &[Value], details: Value) -> u64 {
        let text = format!(
            r#"(module (memory (export "memory") 1) (func (export "build"))
                (@custom "meterchain.abi" {:?}) (@custom "meterchain.tables" {:?}))"#,
            json!({ "version": 1, "tables": tables }).to_string(),
            details.to_string(),
        );
        let action = SystemAction::Deploy {
            code: wat::parse_str(text).unwrap(),
        };
        let call = self.chain.create_system_transaction("probe", &action);
        let block = self.finalize_block(&[self.chain.sign_transaction(call)]);
        assert_eq!(block.block.entries[0].receipt.error_code, None);
        self.chain.next_slot += self.chain.head.epoch.parameters.deployment_delay_slots;
        self.finalize_block(&[]).block.header.height
    }

    /// Adds one change set to the next block.
    pub fn write_rows(&mut self, writes: impl IntoIterator<Item = (Vec<u8>, Option<Vec<u8>>)>) {
        let convert = |(key, value): (Vec<u8>, Option<Vec<u8>>)| {
            (
                state_key::row(&parse_name("probe"), &key),
                value.map(Bytes::from),
            )
        };
        let (state, writes) = (&mut self.chain.head.state, writes.into_iter().map(convert));
        *state = state
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
    }

    pub fn write_scores(&mut self, writes: impl IntoIterator<Item = (Key, Option<u32>)>) {
        self.write_rows(writes.into_iter().map(|(key, value)| {
            (
                encode_key("scores", key),
                value.map(|value| value.to_le_bytes().to_vec()),
            )
        }));
    }

    /// Returns the height of a block with `writes`.
    pub fn finalize_scores(&mut self, writes: impl IntoIterator<Item = (Key, Option<u32>)>) -> u64 {
        self.write_scores(writes);
        self.finalize_block(&[]).block.header.height
    }

    pub async fn wait_for_height(&self, height: u64) {
        wait_until(async || self.get_json("/v1/status").await["final_height"] == height).await;
    }

    /// Subscribes as number 1 of a new socket, by default to `scores`.
    pub async fn subscribe_rows(&self, fields: Value) -> SocketClient {
        let mut socket = self.open_socket("").await;
        socket.request_rows(1, fields).await;
        socket.receive_message("subscribed").await;
        socket
    }
}

impl SocketClient {
    pub async fn request_rows(&mut self, number: u32, fields: Value) {
        let mut message = json!({
            "type": "subscribe_rows", "subscription": number, "contract": "probe", "table": "scores",
        });
        (message.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
        self.send_json(message).await;
    }

    /// Passes the next message to [`apply_update`].
    pub async fn receive_rows(&mut self, rows: &mut Rows) -> (u64, bool) {
        apply_update(&self.receive_message("rows").await, rows)
    }
}

/// Returns the height of `update` and whether it is a snapshot. Each of its items must be a change.
pub fn apply_update(update: &Value, rows: &mut Rows) -> (u64, bool) {
    let is_snapshot = update["is_snapshot"].as_bool().unwrap();
    if is_snapshot {
        rows.clear();
    }
    let parse_id = |id: &Value| {
        let bytes = hex::decode(id.as_str().unwrap()).unwrap();
        (bytes[0], u32::from_be_bytes(bytes[1..].try_into().unwrap()))
    };
    for id in update["removed"].as_array().unwrap() {
        assert!(rows.remove(&parse_id(id)).is_some(), "{update}");
    }
    for row in update["rows"].as_array().unwrap() {
        let (key, value) = (parse_id(&row["id"]), row["value"].as_u64().unwrap() as u32);
        assert_eq!(row["key"], json!(key));
        assert_ne!(rows.insert(key, value), Some(value), "{update}");
    }
    (update["height"].as_u64().unwrap(), is_snapshot)
}
