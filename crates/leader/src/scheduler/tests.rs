//! The scheduler with a builder whose clocks stand still, so that a run costs what its fuel stands for.

use std::collections::BTreeMap;

use meterchain_chain::BlockBuilder;
use meterchain_platform::WorkerPool;
use meterchain_testkit::{Step, TestChain, create_genesis, parse_name};

use super::*;

const PLAYER_COUNT: usize = 3_000;
const THREAD_COUNT: usize = 4;
/// The loop iterations of an ordinary call, and of one just below the limit of a light run.
const CHEAP_COUNT: u64 = 5_000;
const SLOW_COUNT: u64 = 1_000_000;
const ROOM: RemainingBudget = RemainingBudget {
    time_until_seal: Duration::from_millis(300),
    is_parent_final: true,
    used_share: 0.0,
    remaining_fuel: u64::MAX,
    remaining_bytes: u64::MAX,
};

struct Leader {
    chain: TestChain,
    builder: BlockBuilder,
    scheduler: Scheduler,
}

impl Leader {
    /// Returns a leader for which the probe contract's action is proven, with so many calls that
    /// one sender's slow ones hardly change its estimate.
    fn new(thread_count: usize) -> Self {
        let mut genesis = create_genesis(1, PLAYER_COUNT);
        genesis.parameters = Default::default();
        let chain = TestChain::new(&genesis);
        let ledger = CostLedger::new(&chain.head.epoch);
        let mut leader = Self {
            builder: chain.start_block(),
            scheduler: Scheduler::new(ledger.clone()),
            chain,
        };
        leader.push_calls(0..PLAYER_COUNT, CHEAP_COUNT, false);
        leader.run_all();
        leader.scheduler = Scheduler::new(ledger);
        (leader.scheduler).set_threads(thread_count, &WorkerPool::inline());
        leader
    }

    fn push_calls(
        &mut self,
        players: impl IntoIterator<Item = usize>,
        iteration_count: u64,
        is_overdue: bool,
    ) {
        let create_candidate = |player| {
            let script = [Step::Loop(iteration_count)];
            let mut call = (self.chain).create_script(&format!("player{player}"), &script);
            call.max_cpu_us = 100_000;
            Candidate {
                transaction: self.chain.sign_transaction(call),
                holder: Name::SYSTEM,
                is_overdue,
                first_slot: 0,
            }
        };
        (self.scheduler).push_candidates(players.into_iter().map(create_candidate));
    }

    /// Runs `batch` as if `parallelism` of its runs overlapped, and returns the senders that it reached.
    fn run_batch(&mut self, batch: Batch, parallelism: u64) -> Vec<Name> {
        let executed = batch.execute(&mut self.builder, ROOM.time_until_seal, |_| false, || false);
        let executed = executed.unwrap();
        let senders = (executed.iter_reached()).map(|candidate| candidate.transaction.sender);
        let senders = senders.collect();
        let total_ns: u64 = executed.runs.iter().map(|run| run.cost_ns).sum();
        let elapsed = Duration::from_nanos(total_ns / parallelism);
        (self.scheduler).settle_batch(executed.with_elapsed(elapsed), 0.0);
        senders
    }

    fn run_next(&mut self) -> Option<Vec<Name>> {
        let batch = self.scheduler.take_batch(&ROOM)?;
        Some(self.run_batch(batch, 1))
    }

    fn run_all(&mut self) -> Vec<Vec<Name>> {
        std::iter::from_fn(|| self.run_next()).collect()
    }

    fn assert_senders_keep_order(&self) {
        let mut salts = BTreeMap::new();
        for entry in self.builder.get_entries() {
            let (sender, salt) = (entry.transaction.sender, entry.transaction.salt);
            assert!(salts.insert(sender, salt) < Some(salt), "{sender}");
        }
    }
}

fn count_calls(senders: &[Name], player: usize) -> usize {
    let name = parse_name(&format!("player{player}"));
    senders.iter().filter(|sender| **sender == name).count()
}

