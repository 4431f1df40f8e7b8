use meterchain_state::{InvalidSubtree, Path, Subtree, build_upper_pages, decode_records};

use crate::model::create_numbered_state;

#[test]
fn subtrees_combine_to_the_state() {
    for (entry_count, max_bytes) in [
        (0, 0),
        (1, 0),
        (30, 0),
        (5000, 0),
        (5000, 7000),
        (5000, usize::MAX),
    ] {
        let state = create_numbered_state(entry_count);
        let subtrees = state.list_subtrees(max_bytes).unwrap();
        assert_eq!(build_upper_pages(&subtrees).unwrap().0, state.get_summary());
        let count_keys = |subtree: &Subtree| {
            subtree
                .verify_records(&state.read_records(subtree).unwrap())
                .unwrap()
                .keys
                .len()
        };
        assert_eq!(subtrees.iter().map(count_keys).sum::<usize>(), entry_count);
    }
}

#[test]
fn changed_records_are_refused() {
    let state = create_numbered_state(1000);
    let subtrees = state.list_subtrees(5000).unwrap();
    let records = state.read_records(&subtrees[0]).unwrap();
    for index in 0..records.len() {
        let mut changed = records.to_vec();
        changed[index] ^= 1;
        assert!(subtrees[0].verify_records(&changed.into()).is_err());
        assert!(subtrees[0].verify_records(&records.slice(..index)).is_err());
    }
    let path = subtrees[1].path;
    let moved = Subtree {
        path,
        ..subtrees[0]
    };
    assert_eq!(
        moved.verify_records(&records).unwrap_err(),
        InvalidSubtree::MisplacedEntry { path }
    );
    assert!(
        subtrees[0]
            .verify_records(&records.repeat(2).into())
            .is_err()
    );
    assert_eq!(
        decode_records(&records.slice(..3)),
        Err(InvalidSubtree::MalformedRecords)
    );
}

#[test]
fn changed_partition_does_not_give_the_root() {
    let state = create_numbered_state(1000);
    let subtrees = state.list_subtrees(5000).unwrap();
    let changes: [fn(&mut Vec<Subtree>); 5] = [
        |subtrees| _ = subtrees.remove(3),
        |subtrees| subtrees.swap(3, 4),
        |subtrees| subtrees.insert(3, subtrees[3]),
        |subtrees| subtrees[0].path = Path::ROOT,
        |subtrees| subtrees[3].summary = subtrees[4].summary,
    ];
    for change in changes {
        let mut changed = subtrees.clone();
        change(&mut changed);
        assert!(
            !build_upper_pages(&changed).is_ok_and(|(summary, _)| summary.hash == state.root())
        );
    }
}

#[test]
fn path_text_round_trips_within_its_limit() {
    for text in ["/", "/0", "/3f0", &format!("/{}", "f".repeat(64))] {
        assert_eq!(text.parse::<Path>().unwrap().to_string(), text);
    }
    for text in ["", "3f", "/g", &format!("/{}", "f".repeat(65))] {
        assert!(text.parse::<Path>().is_err());
    }
}
