//! For each rule, signed blocks that break only that rule, beside blocks at its boundary that pass.

use meterchain_chain::BlockBuilder;
use meterchain_crypto::{derive_devnet_key, sign_transaction};
use meterchain_metering::compute_seed_input;
use meterchain_testkit::Step::*;
use meterchain_testkit::{
    Forgery, TestChain, derive_producer_keys, forge_block, parse_name, rebuild_block, sign_block,
};
use meterchain_types::{
    Block, BlockContext, BlockEntry, BlockHeader, ErrorCode, Hash, Input, Receipt, SignedHeader,
    Transaction, encode, get_block_time_us, get_encoded_length,
};

use crate::support::*;

#[test]
fn every_forgery_breaks_its_rule() {
    let chain = TestChain::default();
    let battle = chain.create_transaction(
        "player0",
        "arcade",
        "battle",
        encode(&(parse_name("player1"), 50_u32)),
    );
    let (block, _) =
        chain.build_block(&[chain.sign_transaction(battle), chain.sign_roll("player2")]);
    assert_eq!(check_rebuilt(&chain, &block, |_| ()), Ok(()));
    for &forgery in Forgery::ALL {
        let forged = forge_block(
            &chain.chain,
            &chain.head,
            &block,
            &chain.get_leader_keys(),
            forgery,
        );
        assert_eq!(
            forged.map(|forged| get_verdict(&chain, &forged)),
            Some(Err(forgery.rule())),
            "{forgery:?}"
        );
    }
}

#[test]
fn r1_slot_follows_the_parent() {
    let chain = TestChain::default();
    let (block, _) = chain.build_block(&[]);
    let (parent_slot, last_slot) = (chain.head.header.slot, u64::MAX / 500_000);
    for (slot, expected) in [
        (parent_slot + 1, Ok(())),
        (parent_slot, Err("R1")),
        (0, Err("R1")),
        (last_slot, Ok(())),
        (last_slot + 1, Err("R1")),
    ] {
        assert_eq!(
            check_edited(&chain, &block, |header, _| header.slot = slot),
            expected,
            "slot {slot}"
        );
    }
}

#[test]
fn r1_only_the_leader_of_the_view_signs() {
    let chain = TestChain::default();
    for view in 1..=5 {
        let leader = chain.head.schedule.get_leader(view).unwrap().name;
        let context = BlockContext {
            view,
            ..chain.get_next_context()
        };
        let builder = BlockBuilder::new(
            &chain.chain,
            &chain.head,
            context,
            &derive_producer_keys(leader.as_str()),
            chain.clocks.clone(),
        );
        let (block, _) = builder.unwrap().seal().unwrap();
        for signer in ["p0", "p1", "p2", "p3"] {
            let signed = sign_block(
                &chain.chain,
                block.header.header().clone(),
                Vec::new(),
                &derive_producer_keys(signer),
            );
            assert_eq!(
                get_verdict(&chain, &signed),
                if signer == leader.as_str() {
                    Ok(())
                } else {
                    Err("R1")
                }
            );
        }
    }
}

#[test]
fn r1_position_matches_the_parent() {
    let mut chain = TestChain::default();
    chain.append_block(&[]);
    let (block, _) = chain.build_block(&[]);
    let edits: [fn(&mut BlockHeader); 6] = [
        |header| header.height += 1,
        |header| header.epoch += 1,
        |header| header.view -= 1,
        |header| header.parent_view -= 1,
        |header| header.parent_id = Hash::ZERO,
        |header| header.protocol_version += 1,
    ];
    for edit in edits {
        assert_eq!(
            check_edited(&chain, &block, |header, _| edit(header)),
            Err("R1")
        );
    }
}

