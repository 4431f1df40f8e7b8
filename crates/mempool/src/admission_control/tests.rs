//! Runs the windows against a model of a chain that takes a fixed number of transactions per block.

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const BLOCK_CAPACITY: usize = 2_000;
const MEAN_FUEL: u64 = 10;
const SENDER_COUNT: f64 = 100_000.0;
/// Senders from this index on send less than once in fifty blocks at twice the capacity.
const FIRST_LIGHT_INDEX: u32 = 20_000;

/// One submitted transaction.
struct Record {
    sender_index: u32,
    /// The slot in which it arrived.
    first_slot: u64,
    /// The first slot by the final blocks.
    entry_slot: u64,
    fuel: u64,
    /// The slot of its block, unless it was refused.
    included_slot: Option<u64>,
}

struct Model {
    control: AdmissionControl,
    rng: ChaCha8Rng,
    slot: u64,
    records: Vec<Record>,
    /// The sender and the index in `records`, oldest first.
    pending: Vec<(Name, usize)>,
    sender_counts: HashMap<Name, u64>,
    /// A block takes only `slow_count` transactions of these senders.
    slow_indexes: Range<u32>,
    slow_count: usize,
    /// Whether blocks take the newest of equal transactions, as when their budget is released gradually.
    prefers_newest: bool,
    block_capacity: usize,
    /// The entries that a block has from other nodes, besides `block_capacity`.
    other_count: usize,
    /// Whether a tenth of the calls have half of the fuel, as in `arcade`. The fair order puts them last.
    has_mixed_costs: bool,
}

fn sample_zipf(rng: &mut ChaCha8Rng) -> u32 {
    SENDER_COUNT.powf(rng.random()) as u32
}

fn sample_uniform(rng: &mut ChaCha8Rng) -> u32 {
    rng.random_range(0..SENDER_COUNT as u32)
}

impl Model {
    fn new() -> Self {
        Self {
            control: AdmissionControl::new(0),
            rng: ChaCha8Rng::seed_from_u64(1),
            slot: 0,
            records: Vec::new(),
            pending: Vec::new(),
            sender_counts: HashMap::default(),
            slow_indexes: 0..0,
            slow_count: 0,
            prefers_newest: false,
            block_capacity: BLOCK_CAPACITY,
            other_count: 0,
            has_mixed_costs: false,
        }
    }

    /// Offers `load_percent` of the capacity for `slot_count` slots.
    fn run_slots(
        &mut self,
        slot_count: u64,
        load_percent: usize,
        sample: fn(&mut ChaCha8Rng) -> u32,
    ) {
        for _ in 0..slot_count {
            self.offer_slot(load_percent, sample);
            self.finalize_block();
        }
    }

    fn offer_slot(&mut self, load_percent: usize, sample: fn(&mut ChaCha8Rng) -> u32) {
        self.slot += 1;
        for _ in 0..BLOCK_CAPACITY * load_percent / 100 {
            let sender_index = sample(&mut self.rng);
            let sender: Name = format!("player{sender_index}").parse().unwrap();
            let pool_count = self.pending.len() as u64;
            let sender_count = self.sender_counts.entry(sender).or_default();
            if self
                .control
                .check_admission(&sender, *sender_count, pool_count)
                .is_ok()
            {
                self.control
                    .record_admission(sender, *sender_count, pool_count);
                *sender_count += 1;
                self.pending.push((sender, self.records.len()));
            }
            self.records.push(Record {
                sender_index,
                first_slot: self.slot,
                entry_slot: self.control.get_first_slot(),
                fuel: match (self.has_mixed_costs, self.records.len() % 10) {
                    (false, _) => MEAN_FUEL,
                    (true, 0) => 55,
                    (true, _) => 5,
                },
                included_slot: None,
            });
        }
    }

