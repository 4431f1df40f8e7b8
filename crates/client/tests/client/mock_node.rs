use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use meterchain_models::ChainParameters;
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Hash, Parameters, get_slot};
use serde_json::{Value, json};

#[derive(Default)]
pub struct Script {
    pub chain_byte: u8,
    pub incarnation: u32,
    pub protocol_version: u32,
    pub height: u64,
    pub first_height: u64,
    pub clock_offset_slots: i64,
    pub is_stale: bool,
    pub is_down: bool,
    pub has_diverged: bool,
    /// How many reads get `history_unavailable`, as from restored nodes behind a proxy.
    pub unavailable_count: u32,
    /// The `first_height` of successive requests, in a cycle, as behind a round-robin proxy.
    pub first_heights: VecDeque<u64>,
    /// The results of successive submissions; `null` is a response that is not JSON.
    pub submission_results: VecDeque<Value>,
}

pub struct MockNode {
    pub url: String,
    script: Arc<Mutex<Script>>,
}

impl MockNode {
    pub async fn start(script: Script) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = listener.local_addr().unwrap().to_string();
        let script = Arc::new(Mutex::new(script));
        let router = Router::new()
            .fallback(answer_request)
            .with_state(script.clone());
        tokio::spawn(async { axum::serve(listener, router).await });
        Self { url, script }
    }

    pub fn edit_script(&self) -> MutexGuard<'_, Script> {
        self.script.lock().unwrap()
    }
}

pub fn create_error(code: &str, is_retryable: bool) -> Value {
    json!({ "code": code, "message": "", "retryable": is_retryable, "details": {} })
}

async fn answer_request(State(script): State<Arc<Mutex<Script>>>, request: Request) -> Response {
    let mut script = script.lock().unwrap();
    if let Some(height) = script.first_heights.pop_front() {
        script.first_height = height;
        script.first_heights.push_back(height);
    }
    let (chain_id, height) = (Hash([script.chain_byte; 32]), script.height);
    let block_id = Hash::ZERO;
    let slot = get_slot(SystemClock.now_us()).saturating_add_signed(script.clock_offset_slots);
    let parse_header = |name: &str| -> u64 {
        (request.headers().get(name)).map_or(0, |value| value.to_str().unwrap().parse().unwrap())
    };
    let min_height = parse_header("meterchain-min-height");
    let is_abandoned =
        min_height > 0 && parse_header("meterchain-incarnation") < script.incarnation.into();
    let create_header = |height: u64| {
        json!({
            "height": height, "slot": 0, "time_us": 0, "id": block_id,
            "parent_id": block_id, "producer": "p0", "state_root": block_id, "epoch": 0, "view": 0, "seed": block_id,
        })
    };
    let body = match request.uri().path() {
        _ if script.is_down => Value::Null,
        _ if is_abandoned => json!({ "error": create_error("branch_abandoned", false) }),
        _ if height < min_height => {
            let mut error = create_error("not_ready", true);
            error["details"] = json!({ "height": height, "min_height": min_height });
            json!({ "error": error })
        }
        "/v1/blocks" => {
            let Query(query) = Query::<HashMap<String, u64>>::try_from_uri(request.uri()).unwrap();
            let header = create_header(*query.get("from_height").unwrap_or(&height));
            json!({ "first_height": 0, "final_height": height, "blocks": [header] })
        }
        "/v1/stream" => {
            let header = create_header(height);
            return format!("event: status\ndata: {{}}\n\nevent: block\ndata: {header}\n\n")
                .into_response();
        }
        "/v1/status" => json!({
            "ready": !script.is_stale,
            "final_height": height,
            "final_slot": slot,
            "final_block_id": block_id,
            "incarnation": script.incarnation,
            "protocol_version": script.protocol_version,
            "max_protocol_version": 5,
            "state_root": Hash::ZERO,
            "pending_count": 0,
            "pending_bill_us": "0",
            "version": "0.4.0",
            "age_ms": 0,
            "chain_id": chain_id,
            "stale": script.is_stale,
            "has_diverged": script.has_diverged,
            "first_height": script.first_height,
        }),
        "/v1/chain" => json!({
            "chain_id": chain_id,
            "protocol_version": 1,
            "epoch": 0,
            "producers": [],
            "parameters": ChainParameters { epoch: Parameters::for_capacity(1), window_slots: 1, precision: 1, slot_duration_us: 1, max_lifetime_slots: 1 },
            "is_devnet": true,
        }),
        "/v1/transactions" => match script.submission_results.pop_front().unwrap() {
            Value::Null => Value::Null,
            result => json!({ "results": [result] }),
        },
        _ if script.unavailable_count > 0 => {
            script.unavailable_count -= 1;
            json!({ "error": create_error("history_unavailable", false) })
        }
        _ => json!({ "height": height, "first_height": script.first_height }),
    };
    let status = match body.get("error") {
        _ if body.is_null() => return StatusCode::BAD_GATEWAY.into_response(),
        Some(_) if is_abandoned => StatusCode::CONFLICT,
        Some(_) => StatusCode::SERVICE_UNAVAILABLE,
        None => StatusCode::OK,
    };
    let headers = [
        ("meterchain-chain-id", chain_id.to_string()),
        ("meterchain-height", height.to_string()),
        ("meterchain-slot", slot.to_string()),
        ("meterchain-incarnation", script.incarnation.to_string()),
        (
            "meterchain-protocol-version",
            script.protocol_version.to_string(),
        ),
        ("meterchain-age-ms", 0.to_string()),
        ("meterchain-stale", script.is_stale.to_string()),
    ];
    (status, headers, Json(body)).into_response()
}
