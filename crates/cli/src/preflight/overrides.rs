//! The findings of a deployment's checks, and the options that accept them one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use meterchain_types::Name;
use serde::{Deserialize, Serialize};

/// What the user has accepted, although a check refuses it.
#[derive(Clone, Default, clap::Args)]
pub struct Overrides {
    /// Accepts one change that a deployment's check refuses, such as table:heroes; the refusal names it
    #[arg(long = "allow", value_name = "KIND:NAME", value_parser = Change::parse)]
    pub allowed_changes: Vec<Change>,
    /// Skips the checks of an epoch that an operator can have a reason to overrule.
    #[arg(skip)]
    pub is_epoch_forced: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub(super) enum ChangeKind {
    Table,
    Map,
    Event,
    Topic,
    Action,
    ReturnValue,
    OwedCalls,
    ScheduledCalls,
    Tickets,
    MissingAbi,
    UncheckedIndexes,
}

impl ChangeKind {
    fn get_advice(self) -> &'static str {
        match self {
            Self::Table => {
                "stored rows would be misread; give an appended field #[data(default)], a table that became hashed #[table(ordered)], or a changed table a new name"
            }
            Self::Map => {
                "a list with a repeated key does not decode as a map; remove the repeated keys first, or keep the list"
            }
            Self::Event => "past events would be misread; give the event a new name",
            Self::Topic => {
                "streams and searches by it would miss events; mark the field with #[topic]"
            }
            Self::Action => "pending arguments would be misread; give the action a new name",
            Self::ReturnValue => "other contracts would misread it; give the action a new name",
            Self::OwedCalls => {
                "owed calls could not succeed; keep the arguments until `tx retry` or `tx cancel-owed` has settled them"
            }
            Self::ScheduledCalls => {
                "scheduled calls would fail forever; keep the action until `contract list-scheduled` shows none of them"
            }
            Self::Tickets => {
                "their stakes could not be settled; keep the action, or resume the contract until they are settled"
            }
            Self::MissingAbi => "nothing can be checked against the stored rows and events",
            Self::UncheckedIndexes => {
                "a new or changed index would lack rows; replace sdk/ with the one from `meterchain contract new`"
            }
        }
    }
}

impl Display for ChangeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

/// One thing that an upgrade changes, written as `KIND:NAME`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Change {
    kind: ChangeKind,
    name: String,
}

impl Change {
    fn parse(text: &str) -> Result<Self, String> {
        let change = text.split_once(':').and_then(|(kind, name)| {
            let kind = ChangeKind::from_str(kind, true).ok()?;
            (!name.is_empty()).then(|| Self {
                kind,
                name: name.into(),
            })
        });
        change.ok_or_else(|| {
            let kinds =
                Vec::from_iter(ChangeKind::value_variants().iter().map(ToString::to_string));
            format!(
                "expected KIND:NAME, where KIND is one of {}",
                kinds.join(", ")
            )
        })
    }
}

impl Display for Change {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.kind, self.name)
    }
}

impl From<Change> for String {
    fn from(change: Change) -> Self {
        change.to_string()
    }
}

impl TryFrom<String> for Change {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Self::parse(&text)
    }
}

/// The descriptions of each change that the checks of one upgrade have found.
#[derive(Default)]
pub(super) struct Findings(BTreeMap<Change, BTreeSet<String>>);

impl Findings {
    pub fn add(
        &mut self,
        kind: ChangeKind,
        name: impl Display,
        descriptions: impl IntoIterator<Item: Display>,
    ) {
        for description in descriptions {
            let change = Change {
                kind,
                name: name.to_string(),
            };
            (self.0.entry(change).or_default()).insert(description.to_string());
        }
    }

    /// Logs the findings that `overrides` accepts, and fails with all others.
    pub fn check(self, contract: Name, overrides: &Overrides) -> Result<()> {
        let mut lines = String::new();
        for (change, descriptions) in self.0 {
            let descriptions = Vec::from_iter(descriptions);
            if overrides.allowed_changes.contains(&change) {
                tracing::warn!("--allow {change} accepts: {}", descriptions.join("; "));
            } else {
                let (descriptions, advice) = (descriptions.join("\n  "), change.kind.get_advice());
                lines += &format!(
                    "\n  {descriptions}\n    {advice}\n    to accept it, pass --allow {change}"
                );
            }
        }
        ensure!(
            lines.is_empty(),
            "the upgrade of {contract} is not compatible:{lines}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_findings(allowed_changes: &[&str]) -> Result<()> {
        let mut findings = Findings::default();
        findings.add(ChangeKind::Table, "heroes", ["heroes changed"]);
        findings.add(ChangeKind::Table, "pets", ["pets changed"]);
        findings.add(ChangeKind::ReturnValue, "pets", ["result changed"]);
        let overrides = Overrides {
            allowed_changes: Vec::from_iter(
                allowed_changes
                    .iter()
                    .map(|text| Change::parse(text).unwrap()),
            ),
            is_epoch_forced: true,
        };
        findings.check(Name::OPERATOR, &overrides)
    }

    #[test]
    fn override_accepts_only_the_change_that_it_names() {
        let message = check_findings(&["table:pets"]).unwrap_err().to_string();
        assert!(
            message.contains("--allow table:heroes")
                && message.contains("--allow return-value:pets")
        );
        assert!(!message.contains("pets changed"));
        check_findings(&["table:pets", "Table:heroes", "return-value:pets"]).unwrap();
    }

    #[test]
    fn override_needs_a_kind_and_a_name() {
        for text in ["table", "table:", "all:heroes", ""] {
            assert!(Change::parse(text).is_err(), "{text}");
        }
    }
}