    /// Like a leader, it gives overdue transactions two thirds of the block, and shares the rest by sender.
    fn finalize_block(&mut self) {
        let mut used_fuels = HashMap::<Name, u64>::default();
        let (mut order, mut slow_count, mut order_fuel) = (Vec::new(), 0, 0);
        let mut remaining_fuel = self.block_capacity as u64 * MEAN_FUEL;
        for (sender, index) in &self.pending {
            let (record, rank) = (
                &self.records[*index],
                used_fuels.entry(*sender).or_default(),
            );
            *rank += record.fuel;
            let is_first =
                order_fuel < remaining_fuel * 2 / 3 && self.control.is_overdue(record.entry_slot);
            let is_slow = self.slow_indexes.contains(&record.sender_index);
            slow_count += usize::from(is_slow);
            if !is_slow || slow_count <= self.slow_count {
                let is_reversed = self.prefers_newest && !is_first;
                let position = if is_reversed { !*index } else { *index };
                order.push((if is_first { 0 } else { *rank }, position, *index));
                order_fuel += record.fuel;
            }
        }
        order.sort_unstable();
        for (.., index) in order {
            let record = &mut self.records[index];
            let Some(fuel) = remaining_fuel.checked_sub(record.fuel) else {
                break;
            };
            (remaining_fuel, record.included_slot) = (fuel, Some(self.slot));
        }
        self.control.advance_slot(self.slot);
        let included = (self.pending).extract_if(.., |(_, index)| {
            self.records[*index].included_slot.is_some()
        });
        let inclusions = Vec::from_iter(included.map(|(sender, index)| {
            *self.sender_counts.get_mut(&sender).unwrap() -= 1;
            let Record {
                sender_index,
                entry_slot: first_slot,
                fuel,
                ..
            } = self.records[index];
            let cpu_us = if self.slow_indexes.contains(&sender_index) {
                2_000
            } else {
                50
            };
            Inclusion {
                sender,
                sequence: index as u64,
                first_slot,
                cpu_us,
                fuel,
                is_rejected: false,
            }
        }));
        let leftovers = self.pending.iter().map(|(sender, index)| Leftover {
            sender: *sender,
            first_slot: self.records[*index].entry_slot,
            expected_fuel: Some(self.records[*index].fuel as u32),
        });
        let (overdue, timely): (Vec<_>, Vec<_>) =
            leftovers.partition(|entry| self.control.is_overdue(entry.first_slot));
        self.control.update_windows(&BlockSummary {
            total_fuel: inclusions.iter().map(|entry| entry.fuel).sum::<u64>()
                + self.other_count as u64 * MEAN_FUEL,
            inclusions: &inclusions,
            overdue: &overdue,
            // The model's blocks are final at their seal.
            transit_count: 0,
            timely_fuels: &Vec::from_iter(timely.iter().map(|entry| entry.expected_fuel)),
        });
    }

    /// Returns the number of refusals, and the most slots that an admitted transaction has waited,
    /// among those of `slots` and `sender_indexes`.
    fn summarize_records(&self, slots: Range<u64>, sender_indexes: Range<u32>) -> (usize, u64) {
        let records = self.records.iter().filter(|record| {
            slots.contains(&record.first_slot) && sender_indexes.contains(&record.sender_index)
        });
        records.fold((0, 0), |(refused_count, max_wait), record| {
            match record.included_slot {
                Some(slot) => (refused_count, max_wait.max(slot - record.first_slot)),
                None => (refused_count + 1, max_wait),
            }
        })
    }

    fn count_refusals(&self) -> usize {
        self.summarize_records(0..u64::MAX, 0..u32::MAX).0
    }

    fn count_included(&self, slots: Range<u64>) -> usize {
        let included_slots = self
            .records
            .iter()
            .filter_map(|record| record.included_slot);
        included_slots.filter(|slot| slots.contains(slot)).count()
    }
}

/// Offers twice the capacity in slots 11 to 70, and 60% before and after.
fn run_overload(sample: fn(&mut ChaCha8Rng) -> u32, prefers_newest: bool) -> Model {
    let mut model = Model {
        prefers_newest,
        ..Model::new()
    };
    for (slot_count, load_percent) in [(10, 60), (60, 200), (30, 60)] {
        model.run_slots(slot_count, load_percent, sample);
    }
    assert!(model.pending.is_empty() && !model.control.has_windows());
    model
}

#[test]
fn twice_the_capacity_keeps_goodput_and_short_waits_and_ends_within_5_s() {
    for (sample, prefers_newest) in [sample_zipf, sample_uniform]
        .into_iter()
        .flat_map(|sample| [(sample, false), (sample, true)])
    {
        let model = run_overload(sample, prefers_newest);
        let (_, max_wait) = model.summarize_records(0..u64::MAX, 0..u32::MAX);
        let max_expected_wait = if prefers_newest { 10 } else { 7 };
        assert!(max_wait <= max_expected_wait, "max_wait={max_wait}");
        let included_count = model.count_included(11..71);
        assert!(
            included_count >= 60 * BLOCK_CAPACITY * 98 / 100,
            "included_count={included_count}"
        );
        assert_eq!(model.summarize_records(81..u64::MAX, 0..u32::MAX), (0, 0));
    }
}