#[test]
fn busy_sender_runs_between_the_others_on_several_threads_only() {
    for thread_count in [1, THREAD_COUNT] {
        let mut leader = Leader::new(thread_count);
        leader.push_calls([0; 300], CHEAP_COUNT, false);
        leader.push_calls(1..PLAYER_COUNT, CHEAP_COUNT, false);
        let senders = leader.run_all().concat();
        assert_eq!(senders.len(), 300 + PLAYER_COUNT - 1);
        let densest_count = senders.windows(200).map(|window| count_calls(window, 0));
        match thread_count {
            1 => assert_eq!(densest_count.max(), Some(200)),
            _ => assert!(densest_count.max() <= Some(200 / THREAD_COUNT)),
        }
        leader.assert_senders_keep_order();
    }
}

#[test]
fn overdue_calls_get_two_thirds_beside_any_number_of_new_senders_oldest_first() {
    let mut leader = Leader::new(1);
    for player in [2, 1, 0] {
        leader.push_calls([player; 1_000], CHEAP_COUNT, true);
    }
    leader.push_calls(3..PLAYER_COUNT, CHEAP_COUNT, false);
    let senders = &leader.run_all().concat()[..2_400];
    let [later_count, older_counts @ ..] = [0, 1, 2].map(|player| count_calls(senders, player));
    assert!(
        older_counts.iter().all(|count| (700..=810).contains(count)),
        "{older_counts:?}"
    );
    assert!(later_count <= 50, "{later_count}");
    leader.assert_senders_keep_order();
}

/// A budget that is released gradually cuts each batch after a few calls.
#[test]
fn overdue_calls_keep_their_share_when_every_batch_is_cut_short() {
    let mut leader = Leader::new(1);
    leader.push_calls((0..1_000).map(|index| index % 10), CHEAP_COUNT, true);
    leader.push_calls(10..PLAYER_COUNT, CHEAP_COUNT, false);
    let first_index = leader.builder.get_entries().len();
    for _ in 0..50 {
        let batch = leader.scheduler.take_batch(&ROOM).unwrap();
        let min_bytes = leader.builder.get_usage().remaining_bytes - 4_000;
        let is_cut = |usage: meterchain_chain::BlockUsage| usage.remaining_bytes < min_bytes;
        let executed = batch.execute(&mut leader.builder, ROOM.time_until_seal, is_cut, || false);
        leader.scheduler.settle_batch(executed.unwrap(), 0.0);
    }
    let entries = &leader.builder.get_entries()[first_index..];
    let senders = Vec::from_iter(entries.iter().map(|entry| entry.transaction.sender));
    let overdue_count: usize = (0..10).map(|player| count_calls(&senders, player)).sum();
    assert!(senders.len() < 50 * 32, "{}", senders.len());
    assert!(
        overdue_count * 2 > senders.len(),
        "{overdue_count} of {}",
        senders.len()
    );
}

#[test]
fn backlog_of_slow_calls_counts_with_its_own_cost_between_the_others() {
    for thread_count in [1, THREAD_COUNT] {
        let mut leader = Leader::new(thread_count);
        leader.push_calls([0; 50], SLOW_COUNT, true);
        leader.run_next();
        for first_player in [1, 101, 201] {
            leader.push_calls(first_player..first_player + 100, CHEAP_COUNT, false);
            let senders = leader.run_next().unwrap();
            assert_eq!(count_calls(&senders[..100], 0), 0);
        }
    }
}

#[test]
fn one_sender_has_more_runs_in_a_block_only_as_far_as_they_overlap() {
    let counts = [1, 2].map(|parallelism| {
        let mut leader = Leader::new(THREAD_COUNT);
        leader.push_calls([0; 800], SLOW_COUNT, true);
        let mut count = 0;
        while let Some(batch) = leader.scheduler.take_batch(&ROOM) {
            count += leader.run_batch(batch, parallelism).len();
        }
        count
    });
    assert!(counts[0] < 400, "{counts:?}");
    assert!(counts[1] > counts[0] * 3 / 2, "{counts:?}");
}