#[test]
fn r2_lifetime_and_max_cpu_are_inclusive_ranges() {
    let chain = TestChain::with_genesis(|genesis| genesis.parameters.min_transaction_cpu_us = 100);
    let block = build_script_block(&chain, &[], 5_000);
    let (slot, maximum_us) = (
        chain.next_slot,
        chain.head.epoch.parameters.max_transaction_cpu_us,
    );
    for (expiry_slot, max_cpu_us, expected) in [
        (slot, 100, Ok(())),
        (slot + 600, maximum_us, Ok(())),
        (slot - 1, 100, Err("R2")),
        (slot + 601, 100, Err("R2")),
        (slot, 99, Err("R2")),
        (slot, maximum_us + 1, Err("R2")),
    ] {
        let transaction = chain.sign_transaction(Transaction {
            expiry_slot,
            max_cpu_us,
            ..chain.create_script("player0", &[])
        });
        assert_eq!(
            check_rebuilt(&chain, &block, |entry| entry.transaction =
                transaction.clone()),
            expected
        );
        assert_eq!(
            chain.head.check_admission(&transaction).unwrap().is_ok(),
            expected.is_ok()
        );
        assert_eq!(
            chain.build_block(&[transaction]).0.entries.is_empty(),
            expected.is_err()
        );
    }
}

#[test]
fn r2_requires_the_senders_signature_for_this_chain() {
    let chain = TestChain::default();
    let block = build_script_block(&chain, &[], 5_000);
    let body = block.entries[0].transaction.body();
    let key_lists: [&[&str]; 4] = [
        &[],
        &["player1"],
        &["player0", "player1"],
        &["player0", "player0"],
    ];
    let for_other_chain =
        sign_transaction(&Hash::ZERO, body.clone(), &[&derive_devnet_key("player0")]);
    for transaction in key_lists
        .map(|keys| chain.sign_with_keys(body.clone(), keys))
        .into_iter()
        .chain([for_other_chain])
    {
        assert_eq!(
            check_rebuilt(&chain, &block, |entry| entry.transaction = transaction),
            Err("R2")
        );
    }
    let from_unknown_account = chain.sign_transaction(chain.create_script("nobody", &[]));
    assert_eq!(
        check_edited(&chain, &block, |_, entries| entries[0].transaction =
            from_unknown_account),
        Err("R2")
    );
}

#[test]
fn r2_duplicates_are_per_branch_until_the_expiry_slot() {
    let mut chain = TestChain::default();
    let mut sibling = chain.clone();
    let original = chain
        .append_block(&[sign_script(&chain, &[], 5_000)])
        .entries[0]
        .clone();
    sibling.append_block(&[]);
    for (branch, expected) in [(&mut chain, Err("R2")), (&mut sibling, Ok(()))] {
        branch.next_slot = original.transaction.expiry_slot - 1;
        branch.append_block(&[]);
        let block = build_script_block(branch, &[], 5_000);
        assert_eq!(
            check_rebuilt(branch, &block, |entry| *entry = original.clone()),
            expected
        );
    }
}

#[test]
fn r3_log_is_consumed_exactly() {
    let chain = TestChain::default();
    let block = build_script_block(
        &chain,
        &[Reserve(100_000), Draw(8), ReadCpu, ReadTime],
        5_000,
    );
    assert_eq!(check_rebuilt(&chain, &block, |_| ()), Ok(()));
    let edits: [fn(&mut Vec<Input>); 5] = [
        |inputs| inputs.truncate(2),
        |inputs| inputs.push(inputs[2].clone()),
        |inputs| inputs.swap(1, 2),
        |inputs| inputs[2] = inputs[1].clone(),
        |inputs| {
            if let Input::Random(bytes) = &mut inputs[0] {
                bytes.truncate(7)
            }
        },
    ];
    for edit in edits {
        assert_eq!(
            check_rebuilt(&chain, &block, |entry| edit(&mut entry.receipt.inputs)),
            Err("R3")
        );
    }
}

