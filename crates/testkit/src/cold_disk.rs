//! A disk in memory, whose reads take simulated time.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use meterchain_state::{
    Location, PageReader, PageWriter, Pager, SegmentIds, State, StateBuilder, Stream,
};
use meterchain_types::LocalFault;

/// Serves one background read at a time, and caches every page that it has read. A read that waits
/// advances the clock to its end. Clones share it.
#[derive(Clone, Default)]
pub struct ColdDisk {
    time_ns: Arc<AtomicU64>,
    read_ns: u64,
    contents: Arc<Mutex<Contents>>,
}

#[derive(Default)]
struct Contents {
    pages: Vec<Vec<u8>>,
    /// When each started read ends, by offset.
    end_times_ns: BTreeMap<u32, u64>,
    idle_time_ns: u64,
}

impl ColdDisk {
    /// Returns a disk whose reads take `read_ns` on the clock `time_ns`. By default they take no time.
    pub fn new(time_ns: Arc<AtomicU64>, read_ns: u64) -> Self {
        let contents = Arc::default();
        Self {
            time_ns,
            read_ns,
            contents,
        }
    }

    /// Returns the number of pages whose read has been started.
    pub fn get_read_count(&self) -> usize {
        self.contents.lock().unwrap().end_times_ns.len()
    }

    /// Returns a copy of `state` whose pages are all on this disk, and none in memory.
    pub fn store_state(&self, state: &State) -> State {
        let commitment = state.get_commitment();
        let pager = Pager::new(Box::new(self.clone()), usize::MAX);
        let mut builder = StateBuilder::new(pager.clone(), commitment);
        let records = state.read_records(&state.list_subtrees(usize::MAX).unwrap()[0]);
        (builder.append_records(commitment, &records.unwrap(), &mut self.clone())).unwrap();
        let lease = pager.create_lease(SegmentIds::default());
        builder.get_stored_state().open_reader(&pager, lease)
    }
}

impl PageReader for ColdDisk {
    fn read_page(&self, location: &Location) -> Result<Vec<u8>, LocalFault> {
        let contents = self.contents.lock().unwrap();
        if let Some(end_time_ns) = contents.end_times_ns.get(&location.offset) {
            self.time_ns.fetch_max(*end_time_ns, Ordering::Relaxed);
        }
        Ok(contents.pages[location.offset as usize].clone())
    }

    fn try_read_page(&self, location: &Location) -> Result<Option<Vec<u8>>, LocalFault> {
        let now_ns = self.time_ns.load(Ordering::Relaxed);
        let contents = &mut *self.contents.lock().unwrap();
        let Some(end_time_ns) = contents.end_times_ns.get(&location.offset) else {
            contents.idle_time_ns = contents.idle_time_ns.max(now_ns) + self.read_ns;
            (contents.end_times_ns).insert(location.offset, contents.idle_time_ns);
            return Ok(None);
        };
        Ok((*end_time_ns <= now_ns).then(|| contents.pages[location.offset as usize].clone()))
    }
}

impl PageWriter for ColdDisk {
    fn append_page(&mut self, stream: Stream, page: &[u8]) -> Result<Location, LocalFault> {
        let pages = &mut self.contents.lock().unwrap().pages;
        pages.push(page.to_vec());
        Ok(Location {
            stream,
            segment_id: 0,
            offset: pages.len() as u32 - 1,
            length: page.len() as u32,
        })
    }

    fn copy_page(&mut self, _: &Location) -> Result<Location, LocalFault> {
        unreachable!("nothing is collected")
    }
}
