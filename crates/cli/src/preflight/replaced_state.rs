//! The part of the chain's state that an action overwrites or was encoded for.
//!
//! If it changes between the preparation of a transaction and its submission, the transaction
//! would silently undo that change, or give a right to keys that its signers have not seen.

use anyhow::ensure;
use meterchain_client::{AccountInfo, ChainInfo};
use meterchain_server::load_genesis;
use meterchain_types::{
    Account, AccountBase, AccountRevision, Hash, KeyScope, Name, RoleGrant, Rules, SystemAction,
    SystemRequest, UsageWindow,
};
use serde_json::{Map, Value, json};
use tokio::sync::OnceCell;

use crate::call::Call;
use crate::options::Network;

/// Values by name. It is empty for an action that replaces nothing.
pub type ReplacedState = Map<String, Value>;

fn create_state<const N: usize>(entries: [(&str, Value); N]) -> ReplacedState {
    Map::from_iter(entries.map(|(name, value)| (name.to_owned(), value)))
}

/// An epoch's number determines its producers and parameters.
pub fn describe_epochs(chain: &ChainInfo) -> ReplacedState {
    create_state([
        ("epoch", json!(chain.epoch)),
        ("next_epoch", json!(chain.next_epoch)),
    ])
}

pub async fn read_replaced_state(network: &Network, call: &Call) -> anyhow::Result<ReplacedState> {
    if call.contract != Name::SYSTEM {
        let abi = network.get_abi(call.contract).await?;
        let signature = abi.get_action(call.action.as_str())?.format_signature();
        return Ok(create_state([("arguments", signature.into())]));
    }
    let Some(action) = call.decode_system_action() else {
        return Ok(ReplacedState::new());
    };
    if let Some(name) = action.get_changed_account(call.sender)
        && !action.changes_contract()
    {
        let account = network.get_account(name).await?;
        let (revocation_count, account) = (account.revocation_count, convert_account(account));
        let mut state = describe_account(&action, &account);
        // It advances only under protocol version 4.
        if revocation_count > 0
            && action.depends_on_keys(&account)
            && !action.is_recovery(call.sender)
        {
            state.insert("revocation_count".to_owned(), revocation_count.into());
        }
        return Ok(state);
    }
    Ok(match action {
        SystemAction::ScheduleEpoch { .. } | SystemAction::ChangeEpoch { .. } => {
            describe_epochs(&network.client.get_chain().await?)
        }
        SystemAction::Deploy { .. } => {
            let contract = network.client.find_contract(call.sender).await?;
            let latest = contract.and_then(|mut contract| contract.versions.pop());
            create_state([("code_hash", json!(latest.map(|version| version.code_hash)))])
        }
        SystemAction::SetPaused { contract, .. } => {
            let contract = network.client.find_contract(contract).await?;
            create_state([(
                "is_paused",
                json!(contract.map(|contract| contract.is_paused)),
            )])
        }
        SystemAction::SetDrawKeys { .. } => {
            let chain = network.client.get_chain().await?;
            create_state([("has_draw_keys", chain.has_draw_keys.into())])
        }
        _ => ReplacedState::new(),
    })
}

/// Makes the chain itself refuse `call` if the account that it changes differs at its execution,
/// which can be minutes after [`check_unchanged`]. Protocol versions 1 to 3 cannot do so.
pub async fn attach_account_base(network: &Network, call: Call) -> anyhow::Result<Call> {
    BaseReader::new(network).attach_base(call, true).await
}

/// Attaches bases to a batch of calls, and reads what they share once.
pub struct BaseReader<'a> {
    network: &'a Network,
    rules: OnceCell<&'static Rules>,
    observed_slot: OnceCell<Option<u64>>,
}

impl<'a> BaseReader<'a> {
    pub fn new(network: &'a Network) -> Self {
        Self {
            network,
            rules: OnceCell::new(),
            observed_slot: OnceCell::new(),
        }
    }

    /// See [`attach_account_base`]. Without `allows_digest`, `call` gets no base under version 4.
    pub async fn attach_base(&self, mut call: Call, allows_digest: bool) -> anyhow::Result<Call> {
        let Some((name, action)) = decode_account_change(&call) else {
            return Ok(call);
        };
        let observed_slot = self
            .observed_slot
            .get_or_try_init(|| self.read_observed_slot());
        let base = match *observed_slot.await? {
            Some(slot) => Some(AccountBase::ObservedSlot(slot)),
            None if allows_digest && self.get_rules().await?.has_account_bases => {
                let digest = read_digest(self.network, call.sender, name, &action).await?;
                Some(AccountBase::Digest(digest))
            }
            None => None,
        };
        call.args = SystemRequest { action, base }.encode_args();
        Ok(call)
    }

