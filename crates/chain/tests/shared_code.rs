//! A leader uses native code only if its voters have it too. These tests have their own `main`,
//! which the compiler's child process needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use libtest_mimic::{Arguments, Trial};
use meterchain_chain::RunStatus;
use meterchain_metering::{AbandonReason, FuelBand, TrialLimit};
use meterchain_platform::CpuClock;
use meterchain_testkit::{
    Step, TestChain, add_empty_contracts, compile_probe, create_steady_clocks,
};
use meterchain_types::{Hash, Rules, SignedTransaction, SystemAction, Transaction};
use meterchain_vm::{Compilation, CompilerProcess, DEFAULT_CACHE_BYTES, Engine};

/// Its fuel alone makes the probe hot.
const HOT_SCRIPT: [Step; 1] = [Step::Loop(300_000)];
/// More than the sharing delay of the slowest compilation that does not time out.
const MAX_DELAY_SLOTS: u64 = 200;

/// A clock on which real time gains a second per reading.
struct SlowClock(AtomicU64);

impl CpuClock for SlowClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn monotonic_ns(&self) -> u64 {
        self.0.fetch_add(1_000_000_000, Ordering::Relaxed)
    }
}

/// A producer with its own code cache.
struct Node {
    chain: TestChain,
    engine: Engine,
    rules: &'static Rules,
}

impl Node {
    fn new(rules: &'static Rules) -> Self {
        let process = CompilerProcess::from_current_executable();
        let engine = Engine::new(Compilation::Background(process), DEFAULT_CACHE_BYTES);
        let mut chain = TestChain::with_rules(rules);
        chain.chain = chain.chain.with_engine(engine.clone());
        Self {
            chain,
            engine,
            rules,
        }
    }

    fn create_hot_call(&self) -> Transaction {
        Transaction {
            max_cpu_us: 100_000,
            ..self.chain.create_script("player0", &HOT_SCRIPT)
        }
    }

    fn sign_hot_call(&self) -> SignedTransaction {
        self.chain.sign_transaction(self.create_hot_call())
    }

    fn simulate_hot_call(&self) {
        let TestChain { chain, head, .. } = &self.chain;
        let (call, clocks) = (self.create_hot_call(), self.chain.clocks.clone());
        let result = chain.simulate(head, &call, clocks, Hash::of_bytes(b"seed"));
        assert_eq!(result.unwrap().unwrap().receipt.error_code, None);
    }

    fn wait_for_native_code(&self) {
        while self.engine.is_compiling() {
            std::thread::sleep(Duration::from_millis(5));
        }
        let code_hash = Hash::of_bytes(&compile_probe());
        assert!(self.engine.is_compiled(self.rules, &code_hash));
    }

    /// Runs `transaction` in a discarded draft. The interpreter pauses the meter, so only native
    /// code is billed for the clock readings of the script, which is above the band's floor.
    fn is_run_natively(&self, transaction: &SignedTransaction) -> bool {
        let mut chain = self.chain.clone();
        chain.clocks = create_steady_clocks(0, 10_000);
        let mut builder = chain.start_block();
        let entries = builder.execute(std::slice::from_ref(transaction)).unwrap();
        let receipt = &entries[0].receipt;
        assert_eq!(receipt.error_code, None);
        let floor_us = FuelBand::new(&chain.head.epoch.parameters).compute_floor_us(receipt.fuel);
        receipt.cpu_us > floor_us.max(receipt.resource_us.into())
    }

    /// Returns a call that reads the CPU clock 200 times if the meter is running.
    fn sign_timed_call(&self) -> SignedTransaction {
        let script = [[Step::Loop(1_000), Step::ReadCpu]; 200].concat();
        self.chain
            .sign_transaction(self.chain.create_script("player0", &script))
    }

    fn is_native_code_used(&self) -> bool {
        self.is_run_natively(&self.sign_timed_call())
    }
}

