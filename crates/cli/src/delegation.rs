//! The commands for roles, bans, pauses, draw limits and sponsorships.

use anyhow::ensure;
use meterchain_types::{Name, Role, Rules, Sponsorship, SystemAction};

use crate::output::Output;
use crate::preflight::replaced_state::attach_account_base;
use crate::submit::{Call, Checks, SubmitOptions};

#[derive(clap::Subcommand)]
pub enum AccountRightsCommand {
    /// Delegates some of the operator's rights to an account, in place of its present role; the operator signs
    SetRole {
        #[command(flatten)]
        rights: Rights,
        #[command(flatten)]
        target: Target,
    },
    /// Revokes an account's role; the operator signs
    RevokeRole(Target),
    /// Refuses all transactions of an account; the operator or an account with the right signs
    Ban(DelegatedTarget),
    /// Lifts a ban; the operator or an account with the right signs
    Unban(DelegatedTarget),
    /// Pays for other accounts' calls of one contract, and for their sessions with it; the account signs
    Sponsor {
        /// How much CPU each player may use per 24 hours
        #[arg(long, value_name = "N")]
        player_allowance_us: u64,
        /// The contract [default: the account's own]
        #[arg(long, value_name = "NAME")]
        contract: Option<Name>,
        #[command(flatten)]
        target: Target,
    },
    /// Stops paying for other accounts; the account signs
    EndSponsorship(Target),
}

#[derive(clap::Subcommand)]
pub enum PauseCommand {
    /// Refuses all calls of a contract, whose tables stay readable; the operator or an account with the right signs
    Pause(DelegatedTarget),
    /// Ends a pause; the operator or an account with the right signs
    Resume(DelegatedTarget),
    /// Sets how much fuel a contract can reserve for a draw; the operator signs
    ///
    /// A new contract has 16000000. No producer ends a draw because it is slow, so a higher limit lets the
    /// contract delay a block by up to a second for each such amount.
    SetDrawLimit {
        #[command(flatten)]
        target: Target,
        /// The most fuel
        fuel: u64,
    },
}

#[derive(clap::Args)]
pub struct Rights {
    /// Allows `account create` with an allowance of up to N microseconds
    #[arg(long, value_name = "N", required_unless_present_any = ["recover_accounts", "ban", "pause"])]
    create_accounts: Option<u64>,
    /// Allows `account recover` for players with an allowance of up to N microseconds
    #[arg(long, value_name = "N")]
    recover_accounts: Option<u64>,
    /// Allows `account ban` and `account unban`
    #[arg(long)]
    ban: bool,
    /// Allows `contract pause` and `contract resume`
    #[arg(long)]
    pause: bool,
    /// How often the account may use these rights per 24 hours
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    actions_per_day: u32,
}

#[derive(clap::Args)]
pub struct Target {
    /// The account
    name: Name,
    #[command(flatten)]
    submit: SubmitOptions,
}

#[derive(clap::Args)]
pub struct DelegatedTarget {
    /// The account that signs
    #[arg(long, value_name = "NAME", default_value = "operator")]
    sender: Name,
    #[command(flatten)]
    target: Target,
}

impl Target {
    async fn send_action(
        &self,
        sender: Name,
        action: SystemAction,
        output: Output,
    ) -> anyhow::Result<()> {
        let network = self.submit.network.connect().await?;
        let version = network.client.get_chain().await?.protocol_version;
        ensure!(
            Rules::find(version).is_none_or(|rules| action.exists_under(rules)),
            "protocol version {version} has no action {} with these arguments; upgrade the chain with `meterchain epoch schedule --protocol-version`",
            action.name()
        );
        // The base comes first, so that the chain notices an offer that follows the check.
        let call = attach_account_base(&network, Call::system(sender, &action)).await?;
        if let SystemAction::SetSponsorship {
            sponsorship: Some(offer),
        } = action
            && let Some(current) = network.get_account(sender).await?.sponsorship
        {
            ensure!(
                current.contract == offer.contract,
                "{sender} sponsors {}, and an account has one offer; sponsor {} with another account, or run `meterchain account end-sponsorship {sender}` first",
                current.contract,
                offer.contract
            );
        }
        (self.submit)
            .execute_call(&network, call, Checks::default(), output)
            .await
    }
}

impl AccountRightsCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let set_role = |target: &Target, role| SystemAction::SetRole {
            account: target.name,
            role,
        };
        let (target, sender, action) = match &self {
            Self::SetRole { rights, target } => {
                let limits_us = rights.create_accounts.zip(rights.recover_accounts);
                ensure!(
                    limits_us.is_none_or(|(create_us, recover_us)| create_us == recover_us),
                    "a role has one limit, so --create-accounts and --recover-accounts must be equal"
                );
                let role = Role {
                    can_recover: rights.recover_accounts.is_some(),
                    can_create_accounts: rights.create_accounts.is_some(),
                    max_allowance_us: (rights.create_accounts.or(rights.recover_accounts))
                        .unwrap_or(0),
                    can_ban: rights.ban,
                    can_pause: rights.pause,
                    actions_per_day: rights.actions_per_day,
                };
                (target, Name::OPERATOR, set_role(target, Some(role)))
            }
            Self::RevokeRole(target) => (target, Name::OPERATOR, set_role(target, None)),
            Self::Ban(DelegatedTarget { sender, target })
            | Self::Unban(DelegatedTarget { sender, target }) => {
                let action = SystemAction::SetBanned {
                    account: target.name,
                    is_banned: matches!(self, Self::Ban(_)),
                };
                (target, *sender, action)
            }
            Self::Sponsor {
                player_allowance_us,
                contract,
                target,
            } => {
                let sponsorship = Some(Sponsorship {
                    contract: contract.unwrap_or(target.name),
                    player_allowance_us: *player_allowance_us,
                });
                (
                    target,
                    target.name,
                    SystemAction::SetSponsorship { sponsorship },
                )
            }
            Self::EndSponsorship(target) => (
                target,
                target.name,
                SystemAction::SetSponsorship { sponsorship: None },
            ),
        };
        target.send_action(sender, action, output).await
    }
}

impl PauseCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (target, sender, action) = match &self {
            Self::Pause(options) | Self::Resume(options) => {
                let action = SystemAction::SetPaused {
                    contract: options.target.name,
                    is_paused: matches!(self, Self::Pause(_)),
                };
                (&options.target, options.sender, action)
            }
            Self::SetDrawLimit { target, fuel } => {
                let (contract, fuel) = (target.name, *fuel);
                (
                    target,
                    Name::OPERATOR,
                    SystemAction::SetDrawLimit { contract, fuel },
                )
            }
        };
        target.send_action(sender, action, output).await
    }
}
