//! Attributes a transaction's fuel and resource charges to contracts, tables and host functions.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use meterchain_sdk::testing::{Bill, BillItem, BillPart, ResourceUse};
use meterchain_types::{Name, Receipt, get_encoded_length};
use meterchain_vm::{FuelScope, ResourceCharge};

/// The table of the keys that do not start with a name and a zero byte, as those of the SDK do.
const UNNAMED_TABLE: &str = "(unnamed)";

/// Each item gets the growth of the totals while it is the current scope, so the items add up exactly.
pub struct Profile {
    items: BTreeMap<(Name, BillPart), BillItem>,
    /// In the order of their first entry.
    contracts: Vec<Name>,
    scope: (Name, BillPart),
    /// Whether the scope is a call that its item has not counted yet.
    is_new_call: bool,
    /// The totals at the start of the scope.
    fuel: u64,
    charges: Vec<ResourceCharge>,
    /// The totals that the receipt has.
    pub final_charges: Vec<ResourceCharge>,
}

impl Default for Profile {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            contracts: vec![Name::SYSTEM],
            scope: (Name::SYSTEM, BillPart::Transaction),
            is_new_call: true,
            fuel: 0,
            charges: Vec::new(),
            final_charges: Vec::new(),
        }
    }
}

fn add_charge(item: &mut BillItem, resource: &str, count: u64, charge_ns: u64) {
    match (item.resources.iter_mut()).find(|usage| usage.resource == resource) {
        Some(usage) => {
            (usage.count, usage.charge_ns) = (usage.count + count, usage.charge_ns + charge_ns)
        }
        None if count == 0 && charge_ns == 0 => {}
        None => item.resources.push(ResourceUse {
            resource: resource.into(),
            count,
            charge_ns,
        }),
    }
}

impl Profile {
    pub fn enter_scope(
        &mut self,
        contract: Name,
        scope: FuelScope,
        fuel: u64,
        charges: Vec<ResourceCharge>,
    ) {
        self.leave_scope(fuel, charges);
        if !self.contracts.contains(&contract) {
            self.contracts.push(contract);
        }
        self.is_new_call = scope != FuelScope::Code;
        self.scope = match scope {
            FuelScope::Entry | FuelScope::Code => (contract, BillPart::Code),
            FuelScope::HostFunction(name) => (contract, BillPart::HostFunction(name.into())),
        };
    }

    /// Counts the current host function for the table of `row_key`, which can be a prefix.
    pub fn select_table(&mut self, row_key: &[u8]) {
        let name = (std::ffi::CStr::from_bytes_until_nul(row_key).ok())
            .and_then(|name| name.to_str().ok())
            .filter(|name| !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_graphic()));
        self.scope.1 = BillPart::Table(name.unwrap_or(UNNAMED_TABLE).into());
    }

    /// Ends the current scope at these totals. What follows belongs to the transaction.
    pub fn leave_scope(&mut self, fuel: u64, charges: Vec<ResourceCharge>) {
        let scope = std::mem::replace(&mut self.scope, (Name::SYSTEM, BillPart::Transaction));
        let (is_new_call, added_fuel) = (
            std::mem::take(&mut self.is_new_call),
            fuel.saturating_sub(self.fuel),
        );
        let previous_charges = std::mem::take(&mut self.charges);
        let item = self.get_item(scope);
        item.call_count += u64::from(is_new_call);
        item.fuel += added_fuel;
        for (index, charge) in charges.iter().enumerate() {
            let (count, charge_ns) = subtract_charge(charge, previous_charges.get(index));
            add_charge(item, charge.resource, count, charge_ns);
        }
        (self.fuel, self.charges) = (self.fuel + added_fuel, charges);
    }

    fn get_item(&mut self, scope: (Name, BillPart)) -> &mut BillItem {
        self.items
            .entry(scope)
            .or_insert_with_key(|(contract, part)| BillItem {
                contract: meterchain_sdk::Name::new(contract.as_str()),
                part: part.clone(),
                call_count: 0,
                fuel: 0,
                resources: Vec::new(),
            })
    }

    /// The events are charged together at the end, so each gets the mean price of the receipt's bytes.
    fn attribute_events(&mut self, receipt: &Receipt) {
        let Some(index) = (self.charges.iter()).position(|charge| charge.resource == "bytes")
        else {
            return;
        };
        let (total_count, total_ns) =
            subtract_charge(&self.final_charges[index], self.charges.get(index));
        for event in (receipt.events.iter()).filter(|event| event.contract != Name::SYSTEM) {
            let count = get_encoded_length(event) as u64;
            let charge_ns = (total_ns * count).checked_div(total_count).unwrap_or(0);
            let scope = (event.contract, BillPart::HostFunction("emit_event".into()));
            add_charge(self.get_item(scope), "bytes", count, charge_ns);
            self.charges[index].count += count;
            self.charges[index].charge_ns += charge_ns;
        }
    }

    pub fn into_bill(mut self, receipt: &Receipt) -> Bill {
        self.attribute_events(receipt);
        let final_charges = std::mem::take(&mut self.final_charges);
        self.leave_scope(receipt.fuel, final_charges);
        let mut items = Vec::from_iter(self.items);
        items.sort_by_key(|((contract, _), item)| {
            let index = self.contracts.iter().position(|other| other == contract);
            (index, Reverse(item.fuel))
        });
        let mut items = Vec::from_iter(items.into_iter().map(|(_, item)| item));
        // The commit of a settlement has paid for its resources.
        if receipt.resource_us == 0 {
            items.iter_mut().for_each(|item| item.resources.clear());
        }
        Bill {
            cpu_us: receipt.cpu_us,
            resource_us: receipt.resource_us.into(),
            items,
        }
    }
}

/// Returns the units and the charge that `total` has gained since `previous`.
fn subtract_charge(total: &ResourceCharge, previous: Option<&ResourceCharge>) -> (u64, u64) {
    let (count, charge_ns) = previous.map_or((0, 0), |charge| (charge.count, charge.charge_ns));
    (
        total.count.saturating_sub(count),
        total.charge_ns.saturating_sub(charge_ns),
    )
}
