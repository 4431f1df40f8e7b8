//! Builds the pages of a large new state without holding its tree in memory.

use meterchain_platform::WorkerPool;
use meterchain_types::LocalFault;

use crate::{
    Changes, Path, Subtree, Summary, WriteSet,
    branch::split_by_nibble,
    bucket::LeafList,
    build_upper_pages,
    checkpoint::collect_pages,
    update::{borrow_writes, sort_updates},
};

const MAX_SUBTREE_ENTRIES: usize = 1 << 14;

/// Passes the pages and keys of the state that holds only `writes` to `store_subtree`, one subtree
/// at a time in path order. Returns the summary of the state and the pages above those subtrees.
pub fn build_pages(
    writes: &WriteSet,
    workers: &WorkerPool,
    mut store_subtree: impl FnMut(Changes) -> Result<(), LocalFault>,
) -> Result<(Summary, Changes), LocalFault> {
    let mut updates = sort_updates(borrow_writes(writes), workers)?;
    updates.retain(|update| update.value.is_some());
    let mut subtrees = Vec::new();
    let mut stack = vec![(Path::ROOT, &updates[..])];
    while let Some((path, updates)) = stack.pop() {
        if updates.len() > MAX_SUBTREE_ENTRIES {
            let groups = Vec::from_iter(split_by_nibble(updates, path, |update| &update.key_hash));
            stack.extend(
                groups
                    .into_iter()
                    .rev()
                    .map(|(nibble, range)| (path.join(nibble), &updates[range])),
            );
            continue;
        }
        let mut changes = Changes::default();
        if let Some(node) = LeafList::default()
            .merge(None, updates, &mut changes.keys)
            .build_node(path, 1)
        {
            collect_pages(&node, path, 0, &mut changes.pages);
            subtrees.push(Subtree {
                path,
                summary: node.get_summary(),
            });
            store_subtree(changes)?;
        }
    }
    Ok(build_upper_pages(&subtrees).expect("only subtrees that exceed a bucket were split"))
}
