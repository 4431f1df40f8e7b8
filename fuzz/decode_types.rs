//! Decoders never panic, and accept only the canonical encoding of a value.

#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::*;

fn check_round_trip<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes)
        .ok()
        .inspect(|value| assert_eq!(encode(value), bytes))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trip::<Account>(bytes);
    check_round_trip::<Certificate>(bytes);
    check_round_trip::<ContractRecord>(bytes);
    check_round_trip::<FinalBlock>(bytes);
    check_round_trip::<Receipt>(bytes);
    check_round_trip::<SignedHeader>(bytes);
    if let Some(block) = check_round_trip::<Block>(bytes) {
        block.has_matching_body();
    }
    if let Some(epoch) = check_round_trip::<EpochConfig>(bytes) {
        epoch.validate().ok();
    }
    if let Some(action) = check_round_trip::<SystemAction>(bytes) {
        assert_eq!(
            SystemAction::decode(&action.name(), &action.encode_args()),
            Ok(action)
        );
    }
    if let Some(decoded) = check_round_trip::<SignedTransaction>(bytes) {
        // A decoded transaction caches its input, so only rebuilding it exercises the encoder.
        let rebuilt =
            SignedTransaction::new(decoded.body().clone(), decoded.authorizations().to_vec());
        assert_eq!((rebuilt.as_bytes(), rebuilt.id()), (bytes, decoded.id()));
    }
});
