//! Which project each contract of a test chain was built from.

use std::string::String;
use std::vec::Vec;

use crate::Name;

/// Each deployed contract, with the name of its account and of its module's file. One of those is the
/// name of its project, unless the file has been renamed.
#[derive(Clone, Debug, Default)]
pub(super) struct Projects(Vec<(Name, String)>);

impl Projects {
    pub fn record_deployment(&mut self, contract: Name, file_stem: &str) {
        (self.0).extend([contract.as_str(), file_stem].map(|name| (contract, name.into())));
    }

    /// Returns whether `contract` can have the events and errors of `project`. Any can, unless another
    /// one is known to be that project.
    pub fn can_belong_to(&self, contract: Name, project: Option<&str>) -> bool {
        let mut deployments = (self.0.iter()).filter(|(_, name)| Some(&**name) == project);
        project == Some(contract.as_str())
            || deployments.clone().next().is_none()
            || deployments.any(|(other, _)| *other == contract)
    }
}
