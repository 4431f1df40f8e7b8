//! `meterchain epoch`: changes of the producers, the parameters and the protocol version.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use meterchain_client::ChainInfo;
use meterchain_crypto::get_quorum;
use meterchain_types::{EpochConfig, Name, PROTOCOL_VERSION, Producer, SystemAction, Version};

use crate::files::read_json_file;
use crate::options::NetworkOptions;
use crate::output::{Output, print_json};
use crate::parameters::ParameterOptions;
use crate::submit::{Call, SubmitOptions};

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
}

#[derive(clap::Args)]
pub struct EpochChanges {
    /// Adds the producer in this record from `key generate --producer NAME`, or replaces its keys
    #[arg(long = "add-producer", value_name = "FILE")]
    added_producers: Vec<PathBuf>,
    /// Removes a producer
    #[arg(long = "remove-producer", value_name = "NAME")]
    removed_producers: Vec<Name>,
    #[command(flatten)]
    parameters: ParameterOptions,
    /// Activates new rules; nodes that do not implement them stop at the activation height
    #[arg(long, value_name = "N", requires = "activation_height")]
    protocol_version: Option<u32>,
    /// The height of the new epoch's first block [default: the block after this transaction's]
    #[arg(long, value_name = "HEIGHT")]
    activation_height: Option<u64>,
    /// Discards a change that is already scheduled
    #[arg(long)]
    replace: bool,
    /// Allows a change after which the present nodes alone cannot continue the chain
    #[arg(long)]
    force: bool,
}

impl EpochCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Show(network) => print_json(&network.connect().await?.client.get_chain().await?),
            Self::Schedule { changes, submit } => {
                let network = submit.network.connect().await?;
                let (chain, final_height) = (
                    network.client.get_chain().await?,
                    network.client.select_node().await?.final_height,
                );
                let next = changes.create_epoch(&chain)?;
                changes.check_transition(&chain, &next, final_height)?;
                let EpochConfig {
                    activation_height,
                    protocol_version,
                    producers,
                    parameters,
                    ..
                } = next;
                let action = SystemAction::ScheduleEpoch {
                    activation_height,
                    protocol_version,
                    producers,
                    parameters,
                };
                submit
                    .execute_call_on(&network, Call::system(Name::OPERATOR, &action), output)
                    .await
            }
        }
    }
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
            .map(|path| read_json_file(path, "producer record"))
            .collect::<Result<_, _>>()?;
        for producer in added.iter().filter(|_| !chain.is_devnet) {
            meterchain_node::check_key_is_private(producer.name, &producer.public_key)?;
        }
        producers.retain(|producer| {
            added
                .iter()
                .all(|replacement| replacement.name != producer.name)
        });
        producers.extend(added);
        producers.sort_by_key(|producer| producer.public_key);
        let epoch = EpochConfig {
            version: Version,
            epoch: chain.epoch + 1,
            activation_height: self.activation_height.unwrap_or(0),
            protocol_version: self.protocol_version.unwrap_or(chain.protocol_version),
            producers,
            parameters: self.parameters.apply_changes(chain.parameters.clone())?,
        };
        epoch.validate()?;
        Ok(epoch)
    }

    /// A halted chain accepts no correction, so changes that can halt it need `--force`.
    fn check_transition(
        &self,
        chain: &ChainInfo,
        next: &EpochConfig,
        final_height: u64,
    ) -> anyhow::Result<()> {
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
        if let Some(height) = self
            .activation_height
            .filter(|height| *height <= final_height)
        {
            bail!("--activation-height {height} is not above the final height {final_height}");
        }
        ensure!(
            next.protocol_version >= chain.protocol_version,
            "--protocol-version {} is below the current version {}",
            next.protocol_version,
            chain.protocol_version
        );
        if self.force {
            return Ok(());
        }
        ensure!(
            next.protocol_version <= PROTOCOL_VERSION,
            "this build implements protocol versions up to {PROTOCOL_VERSION}, not {}; schedule it with the new build, or use --force",
            next.protocol_version
        );
        let (retained_count, quorum) = (
            next.producers
                .iter()
                .filter(|producer| chain.producers.contains(producer))
                .count(),
            get_quorum(next.producers.len()),
        );
        ensure!(
            retained_count >= quorum,
            "the new quorum is {quorum}, but only {retained_count} current producers remain, so the chain halts unless the new ones work; change fewer at a time, or use --force"
        );
        Ok(())
    }
}