#[test]
fn batch_that_was_selected_ahead_returns_to_its_queue_if_the_previous_one_is_cut() {
    let mut leader = Leader::new(THREAD_COUNT);
    let players = (0..6_000).map(|index| index % 1_500);
    leader.push_calls(players, CHEAP_COUNT, false);
    let (first_index, mut batch_count) = (leader.builder.get_entries().len(), 0);
    while let Some(batch) = leader.scheduler.take_batch(&ROOM) {
        leader.scheduler.select_ahead();
        batch_count += 1;
        let is_late = || batch_count % 3 == 1;
        let executed = batch.execute(
            &mut leader.builder,
            ROOM.time_until_seal,
            |_| false,
            is_late,
        );
        leader.scheduler.settle_batch(executed.unwrap(), 0.0);
        if batch_count <= 3 {
            leader.push_calls(0..100, CHEAP_COUNT, false);
        }
        let queued_count = leader.scheduler.get_queued_count(Lane::Light);
        let entry_count = leader.builder.get_entries().len() - first_index;
        assert_eq!(entry_count + queued_count, 6_000 + 100 * batch_count.min(3));
    }
    assert_eq!(leader.builder.get_entries().len(), first_index + 6_300);
    leader.assert_senders_keep_order();
}

#[test]
fn heavy_commit_that_an_upgrade_holds_back_does_not_suspend_its_sender() {
    let mut genesis = create_genesis(21, 2);
    meterchain_testkit::add_lottery_contract(&mut genesis, "lottery");
    let account = genesis.accounts.last_mut().unwrap();
    (account.can_deploy, account.keys) =
        (true, vec![meterchain_testkit::derive_full_key("lottery")]);
    let code = genesis.contracts.last().unwrap().code.clone();
    let mut chain = TestChain::new(&genesis);
    let mut deployment = chain
        .create_system_transaction("lottery", &meterchain_types::SystemAction::Deploy { code });
    deployment.max_cpu_us = 100_000;
    assert_eq!(chain.run_transaction(deployment).error_code, None);

    let work = chain.create_script("player0", &[Step::Loop(10_000_000)]);
    let mut commit = chain
        .sign_commit("player0", meterchain_testkit::LossReaction::Nothing)
        .body()
        .clone();
    (commit.max_cpu_us, commit.options.incarnation) = (100_000, Some(0));
    commit.options.leading_calls = [meterchain_types::LeadingCall {
        contract: work.contract,
        action: work.action,
        args: work.args,
        abi_fingerprint: None,
    }]
    .into();
    let (transaction, ledger) = (
        chain.sign_transaction(commit),
        CostLedger::new(&chain.head.epoch),
    );
    let mut held_count = 0;
    for _ in 0..10 {
        let (mut builder, mut scheduler) = (chain.start_block(), Scheduler::new(ledger.clone()));
        scheduler.push_candidates([Candidate {
            transaction: transaction.clone(),
            holder: Name::SYSTEM,
            is_overdue: false,
            first_slot: 0,
        }]);
        while let Some(batch) = scheduler.take_batch(&ROOM) {
            let executed =
                (batch.execute(&mut builder, ROOM.time_until_seal, |_| false, || false)).unwrap();
            let held =
                meterchain_chain::RunStatus::Abandoned(meterchain_chain::AbandonReason::Upgrade);
            held_count += executed
                .iter_runs()
                .filter(|run| run.status == held)
                .count();
            scheduler.settle_batch(executed, 0.0);
        }
    }
    assert!(
        !ledger
            .read_costs()
            .accounts
            .get_forecast(&transaction)
            .is_suspended
    );
    assert_eq!(held_count, 10);
}
