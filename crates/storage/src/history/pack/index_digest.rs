//! Digests of a pack's indexes. No header commits to an index, so only the blocks can verify one.

use meterchain_types::{Hash, encode};

use super::{BUCKET_COUNT, Pack, get_bucket};
use crate::history::TopicSource;
use crate::history::block_index::compute_key;
use crate::history::error::Result;
use crate::history::tags::TagBudget;

/// Each group of buckets has its own digest, so that a lookup reads only a part of an index.
const GROUP_COUNT: u32 = 8;
const GROUP_BUCKET_COUNT: u32 = BUCKET_COUNT / GROUP_COUNT;

type GroupDigest = [u8; 16];
/// The digest of each group of one index.
pub(in crate::history) type IndexDigests = [GroupDigest; GROUP_COUNT as usize];
/// An index key and an ordinal.
type Posting = (u32, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::history) enum PackIndex {
    Ids,
    Senders,
    Tags,
}

fn get_group(key: u32) -> u32 {
    get_bucket(key) / GROUP_BUCKET_COUNT
}

impl Pack {
    /// Like [`Self::find_ordinals`], but returns `None` unless what it reads matches `digests`.
    pub fn find_matching_ordinals(
        &self,
        index: PackIndex,
        value: &[u8],
        digests: &IndexDigests,
    ) -> Result<Option<Vec<u32>>> {
        let key = compute_key(value);
        let group = self.read_group(index, get_group(key))?;
        let group = group.filter(|(digest, _)| *digest == digests[get_group(key) as usize]);
        Ok(group.map(|(_, postings)| super::select_ordinals(postings, key)))
    }

    /// Returns the digests of `index`, or `None` if it is absent or lacks one of `expected_postings`.
    pub fn compute_index_digests(
        &self,
        index: PackIndex,
        expected_postings: &[Posting],
    ) -> Result<Option<IndexDigests>> {
        let mut digests = IndexDigests::default();
        for group in 0..GROUP_COUNT {
            let Some((digest, postings)) = self.read_group(index, group)? else {
                return Ok(None);
            };
            let mut expected =
                (expected_postings.iter()).filter(|(key, _)| get_group(*key) == group);
            if !expected.all(|posting| postings.binary_search(posting).is_ok()) {
                return Ok(None);
            }
            digests[group as usize] = digest;
        }
        Ok(Some(digests))
    }

    /// Reads every block, and returns the postings that each index needs. Tags need a `source`.
    pub fn derive_postings(
        &self,
        source: Option<&dyn TopicSource>,
    ) -> Result<Vec<(PackIndex, Vec<Posting>)>> {
        let (mut by_id, mut by_sender, mut by_tag) = (Vec::new(), Vec::new(), Vec::new());
        for height in self.header.heights.clone() {
            let ordinals = self.locate_block(height)?.ordinals.clone();
            let block = self.read_block(height)?.block;
            let first_ordinal = by_id.len() as u32;
            if ordinals != (first_ordinal..first_ordinal + block.entries.len() as u32) {
                return Err(
                    self.report_corruption(format!("block {height} has ordinals {ordinals:?}"))
                );
            }
            let mut budget = TagBudget::new();
            for (ordinal, entry) in ordinals.zip(block.entries.iter()) {
                by_id.push((compute_key(&entry.transaction.id().0), ordinal));
                by_sender.push((compute_key(entry.transaction.sender.as_bytes()), ordinal));
                if let Some(source) = source {
                    let (body, slot) = (entry.transaction.body(), block.header.slot);
                    let mut keys = budget.list_keys(source, slot, (body, &entry.receipt))?;
                    // See `has_sender_topics`.
                    keys.retain(|key| *key != compute_key(body.sender.as_bytes()));
                    by_tag.extend(keys.into_iter().map(|key| (key, ordinal)));
                }
            }
        }
        let mut indexes = vec![(PackIndex::Ids, by_id), (PackIndex::Senders, by_sender)];
        indexes.extend(source.map(|_| (PackIndex::Tags, by_tag)));
        Ok(indexes)
    }

    /// The digest also covers the blocks and their ordinals, which give the postings their meaning.
    fn read_group(
        &self,
        index: PackIndex,
        group: u32,
    ) -> Result<Option<(GroupDigest, Vec<Posting>)>> {
        let Some(location) = self.locate_index(index)? else {
            return Ok(None);
        };
        let buckets = group * GROUP_BUCKET_COUNT..(group + 1) * GROUP_BUCKET_COUNT;
        let postings = self.read_postings(location, buckets)?;
        let blocks = self.load_directory()?.blocks.iter();
        let ordinals = Vec::from_iter(blocks.map(|block| block.ordinals.clone()));
        let content = (
            self.read_last_id()?,
            ordinals,
            index as u8,
            group,
            &postings,
        );
        let hash = Hash::of_bytes(&encode(&content));
        Ok(Some((
            std::array::from_fn(|offset| hash.0[offset]),
            postings,
        )))
    }
}
