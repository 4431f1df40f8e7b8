//! A queue that shares service time equally at each level of a hierarchy of flows.
//!
//! Each level is a start-time fair queue. A job's cost is known only after it has run, so it is
//! charged then, and a flow that has used more than its share stays in the tree until it has waited
//! that long.

use std::collections::VecDeque;
use std::hash::Hash;
use std::net::IpAddr;
use std::sync::LazyLock;

/// Whose job it is. Clients share equally, then the kinds of work of one client, and then the
/// requesters of one kind, so that players behind one address do not wait for each other's backlog.
#[derive(Clone, Copy)]
pub struct Flow([u64; 3]);

impl Flow {
    pub fn new(client: IpAddr, kind: impl Hash, requester: impl Hash) -> Self {
        static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);
        Self([
            HASHER.hash_one(client),
            HASHER.hash_one(kind),
            HASHER.hash_one(requester),
        ])
    }
}

pub struct FairQueue<T> {
    root: Node<T>,
    max_length: usize,
}

struct Node<T> {
    key: u64,
    /// When this node is next due, on its parent's clock.
    start_ns: u64,
    /// The service that each of its continuously active children has been entitled to.
    clock_ns: u64,
    queued_count: usize,
    running_count: usize,
    children: Vec<Node<T>>,
    jobs: VecDeque<(Flow, T)>,
}

impl<T> FairQueue<T> {
    pub fn new(max_length: usize) -> Self {
        Self {
            root: Node::new(0),
            max_length,
        }
    }

    /// Adds `job`. If the queue was full, returns the newest job of the flow that has the most.
    pub fn push_job(&mut self, flow: Flow, job: T) -> Option<T> {
        let mut node = &mut self.root;
        for key in flow.0 {
            node.queued_count += 1;
            let index = node.children.iter().position(|child| child.key == key);
            let index = index.unwrap_or_else(|| {
                node.children.push(Node::new(key));
                node.children.len() - 1
            });
            let child = &mut node.children[index];
            if !child.is_active() {
                child.start_ns = child.start_ns.max(node.clock_ns);
            }
            node = child;
        }
        node.queued_count += 1;
        node.jobs.push_back((flow, job));
        (self.root.queued_count > self.max_length).then(|| self.root.shed_job())?
    }

    /// Returns the next job, whose flow must be passed to [`Self::charge_job`] once it has run.
    pub fn pop_job(&mut self) -> Option<(Flow, T)> {
        let mut node = Some(&mut self.root).filter(|root| root.queued_count > 0)?;
        loop {
            node.queued_count -= 1;
            node.running_count += 1;
            if node.children.is_empty() {
                return node.jobs.pop_front();
            }
            let waiting = node
                .children
                .iter_mut()
                .filter(|child| child.queued_count > 0);
            node = waiting.min_by_key(|child| child.start_ns)?;
        }
    }

    pub fn charge_job(&mut self, flow: Flow, cost_ns: u64) {
        self.root.charge_job(&flow.0, cost_ns.max(1));
    }
}

impl<T> Node<T> {
    fn new(key: u64) -> Self {
        Self {
            key,
            start_ns: 0,
            clock_ns: 0,
            queued_count: 0,
            running_count: 0,
            children: Vec::new(),
            jobs: VecDeque::new(),
        }
    }

    fn is_active(&self) -> bool {
        self.queued_count + self.running_count > 0
    }

    fn shed_job(&mut self) -> Option<T> {
        self.queued_count -= 1;
        let job = match self
            .children
            .iter_mut()
            .max_by_key(|child| child.queued_count)
        {
            Some(child) => child.shed_job(),
            None => self.jobs.pop_back().map(|(_, job)| job),
        };
        self.remove_idle_children();
        job
    }

    fn charge_job(&mut self, keys: &[u64], cost_ns: u64) {
        self.running_count -= 1;
        let Some((key, keys)) = keys.split_first() else {
            return;
        };
        let active_count = self
            .children
            .iter()
            .filter(|child| child.is_active())
            .count();
        self.clock_ns += cost_ns.div_ceil(active_count as u64);
        if let Some(child) = self.children.iter_mut().find(|child| child.key == *key) {
            child.start_ns += cost_ns;
            child.charge_job(keys, cost_ns);
        }
        self.remove_idle_children();
    }

    fn remove_idle_children(&mut self) {
        let (clock_ns, is_contended) = (self.clock_ns, self.is_active());
        self.children
            .retain(|child| child.is_active() || (is_contended && child.start_ns > clock_ns));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY_NS: u64 = 10_000;
    const LIGHT_NS: u64 = 100;

    /// Keeps `flood_depth` heavy jobs and one light job queued, and returns the light jobs' share.
    fn measure_light_percent(flood_depth: u64, get_heavy_flow: impl Fn(u64) -> Flow) -> u64 {
        let mut queue = FairQueue::new(1_000);
        for index in 0..flood_depth {
            queue.push_job(get_heavy_flow(index), HEAVY_NS);
        }
        queue.push_job(Flow([0; 3]), LIGHT_NS);
        let (mut light_ns, mut total_ns) = (0, 0);
        for index in flood_depth..20_000 {
            let (flow, cost_ns) = queue.pop_job().unwrap();
            if cost_ns == LIGHT_NS {
                light_ns += cost_ns;
                queue.push_job(flow, LIGHT_NS);
                queue.charge_job(flow, cost_ns);
            } else {
                queue.charge_job(flow, cost_ns);
                queue.push_job(get_heavy_flow(index), HEAVY_NS);
            }
            total_ns += cost_ns;
        }
        100 * light_ns / total_ns
    }

    #[test]
    fn flood_gets_half_of_the_time_at_every_level() {
        for flood_depth in [1, 200] {
            for percent in [
                measure_light_percent(flood_depth, |index| Flow([1, index, index])),
                measure_light_percent(flood_depth, |index| Flow([0, 1, index])),
                measure_light_percent(flood_depth, |_| Flow([0, 0, 1])),
            ] {
                assert!(
                    (45..=55).contains(&percent),
                    "{percent}% at depth {flood_depth}"
                );
            }
        }
    }

    #[test]
    fn flood_of_new_flows_does_not_starve_an_old_one() {
        assert!(measure_light_percent(4, |index| Flow([0, 0, index + 1])) >= 15);
    }

    #[test]
    fn full_queue_sheds_from_the_longest_flow_and_frees_idle_ones() {
        let mut queue = FairQueue::new(3);
        let shed_jobs = [(1, 'a'), (1, 'b'), (1, 'c'), (2, 'd'), (1, 'e')]
            .map(|(kind, job)| queue.push_job(Flow([0, kind, 0]), job));
        assert_eq!(shed_jobs, [None, None, None, Some('c'), Some('e')]);
        let mut order = String::new();
        while let Some((flow, job)) = queue.pop_job() {
            queue.charge_job(flow, LIGHT_NS);
            order.push(job);
        }
        assert_eq!(order, "adb");
        assert!(queue.root.children.is_empty());
    }
}
