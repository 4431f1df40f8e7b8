use meterchain_state::{InvalidSubtree, Path, Subtree, combine_subtrees, decode_records};

use crate::model::*;

#[test]
fn subtrees_combine_to_the_state() {
    for commitment in COMMITMENTS {
        for (entry_count, max_bytes) in [
            (0, 0),
            (1, 0),
            (30, 0),
            (5000, 0),
            (5000, 7000),
            (5000, usize::MAX),
        ] {
            let state = create_numbered_state(commitment, entry_count);
            let subtrees = state.list_subtrees(max_bytes).unwrap();
            assert_eq!(
                combine_subtrees(commitment, &subtrees).unwrap(),
                state.get_summary()
            );
            let count_keys = |subtree: &Subtree| {
                let records = state.read_records(subtree).unwrap();
                let path = subtree.path.to_string().parse().unwrap();
                Subtree { path, ..*subtree }
                    .verify_records(commitment, &records)
                    .unwrap();
                decode_records(&records).unwrap().len()
            };
            assert_eq!(subtrees.iter().map(count_keys).sum::<usize>(), entry_count);
        }
    }
}

#[test]
fn changed_records_are_refused() {
    for commitment in COMMITMENTS {
        let state = create_numbered_state(commitment, 1000);
        let subtrees = state.list_subtrees(5000).unwrap();
        let records = state.read_records(&subtrees[0]).unwrap();
        for index in 0..records.len() {
            let mut changed = records.to_vec();
            changed[index] ^= 1;
            assert!(subtrees[0].verify_records(commitment, &changed).is_err());
            assert!(
                subtrees[0]
                    .verify_records(commitment, &records.slice(..index))
                    .is_err()
            );
        }
        let path = subtrees[1].path.clone();
        let moved = Subtree {
            path: path.clone(),
            ..subtrees[0]
        };
        assert_eq!(
            moved.verify_records(commitment, &records).unwrap_err(),
            InvalidSubtree::MisplacedEntry { path }
        );
        assert!(
            subtrees[0]
                .verify_records(commitment, &records.repeat(2))
                .is_err()
        );
        assert_eq!(
            decode_records(&records.slice(..3)),
            Err(InvalidSubtree::MalformedRecords)
        );
    }
}

#[test]
fn changed_partition_does_not_give_the_root() {
    for commitment in COMMITMENTS {
        let state = create_numbered_state(commitment, 1000);
        let subtrees = state.list_subtrees(5000).unwrap();
        let changes: [fn(&mut Vec<Subtree>); 5] = [
            |subtrees| _ = subtrees.remove(3),
            |subtrees| subtrees.swap(3, 4),
            |subtrees| subtrees.insert(3, subtrees[3].clone()),
            |subtrees| subtrees[0].path = Path::ROOT,
            |subtrees| subtrees[3].summary = subtrees[4].summary,
        ];
        for change in changes {
            let mut changed = subtrees.clone();
            change(&mut changed);
            assert!(
                !combine_subtrees(commitment, &changed)
                    .is_ok_and(|summary| summary.hash == state.root())
            );
        }
    }
}

#[test]
fn path_text_round_trips_within_its_limit() {
    for text in [
        "/",
        "/0",
        "/3f0",
        "/0460:14",
        "/04:10",
        "/:1",
        &format!("/{}", "f".repeat(64)),
    ] {
        assert_eq!(text.parse::<Path>().unwrap().to_string(), text);
    }
    for text in [
        "",
        "3f",
        "/g",
        "/4:9",
        "/04:",
        &format!("/{}", "f".repeat(65)),
    ] {
        assert!(text.parse::<Path>().is_err());
    }
}
