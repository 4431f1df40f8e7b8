//! A token that players and other contracts can hold. `market` uses it.

#![no_std]

use meterchain_sdk::prelude::*;

#[table]
pub const BALANCES: Table<Name, u64> = Table::new("balances");

/// What a spender may still take from an owner. The key is the owner, then the spender.
#[table]
pub const APPROVALS: Table<(Name, Name), u64> = Table::new("approvals");

#[derive(Event)]
pub struct Transferred {
    #[topic]
    pub from: Name,
    #[topic]
    pub to: Name,
    pub amount: u64,
}

#[derive(ContractError, Debug)]
pub enum Error {
    NotIssuer = 1,
    UnknownAccount = 2,
    InsufficientBalance = 3,
    InsufficientApproval = 4,
}

/// The total of all balances. Bounding it means that no transfer can overflow.
#[table]
pub const SUPPLY: Table<(), u64> = Table::new("supply");

/// Creates tokens. Only the contract's own account may.
#[action]
pub fn mint(amounts: BTreeMap<Name, u64>) -> Result<(), Error> {
    if get_direct_sender() != get_contract() {
        return Err(Error::NotIssuer);
    }
    for (account, amount) in amounts {
        SUPPLY.update(&(), |supply| *supply += amount);
        credit_account(account, amount)?;
    }
    Ok(())
}

#[action]
pub fn transfer(to: Name, amount: u64) -> Result<(), Error> {
    move_tokens(get_actor(), to, amount)
}

/// Lets `spender` take up to `amount`, in place of any earlier approval.
#[action]
pub fn approve(spender: Name, amount: u64) -> Result<(), Error> {
    check_account(spender)?;
    APPROVALS.set(&(get_actor(), spender), &amount);
    Ok(())
}

#[action]
pub fn transfer_from(owner: Name, to: Name, amount: u64) -> Result<(), Error> {
    let key = (owner, get_actor());
    let remainder = APPROVALS
        .get(&key)
        .and_then(|approved| approved.checked_sub(amount));
    APPROVALS.set(&key, &remainder.ok_or(Error::InsufficientApproval)?);
    move_tokens(owner, to, amount)
}

#[view]
pub fn get_balance(account: Name) -> u64 {
    BALANCES.get(&account).unwrap_or(0)
}

/// A calling contract acts for itself, never for the player who signed.
fn get_actor() -> Name {
    get_caller().unwrap_or_else(get_sender)
}

fn check_account(account: Name) -> Result<(), Error> {
    has_account(&account)
        .then_some(())
        .ok_or(Error::UnknownAccount)
}

fn credit_account(account: Name, amount: u64) -> Result<(), Error> {
    check_account(account)?;
    BALANCES.update(&account, |balance| *balance += amount);
    Ok(())
}

fn move_tokens(from: Name, to: Name, amount: u64) -> Result<(), Error> {
    let remainder = get_balance(from).checked_sub(amount);
    BALANCES.set(&from, &remainder.ok_or(Error::InsufficientBalance)?);
    credit_account(to, amount)?;
    Transferred { from, to, amount }.emit();
    Ok(())
}
