//! The account commands that send one system action.

use meterchain_chain::{MAX_ACCOUNT_KEYS, validate_keys};
use meterchain_crypto::{SecretKey, derive_devnet_key};
use meterchain_server::check_key_is_private;
use meterchain_types::{
    AccountKey, CallScope, KeyScope, Name, PlayerKey, Rules, ScopeEntry, SystemAction,
};

use crate::call::Call;
use crate::options::{Network, get_majority};
use crate::output::{Output, print_text};
use crate::public_key::{KeyText, generate_seed};
use crate::submit::{Checks, SubmitOptions};
use crate::time::{FutureTime, format_slot_time};

#[derive(clap::Subcommand)]
pub enum ChangeCommand {
    /// Creates an account; the operator or an account with the right signs
    Create(Change<Creation>),
    /// Sets the CPU allowance per 24 hours; the operator signs, or an account with the right to raise it
    SetAllowance(Change<Allowance>),
    /// Sets the storage quota of the account's contract; the operator signs
    SetQuota(Change<Quota>),
    /// Grants or revokes the right to deploy a contract; the operator signs
    AllowDeploy(Change<DeployPermission>),
    /// Adds an expiring key that can call only the listed contracts and actions; the account signs
    AddSessionKey(Change<SessionKey>),
    /// Adds a full key, and keeps the threshold; the account signs
    AddKey(Change<AddedKey>),
    /// Removes a full or session key; the account signs
    RemoveKey(Change<RemovedKey>),
    /// Replaces all keys, which ends all sessions; the account signs
    RotateKeys(Change<KeyList>),
    /// Replaces all keys of an account that has lost them; the operator or an account with the right signs
    Recover(Change<Recovery>),
}

#[derive(clap::Args)]
pub struct Change<T: clap::Args> {
    /// The account
    name: Name,
    #[command(flatten)]
    details: T,
    #[command(flatten)]
    submit: SubmitOptions,
}

#[derive(clap::Args)]
pub struct Creation {
    /// The CPU allowance per 24 hours
    #[arg(long, value_name = "N")]
    allowance_us: u64,
    /// The account that signs
    #[arg(long, value_name = "NAME", default_value = "operator")]
    sender: Name,
    #[command(flatten)]
    keys: KeyList,
}

#[derive(clap::Args)]
pub struct Recovery {
    /// The game's page; prints a link to it with which the player creates a passkey, in place of --public-key
    #[arg(long, value_name = "URL", conflicts_with_all = ["public_keys", "threshold"])]
    link: Option<String>,
    /// When the link expires: a delay such as 8h, or a time such as 2027-03-01T09:00:00Z
    #[arg(
        long = "expires",
        value_name = "TIME",
        default_value = "24h",
        requires = "link"
    )]
    expiry: FutureTime,
    /// The account that signs
    #[arg(long, value_name = "NAME", default_value = "operator")]
    sender: Name,
    #[command(flatten)]
    keys: KeyList,
}

#[derive(clap::Args)]
pub struct KeyList {
    /// A full key, from `key generate`; repeat it for an M-of-N account [default on a devnet: the derived key]
    #[arg(long = "public-key", value_name = "PUBLIC_KEY")]
    public_keys: Vec<KeyText>,
    /// How many of the keys must sign [default: a majority]
    #[arg(long, value_name = "M")]
    threshold: Option<u8>,
}

#[derive(clap::Args)]
pub struct Allowance {
    /// The new allowance in microseconds
    allowance_us: u64,
    /// The account that signs
    #[arg(long, value_name = "NAME", default_value = "operator")]
    sender: Name,
}

#[derive(clap::Args)]
pub struct Quota {
    /// The new quota in bytes
    quota_bytes: u64,
}

#[derive(clap::Args)]
pub struct DeployPermission {
    /// Revokes the right; the deployed contract stays
    #[arg(long)]
    revoke: bool,
}