fn simulations_and_discarded_drafts_share_no_code(rules: &'static Rules) {
    let mut node = Node::new(rules);
    node.simulate_hot_call();
    node.wait_for_native_code();
    let deployment = SystemAction::Deploy {
        code: compile_probe(),
    };
    let deployment = node.chain.create_system_transaction("callee", &deployment);
    let transactions = [
        node.sign_hot_call(),
        node.chain.sign_transaction(deployment),
    ];
    let mut builder = node.chain.start_block();
    assert_eq!(builder.execute(&transactions).unwrap().len(), 2);
    drop(builder);
    node.chain.append_block(&[]);
    node.wait_for_native_code();
    node.chain.next_slot += MAX_DELAY_SLOTS;
    assert!(!node.is_native_code_used());
}

fn own_and_replayed_blocks_share_code_after_a_delay(rules: &'static Rules) {
    let (mut leader, mut voter) = (Node::new(rules), Node::new(rules));
    leader.simulate_hot_call();
    leader.wait_for_native_code();
    let (block, head) = leader.chain.build_block(&[leader.sign_hot_call()]);
    (leader.chain.head, leader.chain.next_slot) = (head, block.header.slot + 1);
    voter.chain.apply_block(&block).unwrap();
    for mut node in [leader, voter] {
        node.wait_for_native_code();
        assert!(!node.is_native_code_used());
        node.chain.next_slot += MAX_DELAY_SLOTS;
        assert!(node.is_native_code_used());
    }
}

fn blocks_before_the_start_share_no_code(rules: &'static Rules) {
    let mut node = Node::new(rules);
    node.chain.chain = (node.chain.chain).with_start_slot(node.chain.next_slot + 1);
    let (block, _) = TestChain::with_rules(rules).build_block(&[node.sign_hot_call()]);
    node.chain.apply_block(&block).unwrap();
    node.wait_for_native_code();
    node.chain.next_slot += MAX_DELAY_SLOTS;
    assert!(!node.is_native_code_used());
}

fn blocks_ahead_of_the_clock_share_code_only_after_the_catch_up(rules: &'static Rules) {
    for has_caught_up in [false, true] {
        let mut node = Node::new(rules);
        node.chain.chain = (node.chain.chain).with_catch_up_clock(create_steady_clocks(0, 0).wall);
        if has_caught_up {
            node.chain.chain.finish_catch_up();
        }
        let (block, _) = TestChain::with_rules(rules).build_block(&[node.sign_hot_call()]);
        node.chain.apply_block(&block).unwrap();
        node.wait_for_native_code();
        node.chain.next_slot += MAX_DELAY_SLOTS;
        assert_eq!(node.is_native_code_used(), has_caught_up);
    }
}

fn sealed_deployment_shares_code(rules: &'static Rules) {
    let mut node = Node::new(rules);
    let code = compile_probe();
    let receipt = (node.chain).run_system_action("callee", &SystemAction::Deploy { code });
    assert_eq!(receipt.error_code, None);
    node.wait_for_native_code();
    node.chain.next_slot += MAX_DELAY_SLOTS;
    assert!(node.is_native_code_used());
}

fn stopped_call_uses_native_code_after_a_rotation(rules: &'static Rules) {
    let mut node = Node::new(rules);
    node.simulate_hot_call();
    node.wait_for_native_code();
    let (transaction, mut slow_chain) = (node.sign_timed_call(), node.chain.clone());
    slow_chain.clocks.cpu = Arc::new(SlowClock(0.into()));
    let mut builder = slow_chain.start_block();
    let transactions = std::slice::from_ref(&transaction);
    let report = builder.execute_batch(transactions, TrialLimit::NONE, |_| false);
    assert_eq!(
        report.unwrap().runs[0].status,
        RunStatus::Abandoned(AbandonReason::RealTimeStop)
    );
    for _ in 0..node.chain.head.epoch.producers.len() {
        assert!(!node.is_run_natively(&transaction));
        node.chain.append_block(&[]);
    }
    assert!(node.is_run_natively(&transaction));
    assert!(!node.is_native_code_used());
}

