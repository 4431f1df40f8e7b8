//! The commands for roles, bans, pauses, draw limits and sponsorships.

use anyhow::ensure;
use meterchain_types::{CallScope, Name, Role, ScopeEntry, Sponsorship, SystemAction};

use crate::call::Call;
use crate::output::Output;
use crate::preflight::replaced_state::attach_account_base;
use crate::submit::{Checks, SubmitOptions};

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
    /// Pays for other accounts' calls of some contracts, and for their sessions with those; the account signs
    Sponsor {
        /// How much CPU each player may use per 24 hours
        #[arg(long, value_name = "N")]
        player_allowance_us: u64,
        /// What it pays for; repeat it, or separate the entries with commas [default: the account's own contract]
        #[arg(long = "contract", value_name = "NAME[:ACTION]", value_delimiter = ',')]
        calls: Vec<ScopeEntry>,
        /// Allows leaving out something that the present offer pays for
        #[arg(long)]
        replace: bool,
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
    #[arg(long, value_name = "N", required_unless_present_any = ["recover_accounts", "raise_allowances", "ban", "pause"])]
    create_accounts: Option<u64>,
    /// Allows `account recover` for players with an allowance of up to N microseconds
    #[arg(long, value_name = "N")]
    recover_accounts: Option<u64>,
    /// Allows `account set-allowance` to raise a player's allowance to at most N microseconds
    #[arg(long, value_name = "N")]
    raise_allowances: Option<u64>,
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
        keeps_offer: bool,
        output: Output,
    ) -> anyhow::Result<()> {
        let network = self.submit.network.connect().await?;
        network.check_action_exists(&action).await?;
        // The base comes first, so that the chain notices an offer that follows the check.
        let call = attach_account_base(&network, Call::system(sender, &action)).await?;
        if let SystemAction::SetSponsorship {
            sponsorship: Some(offer),
        } = action
            && keeps_offer
            && let Some(current) = network.get_account(sender).await?.sponsorship
        {
            ensure!(
                current
                    .calls
                    .entries()
                    .iter()
                    .all(|entry| offer.calls.includes(entry)),
                "{sender} sponsors {}, and an account has one offer; list that with --contract too, or pass --replace to stop paying for it",
                current.calls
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
                let limits_us = [
                    rights.create_accounts,
                    rights.recover_accounts,
                    rights.raise_allowances,
                ];
                let mut limits_us = limits_us.into_iter().flatten();
                let max_allowance_us = limits_us.next().unwrap_or(0);
                ensure!(
                    limits_us.all(|limit_us| limit_us == max_allowance_us),
                    "a role has one limit, so --create-accounts, --recover-accounts and --raise-allowances must be equal"
                );
                let role = Role {
                    can_recover: rights.recover_accounts.is_some(),
                    can_create_accounts: rights.create_accounts.is_some(),
                    can_raise_allowances: rights.raise_allowances.is_some(),
                    max_allowance_us,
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
                calls,
                target,
                ..
            } => {
                let sponsorship = Some(Sponsorship {
                    calls: match calls.is_empty() {
                        true => target.name.into(),
                        false => CallScope::new(calls.clone())?,
                    },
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
        let keeps_offer = matches!(self, Self::Sponsor { replace: false, .. });
        target
            .send_action(sender, action, keeps_offer, output)
            .await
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
        target.send_action(sender, action, false, output).await
    }
}