    async fn get_rules(&self) -> anyhow::Result<&'static Rules> {
        let read_rules = async || {
            let chain: ChainInfo = (self.network.client)
                .request_with_retries(|node| node.get_json("/v1/chain"))
                .await?;
            anyhow::Ok(Rules::find(chain.protocol_version).unwrap_or(Rules::LATEST))
        };
        Ok(self.rules.get_or_try_init(read_rules).await?)
    }

    /// Returns the slot of the last final block, if the chain has change slots.
    ///
    /// While no node of a devnet answers, its genesis and its clock do. Any other chain needs a node,
    /// because a clock that is ahead would hide the next changes.
    async fn read_observed_slot(&self) -> anyhow::Result<Option<u64>> {
        let client = &self.network.client;
        if let Some(devnet) = &self.network.devnet
            && client.get_chain().await.is_err()
        {
            let version = load_genesis(&devnet.get_genesis_path())?.protocol_version;
            let has_slots = Rules::find(version).is_none_or(|rules| rules.has_change_slots);
            return Ok(has_slots.then(|| client.get_current_slot()));
        }
        if !self.get_rules().await?.has_change_slots {
            return Ok(None);
        }
        // Unlike the status, an account is never read below a height that the client has seen.
        let operator: AccountInfo = client
            .request_with_retries(|node| node.get_json("/v1/accounts/operator"))
            .await?;
        Ok(Some(operator.slot))
    }
}

/// Returns the account that `call` changes and its action, unless it has a base already.
pub fn decode_account_change(call: &Call) -> Option<(Name, SystemAction)> {
    let request = (call.contract == Name::SYSTEM)
        .then(|| SystemRequest::decode(&call.action, &call.args).ok())?
        .filter(|request| request.base.is_none())?;
    Some((
        request.action.get_changed_account(call.sender)?,
        request.action,
    ))
}

/// Returns the digest of the account `name` for `action` of `sender`.
async fn read_digest(
    network: &Network,
    sender: Name,
    name: Name,
    action: &SystemAction,
) -> anyhow::Result<Hash> {
    // An account that is created meanwhile has keys, and so differs from the default one.
    let account = network.client.find_account::<AccountInfo>(name).await?;
    let revision = account.as_ref().map(|account| AccountRevision {
        revocation_count: account.revocation_count,
        recovery_count: account.recovery_count,
        revoked_key_count: account.revoked_key_count,
        deployment_count: account.deployment_count,
        pause_count: account.pause_count,
        restriction_counts: account.restriction_counts,
        revoked_keys: account.revoked_keys.clone(),
    });
    let account = account.map(convert_account).unwrap_or_default();
    Ok(action.compute_account_base(sender, &account, &revision.unwrap_or_default()))
}

/// Returns the record of `account`, without its usage.
fn convert_account(account: AccountInfo) -> Account {
    let window = UsageWindow::default();
    Account {
        window: UsageWindow {
            allowance_us: account.cpu.allowance_us,
            ..window
        },
        storage_quota_bytes: account.storage_quota_bytes,
        can_deploy: account.can_deploy,
        threshold: account.threshold,
        keys: account.keys,
        is_banned: account.is_banned,
        unpaid_us: account.unpaid_us,
        role: (account.role.map(|role| role.rights))
            .map(|role| Box::new(RoleGrant { role, window })),
        sponsorship: account.sponsorship,
    }
}

fn describe_account(action: &SystemAction, account: &Account) -> ReplacedState {
    let mut state = match action {
        SystemAction::SetAllowance { .. } => create_state([(
            "allowance_us",
            account.window.allowance_us.to_string().into(),
        )]),
        SystemAction::SetQuota { .. } => create_state([(
            "storage_quota_bytes",
            account.storage_quota_bytes.to_string().into(),
        )]),
        SystemAction::SetDeployPermission { .. } => {
            create_state([("can_deploy", account.can_deploy.into())])
        }
        SystemAction::SetRole { .. } => {
            create_state([("role", json!(account.role.as_ref().map(|grant| grant.role)))])
        }
        SystemAction::RemoveKey { .. } => describe_full_keys(account),
        SystemAction::SetBanned { .. } => create_state([("is_banned", account.is_banned.into())]),
        SystemAction::SetSponsorship { .. } => {
            create_state([("sponsorship", json!(account.sponsorship))])
        }
        _ => ReplacedState::new(),
    };
    if action.depends_on_keys(account) {
        state.extend(describe_full_keys(account));
    }
    state
}

/// Session keys come and go without affecting who controls the account, but a recovery key controls it.
fn describe_full_keys(account: &Account) -> ReplacedState {
    let full_keys = account
        .keys
        .iter()
        .filter(|key| key.scope == KeyScope::Full);
    let mut state = create_state([
        (
            "full_keys",
            full_keys.map(|key| json!(key.public_key)).collect(),
        ),
        ("threshold", account.threshold.into()),
    ]);
    let recovery_keys = account.keys.iter().filter(|key| key.is_recovery());
    let recovery_keys = Vec::from_iter(recovery_keys.map(|key| json!(key.public_key)));
    if !recovery_keys.is_empty() {
        state.insert("recovery_keys".to_owned(), recovery_keys.into());
    }
    state
}

/// Fails unless the state that `call` replaces is still `expected`.
pub async fn check_unchanged(
    network: &Network,
    call: &Call,
    expected: &ReplacedState,
) -> anyhow::Result<()> {
    network.wait_for_fresh_node().await?;
    for (name, actual) in read_replaced_state(network, call).await? {
        let expected = expected.get(&name);
        ensure!(
            expected == Some(&actual),
            "the transaction is stale: {name} was {} when it was prepared, and is {actual} now; prepare it again",
            expected.map_or("not recorded".to_owned(), Value::to_string)
        );
    }
    Ok(())
}
