//! `meterchain epoch`: changes of the producers, the parameters and the protocol version.

use std::path::PathBuf;

use anyhow::{anyhow, ensure};
use meterchain_client::ChainInfo;
use meterchain_devnet::apply_leader_order;
use meterchain_types::{
    EpochConfig, Name, Parameters, Producer, Rules, SystemAction, Version, compute_epoch_base,
};

use crate::call::Call;
use crate::draw_keys::{
    create_dealing_call, deal_after_upgrade, deal_to_next_producers, has_deferred_draws,
};
use crate::options::NetworkOptions;
use crate::output::{Output, print_json};
use crate::parameters::ParameterOptions;
use crate::preflight::Overrides;
use crate::preflight::replaced_state::describe_epochs;
use crate::public_key::ProducerRecord;
use crate::submit::{Checks, SubmitOptions};

#[derive(clap::Subcommand)]
pub enum EpochCommand {
    /// Prints the producers, parameters and protocol version, and any scheduled change
    Show(NetworkOptions),
    /// Schedules the next epoch as the current one with the given changes; the operator signs
    Schedule {
        #[command(flatten)]
        changes: Box<EpochChanges>,
        #[command(flatten)]
        submit: SubmitOptions,
    },
    /// Deals the keys of deferred draws to the current producers; the operator signs
    ///
    /// `genesis create` and `epoch schedule` deal by themselves. This is needed only after an upgrade to
    /// protocol version 5 that was prepared or scheduled for a later height.
    Deal {
        /// Replaces the present keys, which draws the pending tickets again
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        submit: SubmitOptions,
    },
}

#[derive(clap::Args)]
pub struct EpochChanges {
    /// Adds the producer in this record from `key generate --producer NAME`, or replaces its keys
    #[arg(long = "add-producer", value_name = "FILE")]
    added_producers: Vec<PathBuf>,
    /// Removes a producer
    #[arg(long = "remove-producer", value_name = "NAME")]
    removed_producers: Vec<Name>,
    /// All producers in the order in which they lead, those of one region together [default: the current order, then new producers]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    leader_order: Vec<Name>,
    #[command(flatten)]
    parameters: ParameterOptions,
    /// Activates new rules, and raises the block limits to those of a new chain; nodes that do not implement the rules stop
    #[arg(long, value_name = "N")]
    protocol_version: Option<u32>,
    /// The height of the new epoch's first block [default: the block after this transaction's]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    activation_height: Option<u64>,
    /// Discards a change that is already scheduled
    #[arg(long)]
    replace: bool,
    /// Allows a change that can halt the chain or make it unusable
    #[arg(long)]
    force: bool,
}

impl EpochCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Show(network) => {
                let network = network.connect().await?;
                print_json(
                    &network.mark_staleness(serde_json::json!(network.client.get_chain().await?)),
                )
            }
            Self::Schedule { changes, submit } => {
                let network = submit.network.connect().await?;
                network.wait_for_fresh_node().await?;
                let chain = network.client.get_chain().await?;
                let next = changes.create_epoch(&chain)?;
                changes.check_transition(&chain, &next)?;
                let needs_first_keys = has_deferred_draws(next.protocol_version)
                    && !has_deferred_draws(chain.protocol_version);
                let action = create_action(&chain, next)?;
                let checks = Checks {
                    overrides: Overrides {
                        is_epoch_forced: changes.force,
                        ..Overrides::default()
                    },
                    replaced_state: Some(describe_epochs(&chain)),
                };
                submit
                    .execute_call(
                        &network,
                        Call::system(Name::OPERATOR, &action),
                        checks,
                        output,
                    )
                    .await?;
                if needs_first_keys {
                    let result = match (&submit.prepare, changes.activation_height) {
                        (None, None) => deal_after_upgrade(&network, &submit).await,
                        _ => Err(anyhow!("the present protocol version cannot store them")),
                    };
                    if let Err(error) = result {
                        tracing::warn!(
                            "the producers have no draw keys yet: {error:#}; once the new epoch has started, run `meterchain epoch deal`"
                        );
                    }
                }
                Ok(())
            }
            Self::Deal { replace, submit } => {
                let network = submit.network.connect().await?;
                network.wait_for_fresh_node().await?;
                let call = create_dealing_call(&network.client.get_chain().await?, replace)?;
                (submit.execute_call(&network, call, Checks::default(), output)).await
            }
        }
    }
}