fn long_draw_waits_for_native_code(rules: &'static Rules) {
    let mut node = Node::new(rules);
    let script = [Step::Reserve(60_000_000), Step::Draw(1)];
    let [first, second] = [(); 2].map(|()| {
        [node.chain.sign_transaction(Transaction {
            max_cpu_us: 100_000,
            expiry_slot: node.chain.next_slot + 2 * MAX_DELAY_SLOTS,
            ..node.chain.create_script("player0", &script)
        })]
    });
    for _ in 0..node.chain.head.epoch.producers.len() {
        assert!(node.chain.append_block(&first).entries.is_empty());
        node.wait_for_native_code();
    }
    assert_eq!(node.chain.append_block(&first).entries.len(), 1);
    node.chain.next_slot += MAX_DELAY_SLOTS;
    assert_eq!(node.chain.append_block(&second).entries.len(), 1);
}

fn start_compiles_every_contract(rules: &'static Rules) {
    let mut node = Node::new(rules);
    node.chain = TestChain::with_genesis(|genesis| {
        genesis.protocol_version = rules.version;
        genesis.contracts.remove(0);
        add_empty_contracts(genesis, 100);
    });
    let chain = node.chain.chain.clone().with_engine(node.engine.clone());
    chain.prepare_contracts(&node.chain.head).unwrap();
    node.wait_for_native_code();
}

fn deployment_before_the_start_is_compiled(rules: &'static Rules) {
    let mut node = Node::new(rules);
    node.chain.chain = node.chain.chain.with_start_slot(u64::MAX);
    let leader = TestChain::with_rules(rules);
    let deployment = SystemAction::Deploy {
        code: compile_probe(),
    };
    let deployment =
        leader.sign_transaction(leader.create_system_transaction("callee", &deployment));
    node.chain
        .apply_block(&leader.build_block(&[deployment]).0)
        .unwrap();
    node.wait_for_native_code();
}

fn leader_whose_clock_was_ahead_at_the_start_shares_code(rules: &'static Rules) {
    let mut node = Node::new(rules);
    node.chain.chain = (node.chain.chain).with_start_slot(node.chain.next_slot + 7_200);
    node.chain.append_block(&[node.sign_hot_call()]);
    node.wait_for_native_code();
    node.chain.next_slot += MAX_DELAY_SLOTS;
    assert!(node.is_native_code_used());
}

fn long_draw_runs_at_the_first_trial_of_a_leader_that_was_asked_to_compile(rules: &'static Rules) {
    let (leader, mut next_leader) = (Node::new(rules), Node::new(rules));
    let call = [leader.chain.sign_transaction(Transaction {
        max_cpu_us: 100_000,
        expiry_slot: leader.chain.next_slot + 2 * MAX_DELAY_SLOTS,
        ..(leader.chain).create_script("player0", &[Step::Reserve(60_000_000), Step::Draw(1)])
    })];
    assert!(leader.chain.build_block(&call).0.entries.is_empty());
    let mut code_hashes = leader.chain.chain.take_requested_modules();
    code_hashes.push(Hash::of_bytes(b"not deployed"));
    let TestChain { chain, head, .. } = &next_leader.chain;
    chain.share_modules(head, &code_hashes).unwrap();
    next_leader.wait_for_native_code();
    next_leader.chain.next_slot += MAX_DELAY_SLOTS;
    assert_eq!(next_leader.chain.append_block(&call).entries.len(), 1);
}

macro_rules! list_trials {
    ($($test:ident),*) => {
        vec![$(Trial::test(stringify!($test), || {
            Rules::ALL.into_iter().for_each($test);
            Ok(())
        })),*]
    };
}

fn main() {
    Engine::isolate_compiler();
    let trials = list_trials![
        simulations_and_discarded_drafts_share_no_code,
        own_and_replayed_blocks_share_code_after_a_delay,
        blocks_before_the_start_share_no_code,
        blocks_ahead_of_the_clock_share_code_only_after_the_catch_up,
        sealed_deployment_shares_code,
        long_draw_waits_for_native_code,
        long_draw_runs_at_the_first_trial_of_a_leader_that_was_asked_to_compile,
        start_compiles_every_contract,
        deployment_before_the_start_is_compiled,
        leader_whose_clock_was_ahead_at_the_start_shares_code,
        stopped_call_uses_native_code_after_a_rotation
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
