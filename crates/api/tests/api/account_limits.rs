//! Sockets that authenticate, and the limits that follow their accounts.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_api::ApiConfig;
use meterchain_crypto::derive_devnet_key;
use meterchain_models::compute_authentication_message;
use meterchain_testkit::{SoftwarePasskey, parse_name};
use meterchain_types::{AccountKey, Authorization, Hash, SystemAction, encode};
use serde_json::{Value, json};

use crate::server::{TestServer, create_config, get_error, run_test, run_with_config};
use crate::socket_client::SocketClient;

impl SocketClient {
    fn sign_challenge(&self, account: &str, sign: impl FnOnce(&Hash) -> Authorization) -> Value {
        let parse_hash = |field: &str| serde_json::from_value(self.status[field].clone()).unwrap();
        let message = compute_authentication_message(
            &parse_hash("chain_id"),
            &parse_hash("challenge"),
            parse_name(account),
        );
        let authorization = sign(&message);
        json!({ "type": "authenticate", "account": account, "authorization": STANDARD.encode(encode(&authorization)) })
    }

    fn create_authentication(&self, account: &str, key_name: &str) -> Value {
        let key = derive_devnet_key(key_name);
        self.sign_challenge(account, |message| {
            Authorization::from_ed25519(key.public_key(), key.sign(message))
        })
    }

    /// Returns the error code, or null.
    async fn authenticate_account(&mut self, account: &str, key_name: &str) -> Value {
        self.send_json(self.create_authentication(account, key_name))
            .await;
        self.receive_message("authenticated").await["error"]["code"].take()
    }

    async fn send_request(&mut self, path: &str, body: Option<Value>) -> Value {
        let body = body.map(|body| body.to_string());
        (self.send_json(json!({ "type": "request", "request": 7, "path": path, "body": body })))
            .await;
        self.receive_message("response").await
    }
}

fn run_system_action(server: &mut TestServer, sender: &str, action: SystemAction) {
    let transaction = server.chain.create_system_transaction(sender, &action);
    server.finalize_block(&[server.chain.sign_transaction(transaction)]);
}

fn add_session_key(server: &mut TestServer, key_name: &str, slot_count: u64) {
    let expiry_slot = server.chain.head.header.slot + slot_count;
    let key = AccountKey::session(
        derive_devnet_key(key_name).public_key(),
        parse_name("arcade"),
        expiry_slot,
    );
    run_system_action(server, "player0", SystemAction::AddKey { key });
}

/// Returns once the address has exceeded its rate, which gives it one more request a second.
async fn exhaust_rate(server: &TestServer) {
    while server.build_get("/v1/chain").send().await.unwrap().status() != 429 {}
}

fn create_limited_config() -> ApiConfig {
    ApiConfig {
        max_rate_per_client: 1,
        ..create_config()
    }
}

#[test]
fn only_a_valid_key_that_answers_this_sockets_challenge_authenticates() {
    run_test(async |mut server| {
        add_session_key(&mut server, "session", 1_000);
        add_session_key(&mut server, "expired", 2);
        server.finalize_empty_blocks(3);
        let (account, is_banned) = (parse_name("player2"), true);
        run_system_action(
            &mut server,
            "operator",
            SystemAction::SetBanned { account, is_banned },
        );
        let mut socket = server.open_socket("").await;
        for (account, key_name, expected_code) in [
            ("player0", "player0", None),
            ("player0", "session", None),
            ("player0", "expired", Some("unauthorized")),
            ("player0", "player1", Some("unauthorized")),
            ("player2", "player2", Some("account_banned")),
            ("nobody", "nobody", Some("unknown_account")),
        ] {
            let code = socket.authenticate_account(account, key_name).await;
            assert_eq!(code, json!(expected_code), "{account} {key_name}");
        }
        let mut other = server.open_socket("").await;
        other
            .send_json(socket.create_authentication("player0", "player0"))
            .await;
        assert_eq!(
            other.receive_message("authenticated").await["error"]["code"],
            "unauthorized"
        );
    });
}

#[test]
fn player_connects_plays_and_reads_at_an_address_that_is_over_its_rate() {
    run_with_config(create_limited_config(), async |mut server| {
        exhaust_rate(&server).await;
        let mut socket = server.open_socket("").await;
        socket
            .send_json(socket.create_authentication("player0", "player0"))
            .await;
        let rolls = [(); 4].map(|()| server.chain.sign_roll("player0"));
        for roll in &rolls {
            socket.submit_transaction(roll).await;
        }
        assert_eq!(
            socket.receive_message("authenticated").await,
            json!({ "account": "player0" })
        );
        let simulation = json!({ "sender": "player0", "contract": "arcade", "action": "roll" });
        for (path, body) in [
            ("/v1/accounts/player0", None),
            ("/v1/simulate", Some(simulation)),
        ] {
            exhaust_rate(&server).await;
            let response = socket.send_request(path, body).await;
            assert_eq!(
                (&response["request"], &response["status"]),
                (&json!(7), &json!(200)),
                "{response}"
            );
            assert_eq!(response["headers"]["meterchain-height"], "0");
        }
        for roll in &rolls {
            server.wait_until_pending(roll).await;
        }
        server.finalize_block(&rolls);
        for _ in rolls {
            assert_eq!(socket.receive_message("result").await["status"], "final");
        }
        let mut anonymous = server.open_socket("").await;
        while anonymous.send_request("/v1/chain", None).await["status"] != 429 {}
    });
}

