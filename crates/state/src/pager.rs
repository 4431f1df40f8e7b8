//! Keeps stored pages in memory within a budget, and tells which segments are still in use.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use meterchain_types::LocalFault;
use parking_lot::{Mutex, RwLock};

use crate::{Location, SegmentIds, node::Node, page::PageReference};

thread_local! {
    static DISK_WAIT_COUNT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// Returns how many page reads of the calling thread have waited for a disk. It depends on caches,
/// so it may guide only scheduling.
pub fn get_disk_wait_count() -> u64 {
    DISK_WAIT_COUNT.get()
}

fn record_disk_wait() {
    DISK_WAIT_COUNT.set(get_disk_wait_count().wrapping_add(1));
}

/// Reads what a [`PageWriter`](crate::PageWriter) stored.
pub trait PageReader: Send + Sync {
    /// Returns the page at `location`, after checking its checksum.
    fn read_page(&self, location: &Location) -> Result<Vec<u8>, LocalFault>;

    /// Like [`Self::read_page`]. If that would wait for a disk, it only starts the read and returns `None`.
    fn try_read_page(&self, location: &Location) -> Result<Option<Vec<u8>>, LocalFault> {
        self.read_page(location).map(Some)
    }

    /// Takes the `fault` of a page that has a valid checksum and other contents than expected.
    fn report_wrong_page(&self, _fault: &LocalFault) {}
}

/// A stored subtree. It owns its loaded nodes, so a page that no state uses is freed at once.
pub(crate) struct Page {
    pub reference: PageReference,
    resident: RwLock<Option<ResidentNode>>,
    is_used: AtomicBool,
}

/// A loaded page, which counts towards its pager's budget until it is dropped.
struct ResidentNode {
    node: Node,
    resident_bytes: Arc<AtomicUsize>,
}

impl Drop for ResidentNode {
    fn drop(&mut self) {
        (self.resident_bytes).fetch_sub(self.node.get_memory_bytes(), Relaxed);
    }
}

impl Page {
    pub fn new(reference: PageReference) -> Arc<Self> {
        Arc::new(Self {
            reference,
            resident: RwLock::default(),
            is_used: AtomicBool::new(false),
        })
    }

    pub fn get_resident_node(&self) -> Option<Node> {
        Some(self.resident.read().as_ref()?.node.clone())
    }

    pub fn mark_used(&self) {
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
    }
}

/// Keeps a store from deleting the segments from some ids on.
#[derive(Clone)]
pub struct Lease(Arc<SegmentIds>);

impl Lease {
    /// Returns the oldest segments that the lease keeps.
    pub fn get_oldest_segments(&self) -> SegmentIds {
        *self.0
    }
}

/// The page cache that all states of one store share.
pub struct Pager {
    reader: Box<dyn PageReader>,
    budget_bytes: usize,
    resident_bytes: Arc<AtomicUsize>,
    /// The resident pages, in the order of the CLOCK algorithm.
    queue: Mutex<VecDeque<Weak<Page>>>,
    leases: Mutex<Vec<Weak<SegmentIds>>>,
    read_count: AtomicU64,
    disk_operations: meterchain_platform::DiskOperations,
}

impl Pager {
    /// Creates a cache that holds up to `budget_bytes` of the pages of `reader`.
    pub fn new(reader: Box<dyn PageReader>, budget_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            reader,
            budget_bytes,
            resident_bytes: Arc::default(),
            queue: Mutex::default(),
            leases: Mutex::default(),
            read_count: AtomicU64::new(0),
            disk_operations: Default::default(),
        })
    }

    /// Estimates the memory of the cached pages.
    pub fn get_resident_bytes(&self) -> usize {
        self.resident_bytes.load(Relaxed)
    }

    /// Returns the number of pages read from the store so far.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Relaxed)
    }

    /// Returns the operations among which the reads that wait for the disk count.
    pub fn get_disk_operations(&self) -> meterchain_platform::DiskOperations {
        self.disk_operations.clone()
    }

    /// Keeps the segments from `oldest_segments` on, which must not have been deleted.
    pub fn create_lease(&self, oldest_segments: SegmentIds) -> Lease {
        let lease = Arc::new(oldest_segments);
        self.leases.lock().push(Arc::downgrade(&lease));
        Lease(lease)
    }

    /// Returns the oldest segments that any lease keeps.
    pub fn find_oldest_leased_segments(&self) -> SegmentIds {
        let mut leases = self.leases.lock();
        leases.retain(|lease| lease.strong_count() > 0);
        (leases.iter().filter_map(Weak::upgrade))
            .fold(SegmentIds::NONE, |oldest, ids| oldest.select_older(*ids))
    }

    pub(crate) fn report_wrong_page(&self, fault: &LocalFault) {
        self.reader.report_wrong_page(fault);
    }

    pub(crate) fn read_bytes(&self, location: &Location) -> Result<Vec<u8>, LocalFault> {
        if let Some(bytes) = self.try_read_bytes(location)? {
            return Ok(bytes);
        }
        let read_page = || {
            record_disk_wait();
            self.read_count.fetch_add(1, Relaxed);
            (self.disk_operations).track_operation(|| self.reader.read_page(location))
        };
        meterchain_platform::wait_for_disk(read_page).unwrap_or_else(|| {
            let message = "the page is on disk, and the thread's disk policy forbids waiting";
            Err(LocalFault::Storage(message.into()))
        })
    }

    pub(crate) fn try_read_bytes(
        &self,
        location: &Location,
    ) -> Result<Option<Vec<u8>>, LocalFault> {
        let bytes = self.reader.try_read_page(location)?;
        self.read_count.fetch_add(bytes.is_some().into(), Relaxed);
        Ok(bytes)
    }

    /// Keeps `node` as the contents of `page`, and evicts other pages if that exceeds the budget.
    pub(crate) fn cache_page(&self, page: &Arc<Page>, node: Node) {
        match &mut *page.resident.write() {
            Some(_) => return,
            resident => {
                (self.resident_bytes).fetch_add(node.get_memory_bytes(), Relaxed);
                let resident_bytes = self.resident_bytes.clone();
                *resident = Some(ResidentNode {
                    node,
                    resident_bytes,
                });
            }
        }
        // A page that a scan or a random key reads once leaves on the first pass.
        page.is_used.store(false, Relaxed);
        self.queue.lock().push_back(Arc::downgrade(page));
        while self.get_resident_bytes() > self.budget_bytes
            && let Some(victim) = self.select_victim()
        {
            // The nodes are freed after both locks are released.
            let _evicted = victim.resident.write().take();
        }
    }

    fn select_victim(&self) -> Option<Arc<Page>> {
        let mut queue = self.queue.lock();
        let mut second_chance_count = queue.len();
        loop {
            let Some(page) = queue.pop_front()?.upgrade() else {
                continue;
            };
            if second_chance_count == 0 || !page.is_used.swap(false, Relaxed) {
                return Some(page);
            }
            second_chance_count = second_chance_count.saturating_sub(1);
            queue.push_back(Arc::downgrade(&page));
        }
    }

    /// Forgets the pages that were freed without an eviction. Loads are not blocked meanwhile.
    pub(crate) fn purge_queue(&self) {
        let mut pages = std::mem::take(&mut *self.queue.lock());
        pages.retain(|page| page.strong_count() > 0);
        let mut queue = self.queue.lock();
        pages.append(&mut queue);
        *queue = pages;
    }
}
