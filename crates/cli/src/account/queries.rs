//! The account commands that only read.

use meterchain_client::{AccountInfo, RoleInfo};
use meterchain_types::{KeyScope, Name};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::options::Network;
use crate::output::Output;
use crate::public_key::KeyText;
use crate::time::format_slot_time;

fn describe_role(
    RoleInfo {
        rights,
        available_action_count,
    }: &RoleInfo,
) -> String {
    let creation = format!("create accounts of up to {} us", rights.max_allowance_us);
    let recovery = format!("recover accounts of up to {} us", rights.max_allowance_us);
    let raise = format!("raise allowances to {} us", rights.max_allowance_us);
    let names = [
        rights.can_create_accounts.then_some(creation.as_str()),
        rights.can_recover.then_some(recovery.as_str()),
        rights.can_raise_allowances.then_some(raise.as_str()),
        rights.can_ban.then_some("ban"),
        rights.can_pause.then_some("pause"),
    ];
    format!(
        "role       {}; {available_action_count} of {} daily actions available",
        Vec::from_iter(names.into_iter().flatten()).join(", "),
        rights.actions_per_day
    )
}

pub async fn find_accounts(
    network: &Network,
    public_key: KeyText,
    output: Output,
) -> anyhow::Result<()> {
    // A secret key must not reach a node's log.
    let names = network
        .client
        .list_key_holders(&public_key.verify()?)
        .await?;
    anyhow::ensure!(
        !names.is_empty(),
        "no account has {public_key} as a full key"
    );
    let text = Vec::from_iter(names.iter().map(Name::as_str)).join("\n");
    output.print_result(&network.mark_staleness(json!({ "accounts": names })), text)
}

pub async fn show_account(
    network: &Network,
    name: Name,
    required_us: Option<u64>,
    output: Output,
) -> anyhow::Result<()> {
    let query = required_us
        .map(|required_us| format!("?required_us={required_us}"))
        .unwrap_or_default();
    let response: Value = network
        .client
        .get_json(&format!("/v1/accounts/{name}{query}"))
        .await?;
    let AccountInfo {
        height,
        slot,
        cpu,
        keys,
        threshold,
        can_deploy,
        storage_quota_bytes,
        is_banned,
        unpaid_us,
        role,
        sponsorship,
        ..
    } = AccountInfo::deserialize(&response)?;
    let mut lines = vec![
        format!(
            "account    {name} at height {height}, {}",
            format_slot_time(slot)
        ),
        format!(
            "cpu        {} us available, {} of {} us used",
            cpu.available_us, cpu.used_us, cpu.allowance_us
        ),
    ];
    lines.extend(required_us.map(|required_us| match cpu.retry_slot {
        _ if required_us <= cpu.available_us => {
            format!("           {required_us} us are available now")
        }
        Some(retry_slot) => format!(
            "           {required_us} us are available from {}",
            format_slot_time(retry_slot)
        ),
        None => format!("           {required_us} us exceed the whole allowance"),
    }));
    lines.push(format!(
        "contract   {}, with a quota of {storage_quota_bytes} bytes",
        if can_deploy {
            "may deploy"
        } else {
            "may not deploy"
        }
    ));
    lines.extend(
        (unpaid_us > 0).then(|| format!("unpaid     {unpaid_us} us, which the next bills collect")),
    );
    lines.extend(is_banned.then(|| "banned     its transactions are refused".to_owned()));
    lines.extend(role.as_ref().map(describe_role));
    lines.extend(sponsorship.map(|offer| {
        format!(
            "sponsors   {}, with {} us for each player",
            offer.calls, offer.player_allowance_us
        )
    }));
    lines.push(format!("threshold  {threshold}"));
    lines.extend(keys.iter().map(|key| match &key.scope {
        KeyScope::Full if key.public_key.is_passkey() => {
            format!("passkey    {} full", KeyText::new(key.public_key))
        }
        KeyScope::Full => format!("key        {} full", KeyText::new(key.public_key)),
        KeyScope::Session { calls, expiry_slot } => format!(
            "key        {} for {calls} until {}",
            KeyText::new(key.public_key),
            format_slot_time(*expiry_slot)
        ),
    }));
    output.print_result(&network.mark_staleness(response), lines.join("\n"))
}