#[test]
fn light_senders_are_hardly_refused_or_delayed_in_a_lasting_overload() {
    let (model, slots) = (run_overload(sample_zipf, false), 31..71);
    // They offer about 22,000 transactions, and half of all 160,000 are refused.
    let (refused_count, max_wait) = model.summarize_records(slots, FIRST_LIGHT_INDEX..u32::MAX);
    assert!(
        refused_count <= 220 && max_wait <= 2,
        "refused_count={refused_count}, max_wait={max_wait}"
    );
}

#[test]
fn backlog_of_a_pause_is_no_overload() {
    for sample in [sample_zipf, sample_uniform] {
        for (missed_count, load_percent) in [(1, 85), (6, 80), (25, 30), (25, 60)] {
            let mut model = Model::new();
            model.run_slots(10, load_percent, sample);
            (0..missed_count).for_each(|_| model.offer_slot(load_percent, sample));
            model.run_slots(60, load_percent, sample);
            let (refused_count, _) = model.summarize_records(0..u64::MAX, 0..u32::MAX);
            assert_eq!(
                refused_count, 0,
                "missed_count={missed_count}, load_percent={load_percent}"
            );
        }
    }
}

/// Slow leaders miss no slot, but build small blocks.
#[test]
fn backlog_of_a_few_small_blocks_is_no_overload() {
    let mut refused_counts = Vec::new();
    for (block_count, size_percent) in [(2, 5), (3, 5), (3, 25), (5, 30), (8, 45)] {
        let mut model = Model::new();
        model.run_slots(60, 60, sample_zipf);
        model.block_capacity = BLOCK_CAPACITY * size_percent / 100;
        model.run_slots(block_count, 60, sample_zipf);
        model.block_capacity = BLOCK_CAPACITY;
        model.run_slots(30, 60, sample_zipf);
        refused_counts.push(model.summarize_records(0..u64::MAX, 0..u32::MAX).0);
    }
    assert_eq!(refused_counts, [0; 5]);
}

#[test]
fn waits_stay_short_after_a_long_run_whether_the_load_rises_or_the_capacity_falls() {
    let cases = [(120, 100), (150, 100), (200, 100), (90, 60), (90, 45)];
    let max_waits = cases.map(|(load_percent, size_percent)| {
        let mut model = Model::new();
        model.run_slots(60, 90, sample_zipf);
        model.block_capacity = BLOCK_CAPACITY * size_percent / 100;
        model.run_slots(60, load_percent, sample_zipf);
        model.run_slots(20, 0, sample_zipf);
        assert!(model.pending.is_empty());
        model.summarize_records(0..u64::MAX, 0..u32::MAX).1
    });
    assert!(max_waits.iter().all(|wait| *wait <= 10), "{max_waits:?}");
}

/// The slots are those that the loss of one of four regions cost at 77% of the remaining capacity.
#[test]
fn repeated_pauses_with_little_spare_capacity_are_no_overload() {
    let mut model = Model {
        prefers_newest: true,
        ..Model::new()
    };
    for (block_count, missed_count) in [(10, 7), (6, 3), (9, 1), (1, 2), (81, 0)] {
        for index in 0..block_count {
            // Blocks vary in size, so the backlog shrinks only on average.
            model.run_slots(1, [50, 104][index % 2], sample_zipf);
        }
        (0..missed_count).for_each(|_| model.offer_slot(77, sample_zipf));
    }
    assert_eq!(model.summarize_records(0..u64::MAX, 0..u32::MAX).0, 0);
}

#[test]
fn overload_that_also_misses_slots_stays_bounded() {
    let mut model = Model::new();
    for _ in 0..20 {
        model.run_slots(7, 200, sample_zipf);
        model.offer_slot(200, sample_zipf);
    }
    model.run_slots(20, 0, sample_zipf);
    let (_, max_wait) = model.summarize_records(24..u64::MAX, 0..u32::MAX);
    assert!(
        model.pending.is_empty() && max_wait <= 8,
        "max_wait={max_wait}"
    );
}

#[test]
fn busy_sender_is_free_again_soon_after_its_backlog_has_drained() {
    let mut model = Model::new();
    model.slow_indexes = 0..1;
    model.run_slots(9, 15, |_| 0);
    model.slow_indexes = 0..0;
    model.run_slots(12, 80, |_| 0);
    assert!(model.summarize_records(0..11, 0..1).0 > 0);
    assert_eq!(model.summarize_records(13..u64::MAX, 0..1), (0, 0));
}

#[test]
fn backlog_that_no_block_takes_limits_only_its_own_sender() {
    let mut model = Model::new();
    model.slow_indexes = 0..1;
    model.run_slots(20, 500, |_| 0);
    model.run_slots(1, 90, |_| 1);
    model.run_slots(5, 90, sample_zipf);
    assert_eq!(model.summarize_records(0..u64::MAX, 1..u32::MAX), (0, 0));
    assert_eq!(model.pending.len(), 6 * 5 * BLOCK_CAPACITY);
}

