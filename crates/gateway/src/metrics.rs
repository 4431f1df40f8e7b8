//! A gateway's Prometheus metrics. The API adds its own.

use prometheus::core::Collector;
use prometheus::{IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};

/// A follower chooses the code of a refusal, and each code is a series.
const MAX_REFUSAL_CODE_COUNT: usize = 64;

pub struct Metrics {
    registry: Registry,
    pub final_height: IntGauge,
    pub usable_followers: IntGauge,
    pub pending_transactions: IntGauge,
    pub failovers: IntCounter,
    pub submissions: IntCounter,
    pub resubmissions: IntCounter,
    pub entries: IntCounter,
    pub state_reads: IntCounter,
    pub forwarded_requests: IntCounter,
    pub invalid_messages: IntCounterVec,
    refusals: IntCounterVec,
    refusal_codes: parking_lot::Mutex<ahash::HashSet<String>>,
}

fn register_metric<T: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<T>,
) -> T {
    let metric = metric.expect("the name is valid");
    (registry.register(Box::new(metric.clone()))).expect("the name is unique");
    metric
}

impl Default for Metrics {
    fn default() -> Self {
        let registry = Registry::new();
        let describe =
            |name: &str, help: &str| Opts::new(format!("meterchain_gateway_{name}"), help);
        let add_gauge =
            |name, help| register_metric(&registry, IntGauge::with_opts(describe(name, help)));
        let add_counter =
            |name, help| register_metric(&registry, IntCounter::with_opts(describe(name, help)));
        let add_counters = |name, help, label| {
            register_metric(
                &registry,
                IntCounterVec::new(describe(name, help), &[label]),
            )
        };
        Self {
            final_height: add_gauge("final_height", "The height that reads are answered from"),
            usable_followers: add_gauge(
                "usable_followers",
                "Followers that are connected and have caught up",
            ),
            pending_transactions: add_gauge(
                "pending_transactions",
                "Transactions admitted through this gateway and not final",
            ),
            failovers: add_counter("failovers_total", "Changes of the active follower"),
            submissions: add_counter("submissions_total", "Transactions sent to a follower"),
            resubmissions: add_counter(
                "resubmissions_total",
                "Pending transactions sent again after a failover",
            ),
            entries: add_counter("entries_total", "Verified entries in the followed blocks"),
            state_reads: add_counter("state_reads_total", "Reads of the state sent to a follower"),
            forwarded_requests: add_counter(
                "forwarded_requests_total",
                "Requests that a follower answered without a proof",
            ),
            invalid_messages: add_counters(
                "invalid_messages_total",
                "Messages that failed verification",
                "follower",
            ),
            refusals: add_counters("refusals_total", "Refused transactions", "code"),
            refusal_codes: parking_lot::Mutex::default(),
            registry,
        }
    }
}

impl Metrics {
    pub fn record_refusal(&self, code: &str) {
        let mut codes = self.refusal_codes.lock();
        if codes.contains(code)
            || (codes.len() < MAX_REFUSAL_CODE_COUNT && codes.insert(code.to_owned()))
        {
            self.refusals.with_label_values(&[code]).inc();
        }
    }

    pub fn render_text(&self) -> String {
        (TextEncoder::new().encode_to_string(&self.registry.gather())).unwrap_or_default()
    }
}
