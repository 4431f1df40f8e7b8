//! What a transaction costs, by contract, table and resource.

use std::string::String;
use std::vec::Vec;
use std::{fmt, format};

use crate::{Data, Name};

/// The breakdown of a transaction's fuel and of its resource charge. It displays as a table.
#[derive(Data, Clone, Debug, Default, PartialEq, Eq)]
pub struct Bill {
    /// The larger of the meter and the resource charge. In a test, the meter is the highest that the fuel permits.
    pub cpu_us: u64,
    /// The resource charge, which is the sum over `items`, rounded up.
    pub resource_us: u64,
    /// Their fuel adds up to that of the receipt. The transaction is first, and then each contract in
    /// the order of entry, with its most fuel first.
    pub items: Vec<BillItem>,
}

/// What a [`BillItem`] covers.
#[derive(Data, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BillPart {
    /// The signed bytes, the receipt without the contracts' events, and any system action.
    Transaction,
    /// A contract's instantiation and instructions.
    Code,
    /// The host functions that access the table or index with this name.
    Table(String),
    /// Any other host function, without a contract that it calls.
    HostFunction(String),
}

/// One row of a [`Bill`].
#[derive(Data, Clone, Debug, PartialEq, Eq)]
pub struct BillItem {
    /// The contract, which is `system` for [`BillPart::Transaction`].
    pub contract: Name,
    /// The part of that contract.
    pub part: BillPart,
    /// The number of entries into the contract, or of calls of the host functions.
    pub call_count: u64,
    /// The fuel.
    pub fuel: u64,
    /// The first units of a resource are cheaper, and belong to the item that used them first.
    pub resources: Vec<ResourceUse>,
}

/// What a [`BillItem`] has used of one resource.
#[derive(Data, Clone, Debug, PartialEq, Eq)]
pub struct ResourceUse {
    /// The name, such as `cold_keys` or `written_bytes`.
    pub resource: String,
    /// The units, or 0 if only the price is counted.
    pub count: u64,
    /// The charge.
    pub charge_ns: u64,
}

impl BillItem {
    /// Returns the charge for all its resources.
    pub fn get_resource_ns(&self) -> u64 {
        self.resources.iter().map(|usage| usage.charge_ns).sum()
    }

    /// Returns how many units of `resource` it has used.
    pub fn get_count(&self, resource: &str) -> u64 {
        let usage = self
            .resources
            .iter()
            .find(|usage| usage.resource == resource);
        usage.map_or(0, |usage| usage.count)
    }
}

impl Bill {
    /// Returns the item of a table or an index, if the transaction accessed it.
    pub fn find_table(&self, contract: &str, table: &str) -> Option<&BillItem> {
        let part = BillPart::Table(table.into());
        (self.items.iter()).find(|item| item.contract.as_str() == contract && item.part == part)
    }
}

impl fmt::Display for BillPart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Transaction => formatter.pad("transaction"),
            Self::Code => formatter.pad("code"),
            Self::Table(name) => formatter.pad(&format!("table {name}")),
            Self::HostFunction(name) => formatter.pad(name),
        }
    }
}

fn format_us(time_ns: u64) -> String {
    format!("{}.{:03}", time_ns / 1_000, time_ns % 1_000)
}

impl fmt::Display for Bill {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row = |name: &str, numbers: [&dyn fmt::Display; 3], resources: &str| {
            let [call_count, fuel, charge] = numbers;
            let row = format!("{name:<34} {call_count:>6} {fuel:>11} {charge:>12}  {resources}");
            writeln!(formatter, "{}", row.trim_end())
        };
        write_row("", [&"calls", &"fuel", &"resource us"], "resources")?;
        for items in self
            .items
            .chunk_by(|left, right| left.contract == right.contract)
        {
            let has_total = items[0].part != BillPart::Transaction;
            if has_total {
                let fuel: u64 = items.iter().map(|item| item.fuel).sum();
                let charge = format_us(items.iter().map(BillItem::get_resource_ns).sum());
                write_row(items[0].contract.as_str(), [&"", &fuel, &charge], "")?;
            }
            for item in items {
                let name = format!("{}{}", if has_total { "  " } else { "" }, item.part);
                let charged = item.resources.iter().filter(|usage| usage.charge_ns > 0);
                let resources = Vec::from_iter(charged.map(|usage| match usage.count {
                    0 => format!("{} ({} us)", usage.resource, format_us(usage.charge_ns)),
                    count => format!(
                        "{count} {} ({} us)",
                        usage.resource,
                        format_us(usage.charge_ns)
                    ),
                }));
                let charge = format_us(item.get_resource_ns());
                write_row(
                    &name,
                    [&item.call_count, &item.fuel, &charge],
                    &resources.join(", "),
                )?;
            }
        }
        let fuel: u64 = self.items.iter().map(|item| item.fuel).sum();
        let (charge, bill) = (
            format_us(self.resource_us * 1_000),
            format!("a bill of {} us", self.cpu_us),
        );
        write_row("total", [&"", &fuel, &charge], &bill)
    }
}
