//! Creates metrics under the `meterchain_` prefix.

use prometheus::core::Collector;
use prometheus::{
    Gauge, GaugeVec, Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, TextEncoder,
};

const VALID_DEFINITION: &str = "metric names are valid and unique constants";

pub(super) struct Registry(prometheus::Registry);

impl Registry {
    pub fn new() -> Self {
        Self(
            prometheus::Registry::new_custom(Some("meterchain".to_owned()), None)
                .expect(VALID_DEFINITION),
        )
    }

    pub fn add_gauge(&self, name: &str, help: &str) -> Gauge {
        self.add_metric(Gauge::new(name, help))
    }

    pub fn add_gauges(&self, name: &str, labels: &[&str], help: &str) -> GaugeVec {
        self.add_metric(GaugeVec::new(Opts::new(name, help), labels))
    }

    pub fn add_counter(&self, name: &str, help: &str) -> IntCounter {
        self.add_metric(IntCounter::new(name, help))
    }

    pub fn add_counters(&self, name: &str, labels: &[&str], help: &str) -> IntCounterVec {
        self.add_metric(IntCounterVec::new(Opts::new(name, help), labels))
    }

    pub fn add_histogram(&self, name: &str, buckets: &[f64], help: &str) -> Histogram {
        self.add_metric(Histogram::with_opts(
            HistogramOpts::new(name, help).buckets(buckets.to_vec()),
        ))
    }

    pub fn render_text(&self) -> String {
        TextEncoder
            .encode_to_string(&self.0.gather())
            .expect(VALID_DEFINITION)
    }

    fn add_metric<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect(VALID_DEFINITION);
        self.0
            .register(Box::new(metric.clone()))
            .expect(VALID_DEFINITION);
        metric
    }
}
