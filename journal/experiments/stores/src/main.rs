//! Replays the page traffic of `open_pack` on the ordered tree against general-purpose stores.
//!
//! `compare-stores fjall|redb|rocksdb DIRECTORY ROWS CHECKPOINTS`. It links to an installed RocksDB.

use std::{ffi::{CString, c_char, c_void}, ptr::null_mut, time::Instant};

use rand::RngExt;

const OWNER_COUNT: u64 = 60_000;
const ROWS_PER_PAGE: u64 = 128;
const ROW_BYTES: u64 = 9;
const INDEX_PAGE_BYTES: usize = 1_300;
const ACCOUNT_PAGE_BYTES: usize = 3_000;
const PACK_SIZE: u64 = 50;
const PACKS_PER_CHECKPOINT: u64 = 16_000;

type Pages = std::collections::BTreeMap<[u8; 17], Vec<u8>>;

trait Store {
    fn read_page(&self, key: &[u8]) -> usize;
    /// Atomic and durable.
    fn write_pages(&self, pages: &Pages);
}

impl Store for (fjall::Database, fjall::Keyspace) {
    fn read_page(&self, key: &[u8]) -> usize {
        self.1.get(key).unwrap().map_or(0, |page| page.len())
    }

    fn write_pages(&self, pages: &Pages) {
        // The same remedy for the write stall as in the node.
        while self.1.l0_table_count() > 24 {
            self.1.compact().unwrap();
        }
        let mut batch = self.0.batch();
        pages.iter().for_each(|(key, page)| batch.insert(&self.1, key, &page[..]));
        batch.commit().unwrap();
        self.0.persist(fjall::PersistMode::SyncData).unwrap();
    }
}

const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("pages");

impl Store for redb::Database {
    fn read_page(&self, key: &[u8]) -> usize {
        let table = redb::ReadableDatabase::begin_read(self).unwrap().open_table(TABLE).unwrap();
        table.get(key).unwrap().map_or(0, |page| page.value().len())
    }

    fn write_pages(&self, pages: &Pages) {
        let transaction = self.begin_write().unwrap();
        let mut table = transaction.open_table(TABLE).unwrap();
        pages.iter().for_each(|(key, page)| drop(table.insert(&key[..], &page[..]).unwrap()));
        drop(table);
        transaction.commit().unwrap();
    }
}

type Handle = *mut c_void;

#[link(name = "rocksdb")]
unsafe extern "C" {
    safe fn rocksdb_options_create() -> Handle;
    safe fn rocksdb_readoptions_create() -> Handle;
    safe fn rocksdb_writeoptions_create() -> Handle;
    safe fn rocksdb_writebatch_create() -> Handle;
    fn rocksdb_options_set_create_if_missing(options: Handle, value: u8);
    fn rocksdb_options_set_compression(options: Handle, value: i32);
    fn rocksdb_writeoptions_set_sync(options: Handle, value: u8);
    fn rocksdb_open(options: Handle, name: *const c_char, error: &mut Handle) -> Handle;
    fn rocksdb_get(database: Handle, options: Handle, key: *const u8, key_length: usize, length: &mut usize, error: &mut Handle) -> Handle;
    fn rocksdb_writebatch_put(batch: Handle, key: *const u8, key_length: usize, value: *const u8, length: usize);
    fn rocksdb_write(database: Handle, options: Handle, batch: Handle, error: &mut Handle);
    fn rocksdb_writebatch_destroy(batch: Handle);
    fn rocksdb_free(pointer: Handle);
}

struct RocksDb {
    database: Handle,
    read_options: Handle,
    write_options: Handle,
}

impl RocksDb {
    fn open(directory: &str) -> Self {
        let (options, write_options, mut error) = (rocksdb_options_create(), rocksdb_writeoptions_create(), null_mut());
        let name = CString::new(directory).unwrap();
        // SAFETY: the handles and the name are alive during each call.
        let database = unsafe {
            rocksdb_options_set_create_if_missing(options, 1);
            rocksdb_options_set_compression(options, 0);
            rocksdb_writeoptions_set_sync(write_options, 1);
            rocksdb_open(options, name.as_ptr(), &mut error)
        };
        assert!(error.is_null());
        Self { database, read_options: rocksdb_readoptions_create(), write_options }
    }
}

impl Store for RocksDb {
    fn read_page(&self, key: &[u8]) -> usize {
        let (mut length, mut error) = (0, null_mut());
        // SAFETY: the handles are never freed, and the result is freed once.
        unsafe { rocksdb_free(rocksdb_get(self.database, self.read_options, key.as_ptr(), key.len(), &mut length, &mut error)) };
        assert!(error.is_null());
        length
    }