#[test]
fn backlog_of_a_group_of_slow_senders_limits_nobody_else() {
    let mut model = Model::new();
    (model.slow_indexes, model.slow_count) = (0..2_000, 100);
    model.run_slots(20, 200, |rng| sample_uniform(rng) % 2_000);
    model.run_slots(10, 90, |rng| 2_000 + sample_zipf(rng));
    assert_eq!(
        model.summarize_records(0..u64::MAX, 2_000..u32::MAX),
        (0, 0)
    );
}

/// Blocks take 25 of their calls, so a window of 8 for each would be 32 blocks.
#[test]
fn many_senders_of_slow_calls_get_the_smallest_windows() {
    let mut model = Model::new();
    (model.slow_indexes, model.slow_count) = (0..100, 25);
    model.run_slots(80, 10, |rng| sample_uniform(rng) % 100);
    model.run_slots(40, 0, sample_uniform);
    let (_, max_wait) = model.summarize_records(40..u64::MAX, 0..u32::MAX);
    assert!(
        model.pending.is_empty() && max_wait <= 8,
        "max_wait={max_wait}"
    );
}

#[test]
fn retry_delay_is_the_time_that_blocks_need_for_the_excess() {
    let (mut control, sender) = (AdmissionControl::new(0), Name::OPERATOR);
    control
        .senders
        .entry(sender)
        .or_default()
        .record_block(100, true);
    let delays_ms = [0, 300, 650, 9_000].map(|pending_count| {
        control
            .compute_retry_delay(&sender, pending_count, 0)
            .as_millis()
    });
    assert_eq!(delays_ms, [500, 500, 2_000, 5_000]);
}

/// The blocks' sizes are in percent of the load, of which the chain can carry 130%.
#[test]
fn slow_start_of_a_load_on_an_idle_chain_is_no_overload() {
    for sizes in [
        &[5, 20, 40, 70][..],
        &[0, 0, 0, 50],
        &[30, 100, 10, 10, 10],
        &[60; 5],
    ] {
        let mut model = Model::new();
        model.run_slots(20, 0, sample_zipf);
        for size_percent in sizes {
            model.block_capacity = BLOCK_CAPACITY * size_percent * 77 / 10_000;
            model.run_slots(1, 77, sample_zipf);
        }
        model.block_capacity = BLOCK_CAPACITY;
        model.run_slots(30, 77, sample_zipf);
        assert_eq!(model.count_refusals(), 0, "sizes={sizes:?}");
    }
}

/// The node is one of four with 40% of the model's capacity each. It takes over the players of
/// another, and their calls that were not final, while a region is lost.
#[test]
fn load_that_moves_from_another_node_during_a_pause_and_small_blocks_is_no_overload() {
    for (missed_count, block_count, size_percent) in
        [(0, 8, 50), (3, 6, 30), (6, 6, 30), (6, 8, 50)]
    {
        let mut model = Model::new();
        let usual_count = BLOCK_CAPACITY * 40 / 100;
        model.other_count = 3 * usual_count;
        model.run_slots(20, 40, sample_zipf);
        (0..missed_count).for_each(|_| model.offer_slot(80, sample_zipf));
        model.block_capacity = 2 * usual_count * size_percent / 100;
        model.other_count = model.block_capacity;
        model.run_slots(block_count, 80, sample_zipf);
        (model.block_capacity, model.other_count) = (BLOCK_CAPACITY, BLOCK_CAPACITY);
        model.run_slots(60, 80, sample_zipf);
        assert_eq!(
            model.count_refusals(),
            0,
            "missed_count={missed_count}, block_count={block_count}"
        );
    }
}

/// A follower's parent can drop what it forwards, until it sends that again or to another.
#[test]
fn blocks_that_lack_the_calls_of_one_node_are_no_overload() {
    let mut model = Model::new();
    model.other_count = 7 * BLOCK_CAPACITY;
    model.run_slots(20, 50, sample_zipf);
    model.block_capacity = 0;
    model.run_slots(8, 50, sample_zipf);
    model.block_capacity = BLOCK_CAPACITY;
    model.run_slots(30, 50, sample_zipf);
    assert_eq!(model.count_refusals(), 0);
}