#[derive(clap::Args)]
pub struct SessionKey {
    /// The session's key, from `key generate`
    #[arg(long)]
    public_key: KeyText,
    /// What the key may call; repeat it, or separate the entries with commas
    #[arg(
        long = "contract",
        value_name = "NAME[:ACTION]",
        value_delimiter = ',',
        required = true
    )]
    calls: Vec<ScopeEntry>,
    /// A delay such as 8h, or a time such as 2027-03-01T09:00:00Z
    #[arg(long = "expires", value_name = "TIME", default_value = "1h")]
    expiry: FutureTime,
    /// The account that pays, which must sponsor one of the contracts
    #[arg(long, value_name = "NAME")]
    sponsor: Option<Name>,
}

#[derive(clap::Args)]
pub struct AddedKey {
    /// The key, from `key generate`, or a passkey
    #[arg(long)]
    public_key: KeyText,
}

#[derive(clap::Args)]
pub struct RemovedKey {
    /// The key
    #[arg(long)]
    public_key: KeyText,
    /// The account that pays, which must have run `account sponsor`
    #[arg(long, value_name = "NAME")]
    sponsor: Option<Name>,
}

impl ChangeCommand {
    pub async fn run(self, mut output: Output) -> anyhow::Result<()> {
        let submit = self.get_submit_options();
        let network = &submit.network.connect().await?;
        let mut recovery_link = None;
        let (sender, action) = match &self {
            Self::Create(change) => (change.details.sender, change.to_action(network).await?),
            Self::SetAllowance(change) => (change.details.sender, change.to_action()?),
            Self::SetQuota(change) => (Name::OPERATOR, change.to_action()),
            Self::AllowDeploy(change) => (Name::OPERATOR, change.to_action()),
            Self::AddSessionKey(change) => (change.name, change.to_action(network).await?),
            Self::AddKey(Change { name, details, .. }) => {
                let public_key =
                    resolve_key(*name, Some(details.public_key), network.is_devnet().await?)?;
                let key = AccountKey::full(public_key);
                (*name, SystemAction::AddKey { key })
            }
            Self::RemoveKey(change) => (change.name, change.to_action()),
            Self::RotateKeys(Change { name, details, .. }) => {
                (*name, details.to_action(*name, network).await?)
            }
            Self::Recover(Change { name, details, .. }) if let Some(page_url) = &details.link => {
                let current_slot = network.client.get_current_slot();
                let expiry_slot = details.expiry.resolve_slot(current_slot)?;
                if let Some(time) = submit.valid_from {
                    anyhow::ensure!(
                        time.resolve_slot(current_slot)? < expiry_slot,
                        "the link would expire at {}, before --valid-from; give a later --expires",
                        format_slot_time(expiry_slot)
                    );
                }
                let (action, link) =
                    prepare_recovery_link(network, *name, page_url, expiry_slot).await?;
                let fields = [
                    ("link", link.as_str().into()),
                    ("expiry_slot", expiry_slot.into()),
                ];
                output.extra_fields = Vec::from(fields).leak();
                recovery_link = Some((link, expiry_slot));
                (details.sender, action)
            }
            Self::Recover(Change { name, details, .. }) => (
                details.sender,
                details.keys.to_action(*name, network).await?,
            ),
        };
        network.check_action_exists(&action).await?;
        let mut call = Call::system(sender, &action);
        call.options.sponsor = match &self {
            Self::AddSessionKey(change) => change.details.sponsor,
            Self::RemoveKey(change) => change.details.sponsor,
            _ => None,
        };
        submit
            .execute_call(network, call, Checks::default(), output)
            .await?;
        recovery_link.filter(|_| !output.is_json).map_or(Ok(()), |(link, expiry_slot)| {
            let expiry = format_slot_time(expiry_slot);
            let text = format!("give this link only to the player; it controls the account until it is used, or until {expiry}\n{link}");
            print_text(text)
        })
    }

