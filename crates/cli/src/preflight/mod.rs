//! Checks of actions that are valid on the chain, but would halt it, lock an account or corrupt a
//! contract's rows. They run before a transaction is simulated, prepared or sent.

mod epoch;
mod indexes;
mod keys;
mod maps;
pub mod replaced_state;
mod sample_values;
mod upgrade;

use meterchain_types::{Name, SystemAction};

pub use self::keys::check_new_points;
pub use self::upgrade::check_activated_upgrade;
use crate::contract::check_deployed_module;
use crate::options::Network;
use crate::submit::Call;

/// Checks `call` against the chain's present state. `is_forced` skips the checks that an operator
/// can have a reason to overrule.
pub async fn check_call(network: &Network, call: &Call, is_forced: bool) -> anyhow::Result<()> {
    let Some(action) = call.decode_system_action() else {
        return Ok(());
    };
    keys::check_keys(network, call.sender, &action).await?;
    match &action {
        SystemAction::Deploy { code } => {
            check_deployed_module(network.client.get_chain().await?.protocol_version, code)?;
            if !is_forced {
                upgrade::check_upgrade(network, call.sender, code).await?;
            }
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
            if !is_forced {
                crate::parameters::check_usability(parameters, &chain.parameters)?;
                epoch::check_producers(network, &chain, producers, *protocol_version).await?;
            }
        }
        _ => {}
    }
    Ok(())
}
