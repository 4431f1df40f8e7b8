//! Keeps a session with one follower, active or standby, and handles its messages.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use meterchain_api::Api;
use meterchain_api::link::{
    Finality, FollowerMessage, FollowerStatus, ProvenRows, Reply, Request, RowsRefusal,
};
use meterchain_models::FollowerReport;
use meterchain_storage::SignedLineage;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::blocks::Publisher;
use crate::error::{LinkError, Violation};
use crate::failover::SILENCE_TIMEOUT;
use crate::link::{Input, Link};
use crate::recovery::check_lineage;
use crate::shared::{Follower, FollowerView, LONG_CALL_TIMEOUT, Session, Shared};
use crate::verifier::is_provable;

const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A follower that has sent invalid data is not contacted for this long.
const BAN_DURATION: Duration = Duration::from_secs(60);
/// The link also bounds their bytes.
const INPUT_QUEUE_LENGTH: usize = 4_096;

/// Returns only a verified lineage with a later recovery than the gateway's.
pub async fn connect_follower(shared: &Arc<Shared>, api: &Api, index: usize) -> Arc<SignedLineage> {
    let follower = &shared.followers[index];
    loop {
        let error = match run_session(shared, api, index).await {
            Ok(lineage) => return lineage,
            Err(error) => error,
        };
        let (is_invalid, message) = (matches!(*error, LinkError::Invalid(_)), error.to_string());
        {
            let mut view = follower.view.lock();
            if view.session.take().is_some() || view.error.as_ref() != Some(&message) {
                warn!(
                    follower = follower.address,
                    "no link to a follower: {message}"
                );
            }
            (view.tip, view.error) = (None, Some(message));
        }
        shared.follower_signal.notify_one();
        if is_invalid {
            (shared
                .metrics
                .invalid_messages
                .with_label_values(&[&follower.address]))
            .inc();
        }
        sleep(if is_invalid {
            BAN_DURATION
        } else {
            RECONNECT_DELAY
        })
        .await;
    }
}

async fn run_session(
    shared: &Arc<Shared>,
    api: &Api,
    follower_index: usize,
) -> Result<Arc<SignedLineage>, Arc<LinkError>> {
    let follower = &shared.followers[follower_index];
    let ((feed, feed_connection), (queries, query_connection)) = tokio::try_join!(
        Link::connect(&follower.address),
        Link::connect(&follower.address)
    )?;
    let (end, mut end_receiver) = watch::channel(None);
    let session = Arc::new(Session {
        follower_index,
        feed,
        queries,
        end,
    });
    let is_reachable = || {
        let view = follower.view.lock();
        (view.status.as_ref())
            .is_none_or(|status| shared.resources.peer_filter.is_reachable(&status.name))
    };
    let (input, messages) = mpsc::channel(INPUT_QUEUE_LENGTH);
    let publisher = Publisher {
        shared,
        api,
        session: &session,
    };
    let get_error = |end: Result<Infallible, LinkError>| match end {
        Err(error) => error,
    };
    let error = tokio::select! {
        biased;
        _ = end_receiver.changed() => LinkError::closed("the session has ended"),
        end = feed_connection.carry_messages(Some(input), is_reachable) => get_error(end),
        end = query_connection.carry_messages(None, is_reachable) => get_error(end),
        end = session.feed.send_pings() => get_error(end),
        end = handle_messages(publisher, follower, messages) => match end {
            Ok(lineage) => return Ok(lineage),
            Err(error) => error,
        },
    };
    session.close(error);
    let cause = session.end.borrow().clone();
    Err(cause.expect("the session is closed"))
}

async fn handle_messages(
    publisher: Publisher<'_>,
    follower: &Follower,
    mut messages: mpsc::Receiver<Input>,
) -> Result<Arc<SignedLineage>, LinkError> {
    let mut last_status = None;
    while let Some(Input {
        message,
        arrival_time,
        permit: _permit,
    }) = messages.recv().await
    {
        match (message, &last_status) {
            (FollowerMessage::Status(mut status), _) => {
                // Otherwise the delay of this link would pass for a step of the producers' clocks.
                let delay = publisher.session.feed.get_round_trip() + arrival_time.elapsed();
                status.max_delay_ms = (status.max_delay_ms)
                    .map(|delay_ms| delay_ms.saturating_add(delay.as_millis() as u64));
                if let Some(lineage) = accept_status(&publisher, follower, &status).await? {
                    return Ok(lineage);
                }
                last_status = Some(status);
            }
            (FollowerMessage::Block { block, is_applied }, Some(_)) => {
                let epoch = (block
                    .finality
                    .descendants
                    .last()
                    .unwrap_or(&block.block.header))
                .epoch;
                if let Some(lineage) = learn_ancestry(&publisher, epoch, 0).await? {
                    return Ok(lineage);
                }
                publisher.accept_block(block, is_applied).await?;
            }
            (
                FollowerMessage::Applied {
                    height,
                    age_ms,
                    contracts,
                },
                Some(status),
            ) => {
                let age = Duration::from_millis(age_ms) + arrival_time.elapsed();
                publisher
                    .accept_state(height, age, contracts, status)
                    .await?;
            }
            (FollowerMessage::Rows(rows), Some(_)) => accept_rows(&publisher, rows).await?,
            _ => return Err(Violation::Protocol("expected a status first").into()),
        }
    }
    Err(LinkError::closed("the link has closed"))
}

