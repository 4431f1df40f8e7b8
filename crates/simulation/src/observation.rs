//! Feeds the nodes' events to the checker, and prints their logs.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::SystemTime;

use meterchain_node::wire::SeedShare;
use meterchain_platform::{NodeEvent, ObserverGuard, observe_events};
use meterchain_types::{Hash, ThresholdSignature, TransactionId};
use tracing::field::Field;
use tracing::subscriber::DefaultGuard;
use tracing::{Dispatch, Event, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::checker::{LARGE_RECEIPT_BYTES, SharedChecker};
use crate::machine::Machine;
use crate::runtime::{charge_execution, get_current_task};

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

/// Returns a monitor that prints the log events that `log_filter` selects.
pub(crate) fn create_monitor(
    checker: SharedChecker,
    log_filter: Targets,
    start_time: SystemTime,
) -> Monitor {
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
    let subscriber = tracing_subscriber::registry().with(printer.with_filter(log_filter));
    Monitor {
        checker,
        dispatch: subscriber.into(),
    }
}

/// The receivers of a run's events and logs.
#[derive(Clone)]
pub(crate) struct Monitor {
    pub checker: SharedChecker,
    dispatch: Dispatch,
}

impl Monitor {
    /// Observes the calling thread until the guards are dropped. Its work takes the time of `machine`.
    pub fn install(&self, machine: Option<Arc<Machine>>) -> (DefaultGuard, ObserverGuard) {
        let checker = self.checker.clone();
        let observe = move |event| match event {
            NodeEvent::FuelIntervalUsed | NodeEvent::ColdKeyAccessed { .. } => {
                machine
                    .iter()
                    .for_each(|machine| machine.perform_work(event));
            }
            _ => check_event(&checker, event),
        };
        (
            tracing::dispatcher::set_default(&self.dispatch),
            observe_events(observe),
        )
    }
}

fn check_event(checker: &SharedChecker, event: NodeEvent) {
    let (machine_index, _) = get_current_task();
    let mut checker = checker.lock();
    let counter = match event {
        NodeEvent::VoteSigned { epoch, view, vote } => {
            return checker.check_vote((machine_index, epoch, view), vote);
        }
        NodeEvent::StreamStarted { epoch, view } => {
            return checker.check_stream_start((machine_index, epoch, view));
        }
        NodeEvent::BlockRejected { block_id, rule } => {
            return checker.check_rejection(machine_index, Hash(block_id), rule);
        }
        NodeEvent::TransactionsExecuted { count } => return charge_execution(count),
        NodeEvent::FuelIntervalUsed | NodeEvent::ColdKeyAccessed { .. } => return,
        NodeEvent::RandomDrawn {
            transaction_id,
            seed,
            first_byte,
        } => {
            return (checker.draws).record_draw(
                TransactionId(transaction_id),
                Hash(seed),
                first_byte,
            );
        }
        NodeEvent::SeedShareSent {
            height,
            message,
            subject,
            signature,
        } => {
            let share = SeedShare {
                subject: Hash(subject),
                signature: ThresholdSignature(signature),
            };
            let (request, final_height) =
                ((height, Hash(message)), checker.get_head().header.height);
            return (checker.tickets).record_share(machine_index, request, share, final_height);
        }
        NodeEvent::TurnSkipped { reason } => {
            return checker.add_count(format!("skipped_turn.{reason}"), 1);
        }
        NodeEvent::NullifyReleased { epoch, view } => {
            checker.record_release((machine_index, epoch, view));
            "gate.released_votes"
        }
        NodeEvent::BlockCertified { block_id, height } => {
            return checker.check_certification(machine_index, Hash(block_id), height);
        }
        NodeEvent::CertificationAwaitsFinalBlock => "node.certifications_awaiting_a_final_block",
        NodeEvent::VoteWithheld => "gate.withheld_votes",
        NodeEvent::GateOpened => "gate.opened",
        NodeEvent::VotingRecordRepaired => "gate.repaired_records",
        NodeEvent::BoundaryRepeated => "consensus.repeated_boundaries",
        NodeEvent::DraftDiscarded => "node.discarded_drafts",
        NodeEvent::ChunkRepaired => "node.repaired_chunks",
        NodeEvent::ReceiptStreamed { byte_count } if byte_count < LARGE_RECEIPT_BYTES => return,
        NodeEvent::ReceiptStreamed { .. } => "node.streamed_large_receipts",
        NodeEvent::ParentMissing => "node.declined_turns",
        NodeEvent::PollRequestReceived => "gate.poll_requests",
        NodeEvent::BlockRequested => "node.block_requests",
    };
    checker.add_count(counter, 1);
}
