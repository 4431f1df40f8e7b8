//! The account commands that send one system action.

use meterchain_chain::validate_keys;
use meterchain_crypto::derive_devnet_key;
use meterchain_node::check_key_is_private;
use meterchain_types::{AccountKey, KeyScope, Name, PublicKey, SystemAction};

use crate::options::get_majority;
use crate::output::Output;
use crate::submit::{Call, SubmitOptions};
use crate::time::parse_time_as_slot;

#[derive(clap::Subcommand)]
pub enum ChangeCommand {
    /// Creates an account; the operator signs
    Create(Change<Creation>),
    /// Sets the CPU allowance per 24 hours; the operator signs
    SetAllowance(Change<Allowance>),
    /// Sets the storage quota of the account's contract; the operator signs
    SetQuota(Change<Quota>),
    /// Grants or revokes the right to deploy a contract; the operator signs
    AllowDeploy(Change<DeployPermission>),
    /// Adds an expiring key that can call only one contract; the account signs
    AddSessionKey(Change<SessionKey>),
    /// Removes a full or session key; the account signs
    RemoveKey(Change<RemovedKey>),
    /// Replaces all keys, which ends all sessions; the account signs
    RotateKeys(Change<KeyList>),
    /// Replaces all keys of an account that has lost them; the operator signs
    Recover(Change<KeyList>),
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
    #[command(flatten)]
    keys: KeyList,
}

#[derive(clap::Args)]
pub struct KeyList {
    /// A full key, from `key generate`; repeat it for an M-of-N account [default on a devnet: the derived key]
    #[arg(long = "public-key", value_name = "PUBLIC_KEY")]
    public_keys: Vec<PublicKey>,
    /// How many of the keys must sign [default: a majority]
    #[arg(long, value_name = "M")]
    threshold: Option<u8>,
}

#[derive(clap::Args)]
pub struct Allowance {
    /// The new allowance in microseconds
    allowance_us: u64,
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
    public_key: PublicKey,
    /// The only contract that the key may call
    #[arg(long, value_name = "NAME")]
    contract: Name,
    /// A delay such as 8h, or a time such as 2027-03-01T09:00:00Z
    #[arg(long = "expires", value_name = "TIME", default_value = "1h", value_parser = parse_time_as_slot)]
    expiry_slot: u64,
}

#[derive(clap::Args)]
pub struct RemovedKey {
    /// The key
    #[arg(long)]
    public_key: PublicKey,
}

impl ChangeCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (submit, sender, action) = match self {
            Self::Create(Change {
                name,
                details,
                submit,
            }) => {
                let (keys, threshold) =
                    details.keys.resolve_keys(name, is_devnet(&submit).await?)?;
                (
                    submit,
                    Name::OPERATOR,
                    SystemAction::CreateAccount {
                        name,
                        keys,
                        threshold,
                        allowance_us: details.allowance_us,
                        used_us: 0,
                    },
                )
            }
            Self::SetAllowance(Change {
                name,
                details,
                submit,
            }) => {
                anyhow::ensure!(name != Name::OPERATOR, "the operator's allowance is fixed");
                (
                    submit,
                    Name::OPERATOR,
                    SystemAction::SetAllowance {
                        account: name,
                        allowance_us: details.allowance_us,
                    },
                )
            }
            Self::SetQuota(Change {
                name,
                details,
                submit,
            }) => (
                submit,
                Name::OPERATOR,
                SystemAction::SetQuota {
                    account: name,
                    storage_quota_bytes: details.quota_bytes,
                },
            ),
            Self::AllowDeploy(Change {
                name,
                details,
                submit,
            }) => (
                submit,
                Name::OPERATOR,
                SystemAction::SetDeployPermission {
                    account: name,
                    can_deploy: !details.revoke,
                },
            ),
            Self::AddSessionKey(Change {
                name,
                details:
                    SessionKey {
                        public_key,
                        contract,
                        expiry_slot,
                    },
                submit,
            }) => {
                anyhow::ensure!(
                    contract != Name::SYSTEM,
                    "a session key cannot call the system contract"
                );
                let key = AccountKey::full(resolve_key(
                    name,
                    Some(public_key),
                    is_devnet(&submit).await?,
                )?);
                (
                    submit,
                    name,
                    SystemAction::AddKey {
                        key: AccountKey {
                            scope: KeyScope::Session {
                                contract,
                                expiry_slot,
                            },
                            ..key
                        },
                    },
                )
            }
            Self::RemoveKey(Change {
                name,
                details,
                submit,
            }) => (
                submit,
                name,
                SystemAction::RemoveKey {
                    public_key: details.public_key,
                },
            ),
            Self::RotateKeys(change) => return change.replace_keys(change.name, output).await,
            Self::Recover(change) => return change.replace_keys(Name::OPERATOR, output).await,
        };
        submit
            .execute_call(Call::system(sender, &action), output)
            .await
    }
}

impl Change<KeyList> {
    async fn replace_keys(&self, sender: Name, output: Output) -> anyhow::Result<()> {
        let (keys, threshold) = self
            .details
            .resolve_keys(self.name, is_devnet(&self.submit).await?)?;
        self.submit
            .execute_call(
                Call::system(
                    sender,
                    &SystemAction::SetKeys {
                        account: self.name,
                        keys,
                        threshold,
                    },
                ),
                output,
            )
            .await
    }
}

async fn is_devnet(submit: &SubmitOptions) -> anyhow::Result<bool> {
    submit.network.open()?.is_devnet().await
}

impl KeyList {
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
        validate_keys(&keys, threshold)?;
        Ok((keys, threshold))
    }
}

/// A devnet derives a missing key. A real network needs a key that is not derived.
pub fn resolve_key(
    name: Name,
    public_key: Option<PublicKey>,
    is_devnet: bool,
) -> anyhow::Result<PublicKey> {
    match public_key {
        _ if is_devnet => {
            Ok(public_key.unwrap_or_else(|| derive_devnet_key(name.as_str()).public_key()))
        }
        Some(public_key) => check_key_is_private(name, &public_key).map(|()| public_key),
        None => {
            anyhow::bail!("account {name} needs a public key, because the chain is not a devnet")
        }
    }
}
