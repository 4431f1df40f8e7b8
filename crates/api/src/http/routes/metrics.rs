//! The node's metrics, followed by the API's own.

use axum::response::Response;
use prometheus::{IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};

use crate::error::{ApiError, ApiResult};
use crate::http::request_scope::RequestScope;
use crate::limits::Resource;
use crate::payload::Payload;

/// Prometheus metrics. Only on the admin address
#[utoipa::path(get, path = "/metrics", operation_id = "getMetrics", responses((status = OK, body = String)))]
pub async fn get_metrics(scope: RequestScope) -> ApiResult<Response> {
    scope.check_admin_access()?;
    let mut text = (scope.context.render_metrics)();
    append_api_metrics(&scope, &mut text).map_err(ApiError::internal)?;
    let payload = Payload::new("text/plain; version=0.0.4; charset=utf-8", text.into());
    Ok(payload.into_response(&scope.connection))
}

fn append_api_metrics(scope: &RequestScope, text: &mut String) -> prometheus::Result<()> {
    let (registry, connections) = (Registry::new(), &scope.context.connections);
    let add_gauge = |name: &str, help: &str, value: usize| {
        let gauge = IntGauge::new(format!("meterchain_api_{name}"), help)?;
        gauge.set(value as i64);
        registry.register(Box::new(gauge))
    };
    add_gauge(
        "stale",
        "1 while the API marks its answers as stale",
        scope.head.get_freshness().stale.into(),
    )?;
    add_gauge(
        "peak_buffered_bytes",
        "The highest value of meterchain_api_buffered_bytes",
        connections.get_peak_bytes(),
    )?;
    add_gauge(
        "wait_bytes",
        "The memory of the waits for admitted transactions",
        connections.get_total(Resource::WaitBytes),
    )?;
    add_gauge(
        "row_queries",
        "The distinct queries of the open row subscriptions",
        scope.context.rows.count_feeds(),
    )?;
    add_gauge("sockets", "Open WebSockets", connections.get_socket_count())?;
    add_gauge(
        "socket_limit",
        "The most WebSockets that the node admits",
        connections.get_socket_limit(),
    )?;
    let help = "WebSockets that were refused at that limit";
    let refused_sockets = IntCounter::new("meterchain_api_refused_sockets_total", help)?;
    refused_sockets.inc_by(connections.get_refused_socket_count() as u64);
    registry.register(Box::new(refused_sockets))?;
    let shedder = &scope.context.load_shedder;
    let help = "A gateway refuses new sockets from level 2, reads from 3, and submissions at 4";
    add_gauge("overload_level", help, shedder.get_level().into())?;
    let help = "Requests and socket messages that a gateway has refused for lack of CPU";
    let shed_requests = IntCounter::new("meterchain_api_shed_requests_total", help)?;
    shed_requests.inc_by(shedder.get_refusal_count());
    registry.register(Box::new(shed_requests))?;
    let help = "Connections closed to keep a resource within its limit";
    let evictions = IntCounterVec::new(
        Opts::new("meterchain_api_evictions_total", help),
        &["resource"],
    )?;
    for (resource, name, help) in [
        (
            Resource::Connections,
            "connections",
            "Open client connections",
        ),
        (
            Resource::Streams,
            "streams",
            "Open subscriptions and event streams",
        ),
        (
            Resource::Bytes,
            "buffered_bytes",
            "The memory of requests in progress and unsent responses",
        ),
    ] {
        add_gauge(name, help, connections.get_total(resource))?;
        evictions
            .with_label_values(&[name])
            .inc_by(connections.get_eviction_count(resource) as u64);
    }
    registry.register(Box::new(evictions))?;
    TextEncoder::new().encode_utf8(&registry.gather(), text)
}
