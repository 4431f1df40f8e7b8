//! The entries and the rows that the active follower must send. Its successor
//! gets the same, so a failover leaves no gap.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use ahash::HashMap;
use meterchain_api::link::{Admission, GatewayMessage, RowQuery, Selector};
use meterchain_types::{SignedTransaction, TransactionId};
use tokio::sync::OnceCell;

use crate::link::Link;

#[derive(Default)]
pub struct Interests {
    /// The active follower's. Changes are sent under the same lock, and so in their order.
    link: Option<Arc<Link>>,
    ids: HashMap<TransactionId, WatchedId>,
    selectors: HashMap<Selector, SelectorUse>,
    row_queries: HashMap<u64, Arc<RowQuery>>,
    has_whole_blocks: bool,
}

#[derive(Default)]
struct WatchedId {
    /// The copies that a follower has admitted: at most a first one and a spare.
    admitted: Vec<SignedTransaction>,
    /// The submissions that have no answer yet.
    call_count: usize,
}

#[derive(Default)]
struct SelectorUse {
    subscription_count: usize,
    covered_height: Arc<OnceCell<u64>>,
}

impl Interests {
    /// Makes the follower of `link` send the blocks from `next_height` on.
    pub fn follow_link(&mut self, link: Arc<Link>, next_height: u64) {
        for (number, query) in &self.row_queries {
            link.send_message(&GatewayMessage::WatchRows(*number, RowQuery::clone(query)));
        }
        link.send_message(&GatewayMessage::Follow {
            next_height,
            ids: self.ids.keys().copied().collect(),
            selectors: self.selectors.keys().cloned().collect(),
        });
        self.link = Some(link);
    }

    fn send_message(&self, message: GatewayMessage) {
        if let Some(link) = &self.link {
            link.send_message(&message);
        }
    }

    /// The request that names `id` registers it with the follower.
    pub fn watch_id(&mut self, id: TransactionId) {
        self.ids.entry(id).or_default();
    }

    pub fn start_submission(&mut self, id: TransactionId) {
        self.ids.entry(id).or_default().call_count += 1;
    }

    /// `admission` is `None` if no follower has answered.
    pub fn finish_submission(
        &mut self,
        transaction: SignedTransaction,
        admission: Option<&Admission>,
    ) {
        // The transaction's block can overtake the reply, and a lookup can then watch the id again.
        let watched = self.ids.get_mut(&transaction.id());
        if let Some(watched) = watched.filter(|watched| watched.call_count > 0) {
            watched.call_count -= 1;
            match admission {
                Some(Admission::Stored(copies)) if copies.is_empty() => {
                    watched.admitted = vec![transaction];
                }
                Some(Admission::Stored(copies)) => watched.admitted.clone_from(copies),
                // This copy can be invalid, so it must not replace the first.
                Some(Admission::Pending) if !watched.admitted.contains(&transaction) => {
                    watched.admitted.truncate(1);
                    watched.admitted.push(transaction);
                }
                Some(Admission::Unknown) => watched.admitted.clear(),
                Some(Admission::Pending | Admission::Refused(_)) | None => {}
            }
        }
    }

    /// Stops resubmitting this copy of `transaction`. The watchers of its id keep their interest.
    pub fn forget_admission(&mut self, transaction: &SignedTransaction) {
        if let Some(watched) = self.ids.get_mut(&transaction.id()) {
            watched.admitted.retain(|copy| copy != transaction);
        }
    }

    pub fn list_pending_transactions(&self) -> impl Iterator<Item = &SignedTransaction> {
        (self.ids.values()).flat_map(|watched| &watched.admitted)
    }

    pub fn count_pending_ids(&self) -> usize {
        (self
            .ids
            .values()
            .filter(|watched| !watched.admitted.is_empty()))
        .count()
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        (self.ids.get(id)).is_some_and(|watched| !watched.admitted.is_empty())
    }

    /// The follower has forgotten `id` with its entry.
    pub fn remove_final_id(&mut self, id: &TransactionId) {
        self.ids.remove(id);
    }

    /// Forgets the ids that have expired before `slot`, and those that are neither pending nor watched.
    pub fn remove_unused_ids(&mut self, slot: u64, is_watched: impl Fn(&TransactionId) -> bool) {
        let unused = self.ids.extract_if(|id, watched| {
            let is_pending = !watched.admitted.is_empty() || watched.call_count > 0;
            id.expiry_slot() < slot || !(is_pending || is_watched(id))
        });
        let ids = Vec::from_iter(unused.map(|(id, _)| id));
        if !ids.is_empty() {
            self.send_message(GatewayMessage::Unwatch(ids));
        }
    }

    pub fn add_selector(&mut self, selector: &Selector) {
        let selector_use = self.selectors.entry(selector.clone()).or_default();
        selector_use.subscription_count += 1;
        if selector_use.subscription_count == 1 {
            self.send_message(GatewayMessage::AddSelector(selector.clone()));
        }
    }

    pub fn remove_selector(&mut self, selector: &Selector) {
        if let Entry::Occupied(mut entry) = self.selectors.entry(selector.clone()) {
            entry.get_mut().subscription_count -= 1;
            if entry.get().subscription_count == 0 {
                let (selector, _) = entry.remove_entry();
                self.send_message(GatewayMessage::RemoveSelector(selector));
            }
        }
    }

    /// Makes later blocks have all entries, which a request for each would delay by a round trip.
    pub fn select_whole_blocks(&mut self, is_selected: bool) {
        match (
            std::mem::replace(&mut self.has_whole_blocks, is_selected),
            is_selected,
        ) {
            (false, true) => self.add_selector(&Selector::Everything),
            (true, false) => self.remove_selector(&Selector::Everything),
            _ => {}
        }
    }

    pub fn watch_rows(&mut self, number: u64, query: Arc<RowQuery>) {
        self.send_message(GatewayMessage::WatchRows(number, RowQuery::clone(&query)));
        self.row_queries.insert(number, query);
    }

    pub fn unwatch_rows(&mut self, number: u64) {
        self.row_queries.remove(&number);
        self.send_message(GatewayMessage::UnwatchRows(number));
    }

    /// Returns the height from which blocks cover `selector`, which its subscriptions request once.
    pub fn get_covered_height(&self, selector: &Selector) -> Arc<OnceCell<u64>> {
        (self.selectors.get(selector))
            .map_or_else(Arc::default, |found| found.covered_height.clone())
    }
}
