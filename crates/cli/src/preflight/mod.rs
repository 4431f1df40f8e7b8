//! Checks of actions that are valid on the chain, but would halt it, lock an account or corrupt a
//! contract's rows. They run before a transaction is simulated, prepared or sent.

mod deployments;
mod epoch;
mod keys;
mod maps;
mod overrides;
mod regions;
pub mod replaced_state;
mod reused_identities;
mod tickets;
mod upgrade;

use meterchain_types::{Name, SystemAction};

pub use self::keys::check_new_points;
pub use self::overrides::{Change, Overrides};
pub use self::reused_identities::replace_reused_identities;
pub use self::upgrade::check_activated_upgrade;
use crate::call::Call;
use crate::contract::module::check_deployed_module;
use crate::options::Network;

/// Checks `call` against the chain's present state.
pub async fn check_call(
    network: &Network,
    call: &Call,
    overrides: &Overrides,
) -> anyhow::Result<()> {
    let Some(action) = call.decode_system_action() else {
        return Ok(());
    };
    keys::check_keys(network, call.sender, &action).await?;
    match &action {
        SystemAction::Deploy { code } => {
            check_deployed_module(network.client.get_chain().await?.protocol_version, code)?;
            upgrade::check_upgrade(network, call.sender, code, overrides).await?;
        }
        SystemAction::ScheduleEpoch {
            activation_height,
            protocol_version,
            producers,
            parameters,
        }
        | SystemAction::ChangeEpoch {
            activation_height,
            protocol_version,
            producers,
            parameters,
            ..
        } if call.sender == Name::OPERATOR => {
            let chain = epoch::check_activation(network, *activation_height).await?;
            if !overrides.is_epoch_forced {
                crate::parameters::check_usability(parameters, &chain.parameters)?;
                epoch::check_producers(network, &chain, producers, *protocol_version).await?;
            }
        }
        _ => {}
    }
    Ok(())
}
