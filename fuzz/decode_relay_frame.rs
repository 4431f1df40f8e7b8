//! The relay's decoder never panics. A node passes received bytes on, so they must be canonical.

#![no_main]

use meterchain_network::message::{LENGTH_BYTES, Message};

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    let Ok(message) = Message::from_frame(frame) else {
        return;
    };
    assert_eq!(message.to_frame()[LENGTH_BYTES..], frame[LENGTH_BYTES..]);
    if let Message::Blocks(blocks) = message {
        for final_block in blocks {
            final_block.block.has_matching_body();
        }
    }
});
