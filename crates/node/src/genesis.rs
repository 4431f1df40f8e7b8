//! Stores the state of a genesis.

use meterchain_chain::{Chain, ChainState, GenesisError};
use meterchain_storage::StateStore;
use meterchain_types::{Block, Commitment, Genesis, LocalFault, Rules, SignedHeader};

/// Makes the state of `genesis` the checkpoint of the empty `store`. `record_block` gets the block at
/// height 0 before that. The memory is bounded if `genesis` is in a file, except under protocol version 1.
pub fn store_genesis(
    chain: &Chain,
    genesis: &Genesis,
    store: &StateStore,
    record_block: impl FnOnce(&Block) -> Result<(), LocalFault>,
) -> Result<ChainState, GenesisError> {
    let commitment = Rules::find(genesis.protocol_version).map(|rules| rules.commitment);
    if genesis.source.is_none() || commitment != Some(Commitment::Ordered) {
        let (block, state) = chain.create_genesis(genesis, store.get_empty_state())?;
        record_block(&block)?;
        store.finalize(&state.header, &state.state);
        store.checkpoint()?;
        return Ok(state);
    }
    let mut import = store.begin_import(Commitment::Ordered)?;
    let repeated_key = import.add_unsorted_entries(|add_entry| {
        let mut write = |key: bytes::Bytes, value: &[u8]| add_entry(&key, value).map(|()| true);
        chain.visit_genesis_records(genesis, &mut write).map(drop)
    })?;
    if let Some(repeated_key) = repeated_key {
        // Another pass finds the account, contract or row that the error has to name.
        let mut has_seen_key = false;
        chain.visit_genesis_records(genesis, &mut |key, _| {
            Ok(key != repeated_key || !std::mem::replace(&mut has_seen_key, true))
        })?;
        let message = format!("the genesis repeats the state key {repeated_key:x}");
        return Err(LocalFault::Corruption(message).into());
    }
    let block = chain.create_genesis_block(genesis, import.get_summary().hash);
    record_block(&block)?;
    import.stage(SignedHeader::clone(&block.header))?;
    let state = store.activate_import(block.id())?;
    Ok(ChainState::restore_genesis(&block, state)?)
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;
    use std::sync::{Arc, Mutex};

    use meterchain_platform::WorkerPool;
    use meterchain_state::State;
    use meterchain_storage::{MemoryFileSystem, StateConfig};
    use meterchain_testkit::create_genesis;
    use meterchain_types::{Hash, Name};
    use serde_json::Value;

    use super::*;

    type File = Arc<Mutex<String>>;

    fn read_file(file: &File) -> Genesis {
        let file = file.clone();
        Genesis::from_json(move || Ok(Box::new(Cursor::new(file.lock().unwrap().clone())))).unwrap()
    }

    fn create_file(genesis: &Genesis) -> File {
        Arc::new(serde_json::to_string(genesis).unwrap().into())
    }

    /// Returns the id of block 0. The small segments make the sort merge many runs.
    fn store_block(genesis: &Genesis) -> Result<Hash, String> {
        let config = StateConfig {
            segment_bytes: 4_096,
            ..StateConfig::default()
        };
        let files = Arc::new(MemoryFileSystem::default());
        let store = StateStore::open_with_config(files.clone(), config).unwrap();
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline());
        let state = store_genesis(&chain, genesis, &store, |_| Ok(()));
        let id = state.map_err(|error| error.to_string())?.header.id();
        let reopened = StateStore::open_with_config(files, config).unwrap();
        assert_eq!(reopened.load_checkpoint().unwrap().unwrap().0.id(), id);
        Ok(id)
    }

    fn compute_expected(genesis: &Genesis) -> Result<Hash, String> {
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline());
        let result = chain.create_genesis(genesis, State::empty());
        result
            .map(|(block, _)| block.id())
            .map_err(|error| error.to_string())
    }

    /// Returns the JSON of `value` with the fields of each object sorted, in either direction.
    fn format_sorted(value: &Value, is_reversed: bool) -> String {
        match value {
            Value::Array(values) => {
                let values = values.iter().map(|value| format_sorted(value, is_reversed));
                format!("[{}]", Vec::from_iter(values).join(","))
            }
            Value::Object(fields) => {
                let format_field =
                    |(name, value)| format!("{name:?}: {}", format_sorted(value, is_reversed));
                let mut fields = Vec::from_iter(fields.iter().map(format_field));
                fields.sort();
                if is_reversed {
                    fields.reverse();
                }
                format!("{{{}}}\r\n", fields.join(","))
            }
            _ => value.to_string(),
        }
    }

    #[test]
    fn file_in_any_field_order_gives_the_block_of_the_genesis_in_memory() {
        for (protocol_version, contract_count) in [(1, 2), (4, 0), (5, 3)] {
            let mut genesis = create_genesis(4, 300);
            genesis.protocol_version = protocol_version;
            genesis.contracts.truncate(contract_count);
            let (expected, mut value) = (compute_expected(&genesis), serde_json::json!(genesis));
            match value["contracts"].get_mut(1) {
                Some(contract) => assert_eq!(
                    contract.as_object_mut().unwrap().remove("rows"),
                    Some(serde_json::json!([]))
                ),
                None => drop(value.as_object_mut().unwrap().remove("contracts")),
            }
            for is_reversed in [false, true] {
                let streamed = read_file(&Arc::new(format_sorted(&value, is_reversed).into()));
                assert_eq!(streamed.compute_chain_id(), genesis.compute_chain_id());
                assert_eq!(
                    Vec::from_iter(streamed.accounts.iter().map(|account| account.name)),
                    [Name::OPERATOR]
                );
                assert_eq!(store_block(&streamed).unwrap(), *expected.as_ref().unwrap());
            }
        }
    }

    #[test]
    fn invalid_file_gets_the_error_of_the_genesis_in_memory() {
        let edits: [fn(&mut Genesis); 5] = [
            |genesis| genesis.accounts[299].name = genesis.accounts[3].name,
            |genesis| genesis.contracts[0].rows.extend_from_within(7..8),
            |genesis| genesis.contracts.extend_from_within(1..2),
            |genesis| genesis.accounts[5].threshold = 2,
            |genesis| {
                genesis
                    .accounts
                    .retain(|account| account.name != Name::OPERATOR)
            },
        ];
        for edit in edits {
            let mut genesis = create_genesis(4, 300);
            edit(&mut genesis);
            let message = store_block(&read_file(&create_file(&genesis))).unwrap_err();
            assert_eq!(Err(message), compute_expected(&genesis));
        }
    }

    #[test]
    fn file_that_changes_after_its_chain_id_was_computed_is_refused() {
        let mut genesis = create_genesis(4, 3);
        let file = create_file(&genesis);
        let streamed = read_file(&file);
        genesis.accounts[0].allowance_us += 1;
        *file.lock().unwrap() = serde_json::to_string(&genesis).unwrap();
        let message = store_block(&streamed).unwrap_err();
        assert!(message.contains("it has changed"), "{message}");
    }
}