    fn get_submit_options(&self) -> &SubmitOptions {
        match self {
            Self::Create(Change { submit, .. })
            | Self::SetAllowance(Change { submit, .. })
            | Self::SetQuota(Change { submit, .. })
            | Self::AllowDeploy(Change { submit, .. })
            | Self::AddSessionKey(Change { submit, .. })
            | Self::AddKey(Change { submit, .. })
            | Self::RemoveKey(Change { submit, .. })
            | Self::RotateKeys(Change { submit, .. })
            | Self::Recover(Change { submit, .. }) => submit,
        }
    }
}

/// Returns the recovery of `account` to a new key, and the link that holds the key. The page at
/// `page_url` replaces that key with a passkey. A browser sends no fragment to a server.
async fn prepare_recovery_link(
    network: &Network,
    account: Name,
    page_url: &str,
    expiry_slot: u64,
) -> anyhow::Result<(SystemAction, String)> {
    let version = network.client.get_chain().await?.protocol_version;
    anyhow::ensure!(
        account != Name::OPERATOR
            && Rules::find(version).is_none_or(|rules| rules.passkeys.is_some()),
        "--link needs a passkey, which neither the operator nor a protocol version before 5 has"
    );
    anyhow::ensure!(
        page_url.starts_with("http") && !page_url.contains('#'),
        "--link: expected the URL of the game's page without a fragment, such as https://game.example/game"
    );
    let seed = generate_seed(&mut rand::rng());
    let key = AccountKey::recovery(SecretKey::from_seed(seed).public_key(), expiry_slot);
    if Rules::find(version).is_some_and(|rules| !rules.has_exempt_revocations) {
        check_redemption_cost(network, account, key.public_key).await?;
    }
    let action = SystemAction::SetKeys {
        account,
        keys: vec![key],
        threshold: 1,
    };
    Ok((
        action,
        format!("{page_url}#recover={account}:{}", hex::encode(seed)),
    ))
}

/// Fails if `account` could never pay for making `public_key` its only key.
async fn check_redemption_cost(
    network: &Network,
    account: Name,
    public_key: PlayerKey,
) -> anyhow::Result<()> {
    let (keys, threshold) = (vec![AccountKey::full(public_key)], 1);
    // The operator's own change costs as much, and no ban refuses its simulation.
    let redemption = Call::system(
        Name::OPERATOR,
        &SystemAction::SetKeys {
            account: Name::OPERATOR,
            keys,
            threshold,
        },
    );
    let required_us = redemption.estimate_max_cpu_us(&network.client).await?;
    let allowance_us = network.get_account(account).await?.cpu.allowance_us;
    anyhow::ensure!(
        required_us <= allowance_us,
        "{account} has an allowance of {allowance_us} us, and needs {required_us} us to redeem a link before protocol version 6; run `account set-allowance` first"
    );
    Ok(())
}

impl Change<Creation> {
    async fn to_action(&self, network: &Network) -> anyhow::Result<SystemAction> {
        let is_devnet = network.is_devnet().await?;
        let (keys, threshold) = self.details.keys.resolve_keys(self.name, is_devnet)?;
        Ok(SystemAction::CreateAccount {
            name: self.name,
            keys,
            threshold,
            allowance_us: self.details.allowance_us,
            used_us: 0,
        })
    }
}

impl Change<Allowance> {
    fn to_action(&self) -> anyhow::Result<SystemAction> {
        anyhow::ensure!(
            self.name != Name::OPERATOR,
            "the operator's allowance is fixed"
        );
        Ok(SystemAction::SetAllowance {
            account: self.name,
            allowance_us: self.details.allowance_us,
        })
    }
}

impl Change<Quota> {
    fn to_action(&self) -> SystemAction {
        SystemAction::SetQuota {
            account: self.name,
            storage_quota_bytes: self.details.quota_bytes,
        }
    }
}