#[test]
fn revoked_key_loses_its_accounts_share() {
    run_with_config(create_limited_config(), async |mut server| {
        add_session_key(&mut server, "session", 1_000);
        let mut socket = server.open_socket("").await;
        assert_eq!(
            socket.authenticate_account("player0", "session").await,
            Value::Null
        );
        let public_key = derive_devnet_key("session").public_key().into();
        run_system_action(
            &mut server,
            "player0",
            SystemAction::RemoveKey { public_key },
        );
        server.finalize_empty_blocks(10);
        exhaust_rate(&server).await;
        socket
            .send_json(json!({ "type": "set_min_height", "height": 0 }))
            .await;
        assert_eq!(
            socket.receive_message("authenticated").await["error"]["code"],
            "unauthorized"
        );
    });
}

#[test]
fn request_on_a_socket_reaches_only_json_that_the_address_serves() {
    let config = ApiConfig {
        admin_address: Some(([127, 0, 0, 1], 0).into()),
        public_admin_routes: Some(false),
        ..create_config()
    };
    run_with_config(config, async |server| {
        let mut socket = server.open_socket("").await;
        for (path, expected_status) in [
            ("/v1/stream", 400),
            ("/v1/socket", 400),
            ("/v1/contracts/arcade/code", 400),
            ("/v1/blocks/0/raw", 403),
        ] {
            assert_eq!(
                socket.send_request(path, None).await["status"],
                expected_status,
                "{path}"
            );
        }
        (socket.send_json(json!({ "type": "request", "request": 1, "path": "/metrics" }))).await;
        assert_eq!(socket.receive_close().await, "1008 malformed");
    });
}

#[test]
fn public_address_serves_raw_blocks_only_if_the_operator_allows_it() {
    for (public_raw_blocks, expected_status) in [(None, 403), (Some(true), 200)] {
        let config = ApiConfig {
            admin_address: Some(([127, 0, 0, 1], 0).into()),
            public_admin_routes: Some(false),
            public_raw_blocks,
            ..create_config()
        };
        run_with_config(config, async |server| {
            let response = server.build_get("/v1/blocks/0/raw").send().await.unwrap();
            assert_eq!(response.status(), expected_status);
            assert_eq!(
                get_error(server.build_get("/metrics")).await,
                "403 admin_only"
            );
        });
    }
}

fn run_with_eight_sockets(test: impl AsyncFnOnce(TestServer, Vec<SocketClient>)) {
    let config = ApiConfig {
        max_connections: 8,
        ..create_config()
    };
    run_with_config(config, async |server| {
        let mut sockets = Vec::new();
        for _ in 0..8 {
            sockets.push(server.open_socket("").await);
        }
        test(server, sockets).await;
    });
}

#[test]
fn sockets_beyond_the_connection_limit_close_no_open_socket() {
    run_with_eight_sockets(async |server, mut sockets| {
        for _ in 0..3 {
            let mut excess_socket = server.open_socket("").await;
            assert_eq!(excess_socket.receive_close().await, "1013 overloaded");
        }
        for (index, socket) in sockets.iter_mut().enumerate() {
            let account = format!("player{index}");
            assert_eq!(
                socket.authenticate_account(&account, &account).await,
                Value::Null
            );
        }
        // No account could win a socket now, so a proxy can try another node.
        assert_eq!(
            server.try_open_socket("", &[]).await.err().unwrap(),
            "503 overloaded"
        );
        server.get_json("/v1/status").await;
        for socket in &mut sockets {
            socket.get_status().await;
        }
    });
}

#[test]
fn player_replaces_one_socket_of_a_flood_that_fills_the_node() {
    run_with_eight_sockets(async |server, mut sockets| {
        let mut player = server.open_socket("").await;
        assert_eq!(
            player.authenticate_account("player0", "player0").await,
            Value::Null
        );
        let mut newest = sockets.pop().unwrap();
        assert!(
            futures::StreamExt::next(&mut newest.stream)
                .await
                .is_none_or(|message| message.is_err())
        );
        for socket in sockets.iter_mut().chain([&mut player]) {
            socket.get_status().await;
        }
    });
}

#[test]
fn passkey_of_the_account_authenticates_with_a_valid_assertion() {
    const FLAGS_OFFSET: usize = 32;
    const USER_VERIFIED: u8 = 4;
    run_test(async |mut server| {
        let key = AccountKey::full(SoftwarePasskey::derive("phone").public_key());
        run_system_action(&mut server, "player0", SystemAction::AddKey { key });
        for (passkey_name, cleared_flags, other_message, expected_code) in [
            ("phone", 0, None, None),
            ("laptop", 0, None, Some("unauthorized")),
            ("phone", USER_VERIFIED, None, Some("unauthorized")),
            ("phone", 0, Some(Hash::ZERO), Some("unauthorized")),
        ] {
            let mut socket = server.open_socket("").await;
            let request = socket.sign_challenge("player0", |message| {
                let passkey = SoftwarePasskey::derive(passkey_name);
                passkey.sign_edited(other_message.as_ref().unwrap_or(message), |assertion| {
                    assertion.authenticator_data[FLAGS_OFFSET] &= !cleared_flags;
                })
            });
            socket.send_json(request).await;
            let reply = socket.receive_message("authenticated").await;
            assert_eq!(reply["error"]["code"], json!(expected_code), "{reply}");
        }
    });
}
