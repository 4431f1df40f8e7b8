//! The `[gateway]` section of a configuration file.

use serde::{Deserialize, Serialize};

/// The settings of a node that executes and stores nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The `host:port` of the `api.admin_address` of a few followers. The gateway uses the first one
    /// that works.
    pub followers: Vec<String>,
}