/// Where the rules have `change_epoch`, the chain itself refuses the action once `chain` is outdated.
fn create_action(chain: &ChainInfo, next: EpochConfig) -> anyhow::Result<SystemAction> {
    let EpochConfig {
        activation_height,
        protocol_version,
        producers,
        parameters,
        ..
    } = next;
    let action = SystemAction::ChangeEpoch {
        base: compute_epoch_base(
            chain.protocol_version,
            &chain.producers,
            &chain.parameters,
            chain.next_epoch.as_ref(),
        ),
        activation_height,
        protocol_version,
        producers: producers.clone(),
        parameters: parameters.clone(),
        draw_keys: deal_to_next_producers(chain, &producers)?,
    };
    if Rules::find(chain.protocol_version).is_none_or(|rules| action.exists_under(rules)) {
        return Ok(action);
    }
    Ok(SystemAction::ScheduleEpoch {
        activation_height,
        protocol_version,
        producers,
        parameters,
    })
}

impl EpochChanges {
    fn create_epoch(&self, chain: &ChainInfo) -> anyhow::Result<EpochConfig> {
        let mut producers = chain.producers.clone();
        for name in &self.removed_producers {
            ensure!(
                producers.iter().any(|producer| producer.name == *name),
                "{name} is not a producer of epoch {}",
                chain.epoch
            );
            producers.retain(|producer| producer.name != *name);
        }
        let added: Vec<Producer> = self
            .added_producers
            .iter()
            .map(|path| ProducerRecord::load(path))
            .collect::<Result<_, _>>()?;
        for producer in added.iter().filter(|_| !chain.is_devnet) {
            meterchain_server::check_key_is_private(producer.name, &producer.public_key.into())?;
        }
        for producer in added {
            match producers.iter_mut().find(|old| old.name == producer.name) {
                Some(old) => *old = producer,
                None => producers.push(producer),
            }
        }
        apply_leader_order(&mut producers, &self.leader_order, chain.protocol_version)?;
        let protocol_version = self.protocol_version.unwrap_or(chain.protocol_version);
        let mut parameters = chain.parameters.epoch.clone();
        if protocol_version > chain.protocol_version {
            // Every leader that implements the new version sizes its blocks by the quorum's speed.
            let defaults = Parameters::default();
            parameters.fuel_per_slot = parameters.fuel_per_slot.max(defaults.fuel_per_slot);
            parameters.max_block_bytes = parameters.max_block_bytes.max(defaults.max_block_bytes);
        }
        let epoch = EpochConfig {
            version: Version,
            epoch: chain.epoch + 1,
            activation_height: self.activation_height.unwrap_or(0),
            protocol_version,
            producers,
            parameters: self.parameters.apply_changes(parameters)?,
        };
        epoch.validate()?;
        Ok(epoch)
    }

    fn check_transition(&self, chain: &ChainInfo, next: &EpochConfig) -> anyhow::Result<()> {
        match &chain.next_epoch {
            Some(scheduled) => ensure!(
                self.replace,
                "epoch {} is already scheduled for height {}; --replace discards that change",
                scheduled.epoch,
                scheduled.activation_height
            ),
            None => ensure!(
                (&next.producers, &next.parameters, next.protocol_version)
                    != (&chain.producers, &chain.parameters, chain.protocol_version),
                "the options change nothing"
            ),
        }
        ensure!(
            next.protocol_version >= chain.protocol_version,
            "--protocol-version {} is below the current version {}",
            next.protocol_version,
            chain.protocol_version
        );
        Ok(())
    }
}