/// Returns the verdict on two recorded times, given relative to the block time.
fn check_times(offsets_us: [i64; 2]) -> Verdict {
    let chain = TestChain::default();
    let block = build_script_block(&chain, &[ReadTime, ReadTime, SetRow(1)], 5_000);
    let block_time_us = get_block_time_us(chain.next_slot).unwrap();
    check_rebuilt(&chain, &block, |entry| {
        entry.receipt.inputs = offsets_us
            .map(|offset| Input::Time(block_time_us.strict_add_signed(offset)))
            .into()
    })
}

#[test]
fn r4_time_lies_in_the_blocks_slot() {
    assert_eq!(check_times([-500_000, 0]), Ok(()));
    assert_eq!(check_times([-500_001, 0]), Err("R4"));
    assert_eq!(check_times([-500_000, 1]), Err("R4"));
}

#[test]
fn r5_time_never_decreases() {
    assert_eq!(check_times([-7, -7]), Ok(()));
    assert_eq!(check_times([-7, -8]), Err("R5"));
}

#[test]
fn r5_time_never_decreases_between_transactions_from_version_5() {
    use meterchain_types::Rules;
    for (rules, offsets_us, expected) in [
        (Rules::V4, [7, 8], Ok(())),
        (Rules::V5, [7, 7], Ok(())),
        (Rules::V5, [7, 8], Err("R5")),
    ] {
        let chain = TestChain::with_rules(rules);
        // The script discards the time, so the receipts differ in nothing else.
        let transactions = ["player0", "player1"].map(|sender| {
            chain.sign_transaction(chain.create_script(sender, &[ReadTime, Abort(1)]))
        });
        let (block, _) = chain.build_block(&transactions);
        let block_time_us = get_block_time_us(chain.next_slot).unwrap();
        let verdict = check_edited(&chain, &block, |header, entries| {
            for (entry, offset_us) in entries.iter_mut().zip(offsets_us) {
                entry.receipt.inputs = vec![Input::Time(block_time_us - offset_us)];
            }
            meterchain_testkit::rebuild_block(&chain.head, header, entries);
        });
        assert_eq!(verdict, expected, "{} {offsets_us:?}", rules.version);
    }
}

#[test]
fn r6_readings_never_decrease_or_exceed_the_bill() {
    let chain = TestChain::default();
    let block = build_script_block(&chain, &[Loop(10_000), ReadCpu, ReadCpu, SetRow(1)], 5_000);
    let bill_us = block.entries[0].receipt.cpu_us * 2;
    for (readings_us, expected) in [
        ([bill_us, bill_us], Ok(())),
        ([bill_us, bill_us - 1], Err("R6")),
        ([bill_us, bill_us + 1], Err("R6")),
    ] {
        let verdict = check_rebuilt(&chain, &block, |entry| {
            (entry.receipt.cpu_us, entry.receipt.inputs) =
                (bill_us, readings_us.map(Input::Cpu).into())
        });
        assert_eq!(verdict, expected, "{readings_us:?}");
    }
}

#[test]
fn r7_bill_lies_in_the_band_and_within_max_cpu() {
    let chain = TestChain::default();
    let script = [Loop(50_000)];
    let fuel = build_script_block(&chain, &script, 5_000).entries[0]
        .receipt
        .fuel;
    let parameters = &chain.head.epoch.parameters;
    let (floor_us, ceiling_us) = (
        fuel / parameters.max_fuel_per_us,
        fuel.div_ceil(parameters.min_fuel_per_us),
    );
    let tight_us = ceiling_us / 2;
    for (max_cpu_us, bill_us, expected) in [
        (5_000, floor_us, Ok(())),
        (5_000, floor_us - 1, Err("R7")),
        (5_000, ceiling_us, Ok(())),
        (5_000, ceiling_us + 1, Err("R7")),
        (tight_us, tight_us, Ok(())),
        (tight_us, tight_us + 1, Err("R7")),
    ] {
        let block = build_script_block(&chain, &script, max_cpu_us);
        assert_eq!(
            check_rebuilt(&chain, &block, |entry| entry.receipt.cpu_us = bill_us),
            expected,
            "bill {bill_us}"
        );
    }
}

