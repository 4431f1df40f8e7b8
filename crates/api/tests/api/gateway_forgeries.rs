//! Whichever field or bytes of its messages a follower alters, a gateway keeps running and shows
//! nothing false as verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::http::StatusCode;
use futures::future::join_all;
use meterchain_api::ApiError;
use meterchain_api::link::{
    Admission, Finding, FollowerMessage, FollowerStatus, ProvenBlock, ProvenRows, RemoteError,
    Reply, RowNotice,
};
use meterchain_state::MultiProof;
use meterchain_testkit::parse_name;
use meterchain_types::{
    DrawTerms, Hash, Rules, SignedHeader, SignedTransaction, Transaction, decode, encode,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::gateway_fixture::{Fixture, TestGateway, run_gateway_test, wait_until};
use crate::gateways::sign_transfer;
use crate::server::send_request;
use crate::socket_client::SocketClient;

/// Each has threads of its own.
const CONCURRENT_GATEWAY_COUNT: usize = 24;
const ROW_PATH: &str = "/v1/contracts/arcade/tables/balances/rows/player0";

type Forgery = Box<dyn FnMut(&mut FollowerMessage) + Send>;

fn list_blocks(message: &mut FollowerMessage) -> &mut [ProvenBlock] {
    match message {
        FollowerMessage::Block { block, .. } => std::slice::from_mut(block),
        FollowerMessage::Reply(_, Ok(Reply::Findings(_, blocks))) => blocks,
        FollowerMessage::Reply(_, Ok(Reply::Block(_, Some(block)))) => std::slice::from_mut(block),
        _ => &mut [],
    }
}

fn forge_transactions(proven: &mut ProvenBlock, forge: fn(&mut Transaction, &SignedTransaction)) {
    for entry in Arc::make_mut(&mut proven.block.entries) {
        let mut body = entry.transaction.body().clone();
        forge(&mut body, &entry.transaction);
        let authorizations = match body.options.draw {
            Some(_) => Vec::new(),
            None => entry.transaction.authorizations().to_vec(),
        };
        entry.transaction = SignedTransaction::new(body, authorizations);
    }
}

fn create_false_claim() -> RemoteError {
    ApiError::new(StatusCode::NOT_FOUND, "unknown_row", "planted").into()
}

/// Returns a forgery of each field of each message.
fn list_field_forgeries() -> Vec<Forgery> {
    let of_blocks: [fn(&mut ProvenBlock); 12] = [
        |proven| forge_transactions(proven, |body, _| body.max_cpu_us += 1),
        |proven| {
            forge_transactions(proven, |body, _| {
                body.options.sponsor = Some(parse_name("player3"))
            })
        },
        |proven| forge_transactions(proven, |body, _| body.options.incarnation = Some(1)),
        |proven| forge_transactions(proven, |body, _| body.sender = parse_name("player3")),
        // The id of a settlement is a field of its own.
        |proven| {
            forge_transactions(proven, |body, original| {
                body.sender = parse_name("player3");
                body.options.draw = Some(Box::new(DrawTerms {
                    ticket_id: original.id(),
                    seed: Hash::ZERO,
                    max_fuel: 1,
                    caller: None,
                    attempt_index: 0,
                }));
            })
        },
        |proven| {
            (Arc::make_mut(&mut proven.block.entries).iter_mut())
                .for_each(|entry| entry.receipt.fuel += 1)
        },
        |proven| proven.totals.charged_us += 1,
        |proven| proven.totals.has_system_call ^= true,
        |proven| proven.proof.entry_count = u32::MAX,
        |proven| proven.proof.indexes.fill(u32::MAX),
        |proven| {
            proven
                .finality
                .descendants
                .push(proven.block.header.clone())
        },
        |proven| {
            let mut header = proven.block.header.header().clone();
            (header.height, header.epoch) = (u64::MAX, u64::MAX);
            proven.block.header =
                Arc::new(SignedHeader::new(header, *proven.block.header.signature()));
        },
    ];
    let of_statuses: [fn(&mut FollowerStatus); 6] = [
        |status| status.name = "x".repeat(1 << 20),
        |status| status.chain_id = Hash::ZERO,
        |status| status.incarnation = u32::MAX,
        |status| status.highest_incarnation = u32::MAX,
        |status| status.max_delay_ms = Some(u64::MAX),
        |status| status.first_height = u64::MAX,
    ];
    let of_rows: [fn(&mut ProvenRows); 7] = [
        |rows| rows.parent_height = u64::MAX,
        |rows| rows.parent_height = 0,
        |rows| rows.height = u64::MAX,
        |rows| rows.height -= 1,
        |rows| rows.proof = MultiProof::default(),
        |rows| rows.is_last = false,
        |rows| {
            let keys = vec![Vec::new(), vec![0xff; 100_000]];
            (rows.notices.iter_mut())
                .for_each(|(_, notice)| *notice = RowNotice::Keys(keys.clone()));
        },
    ];
    let of_replies: [fn(&mut Result<Reply, RemoteError>); 8] = [
        |reply| {
            if let Ok(Reply::State(_)) = reply {
                *reply = Err(create_false_claim());
            }
        },
        |reply| {
            if let Ok(Reply::Findings(findings, blocks)) = reply {
                findings.fill(Finding::Failed(create_false_claim()));
                blocks.clear();
            }
        },
        |reply| {
            if let Ok(Reply::Findings(findings, blocks)) = reply {
                findings.fill(Finding::Deferred);
                blocks.clear();
            }
        },
        |reply| {
            if let Ok(Reply::State(proof)) = reply {
                *proof = None;
            }
        },
        |reply| {
            if let Ok(Reply::Admissions(admissions)) = reply {
                admissions.push(Admission::Pending);
            }
        },
        |reply| {
            if let Ok(Reply::NextHeight(height) | Reply::Block(height, _)) = reply {
                *height = u64::MAX;
            }
        },
        |reply| {
            if let Ok(Reply::Response(response)) = reply {
                response.status = 101;
            }
        },
        |reply| {
            if let Ok(Reply::Response(response)) = reply {
                (response.head, response.retry_after_seconds) =
                    (Some((u64::MAX, u64::MAX)), Some(u64::MAX));
            }
        },
    ];
    let of_messages: [fn(&mut FollowerMessage); 4] = [
        |message| {
            if let FollowerMessage::Block { is_applied, .. } = message {
                *is_applied ^= true;
            }
        },
        |message| {
            if let FollowerMessage::Applied { height, .. } = message {
                *height = u64::MAX;
            }
        },
        |message| {
            if let FollowerMessage::Applied { age_ms, .. } = message {
                *age_ms = u64::MAX;
            }
        },
        |message| {
            if let FollowerMessage::Applied { contracts, .. } = message {
                *contracts = MultiProof::default();
            }
        },
    ];
    let mut forgeries = Vec::<Forgery>::new();
    for forge in of_blocks {
        forgeries.push(Box::new(move |message| {
            list_blocks(message).iter_mut().for_each(forge)
        }));
        // The live blocks are right, so that lookups and searches are reached.
        forgeries.push(Box::new(move |message| {
            if let FollowerMessage::Reply(..) = message {
                let is_earlier = |proven: &&mut ProvenBlock| proven.block.entries.len() == 1;
                list_blocks(message)
                    .iter_mut()
                    .filter(is_earlier)
                    .for_each(forge);
            }
        }));
    }
    for forge in of_statuses {
        forgeries.push(Box::new(move |message| {
            if let FollowerMessage::Status(status) = message {
                forge(status);
            }
        }));
    }
    for forge in of_rows {
        forgeries.push(Box::new(move |message| {
            if let FollowerMessage::Rows(rows) = message {
                forge(rows);
            }
        }));
    }
    for forge in of_replies {
        forgeries.push(Box::new(move |message| {
            if let FollowerMessage::Reply(_, reply) = message {
                forge(reply);
            }
        }));
    }
    forgeries.extend(of_messages.map(|forge| Box::new(forge) as Forgery));
    forgeries
}

/// Returns a forgery that overwrites a few bytes of about every fourth message, so that it still decodes.
fn create_byte_forgery(seed: u64) -> Forgery {
    let mut generator = StdRng::seed_from_u64(seed);
    Box::new(move |message| {
        if generator.random_ratio(3, 4) {
            return;
        }
        let mut bytes = encode(message);
        // Most scalar fields are near an end.
        let distance = generator.random_range(0..bytes.len()) >> generator.random_range(0..6);
        let offset = if generator.random() {
            distance
        } else {
            bytes.len() - 1 - distance
        };
        let (length, value) =
            [(1, generator.random()), (8, 0), (8, 0xff)][generator.random_range(0..3)];
        bytes[offset..]
            .iter_mut()
            .take(length)
            .for_each(|byte| *byte = value);
        if let Ok(forged) = decode(&bytes) {
            *message = forged;
        }
    })
}

/// One gateway's client.
struct Client {
    gateway: TestGateway,
    socket: SocketClient,
    was_altered: Arc<AtomicBool>,
}

impl Client {
    async fn start(fixture: &Fixture, mut forge: Forgery) -> Self {
        let gateway = fixture.start_gateway_of([&fixture.admin_address; 2]).await;
        let socket = gateway.server.open_socket("").await;
        let was_altered = Arc::new(AtomicBool::new(false));
        let flag = was_altered.clone();
        gateway.relays[0].set_filter(move |message| {
            let original = encode(message);
            forge(message);
            flag.fetch_or(encode(message) != original, Ordering::Relaxed);
            true
        });
        Self {
            gateway,
            socket,
            was_altered,
        }
    }

    /// Each answer must be the follower's, or say that the gateway cannot answer.
    async fn compare_reads(&self, fixture: &Fixture, paths: &[String]) {
        let height = fixture.follower.chain.head.header.height;
        let reads = paths.iter().map(async |path| {
            let request = self.gateway.server.build_get(path);
            let response = request
                .header("meterchain-min-height", height)
                .send()
                .await
                .unwrap();
            let (status, is_verified) = (
                response.status(),
                !response.headers().contains_key("meterchain-verified"),
            );
            let bytes = response.bytes().await.unwrap();
            if is_verified && !matches!(status.as_u16(), 410 | 503) {
                let body: Value = serde_json::from_slice(&bytes).unwrap();
                // A follower can withhold a transaction.
                if !matches!(body["status"].as_str(), Some("unknown" | "pending")) {
                    assert_eq!(
                        (status.as_u16(), body),
                        send_request(fixture.follower.build_get(path)).await,
                        "{path}"
                    );
                }
            }
        });
        join_all(reads).await;
    }

    /// Reads until the feed and the rows have reached the last block.
    async fn compare_messages(&mut self, fixture: &Fixture, balances: &BTreeMap<u64, Value>) {
        let (follower, mut open_count) = (&fixture.follower, 2);
        let last_height = follower.chain.head.header.height;
        while open_count > 0 {
            let mut message = self.socket.receive_any_message().await;
            match message["type"].take().as_str().unwrap() {
                "block" => {
                    let mut block = message["block"].take();
                    let mut expected = follower
                        .get_json(&format!("/v1/blocks/{}", block["height"]))
                        .await;
                    let [receipts, true_receipts] =
                        [&mut block, &mut expected].map(|block| block["transactions"].take());
                    assert_eq!(block, expected);
                    for receipt in receipts.as_array().unwrap() {
                        assert!(
                            true_receipts.as_array().unwrap().contains(receipt),
                            "{receipt}"
                        );
                    }
                    open_count -= usize::from(block["height"] == last_height);
                }
                "rows" => {
                    let height = message["height"].as_u64().unwrap();
                    assert_eq!(message["rows"][0]["value"], balances[&height], "{message}");
                    open_count -= usize::from(height == last_height);
                }
                "result" if message["status"] == "final" => {
                    let path = format!("/v1/transactions/{}", message["id"].as_str().unwrap());
                    assert_eq!(
                        message["receipt"],
                        follower.get_json(&path).await["receipt"]
                    );
                }
                "unsubscribed" => {
                    assert_eq!(message["error"]["code"], "history_unavailable");
                    open_count -= 1;
                }
                _ => {}
            }
        }
    }
}

/// Returns for each forgery whether it has altered a message.
fn check_forgeries(rules: &Rules, mut forgeries: Vec<Forgery>) -> Vec<bool> {
    let mut outcomes = Vec::new();
    while !forgeries.is_empty() {
        let batch =
            Vec::from_iter(forgeries.drain(..forgeries.len().min(CONCURRENT_GATEWAY_COUNT)));
        run_gateway_test(rules, async |fixture| {
            outcomes.extend(check_batch(fixture, batch).await)
        });
    }
    outcomes
}

async fn check_batch(mut fixture: Fixture, forgeries: Vec<Forgery>) -> Vec<bool> {
    let [earlier, own, last, other, another] =
        ["player0", "player0", "player0", "player1", "player1"].map(|sender| {
            let mut body = sign_transfer(&fixture, sender).body().clone();
            body.options.incarnation = Some(0);
            fixture.follower.chain.sign_transaction(body)
        });
    fixture.follower.move_state_to_store();
    let mut balances = BTreeMap::new();
    let mut finalize_block = async |fixture: &mut Fixture, transactions: &[SignedTransaction]| {
        let height = fixture
            .follower
            .finalize_block(transactions)
            .block
            .header
            .height;
        balances.insert(
            height,
            fixture.follower.get_json(ROW_PATH).await["value"].take(),
        );
    };
    finalize_block(&mut fixture, &[earlier.clone(), other]).await;
    finalize_block(&mut fixture, &[]).await;
    let mut clients = join_all(
        forgeries
            .into_iter()
            .map(|forge| Client::start(&fixture, forge)),
    )
    .await;
    for Client { socket, .. } in &mut clients {
        let feed = json!({ "type": "subscribe", "subscription": 0, "sender": "player0", "from_height": 2 });
        socket.send_json(feed).await;
        (socket.request_rows(
            1,
            json!({ "contract": "arcade", "table": "balances", "key": "player0" }),
        ))
        .await;
        socket.submit_transaction(&own).await;
    }
    fixture.follower.wait_until_pending(&own).await;
    let mut paths = Vec::from(
        [
            ROW_PATH,
            "/v1/contracts/arcade/tables/balances/rows",
            "/v1/accounts/player0?proof=true",
            "/v1/blocks/2?receipts=none",
        ]
        .map(String::from),
    );
    paths.push(format!("/v1/transactions/{}", earlier.id()));
    join_all(
        clients
            .iter()
            .map(|client| client.compare_reads(&fixture, &paths)),
    )
    .await;
    finalize_block(&mut fixture, &[another, own.clone()]).await;
    paths.extend([
        format!("{ROW_PATH}?height=3"),
        format!("/v1/transactions/{}", own.id()),
    ]);
    join_all(
        clients
            .iter()
            .map(|client| client.compare_reads(&fixture, &paths)),
    )
    .await;
    // Heartbeats have no other trigger than time.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;

    for client in &clients {
        client.gateway.relays[0].disconnect_follower();
    }
    finalize_block(&mut fixture, &[last]).await;
    for client in &mut clients {
        client.compare_messages(&fixture, &balances).await;
        let gateway = &client.gateway;
        wait_until(async || gateway.server.get_json("/v1/status").await["ready"] == true).await;
        assert!(!gateway.serving.is_finished() && !gateway.later_lineage.is_finished());
    }
    Vec::from_iter(
        clients
            .iter()
            .map(|client| client.was_altered.load(Ordering::Relaxed)),
    )
}

#[test]
fn no_field_can_be_forged_on_protocol_5() {
    assert!(check_forgeries(Rules::V5, list_field_forgeries()).contains(&true));
}

#[test]
fn no_field_can_be_forged() {
    assert!(check_forgeries(Rules::LATEST, list_field_forgeries()).contains(&true));
}

#[test]
fn overwritten_bytes_forge_nothing() {
    for (rules, seeds) in [(Rules::V5, 0..24), (Rules::LATEST, 24..48)] {
        assert!(check_forgeries(rules, seeds.map(create_byte_forgery).collect()).contains(&true));
    }
}
