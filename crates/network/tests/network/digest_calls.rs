//! The calls that a node lacks of the digests in its state.

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_state::State;
use meterchain_types::{
    CallProof, CallReceipt, DeferredCall, ErrorCode, Name, OwedCallDigest, Version, encode,
    state_key,
};

use crate::cluster::run_simulation;
use crate::scripted_peer::{Fault, start_scripted_peer};

#[test]
fn peer_of_an_older_release_supplies_the_calls_in_their_block() {
    run_simulation(async |mut cluster| {
        let name = Name::OPERATOR;
        let calls = vec![CallReceipt {
            call: DeferredCall {
                contract: name,
                action: name,
                args: vec![7],
            },
            error_code: Some(ErrorCode::ContractPaused),
            fuel: 1,
            event_count: 0,
        }];
        cluster.chain.lock().calls = calls.clone();
        cluster.extend_chain(10);
        let id = cluster.chain.lock().blocks[5].block.entries[0]
            .transaction
            .id();
        let digest = OwedCallDigest {
            version: Version,
            debtor: name,
            sender: name,
            height: 5,
            calls_hash: CallProof::hash_calls(&calls),
            owed_mask: 1,
        };
        let record = (
            state_key::owed_call_digest(&id),
            Some(Bytes::from(encode(&digest))),
        );
        let state = State::empty().apply([record].into_iter().collect(), &WorkerPool::inline());

        cluster.seed_addresses = vec![start_scripted_peer(&cluster, Fault::OldRelease).await];
        cluster.history_config.retention_bytes = Some(u64::MAX);
        cluster.add_followers(1).await;
        let host = &cluster.get_last_node().host;
        host.history.keep_owed_calls(&state.unwrap()).unwrap();
        assert!(host.history.awaits_digest_calls());
        assert_eq!(
            host.get_network()
                .fetch_digest_calls(&cluster.context)
                .await,
            Ok(true)
        );
        assert_eq!(host.history.find_kept_calls(&id), Ok(Some(calls)));
    });
}
