//! The behaviour of `KeyValueStore` that the state store relies on, for both implementations.

use std::ops::Bound;

use bytes::Bytes;
use meterchain_storage::{
    FjallStore, KeyValueStore, MemoryStore,
    key_value::{Bank, Column, KeyValueView},
};

const COLUMN: Column = Column::Keys(Bank::First);

fn to_bytes<'a>((key, value): (&'a str, &'a str)) -> (&'a [u8], &'a [u8]) {
    (key.as_bytes(), value.as_bytes())
}

fn list_keys(view: &dyn KeyValueView) -> Vec<Bytes> {
    view.scan_keys(COLUMN, (Bound::Unbounded, Bound::Unbounded), 100)
        .unwrap()
}

#[test]
fn view_is_unchanged_by_later_writes_ingestion_and_clearing() {
    let directory = tempfile::tempdir().unwrap();
    let stores: [&dyn KeyValueStore; 2] = [
        &MemoryStore::default(),
        &FjallStore::open(&directory).unwrap(),
    ];
    for store in stores {
        let mut views = vec![store.create_view()];
        store
            .ingest(
                COLUMN,
                &mut [("a", "1"), ("b", "")].into_iter().map(to_bytes),
            )
            .unwrap();
        views.push(store.create_view());
        store
            .write(vec![
                (COLUMN, "a".into(), None),
                (COLUMN, "c".into(), Some("3".into())),
            ])
            .unwrap();
        views.push(store.create_view());
        store.clear(COLUMN).unwrap();
        store
            .ingest(COLUMN, &mut [("d", "4")].into_iter().map(to_bytes))
            .unwrap();
        views.push(store.create_view());
        let keys: Vec<_> = views
            .iter()
            .map(|view| list_keys(&**view).concat())
            .collect();
        assert_eq!(keys, [&b""[..], b"ab", b"bc", b"d"]);
        assert_eq!(views[1].get(COLUMN, b"a").unwrap().unwrap(), "1");
    }
}

#[test]
fn entries_ingested_after_clearing_survive_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let store = FjallStore::open(&directory).unwrap();
    store
        .write(vec![(COLUMN, "old".into(), Some(Bytes::new()))])
        .unwrap();
    store.clear(COLUMN).unwrap();
    drop(store);
    let store = FjallStore::open(&directory).unwrap();
    store
        .ingest(COLUMN, &mut [("new", "")].into_iter().map(to_bytes))
        .unwrap();
    assert!(
        FjallStore::open(&directory)
            .is_err_and(|fault| fault.to_string().contains("another process"))
    );
    drop(store);
    assert_eq!(
        list_keys(&*FjallStore::open(&directory).unwrap().create_view()),
        ["new"]
    );
}

#[test]
fn interrupted_creation_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("fjall.tmp")).unwrap();
    std::fs::write(directory.path().join("fjall.tmp/0.jnl"), "").unwrap();
    assert!(list_keys(&*FjallStore::open(&directory).unwrap().create_view()).is_empty());
}
