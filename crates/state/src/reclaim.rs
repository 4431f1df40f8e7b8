//! Frees the nodes of replaced states. That costs a quarter of creating them, and would fall on whichever
//! thread holds a state last, such as one that is about to seal a block or to vote.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use meterchain_platform::WorkerPool;

use crate::{batch_lookup::prefetch_whole_node, node::Node};

/// With more trees waiting, their owners free them, so the memory stays bounded.
const MAX_QUEUED_TREES: usize = 64;

/// It is no task of the pool, because a worker that waits in a `join` could start it.
static RECLAIMER: LazyLock<SyncSender<Node>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MAX_QUEUED_TREES);
    let builder = std::thread::Builder::new().name("state-reclaim".to_owned());
    // Without the thread, the channel is closed and refuses every tree.
    drop(builder.spawn(move || receiver.into_iter().for_each(free_nodes)));
    sender
});

/// Drops `root`. With the inline pool that happens at once, which keeps a simulation reproducible.
pub(crate) fn release_tree(root: Node, workers: &WorkerPool) {
    if !matches!(&root, Node::Inner(inner) if inner.is_unique()) {
        return;
    }
    match workers.thread_count() {
        1 => free_nodes(root),
        _ => drop(RECLAIMER.try_send(root)),
    }
}

/// Goes breadth first, so that the cache misses of the reference counts overlap.
fn free_nodes(root: Node) {
    let mut queue = VecDeque::from([root]);
    while let Some(node) = queue.pop_front() {
        if let Node::Inner(inner) = node
            && let Some(inner) = triomphe::Arc::into_unique(inner)
        {
            let children = triomphe::UniqueArc::into_inner(inner).children;
            children.iter().for_each(prefetch_whole_node);
            queue.extend(children);
        }
    }
}