#[test]
fn r7_reading_lies_in_the_band_of_its_own_fuel() {
    let script = [Loop(20_000), ReadCpu, Loop(20_000)];
    let chain = TestChain::default();
    let [fast_block, slow_block] = [&chain, &create_slow_producer(&chain)]
        .map(|chain| build_script_block(chain, &script, 5_000));
    let (&[Input::Cpu(floor_us)], &[Input::Cpu(ceiling_us)]) = (
        &fast_block.entries[0].receipt.inputs[..],
        &slow_block.entries[0].receipt.inputs[..],
    ) else {
        panic!("expected one CPU reading in each block");
    };
    for (reading_us, expected) in [
        (floor_us, Ok(())),
        (floor_us - 1, Err("R7")),
        (ceiling_us, Ok(())),
        (ceiling_us + 1, Err("R7")),
    ] {
        assert_eq!(
            check_rebuilt(&chain, &slow_block, |entry| entry.receipt.inputs[0] =
                Input::Cpu(reading_us)),
            expected
        );
    }
}

fn check_cpu_exceeded(
    chain: &TestChain,
    block: &Block,
    checkpoint_index: u32,
    cpu_us: u64,
) -> Verdict {
    check_rebuilt(chain, block, |entry| {
        entry.receipt = Receipt {
            error_code: Some(ErrorCode::CpuExceeded { checkpoint_index }),
            cpu_us,
            ..Receipt::default()
        }
        .into()
    })
}

#[test]
fn r7_cpu_exceeded_lies_between_the_slowest_and_the_fastest_stop() {
    let chain = TestChain::default();
    let blocks = [&create_slow_producer(&chain), &chain]
        .map(|chain| build_script_block(chain, &[Loop(u64::MAX)], 1_000));
    let [first_index, last_index] =
        blocks
            .each_ref()
            .map(|block| match block.entries[0].receipt.error_code {
                Some(ErrorCode::CpuExceeded { checkpoint_index }) => checkpoint_index,
                code => panic!("expected cpu_exceeded, got {code:?}"),
            });
    for (index, cpu_us, expected) in [
        (first_index, 1_000, Ok(())),
        (first_index - 1, 1_000, Err("R7")),
        (last_index, 1_000, Ok(())),
        (last_index + 1, 1_000, Err("R7")),
        (first_index, 999, Err("R7")),
    ] {
        assert_eq!(
            check_cpu_exceeded(&chain, &blocks[0], index, cpu_us),
            expected,
            "checkpoint {index}"
        );
    }
}

#[test]
fn r7_no_producer_can_fail_a_sender_who_covers_the_ceiling() {
    let chain = TestChain::default();
    let ceiling_us = get_band(&chain).compute_ceiling_us(
        build_script_block(&chain, &[], 5_000).entries[0]
            .receipt
            .fuel,
    );
    for (max_cpu_us, index, expected) in [
        (ceiling_us - 1, 0, Ok(())),
        (ceiling_us - 1, 1, Err("R7")),
        (ceiling_us, 0, Err("R7")),
    ] {
        assert_eq!(
            check_cpu_exceeded(
                &chain,
                &build_script_block(&chain, &[], max_cpu_us),
                index,
                max_cpu_us
            ),
            expected
        );
    }
}

#[test]
fn r8_seed_proof_is_the_leaders_for_this_view_and_parent() {
    let chain = TestChain::default();
    let (block, _) = chain.build_block(&[]);
    let (leader, parent_seed) = (chain.get_leader_keys(), chain.head.header.seed());
    for (keys, view, seed, expected) in [
        (&leader, 1, parent_seed, Ok(())),
        (&leader, 5, parent_seed, Err("R8")),
        (&leader, 1, Hash::ZERO, Err("R8")),
        (&derive_producer_keys("other"), 1, parent_seed, Err("R8")),
    ] {
        let verdict = check_edited(&chain, &block, |header, _| {
            header.seed_proof = keys.prove_seed(&compute_seed_input(
                meterchain_types::Rules::LATEST,
                &chain.chain.id(),
                &BlockContext {
                    view,
                    ..header.context()
                },
                header.incarnation,
                &seed,
            ));
            header.seeds_hash =
                BlockHeader::extend_seeds_hash(&chain.head.header.seeds_hash, &header.seed());
        });
        assert_eq!(verdict, expected);
    }
}

