//! Feeds the nodes' log events to the checker, so that production code needs no test hooks.
//! The tests require each counter to be non-zero, which exposes a renamed message.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::SystemTime;

use tracing::field::Field;
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::checker::SharedChecker;
use crate::runtime::get_current_task;

/// Log messages and the counters that they increment.
const COUNTED_MESSAGES: [(&str, &str); 8] = [
    ("rejoin gate opened", "gate.opened"),
    ("gate withheld a vote", "gate.withheld_votes"),
    ("gate released a nullify vote", "gate.released_votes"),
    (
        "deleting the corrupt rejoin gate record",
        "gate.repaired_records",
    ),
    (
        "proposing the epoch boundary again",
        "consensus.repeated_boundaries",
    ),
    ("requested a missing block", "node.block_requests"),
    ("discarded a draft", "node.discarded_drafts"),
    (
        "declined to lead because the parent block is not replayed yet",
        "node.declined_turns",
    ),
];

type Fields = BTreeMap<&'static str, String>;

struct FieldLayer<F>(F);

impl<S: Subscriber, F: Fn(&str, String, Fields) + 'static> Layer<S> for FieldLayer<F> {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut fields = Fields::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            fields.insert(
                field.name(),
                format!("{value:?}").trim_matches('"').to_owned(),
            );
        });
        self.0(
            event.metadata().target(),
            fields.remove("message").unwrap_or_default(),
            fields,
        );
    }
}

/// Observes the log events of the calling thread until the guard is dropped.
pub(crate) fn install_monitor(
    checker: SharedChecker,
    log_filter: Targets,
    start_time: SystemTime,
) -> DefaultGuard {
    let printer = FieldLayer(move |target: &str, message: String, fields: Fields| {
        let (machine_index, time) = get_current_task();
        let elapsed_seconds = time
            .duration_since(start_time)
            .unwrap_or_default()
            .as_secs_f64();
        let fields: Vec<_> = fields
            .iter()
            .map(|(name, value)| format!("{name}={value}"))
            .collect();
        println!(
            "{elapsed_seconds:8.3} p{machine_index} {target}: {message} {}",
            fields.join(" ")
        );
    });
    let monitor = FieldLayer(move |_: &str, message: String, fields: Fields| {
        check_event(&checker, &message, &fields)
    });
    let monitored_targets = Targets::from_iter(
        ["meterchain_consensus", "meterchain_node"].map(|target| (target, Level::DEBUG)),
    );
    let subscriber = tracing_subscriber::registry()
        .with(printer.with_filter(log_filter))
        .with(monitor.with_filter(monitored_targets));
    tracing::subscriber::set_default(subscriber)
}

fn check_event(checker: &SharedChecker, message: &str, fields: &Fields) {
    let (machine_index, _) = get_current_task();
    let get_voter_view = || {
        (
            machine_index,
            fields["epoch"].parse().unwrap(),
            fields["view"].parse().unwrap(),
        )
    };
    let mut checker = checker.lock();
    match message {
        "signed a vote" => {
            checker.check_vote(get_voter_view(), &fields["kind"], &fields["proposal"])
        }
        "sent a chunk" if fields["index"] == "0" => checker.check_stream_start(get_voter_view()),
        "gate released a nullify vote" => checker.record_release(get_voter_view()),
        "rejected an invalid block" => {
            checker.check_rejection(machine_index, &fields["block_id"], &fields["rule"])
        }
        _ => {}
    }
    if let Some((_, counter)) = COUNTED_MESSAGES
        .iter()
        .find(|(counted_message, _)| *counted_message == message)
    {
        checker.add_count(*counter, 1);
    }
}