async fn accept_rows(publisher: &Publisher<'_>, rows: ProvenRows) -> Result<(), LinkError> {
    if !publisher.shared.is_active(publisher.session) {
        return Ok(());
    }
    let height = rows.height;
    (publisher.api.publish_remote_rows(rows).await).map_err(|refusal| match refusal {
        RowsRefusal::WrongProof => Violation::WrongState(height).into(),
        RowsRefusal::UnknownBlock => LinkError::Closed(format!(
            "it has sent rows of block {height}, which the gateway lacks"
        )),
    })
}

async fn accept_status(
    publisher: &Publisher<'_>,
    follower: &Follower,
    status: &FollowerStatus,
) -> Result<Option<Arc<SignedLineage>>, LinkError> {
    let shared = publisher.shared;
    if status.chain_id != shared.resources.anchor.chain_id {
        return Err(Violation::WrongChain(status.chain_id).into());
    }
    // A follower that has missed a recovery is correct, and has abandoned blocks.
    let is_on_lineage = status.incarnation == shared.verifier.lineage.get_current().number;
    let tip = status.tip.as_ref().filter(|_| is_on_lineage);
    let epoch = tip.map_or(0, |(header, _)| header.epoch);
    if let Some(lineage) = learn_ancestry(publisher, epoch, status.highest_incarnation).await? {
        return Ok(Some(lineage));
    }
    let tip = match tip
        .map(|(header, finality)| (header, shared.verifier.verify_header(header, finality)))
    {
        Some((header, Ok(()))) => Some(header.clone()),
        // The follower has not stored the previous epoch's last block yet.
        Some((_, Err(LinkError::UnknownEpoch(_)))) | None => None,
        Some((_, Err(error))) => return Err(error),
    };
    {
        let mut view = follower.view.lock();
        let previous_obstacle = find_obstacle(shared, &view);
        view.session = Some(publisher.session.clone());
        view.status = Some(status.clone());
        view.tip = tip.or(view.tip.take());
        let obstacle = find_obstacle(shared, &view);
        if obstacle != previous_obstacle {
            let state = obstacle.unwrap_or_else(|| "it is usable".to_owned());
            info!(
                follower = follower.address,
                "a follower has changed: {state}"
            );
            shared.follower_signal.notify_one();
        }
    }
    publisher.accept_status(status);
    Ok(None)
}

/// Learns the producers up to `epoch` and the recoveries up to `incarnation`, unless they are known.
/// Returns the lineage if it is later than the gateway's.
async fn learn_ancestry(
    Publisher {
        shared, session, ..
    }: &Publisher<'_>,
    epoch: u64,
    incarnation: u32,
) -> Result<Option<Arc<SignedLineage>>, LinkError> {
    let (verifier, first_epoch) = (&shared.verifier, shared.verifier.get_latest_epoch());
    let known_incarnation = verifier.lineage.get_current().number;
    if epoch <= first_epoch && incarnation <= known_incarnation {
        return Ok(None);
    }
    let call = timeout(
        LONG_CALL_TIMEOUT,
        session.call(Request::GetAncestry { first_epoch }),
    );
    let Reply::Ancestry {
        lineage,
        boundaries,
    } = call.await.map_err(LinkError::closed)??
    else {
        return Err(LinkError::unexpected_reply());
    };
    if let Some(signed) =
        lineage.filter(|signed| signed.lineage().get_current().number > known_incarnation)
    {
        check_lineage(shared, &shared.followers[session.follower_index], &signed).await?;
        return Ok(Some(signed));
    }
    if incarnation > known_incarnation {
        return Err(Violation::Protocol("it does not prove its incarnation").into());
    }
    for (header, certificate) in boundaries {
        let descendants = Vec::new();
        verifier.verify_header(
            &Arc::new(header),
            &Finality {
                descendants,
                certificate,
            },
        )?;
        // A long chain has many epochs, and this thread carries the other followers' blocks.
        tokio::task::yield_now().await;
    }
    Ok(None)
}

/// Returns why the gateway cannot use a follower, or `None` if it can.
pub fn find_obstacle(shared: &Shared, view: &FollowerView) -> Option<String> {
    let session = view.session.as_ref().filter(|session| session.is_open());
    let Some((session, status)) = session.zip(view.status.as_ref()) else {
        return Some(
            view.error
                .clone()
                .unwrap_or_else(|| "it is not connected".to_owned()),
        );
    };
    let incarnation = shared.verifier.lineage.get_current().number;
    Some(match &view.tip {
        _ if session.get_silence() >= SILENCE_TIMEOUT => "it is silent".to_owned(),
        _ if status.is_draining => "it is shutting down".to_owned(),
        _ if status.incarnation != incarnation => {
            format!(
                "it is in incarnation {}, expected {incarnation}",
                status.incarnation
            )
        }
        Some(tip) if !is_provable(tip) => format!(
            "the chain has protocol version {}, whose receipts this gateway cannot verify",
            tip.protocol_version
        ),
        Some(_) if status.phase.has_caught_up() => return None,
        _ => "it has not caught up".to_owned(),
    })
}

pub fn describe_follower(shared: &Shared, follower: &Follower) -> FollowerReport {
    let view = follower.view.lock();
    FollowerReport {
        name: view.status.as_ref().map(|status| status.name.clone()),
        is_active: (view.session.as_ref()).is_some_and(|session| shared.is_active(session)),
        height: view.tip.as_ref().map(|tip| tip.height),
        error: find_obstacle(shared, &view),
    }
}
