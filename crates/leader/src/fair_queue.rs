//! Weighted fair queueing between senders.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ahash::HashMap;
use meterchain_types::Name;
use slab::Slab;

/// A flow whose usage falls by less keeps its position, which saves a heap operation.
const MIN_PROMOTION_NS: u64 = 100_000;

/// What decides an item's position.
#[derive(Clone, Copy)]
pub struct Estimate {
    /// What the sender counts as having used before its first item.
    pub initial_ns: u64,
    /// The expected cost of the item.
    pub cost_ns: u64,
}

/// Identifies a sender's flow within one [`FairQueue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlowId(usize);

/// Returns the item whose sender will have used the least once that item has run. Ties go to the
/// lower rank, and each sender's items stay in order.
pub struct FairQueue<T> {
    flow_indexes: HashMap<Name, usize>,
    flows: Vec<Flow>,
    items: Slab<Item<T>>,
    /// The first item of each flow that has one. A charge can leave its key outdated.
    heads: BinaryHeap<Reverse<Head>>,
}

/// One sender's usage and linked list of items.
struct Flow {
    used_ns: u64,
    item_count: usize,
    /// The indexes of the first and the last item.
    ends: Option<(usize, usize)>,
    /// The `finish_ns` of its entry in `heads`. Entries with another value are obsolete.
    head_ns: u64,
}

struct Item<T> {
    value: T,
    cost_ns: u64,
    rank: u64,
    next_index: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    finish_ns: u64,
    rank: u64,
    flow_index: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            flow_indexes: HashMap::default(),
            flows: Vec::new(),
            items: Slab::new(),
            heads: BinaryHeap::new(),
        }
    }
}

impl<T> FairQueue<T> {
    /// Returns the number of items.
    pub fn get_item_count(&self) -> usize {
        self.items.len()
    }