    fn write_pages(&self, pages: &Pages) {
        let (batch, mut error) = (rocksdb_writebatch_create(), null_mut());
        // SAFETY: the batch copies each page, and is destroyed once.
        unsafe {
            for (key, page) in pages {
                rocksdb_writebatch_put(batch, key.as_ptr(), key.len(), page.as_ptr(), page.len());
            }
            rocksdb_write(self.database, self.write_options, batch, &mut error);
            rocksdb_writebatch_destroy(batch);
        }
        assert!(error.is_null());
    }
}

fn create_key(table: u8, owner: u64, page_index: u64) -> [u8; 17] {
    [&[table][..], &owner.to_be_bytes(), &page_index.to_be_bytes()].concat().try_into().unwrap()
}

fn generate_page(length: usize) -> Vec<u8> {
    let mut page = vec![0; length];
    rand::rng().fill(&mut page[..]);
    page
}

/// Returns the CPU seconds, the bytes written and the write calls of the process.
fn read_counters() -> [f64; 3] {
    let [stat, io] = ["stat", "io"].map(|name| std::fs::read_to_string(format!("/proc/self/{name}")).unwrap());
    let read_field = |text: &str, index| text.split_whitespace().nth(index).unwrap().parse::<f64>().unwrap();
    [(read_field(&stat, 13) + read_field(&stat, 14)) / 100.0, read_field(&io, 3), read_field(&io, 7)]
}

fn main() {
    let [_, kind, directory, row_count, checkpoint_count] = &Vec::from_iter(std::env::args())[..] else {
        panic!("expected STORE DIRECTORY ROWS CHECKPOINTS");
    };
    let [row_count, checkpoint_count] = [row_count, checkpoint_count].map(|text| text.parse::<u64>().unwrap());
    std::fs::create_dir_all(directory).unwrap();
    let store: Box<dyn Store> = match &kind[..] {
        "fjall" => {
            let database = fjall::Database::builder(directory).worker_threads(1).disable_write_stalls(true).open().unwrap();
            let keyspace = database.keyspace("pages", Default::default).unwrap();
            Box::new((database, keyspace))
        }
        "redb" => Box::new(redb::Builder::new().set_cache_size(64 << 20).create(format!("{directory}/pages")).unwrap()),
        _ => Box::new(RocksDb::open(directory)),
    };
    let mut row_counts = vec![row_count / OWNER_COUNT; OWNER_COUNT as usize];
    for first_owner in (0..OWNER_COUNT).step_by(1_000) {
        let keys = (first_owner..first_owner + 1_000)
            .flat_map(|owner| (0..=row_counts[0] / ROWS_PER_PAGE).map(move |index| create_key(1, owner, index)));
        store.write_pages(&keys.map(|key| (key, generate_page((ROWS_PER_PAGE * ROW_BYTES) as usize))).collect());
    }
    let (start, start_counters) = (Instant::now(), read_counters());
    for _ in 0..checkpoint_count {
        let mut pages = Pages::new();
        for _ in 0..PACKS_PER_CHECKPOINT {
            let owner = rand::random_range(0..OWNER_COUNT);
            let first_row = row_counts[owner as usize];
            row_counts[owner as usize] += PACK_SIZE;
            store.read_page(&create_key(1, owner, first_row / ROWS_PER_PAGE));
            for index in first_row / ROWS_PER_PAGE..=(first_row + PACK_SIZE) / ROWS_PER_PAGE {
                let length = (first_row + PACK_SIZE - index * ROWS_PER_PAGE).min(ROWS_PER_PAGE) * ROW_BYTES;
                pages.insert(create_key(1, owner, index), generate_page(length as usize));
            }
            pages.insert(create_key(2, owner, 0), generate_page(INDEX_PAGE_BYTES));
            for table in [0, 3] {
                pages.entry(create_key(table, owner / 50, 0)).or_insert_with(|| generate_page(ACCOUNT_PAGE_BYTES));
            }
        }
        store.write_pages(&pages);
    }
    let new_row_count = (checkpoint_count * PACKS_PER_CHECKPOINT * PACK_SIZE) as f64;
    let [cpu_seconds, bytes, calls] = std::array::from_fn(|index| (read_counters()[index] - start_counters[index]) / new_row_count);
    println!(
        "{kind}, per row: {:.2} us elapsed, {:.2} us CPU, {bytes:.0} bytes written, {calls:.4} write calls",
        start.elapsed().as_secs_f64() * 1e6 / new_row_count,
        cpu_seconds * 1e6
    );
    std::process::exit(0);
}