#[test]
fn backlog_of_the_dearest_calls_counts_with_their_cost() {
    for sample in [sample_zipf, sample_uniform] {
        let mut model = Model {
            has_mixed_costs: true,
            ..Model::new()
        };
        for (slot_count, load_percent) in [(10, 60), (60, 200), (30, 60)] {
            model.run_slots(slot_count, load_percent, sample);
        }
        let (_, max_wait) = model.summarize_records(0..u64::MAX, 0..u32::MAX);
        assert!(max_wait <= 8, "max_wait={max_wait}");
        assert_eq!(model.summarize_records(81..u64::MAX, 0..u32::MAX), (0, 0));
    }
}

/// The second pause lies between a block's seal and its finality.
#[test]
fn block_that_becomes_final_late_is_no_overload() {
    let mut model = Model::new();
    model.run_slots(20, 50, sample_zipf);
    (0..4).for_each(|_| model.offer_slot(50, sample_zipf));
    model.block_capacity = BLOCK_CAPACITY / 4;
    model.run_slots(2, 50, sample_zipf);
    model.run_slots(1, 7 * 50, sample_zipf);
    model.slot += 6;
    model.block_capacity = BLOCK_CAPACITY;
    model.run_slots(30, 50, sample_zipf);
    assert_eq!(model.count_refusals(), 0);
}

/// Returns the refusals and the longest wait, while the blocks take `slot_counts` in turn and are
/// offered `load_percent` of what they hold.
fn run_slow_chain(slot_counts: &[usize], load_percent: usize) -> (usize, u64) {
    let mut model = Model::new();
    let slot_percent = |percent| percent * slot_counts.len() / slot_counts.iter().sum::<usize>();
    for (block_count, percent) in [(16, 20), (60, load_percent), (30, 0)] {
        for slot_count in slot_counts.iter().cycle().take(block_count) {
            (0..*slot_count).for_each(|_| model.offer_slot(slot_percent(percent), sample_zipf));
            model.finalize_block();
        }
    }
    assert!(model.pending.is_empty());
    model.summarize_records(0..u64::MAX, 0..u32::MAX)
}

#[test]
fn chain_that_keeps_missing_slots_refuses_only_an_overload() {
    for (slot_counts, max_expected_wait) in [(&[1, 2][..], 12), (&[2], 14), (&[2, 3, 4], 21)] {
        assert_eq!(run_slow_chain(slot_counts, 90).0, 0, "{slot_counts:?}");
        let max_waits = [120, 200].map(|percent| run_slow_chain(slot_counts, percent).1);
        assert!(
            max_waits.iter().all(|wait| *wait <= max_expected_wait),
            "{max_waits:?} for {slot_counts:?}"
        );
    }
}

/// Blocks take 100 of their calls, and each of them may keep two pending.
#[test]
#[should_panic(expected = "known issue: dear calls of many senders wait")]
fn known_issue_wait_for_dear_calls_does_not_grow_with_their_senders() {
    let mut model = Model::new();
    (model.slow_indexes, model.slow_count) = (0..2_000, 100);
    model.run_slots(60, 10, |rng| sample_uniform(rng) % 2_000);
    model.run_slots(60, 0, sample_uniform);
    let (_, max_wait) = model.summarize_records(0..u64::MAX, 0..u32::MAX);
    assert!(
        max_wait <= 10,
        "known issue: dear calls of many senders wait for {max_wait} slots"
    );
}

/// On slow links, a block lacks the last seconds' calls, and some blocks have none.
#[test]
fn calls_in_transit_start_no_window() {
    let mut control = AdmissionControl::new(0);
    let leftovers = Vec::from_iter((0..1_000).map(|index| Leftover {
        sender: format!("player{}", index % 20).parse().unwrap(),
        first_slot: 1,
        expected_fuel: None,
    }));
    for (slot, transit_count) in (1..10).map(|slot| (slot, 1_000)).chain([(10, 0)]) {
        control.advance_slot(slot);
        control.update_windows(&BlockSummary {
            total_fuel: 0,
            inclusions: &[],
            overdue: &leftovers,
            timely_fuels: &[],
            transit_count,
        });
        assert_eq!(control.has_windows(), transit_count == 0, "slot={slot}");
    }
}

/// Every call needs seven slots, and every second block takes all that have arrived.
#[test]
#[should_panic(expected = "known issue: slow links start a window")]
fn known_issue_calls_of_one_sender_in_transit_start_no_window() {
    let mut model = Model::new();
    model.block_capacity = 0;
    model.run_slots(7, 5, |_| 0);
    for index in 0..20 {
        model.block_capacity = [200, 0][index % 2];
        model.run_slots(1, 5, |_| 0);
    }
    assert_eq!(
        model.count_refusals(),
        0,
        "known issue: slow links start a window"
    );
}