    /// Returns the items in an unspecified order.
    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.items.into_iter().map(|(_, item)| item.value)
    }

    /// Returns the flow of `sender`. A new one starts with the usage `initial_ns`.
    pub fn open_flow(&mut self, sender: Name, initial_ns: u64) -> FlowId {
        FlowId(*self.flow_indexes.entry(sender).or_insert_with(|| {
            self.flows.push(Flow {
                used_ns: initial_ns,
                item_count: 0,
                ends: None,
                head_ns: 0,
            });
            self.flows.len() - 1
        }))
    }

    /// Returns the number of items in a flow.
    pub fn get_flow_length(&self, FlowId(flow_index): FlowId) -> usize {
        self.flows[flow_index].item_count
    }

    /// Returns the usage of a flow so far.
    pub fn get_used_ns(&self, FlowId(flow_index): FlowId) -> u64 {
        self.flows[flow_index].used_ns
    }

    /// Returns the first item of a flow.
    pub fn peek_flow(&self, FlowId(flow_index): FlowId) -> Option<&T> {
        Some(&self.items[self.flows[flow_index].ends?.0].value)
    }

    /// Appends `value` to the items of `sender`.
    pub fn push(&mut self, sender: Name, estimate: Estimate, rank: u64, value: T) {
        let flow = self.open_flow(sender, estimate.initial_ns);
        self.push_to_flow(flow, estimate.cost_ns, rank, value);
    }

    /// Appends `value`, which is expected to cost `cost_ns`, to a flow.
    pub fn push_to_flow(&mut self, FlowId(flow_index): FlowId, cost_ns: u64, rank: u64, value: T) {
        self.flows[flow_index].item_count += 1;
        let index = self.items.insert(Item {
            value,
            cost_ns,
            rank,
            next_index: None,
        });
        match &mut self.flows[flow_index].ends {
            Some((_, last_index)) => {
                self.items[std::mem::replace(last_index, index)].next_index = Some(index);
            }
            ends @ None => {
                *ends = Some((index, index));
                self.push_head(flow_index);
            }
        }
    }

    /// Undoes the latest removal of an item of a flow.
    pub fn restore_item(&mut self, FlowId(flow_index): FlowId, cost_ns: u64, value: T) {
        let flow = &mut self.flows[flow_index];
        let previous_ends = flow.ends;
        let index = self.items.insert(Item {
            value,
            cost_ns,
            rank: 0,
            next_index: previous_ends.map(|(first_index, _)| first_index),
        });
        flow.item_count += 1;
        flow.used_ns = flow.used_ns.saturating_sub(cost_ns);
        flow.ends = Some((
            index,
            previous_ends.map_or(index, |(_, last_index)| last_index),
        ));
        self.push_head(flow_index);
    }

    /// Removes the next item if `predicate` accepts it with its sender's usage so far, and adds
    /// its cost to that usage.
    pub fn pop_if(&mut self, predicate: impl FnOnce(&T, u64) -> bool) -> Option<T> {
        let head = self.update_first_head()?;
        let flow = FlowId(head.flow_index);
        if !predicate(self.peek_flow(flow)?, self.get_used_ns(flow)) {
            return None;
        }
        let value = self.pop_flow(flow);
        self.heads.pop();
        self.push_head(head.flow_index);
        value
    }

    /// Removes the first item of a flow out of turn, and adds its cost to the flow's usage.
    pub fn pop_flow(&mut self, FlowId(flow_index): FlowId) -> Option<T> {
        let flow = &mut self.flows[flow_index];
        let (first_index, last_index) = flow.ends?;
        let item = self.items.remove(first_index);
        flow.item_count -= 1;
        flow.used_ns = flow.used_ns.saturating_add(item.cost_ns);
        flow.ends = item.next_index.map(|next_index| (next_index, last_index));
        Some(item.value)
    }

    /// Removes the next item.
    pub fn pop(&mut self) -> Option<T> {
        self.pop_if(|_, _| true)
    }

    /// Replaces `estimated_ns`, the cost of a removed item of a flow, with `actual_ns`.
    pub fn correct_cost(&mut self, FlowId(flow_index): FlowId, estimated_ns: u64, actual_ns: u64) {
        let used_ns = &mut self.flows[flow_index].used_ns;
        *used_ns = used_ns
            .saturating_add(actual_ns)
            .saturating_sub(estimated_ns);
        if estimated_ns.saturating_sub(actual_ns) >= MIN_PROMOTION_NS {
            self.push_head(flow_index);
        }
    }

    fn push_head(&mut self, flow_index: usize) {
        if let Some(head) = self.find_head(flow_index) {
            self.flows[flow_index].head_ns = head.finish_ns;
            self.heads.push(Reverse(head));
        }
    }

    /// Drops obsolete keys and reinserts outdated ones until the lowest is current, and returns that.
    fn update_first_head(&mut self) -> Option<Head> {
        loop {
            let Reverse(stored) = *self.heads.peek()?;
            let current = (self.find_head(stored.flow_index))
                .filter(|_| self.flows[stored.flow_index].head_ns == stored.finish_ns);
            if current.is_some_and(|current| current <= stored) {
                return current;
            }
            self.heads.pop();
            if current.is_some() {
                self.push_head(stored.flow_index);
            }
        }
    }

    fn find_head(&self, flow_index: usize) -> Option<Head> {
        let flow = &self.flows[flow_index];
        let item = &self.items[flow.ends?.0];
        Some(Head {
            finish_ns: flow.used_ns.saturating_add(item.cost_ns),
            rank: item.rank,
            flow_index,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_FLOW: FlowId = FlowId(0);

    fn push_item(
        queue: &mut FairQueue<usize>,
        sender: &str,
        initial_ns: u64,
        cost_ns: u64,
        index: usize,
    ) {
        let estimate = Estimate {
            initial_ns,
            cost_ns,
        };
        queue.push(sender.parse().unwrap(), estimate, index as u64, index);
    }

    fn create_queue(items: &[(&str, u64)]) -> FairQueue<usize> {
        let mut queue = FairQueue::default();
        for (index, (sender, cost_ns)) in items.iter().enumerate() {
            push_item(&mut queue, sender, 0, *cost_ns, index);
        }
        queue
    }

    fn drain_queue(queue: &mut FairQueue<usize>) -> Vec<usize> {
        std::iter::from_fn(|| queue.pop()).collect()
    }

    #[test]
    fn senders_get_equal_cost_not_equal_counts() {
        let mut queue = create_queue(&[("a", 25), ("a", 25), ("b", 10), ("b", 10), ("b", 10)]);
        assert_eq!(drain_queue(&mut queue), [2, 3, 0, 4, 1]);
    }

    #[test]
    fn items_of_one_sender_stay_in_order() {
        let mut queue = create_queue(&[("a", 30), ("a", 1), ("b", 20)]);
        assert_eq!(drain_queue(&mut queue), [2, 0, 1]);
    }

    #[test]
    fn corrected_cost_moves_a_sender_behind_the_others() {
        let mut queue = create_queue(&[("a", 1), ("a", 1), ("b", 10), ("b", 10)]);
        assert_eq!(queue.pop(), Some(0));
        queue.correct_cost(FIRST_FLOW, 1, 15);
        assert_eq!(drain_queue(&mut queue), [2, 1, 3]);
    }

    #[test]
    fn overestimated_sender_moves_ahead_again() {
        let mut queue = create_queue(&[("a", 2_000_000), ("a", 2_000_000), ("b", 3_000_000)]);
        assert_eq!(queue.pop(), Some(0));
        queue.correct_cost(FIRST_FLOW, 2_000_000, 10_000);
        assert_eq!(drain_queue(&mut queue), [1, 2]);
    }

    #[test]
    fn item_that_leaves_out_of_turn_counts_as_usage() {
        let mut queue = create_queue(&[("a", 6), ("a", 6), ("b", 10)]);
        assert_eq!(queue.pop_flow(FIRST_FLOW), Some(0));
        assert_eq!(queue.get_flow_length(FIRST_FLOW), 1);
        assert_eq!(drain_queue(&mut queue), [2, 1]);
    }

    #[test]
    fn restored_items_come_first_again() {
        let mut queue = create_queue(&[("a", 1), ("a", 1), ("a", 1), ("b", 10)]);
        assert_eq!([queue.pop(), queue.pop()], [Some(0), Some(1)]);
        for value in [1, 0] {
            queue.restore_item(FIRST_FLOW, 1, value);
        }
        assert_eq!(drain_queue(&mut queue), [0, 1, 2, 3]);
    }

    #[test]
    fn usage_outlasts_an_empty_flow_and_starts_at_the_initial_value() {
        let mut queue = create_queue(&[("a", 10)]);
        assert_eq!(queue.pop_if(|_, _| false), None);
        assert_eq!(queue.pop(), Some(0));
        for (index, (sender, initial_ns)) in [("a", 0), ("b", 20), ("c", 0)].into_iter().enumerate()
        {
            push_item(&mut queue, sender, initial_ns, 1, index);
        }
        assert_eq!(drain_queue(&mut queue), [2, 0, 1]);
    }
}
