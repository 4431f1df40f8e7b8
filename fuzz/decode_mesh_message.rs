//! No message of another producer makes a decoder, the erasure code or the leader's model panic.

#![no_main]

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_consensus::control::ControlMessage;
use meterchain_leader::capacity::{Capacity, Step, Throughput};
use meterchain_node::wire::{BlockMessage, FlowMessage, ForwardMessage, decode_message};
use meterchain_transport::{decode_shards, decompress_bytes};
use meterchain_types::{BlockEntry, Name, SignedTransaction, decode};

const MAX_CHUNK_BYTES: u64 = 1 << 20;

libfuzzer_sys::fuzz_target!(|messages: Vec<&[u8]>| {
    let (voter, now) = (Name::OPERATOR, Duration::from_millis(100));
    let mut capacity = Capacity::default();
    capacity.begin_stream(&[voter], 1, Duration::ZERO, Throughput::default());
    capacity.publish_stream(Duration::ZERO);
    capacity.record_step(Step {
        entry_count: 100,
        byte_count: 25_000,
        billed_us: 1_500,
        cost: Duration::from_millis(2),
        end_time: Duration::from_millis(2),
    });
    let mut shards = BTreeMap::new();
    for bytes in messages {
        let _ = decode::<ControlMessage>(bytes);
        if let Ok(
            ForwardMessage::Transactions { transactions, .. }
            | ForwardMessage::Overdue { transactions, .. },
        ) = decode_message(bytes)
        {
            let _ = decode::<Vec<SignedTransaction>>(&transactions);
        }
        match decode_message(bytes) {
            Ok(BlockMessage::Chunk(chunk) | BlockMessage::RelayChunk(chunk)) => {
                let entries = decompress_bytes(&chunk.entries, MAX_CHUNK_BYTES);
                let _ = decode::<Vec<BlockEntry>>(&entries.unwrap_or(chunk.entries));
            }
            Ok(BlockMessage::Fragment(fragment)) => {
                let count = usize::from(fragment.count);
                shards.insert(usize::from(fragment.index), fragment.bytes);
                if shards.len() == count {
                    decode_shards(std::mem::take(&mut shards), count, (count / 3).max(1));
                }
            }
            Ok(BlockMessage::Flow(_, FlowMessage::Report(report))) => {
                capacity.record_report(voter, report, now);
            }
            Ok(BlockMessage::Flow(_, FlowMessage::Throughput(throughput))) => {
                capacity.record_throughput(voter, throughput);
            }
            _ => {}
        }
        capacity.get_allowance(now, now);
    }
});
