//! Periodic work: heartbeats, and probes that compare this node with a random peer.
//!
//! Without a wall clock, a late block looks like a slow chain. A certificate from a second source
//! is the only proof that the parent withholds or delays blocks.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use crate::SyncStatus;
use crate::address_book::Role;
use crate::error::PeerError;
use crate::peer::Peer;
use crate::relay::{ParentCommand, is_clearly_longer, is_usable_subtree};
use crate::runtime::{Runtime, run_with_timeout};
use crate::shared::{NetworkState, TICK};
use crate::sync::SyncState;

/// The mean time between probes while blocks arrive.
const PROBE_INTERVAL_TICKS: u32 = 8;
/// The same for a producer's children, on whose choice their whole subtrees depend.
const FIRST_LEVEL_PROBE_INTERVAL_TICKS: u32 = 3;
/// A node whose route has a noticeable delay probes in every tick, until this many probes have found
/// no better one.
const SEARCH_PROBE_COUNT: u32 = 24;
/// A node that applies nothing for this long may have dropped the blocks that it was given.
const REDELIVERY_TICKS: u64 = 16;
/// A producer probes in each of its first ticks, which makes its address known.
const ANNOUNCEMENT_TICKS: u64 = 8;
/// The mean time between the handshakes by which a producer's child makes itself known to followers.
const ANNOUNCEMENT_INTERVAL_TICKS: u32 = 6;
/// After this time without a new block, probes start at once and back off exponentially.
const STALL_TICKS: u32 = 2;
/// After this time without a new block, a producer probes peers of any role in every tick. The only
/// certificate of an epoch's last block can be with a producer that the next epoch has removed.
const LONG_STALL_TICKS: u32 = 8;
/// One in this many probes goes to a seed, so false addresses cannot isolate the node.
const SEED_PROBE_RATIO: u32 = 64;
/// One in this many probes of a node at depth 2 looks for a vacancy at a producer.
const PRODUCER_PROBE_RATIO: u32 = 8;
/// A block is late if it arrives this long after a peer has shown its certificate, for each hop.
const LATE_BLOCK_TIMEOUT: Duration = Duration::from_millis(80);
const MAX_LATE_BLOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// A late block is withheld if it has not arrived after this many further timeouts.
const WITHHELD_TIMEOUT_COUNT: u32 = 3;
/// A late block adds this to the parent's score, and a timely one subtracts 1.
const LATE_BLOCK_PENALTY: u32 = 8;
/// The score at which the parent is replaced.
const MAX_LATENESS_SCORE: u32 = 17;

/// Sends heartbeats, keeps the tree informed of the node's role and lag, and repeats deliveries
/// that the node has not applied.
pub(crate) async fn maintain_tree<E: Runtime>(context: E, shared: Arc<NetworkState>) {
    let mut local = shared.local.clone();
    let mut tick = pin!(context.sleep(TICK));
    let (mut applied_height, mut idle_ticks) = (0, 0_u64);
    loop {
        let status = local.borrow_and_update().clone();
        let sync_status = shared.get_sync_status();
        shared.tree.lock().update_local(&status, sync_status);
        tokio::select! {
            biased;
            () = &mut tick => tick.set(context.sleep(TICK)),
            result = local.changed() => if result.is_ok() { continue } else { return },
        }
        shared.tree.lock().advance_tick();
        shared.addresses.lock().advance_tick();
        idle_ticks = if status.header.height == applied_height {
            idle_ticks.saturating_add(1)
        } else {
            0
        };
        applied_height = status.header.height;
        if idle_ticks >= REDELIVERY_TICKS && idle_ticks.is_power_of_two() {
            shared.update_sync(SyncState::restart_delivery);
        }
    }
}

