//! Least-recently-used eviction of stored pages.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
};

use crate::{
    Summary,
    branch::Branch,
    bucket::{BucketHeader, Leaf},
    node::Node,
};

/// Reference counts, allocator headers and spare capacity of one page.
const PAGE_OVERHEAD_BYTES: usize = 128;

/// Evicts pages with versions up to `stored_version`, oldest use first, until the pages below
/// `root` fit `budget_bytes`. Returns their size afterwards.
pub(crate) fn evict_pages(root: &Branch, stored_version: u64, budget_bytes: usize) -> usize {
    let usage = measure_usage(root);
    let mut retained_bytes = 0usize;
    let first_excess = usage.iter().rev().find(|(_, bytes)| {
        retained_bytes = retained_bytes.saturating_add(**bytes);
        retained_bytes > budget_bytes
    });
    let Some((&max_last_used, _)) = first_excess else {
        return retained_bytes;
    };
    retained_bytes = 0;
    let mut evicted = Vec::new();
    visit_branches(root, &mut |branch| {
        for (index, child) in branch.resident.write().iter_mut().enumerate() {
            if branch.last_used[index].load(Ordering::Relaxed) <= max_last_used {
                evicted.extend(child.take_if(|child| child.get_version() <= stored_version));
            }
            if child.is_some() {
                let page_bytes = estimate_page_bytes(&branch.summaries[index]);
                retained_bytes = retained_bytes.saturating_add(page_bytes);
            }
        }
        // The pages are freed after the lock is released.
        evicted.clear();
    });
    retained_bytes
}

/// Sums the sizes of the resident pages by the version that last used them.
fn measure_usage(root: &Branch) -> BTreeMap<u64, usize> {
    let mut usage = BTreeMap::<u64, usize>::new();
    visit_branches(root, &mut |branch| {
        for (index, child) in branch.resident.read().iter().enumerate() {
            if child.is_some() {
                let bytes = usage
                    .entry(branch.last_used[index].load(Ordering::Relaxed))
                    .or_default();
                *bytes = bytes.saturating_add(estimate_page_bytes(&branch.summaries[index]));
            }
        }
    });
    usage
}

fn estimate_page_bytes(summary: &Summary) -> usize {
    if summary.fits_bucket() {
        estimate_bucket_bytes(summary)
    } else {
        const { size_of::<Branch>() + PAGE_OVERHEAD_BYTES }
    }
}

/// Returns the memory that the entries of `summary` take as one bucket.
#[expect(
    clippy::arithmetic_side_effects,
    reason = "the entries are in memory, so their size fits"
)]
pub(crate) fn estimate_bucket_bytes(summary: &Summary) -> usize {
    let leaf_bytes = summary.entry_count * size_of::<Leaf>();
    size_of::<BucketHeader>() + leaf_bytes + summary.byte_count + PAGE_OVERHEAD_BYTES
}

/// Visits the resident branches in preorder, holding no lock between them.
fn visit_branches(branch: &Branch, visit: &mut impl FnMut(&Branch)) {
    visit(branch);
    let children: Vec<Arc<Branch>> = (branch.resident.read().iter())
        .filter_map(|child| match child {
            Some(Node::Branch(child)) => Some(child.clone()),
            _ => None,
        })
        .collect();
    for child in children {
        visit_branches(&child, visit);
    }
}
