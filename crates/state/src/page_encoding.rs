//! Converts between the nodes of a tree and the bytes of its pages.

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_platform::WorkerPool;
use meterchain_types::LocalFault;

use crate::node::Node;
use crate::page::PageReference;
use crate::pager::Page;
use crate::tree::Tree;

#[derive(BorshSerialize, BorshDeserialize)]
enum IndexItem {
    Inner { bit_index: u16 },
    Page(PageReference),
}

/// Appends the index page whose top is `node`.
pub(crate) fn encode_index_page(node: &Node, output: &mut Vec<u8>) {
    let (item, children) = match node {
        Node::Inner(inner) => {
            let bit_index = inner.bit_index;
            (IndexItem::Inner { bit_index }, &inner.children[..])
        }
        Node::Page(page) => (IndexItem::Page(page.reference), &[][..]),
        Node::Bucket(_) => unreachable!("every bucket is in a leaf page"),
    };
    item.serialize(output).expect("a vector accepts all writes");
    for child in children {
        encode_index_page(child, output);
    }
}

impl Tree<'_> {
    pub fn read_page(self, reference: &PageReference) -> Result<Node, LocalFault> {
        self.decode_page(
            reference,
            &self.get_pager().read_bytes(&reference.location)?,
        )
    }

    /// Decodes a page, and checks it against the summary in its `reference`.
    pub fn decode_page(self, reference: &PageReference, bytes: &[u8]) -> Result<Node, LocalFault> {
        let node = if reference.is_leaf() {
            let workers = WorkerPool::inline();
            (self.parse_entries(bytes, |entries| self.build_node(entries, &workers)))
                .unwrap_or_default()
        } else {
            self.decode_index_node(&mut { bytes })
        };
        node.filter(|node| node.get_summary() == reference.summary)
            .ok_or_else(|| {
                LocalFault::Corruption(format!(
                    "the state page at {:?} does not have the expected hash {}",
                    reference.location, reference.summary.hash
                ))
            })
            .inspect_err(|fault| self.get_pager().report_wrong_page(fault))
    }

    fn decode_index_node(self, input: &mut &[u8]) -> Option<Node> {
        Some(match IndexItem::deserialize(input).ok()? {
            IndexItem::Page(reference) => Node::Page(Page::new(reference)),
            IndexItem::Inner { bit_index } => {
                let children = [
                    self.decode_index_node(input)?,
                    self.decode_index_node(input)?,
                ];
                Node::hash_children(self.commitment, bit_index, children)
            }
        })
    }
}