#[test]
fn r8_every_drawn_byte_derives_from_the_seed() {
    let chain = TestChain::default();
    for last_step in [SetRow(1), Abort(1), Overflow] {
        let block = build_script_block(
            &chain,
            &[Reserve(100_000), Draw(33), Draw(33), last_step],
            5_000,
        );
        assert_eq!(check_rebuilt(&chain, &block, |_| ()), Ok(()));
        assert_eq!(
            check_rebuilt(&chain, &block, |entry| entry.receipt.inputs.swap(0, 1)),
            Err("R8")
        );
        for index in [0, 31, 32] {
            let verdict = check_rebuilt(&chain, &block, |entry| {
                if let Input::Random(bytes) = &mut entry.receipt.inputs[1] {
                    bytes[index] ^= 1
                }
            });
            assert_eq!(verdict, Err("R8"));
        }
    }
}

#[test]
fn r9_rejection_happens_exactly_above_the_available_allowance() {
    let first_bill_us = TestChain::default().run_script(&[]).cpu_us;
    for (available_us, expected_code, false_code) in [
        (5_000, None, Some(ErrorCode::AllowanceExceeded)),
        (4_999, Some(ErrorCode::AllowanceExceeded), None),
    ] {
        // The second transaction sees the charge of the first one in the same block.
        let chain = TestChain::with_genesis(|genesis| {
            genesis.accounts[0].allowance_us = first_bill_us + available_us
        });
        let (block, _) = chain.build_block(&[
            sign_script(&chain, &[], 5_000),
            sign_script(&chain, &[], 5_000),
        ]);
        assert_eq!(block.entries[1].receipt.error_code, expected_code);
        assert_eq!(get_verdict(&chain, &block), Ok(()));
        assert_eq!(
            check_rebuilt(&chain, &block, |entry| (
                entry.receipt.error_code,
                entry.receipt.cpu_us
            ) = (false_code, first_bill_us)),
            Err("R9")
        );
    }
}

#[test]
fn r10_every_recorded_result_equals_the_replayed_one() {
    let chain = TestChain::default();
    let block = build_script_block(&chain, &[ReadTime, EmitEvent], 5_000);
    assert_eq!(check_edited(&chain, &block, |_, _| ()), Ok(()));
    let edits: [fn(&mut Receipt); 8] = [
        |receipt| receipt.error_code = Some(ErrorCode::Unreachable),
        |receipt| receipt.error_code = Some(ErrorCode::ArithmeticOverflow),
        |receipt| receipt.fuel += 1,
        |receipt| receipt.fuel -= 1,
        |receipt| receipt.return_value[0] ^= 1,
        |receipt| receipt.events[0].data[0] ^= 1,
        |receipt| receipt.events.clear(),
        |receipt| receipt.scaled_usage += 1,
    ];
    for edit in edits {
        let verdict = check_edited(&chain, &block, |header, entries| {
            header.fuel_bucket += entries[0].receipt.fuel;
            edit(&mut entries[0].receipt);
            header.fuel_bucket -= entries[0].receipt.fuel;
        });
        assert_eq!(verdict, Err("R10"));
    }
}

#[test]
fn r10_allowance_rejection_has_no_bill() {
    let chain = TestChain::with_genesis(|genesis| genesis.accounts[0].allowance_us = 0);
    let block = build_script_block(&chain, &[], 5_000);
    assert_eq!(
        check_edited(&chain, &block, |_, entries| entries[0].receipt.cpu_us = 0),
        Ok(())
    );
    assert_eq!(
        check_edited(&chain, &block, |_, entries| entries[0].receipt.cpu_us = 1),
        Err("R10")
    );
}

