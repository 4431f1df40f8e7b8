//! Finds the tickets that an upgrade's code would have to settle.
//!
//! Leaders take no commit shortly before an activation, so only the tickets that wait are at risk.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use meterchain_client::{Client, ContractInfo, PendingTicket};
use meterchain_types::{Rules, SLOT_DURATION_US};

use super::overrides::{ChangeKind, Findings};

/// A ticket is settled about a block after its commit, so an older one is in a backlog or has no seed.
const MAX_ORDINARY_AGE_SLOTS: u64 = 4;
/// The shortest delay in which the tickets of a deployment's own block are settled, if one leader fails.
const MIN_DELAY_SLOTS: u64 = 4;
/// The time between this check and the block of the deployment.
const SUBMISSION_SLOTS: u64 = 120;

/// Returns the tickets of `deployed` that may still be pending at an activation, or `None` if the node
/// is of release 0.5.0, which cannot list them.
async fn list_waiting_tickets(
    client: &Client,
    deployed: &ContractInfo,
) -> Result<Option<Vec<PendingTicket>>> {
    let mut tickets = match client.list_pending_tickets(deployed.name).await {
        Err(error) if error.code() == Some("not_found") => return Ok(None),
        result => result?,
    };
    if deployed.is_paused {
        return Ok(Some(tickets));
    }
    // Only time tells a backlog from the tickets of the latest block.
    let ids = BTreeSet::from_iter(tickets.iter().map(|ticket| ticket.id));
    for _ in 0..MAX_ORDINARY_AGE_SLOTS {
        if tickets.iter().all(|ticket| ticket.failure.is_some()) {
            break;
        }
        tokio::time::sleep(Duration::from_micros(SLOT_DURATION_US)).await;
        tickets = client.list_pending_tickets(deployed.name).await?;
        tickets.retain(|ticket| ids.contains(&ticket.id));
    }
    Ok(Some(tickets))
}

/// How an upgrade changes the actions of a contract that commits tickets.
pub(super) struct ActionChanges<'a> {
    /// The actions that it removes, or whose arguments it does not keep.
    pub changed_actions: Vec<&'a str>,
    /// Returns whether only the previous module decodes a ticket.
    pub is_broken: &'a (dyn Fn(&PendingTicket) -> bool + Sync),
    pub is_activated: bool,
}

pub(super) async fn check_tickets(
    client: &Client,
    deployed: &ContractInfo,
    changes: ActionChanges<'_>,
    findings: &mut Findings,
) -> Result<()> {
    let chain = client.get_chain().await?;
    let is_failure_final = !changes.is_activated
        && Rules::find(chain.protocol_version)
            .is_some_and(|rules| !rules.has_sponsored_settlements);
    let tickets = list_waiting_tickets(client, deployed).await?;
    for ticket @ PendingTicket { action, .. } in tickets.iter().flatten() {
        if (changes.is_broken)(ticket) {
            findings.add(
                ChangeKind::Tickets,
                action,
                [format!("a ticket of {action} is pending")],
            );
        } else if is_failure_final {
            let description = format!(
                "a ticket of {action} is pending, which protocol version 5 loses if the new code needs more fuel"
            );
            findings.add(ChangeKind::Tickets, action, [description]);
        }
    }
    if !is_failure_final || changes.changed_actions.is_empty() {
        return Ok(());
    }
    // A block must hold a scheduled call, so under version 5 no leader can hold back its commit.
    let last_slot = deployed.slot + SUBMISSION_SLOTS + chain.parameters.deployment_delay_slots;
    let calls = client.list_scheduled_calls(deployed.name, 1).await?.calls;
    let is_due = |slot: u64| slot <= last_slot && !deployed.is_paused;
    let cause = match tickets {
        None => "a node of release 0.5.0 neither lists nor protects them",
        Some(_)
            if calls
                .iter()
                .any(|call| call.due_slot.parse().is_ok_and(is_due)) =>
        {
            "a scheduled call can commit one until the activation"
        }
        Some(_)
            if chain.parameters.deployment_delay_slots < MIN_DELAY_SLOTS && !deployed.is_paused =>
        {
            "deployment_delay_slots is too short to settle the latest ones"
        }
        Some(_) => return Ok(()),
    };
    for action in changes.changed_actions {
        let description = format!("{action} changes, which loses any ticket of it, and {cause}");
        findings.add(ChangeKind::Tickets, action, [description]);
    }
    Ok(())
}