/// Probes random peers, which spreads addresses and certified heights, and replaces a parent that
/// is slower, further, deeper or busier than necessary.
pub(crate) async fn probe_peers<E: Runtime>(context: E, shared: Arc<NetworkState>) {
    let mut progress = (0, 0);
    let mut stalled_ticks: u32 = 0;
    let mut lateness_score = 0;
    let mut remaining_search_probes = SEARCH_PROBE_COUNT;
    for tick in 0_u64.. {
        context.sleep(shared.add_jitter(TICK)).await;
        let status = shared.status.borrow().clone();
        let previous = progress;
        progress = (
            status.parent_generation,
            shared.sync.borrow().get_relayed_height(),
        );
        stalled_ticks = if progress == previous {
            stalled_ticks.saturating_add(1)
        } else {
            0
        };
        if progress.0 != previous.0 {
            lateness_score = 0;
        }
        let route = shared.tree.lock().get_route();
        let is_far = route.is_some_and(|route| is_clearly_longer(route.delay, Duration::ZERO, 1));
        remaining_search_probes = match is_far {
            true => remaining_search_probes.saturating_sub(1),
            false => SEARCH_PROBE_COUNT,
        };
        let is_due = lateness_score > 0
            || (status.depth == Some(1) && (1..LONG_STALL_TICKS).contains(&stalled_ticks))
            || (is_far && remaining_search_probes > 0)
            || (status.depth == Some(0) && stalled_ticks >= LONG_STALL_TICKS)
            || (status.depth == Some(0) && tick < ANNOUNCEMENT_TICKS)
            || (stalled_ticks >= STALL_TICKS && stalled_ticks.is_power_of_two())
            || shared.draw_one_in(match status.depth {
                Some(1) => FIRST_LEVEL_PROBE_INTERVAL_TICKS,
                _ => PROBE_INTERVAL_TICKS,
            });
        // A producer's child probes only producers, so deeper followers would rarely learn of it.
        if !is_due && status.depth == Some(1) && shared.draw_one_in(ANNOUNCEMENT_INTERVAL_TICKS) {
            let address = (shared.addresses.lock()).choose_address(Role::Follower, |_| false);
            if let Some(address) = address {
                let _ =
                    run_with_timeout(&context, TICK, Peer::connect(&context, &shared, &address))
                        .await;
            }
        }
        // A node without a path is searching for a parent, or its ancestor is.
        let Some(depth) = status.depth.filter(|_| is_due) else {
            continue;
        };
        let Some(address) = choose_probe_address(&shared, depth, stalled_ticks) else {
            continue;
        };
        // A node that is overloaded or catching up receives blocks late whichever parent it has.
        let can_judge_parent = depth > 0
            && shared.get_sync_status() < SyncStatus::FarBehind
            && SyncStatus::from_heights(shared.get_applied_height(), shared.get_queued_height())
                < SyncStatus::Behind;
        let (offered_route, peer_status) = match Peer::connect(&context, &shared, &address).await {
            Ok(peer) => (peer.get_route(), peer.status),
            // A producer has no parent to tell it of new blocks, and a catch-up waits for distant peers.
            Err(PeerError::Timeout) if depth == 0 && stalled_ticks >= LONG_STALL_TICKS => {
                shared.update_sync(SyncState::request_catch_up);
                continue;
            }
            Err(_) => continue,
        };
        if can_judge_parent {
            lateness_score = update_lateness_score(&context, &shared, depth, lateness_score).await;
        }
        if shared.status.borrow().parent_generation != status.parent_generation {
            continue;
        }
        let scale = shared.tree.lock().get_threshold_scale();
        let route = shared.tree.lock().get_route();
        if lateness_score >= MAX_LATENESS_SCORE {
            lateness_score = 0;
            let command = ParentCommand::Replace("its blocks arrive later than other peers'");
            shared.tree.lock().request_parent_change(command);
        } else if route.is_some_and(|route| match peer_status.has_vacancy {
            true => offered_route.is_better_than(&route, scale),
            false => is_clearly_longer(route.delay, offered_route.delay, scale),
        })
            // The pongs of a node that is behind wait for its own processor.
            && shared.get_sync_status() < SyncStatus::Behind
            && is_usable_subtree(&shared, &peer_status)
            && !shared.addresses.lock().is_suspended(&address)
        {
            shared
                .tree
                .lock()
                .request_parent_change(ParentCommand::MoveTo(address));
        }
    }
}

/// Followers probe followers, so the probes that a node answers do not grow with the network.
/// Only the first two levels, whose size the fan-outs bound, regularly probe producers.
fn choose_probe_address(shared: &NetworkState, depth: usize, stalled_ticks: u32) -> Option<String> {
    let parent_address = shared.tree.lock().get_parent_address();
    let is_parent = |address: &str| parent_address.as_deref() == Some(address);
    let is_long_stall = stalled_ticks >= LONG_STALL_TICKS && stalled_ticks.is_power_of_two();
    let is_stalled_producer = depth == 0 && stalled_ticks >= LONG_STALL_TICKS;
    let role = match depth {
        0 if is_stalled_producer && shared.draw_one_in(2) => Role::Follower,
        0 | 1 => Role::Producer,
        2 if shared.draw_one_in(PRODUCER_PROBE_RATIO) => Role::Producer,
        _ if is_long_stall => Role::Producer,
        _ => Role::Follower,
    };
    let prefers_seed = shared.draw_one_in(if is_stalled_producer {
        2
    } else {
        SEED_PROBE_RATIO
    });
    let route = shared.tree.lock().get_route().filter(|_| depth == 1);
    let mut addresses = shared.addresses.lock();
    let seed = prefers_seed
        .then(|| addresses.choose_seed(is_parent))
        .flatten();
    // A parent that has become slow has neighbours, which earlier probes have found.
    let nearer = route.and_then(|route| {
        let address = addresses.choose_near_producer(is_parent)?;
        is_clearly_longer(route.delay, addresses.get_delay(&address)?, 1).then_some(address)
    });
    seed.or(nearer.filter(|_| shared.draw_one_in(2)))
        .or_else(|| addresses.choose_address(role, is_parent))
        .or(parent_address.clone())
}

/// Waits for the parent to supply the highest certified block, and returns its new score.
async fn update_lateness_score(
    context: &impl Runtime,
    shared: &NetworkState,
    depth: usize,
    score: u32,
) -> u32 {
    let certified_height = shared.verifier.get_certified_height();
    let timeout = MAX_LATE_BLOCK_TIMEOUT
        .min(LATE_BLOCK_TIMEOUT.saturating_mul(depth as u32))
        .saturating_mul(shared.tree.lock().get_threshold_scale());
    let mut sync = shared.sync.subscribe();
    let mut arrival = pin!(async {
        let _ = sync
            .wait_for(|sync| sync.get_relayed_height() >= certified_height)
            .await;
    });
    if run_with_timeout(context, timeout, &mut arrival)
        .await
        .is_ok()
    {
        score.saturating_sub(1)
    } else if run_with_timeout(
        context,
        timeout.saturating_mul(WITHHELD_TIMEOUT_COUNT),
        arrival,
    )
    .await
    .is_ok()
    {
        score.saturating_add(LATE_BLOCK_PENALTY)
    } else {
        MAX_LATENESS_SCORE
    }
}