/// Returns the verdict on a block of `entries` whose producer ignores the block's limits.
fn check_entries(chain: &TestChain, new_entries: Vec<BlockEntry>) -> Verdict {
    check_edited(chain, &chain.build_block(&[]).0, |header, entries| {
        *entries = new_entries;
        rebuild_block(&chain.head, header, entries);
    })
}

#[test]
fn r11_fuel_of_all_outcomes_fits_in_the_bucket() {
    let create_entries = |chain: &TestChain| {
        Vec::from_iter(
            [ReadTime, Abort(1), Overflow]
                .repeat(2)
                .into_iter()
                .map(|step| {
                    build_script_block(chain, &[Loop(400_000), step], 5_000).entries[0].clone()
                }),
        )
    };
    let total_fuel: u64 = create_entries(&TestChain::default())
        .iter()
        .map(|entry| entry.receipt.fuel)
        .sum();
    for (fuel_per_slot, expected) in [(total_fuel / 2, Ok(())), (total_fuel / 2 - 1, Err("R11"))] {
        let chain = TestChain::with_genesis(|genesis| {
            (
                genesis.parameters.fuel_per_slot,
                genesis.parameters.max_transaction_cpu_us,
            ) = (fuel_per_slot, 5_000)
        });
        assert_eq!(check_entries(&chain, create_entries(&chain)), expected);
    }
}

#[test]
fn r11_entries_fit_in_the_byte_limit() {
    let create_entries = |chain: &TestChain| {
        Vec::from_iter((0..3).map(|_| {
            chain
                .build_block(&[sign_padded_call(chain, 400_000)])
                .0
                .entries[0]
                .clone()
        }))
    };
    let total_bytes = create_entries(&TestChain::default())
        .iter()
        .map(get_encoded_length)
        .sum::<usize>() as u64;
    for (max_block_bytes, expected) in [(total_bytes, Ok(())), (total_bytes - 1, Err("R11"))] {
        let chain =
            TestChain::with_genesis(|genesis| genesis.parameters.max_block_bytes = max_block_bytes);
        assert_eq!(check_entries(&chain, create_entries(&chain)), expected);
    }
}

#[test]
fn r12_every_commitment_equals_the_replayed_one() {
    let chain = TestChain::default();
    let block = build_script_block(&chain, &[SetRow(1)], 5_000);
    let check_header = |edit: &dyn Fn(&mut BlockHeader)| {
        let mut header = block.header.header().clone();
        edit(&mut header);
        let signature = chain
            .get_leader_keys()
            .signing_key()
            .sign(&header.compute_signing_message(&chain.chain.id()));
        get_verdict(
            &chain,
            &Block::new(SignedHeader::new(header, signature), block.entries.to_vec()),
        )
    };
    assert_eq!(check_header(&|_| ()), Ok(()));
    assert_eq!(
        check_header(&|header| header.state_root = chain.head.state.root()),
        Err("R12")
    );
    assert_eq!(
        check_header(&|header| header.commitments.transaction_ids_hash = Hash::ZERO),
        Err("R12")
    );
    assert_eq!(
        check_header(&|header| header.commitments.transactions_hash = Hash::ZERO),
        Err("R12")
    );
    assert_eq!(
        check_header(&|header| header.commitments.receipts_hash = Hash::ZERO),
        Err("R12")
    );
    assert_eq!(
        check_header(&|header| header.seeds_hash = Hash::ZERO),
        Err("R12")
    );
    assert_eq!(check_header(&|header| header.fuel_bucket += 1), Err("R12"));
    assert_eq!(
        check_header(&|header| header.next_epoch = Some(chain.head.epoch.clone())),
        Err("R12")
    );
}