impl Change<DeployPermission> {
    fn to_action(&self) -> SystemAction {
        SystemAction::SetDeployPermission {
            account: self.name,
            can_deploy: !self.details.revoke,
        }
    }
}

impl Change<SessionKey> {
    async fn to_action(&self, network: &Network) -> anyhow::Result<SystemAction> {
        let SessionKey {
            public_key, expiry, ..
        } = self.details;
        let calls = CallScope::new(self.details.calls.clone())?;
        let expiry_slot = expiry.resolve_slot(network.client.get_current_slot())?;
        anyhow::ensure!(
            !calls.names_contract(&Name::SYSTEM),
            "a session key cannot call the system contract"
        );
        let public_key = resolve_key(self.name, Some(public_key), network.is_devnet().await?)?;
        let keys = network.get_account(self.name).await?.keys;
        let existing = keys.iter().find(|key| key.public_key == public_key);
        if let Some(KeyScope::Session {
            calls: other,
            expiry_slot,
        }) = existing.map(|key| &key.scope)
        {
            anyhow::ensure!(
                other.entries().iter().all(|entry| calls.includes(entry))
                    || *expiry_slot < network.client.get_current_slot(),
                "the key has a session for {other}, which this would end; use a new key, or remove that one first"
            );
        }
        let is_kept = |key: &&AccountKey| match key.scope {
            KeyScope::Full => true,
            KeyScope::Session { expiry_slot, .. } => {
                expiry_slot >= network.client.get_current_slot() && key.public_key != public_key
            }
        };
        anyhow::ensure!(
            keys.iter().filter(is_kept).count() < MAX_ACCOUNT_KEYS,
            "{} has reached the limit of {MAX_ACCOUNT_KEYS} keys; end a session with `meterchain account remove-key`",
            self.name
        );
        let key = AccountKey::session(public_key, calls, expiry_slot);
        Ok(SystemAction::AddKey { key })
    }
}

impl Change<RemovedKey> {
    fn to_action(&self) -> SystemAction {
        SystemAction::RemoveKey {
            public_key: self.details.public_key.unverified_key.id,
        }
    }
}

impl KeyList {
    async fn to_action(&self, name: Name, network: &Network) -> anyhow::Result<SystemAction> {
        let is_devnet = network.is_devnet().await?;
        let (keys, threshold) = self.resolve_keys(name, is_devnet)?;
        if name == Name::OPERATOR {
            for key in &self.public_keys {
                key.verify_for_operator()?;
            }
        }
        Ok(SystemAction::SetKeys {
            account: name,
            keys,
            threshold,
        })
    }

    fn resolve_keys(&self, name: Name, is_devnet: bool) -> anyhow::Result<(Vec<AccountKey>, u8)> {
        let requested = self
            .public_keys
            .iter()
            .copied()
            .map(Some)
            .chain(self.public_keys.is_empty().then_some(None));
        let keys: Vec<_> = requested
            .map(|key| resolve_key(name, key, is_devnet).map(AccountKey::full))
            .collect::<Result<_, _>>()?;
        let threshold = self.threshold.unwrap_or(get_majority(keys.len()));
        validate_keys(&name, &keys, threshold)?;
        Ok((keys, threshold))
    }
}

/// A devnet derives a missing key. A real network needs a key that is not derived.
pub fn resolve_key(
    name: Name,
    public_key: Option<KeyText>,
    is_devnet: bool,
) -> anyhow::Result<PlayerKey> {
    let public_key = public_key.map(|key| key.verify()).transpose()?;
    match public_key {
        _ if is_devnet => {
            Ok(public_key.unwrap_or_else(|| derive_devnet_key(name.as_str()).public_key().into()))
        }
        Some(public_key) => check_key_is_private(name, &public_key).map(|()| public_key),
        None => {
            anyhow::bail!("account {name} needs a public key, because the chain is not a devnet")
        }
    }
}
