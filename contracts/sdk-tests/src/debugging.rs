//! Messages, cryptography and calls after a draw.

use meterchain_sdk::prelude::*;

use crate::{Error, TOTALS};

#[action]
pub fn pick_element(index: u32, padding_length: u32) -> u8 {
    log!("picking {index}{}", "é".repeat(padding_length as usize));
    [1, 2][index as usize]
}

#[view]
pub fn hash_bytes(input: Vec<u8>) -> [u8; 32] {
    compute_sha256(&input)
}

#[view]
pub fn check_signature(public_key: [u8; 32], signature: [u8; 64], message: Vec<u8>) -> bool {
    verify_ed25519(&public_key, &signature, &message)
}

#[action]
pub fn credit_account(account: Name, amount: u64) -> Result<u64, Error> {
    TOTALS.update(&account, |total| *total += amount);
    if amount == 0 {
        Err(Error::Lost)
    } else {
        Ok(amount)
    }
}

#[action]
pub fn pay_after_draw(contract: Name, amounts: Vec<u64>) {
    let sender = get_direct_sender();
    let draw = reserve_fuel(10_000_000).next_u64();
    TOTALS.set(&sender, &draw);
    for amount in amounts {
        credit_account::call(sender, amount).send_to(&contract);
    }
}
