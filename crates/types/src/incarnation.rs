//! The branches that recoveries create. `docs/internals/recovery.md` explains them.

use std::fmt;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::create_decode_error;
use crate::{EpochConfig, Hash, SignedHeader};

/// One run of the chain: from genesis or from a recovery, until the next recovery. Consensus
/// finalizes at most one block for each height in it. The default is the run from genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    /// It rises with each recovery, and can skip values.
    pub number: u32,
    /// A random value, which distinguishes two recoveries that were given the same `number`.
    pub salt: u64,
}

impl fmt::Display for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.number, self.salt)
    }
}

/// The start of an incarnation, whose first block is the child of `block_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    /// The new incarnation.
    pub incarnation: Incarnation,
    /// The height of the last block that the recovery keeps.
    pub height: u64,
    /// The id of that block.
    pub block_id: Hash,
    /// The `epoch` of that block's child.
    pub epoch: u64,
    /// The `parent_view` of that block's child.
    pub view: u64,
}

impl Recovery {
    /// Returns the recovery that continues the chain after `header` as `incarnation`.
    pub fn new(incarnation: Incarnation, header: &SignedHeader) -> Self {
        let (epoch, view) = match &header.next_epoch {
            Some(next_epoch) => (next_epoch.epoch, 0),
            None => (header.epoch, header.view),
        };
        Self {
            incarnation,
            height: header.height,
            block_id: header.id(),
            epoch,
            view,
        }
    }
}

/// The recoveries on one branch, with ascending numbers and heights. It assigns an incarnation to
/// each height, so two branches share a block exactly if they assign the same one to its height.
/// Clones share one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Lineage(Arc<[Recovery]>);

impl Lineage {
    /// Returns the lineage after `recovery`, which drops the recoveries whose blocks it abandons.
    /// Returns `None` unless its number exceeds the current one.
    pub fn append_recovery(&self, recovery: Recovery) -> Option<Self> {
        let kept = (self.0.iter().copied()).filter(|earlier| earlier.height < recovery.height);
        (recovery.incarnation.number > self.get_current().number)
            .then(|| Self(kept.chain([recovery]).collect()))
    }

    /// Returns the recoveries, oldest first.
    pub fn list_recoveries(&self) -> &[Recovery] {
        &self.0
    }

    /// Returns the recovery that started the current incarnation.
    pub fn get_latest(&self) -> Option<&Recovery> {
        self.0.last()
    }

    /// Returns the incarnation of new blocks.
    pub fn get_current(&self) -> Incarnation {
        self.find_incarnation(|_| true)
    }

    /// Returns the incarnation of the block at `height`.
    pub fn get_incarnation_at(&self, height: u64) -> Incarnation {
        self.find_incarnation(|recovery| recovery.height < height)
    }

    /// Returns the incarnation that the votes in `view` of `epoch` sign, as its headers do.
    pub fn get_vote_incarnation(&self, epoch: &EpochConfig, view: u64) -> Incarnation {
        let round = (epoch.epoch, view);
        let incarnation = self.find_incarnation(|recovery| (recovery.epoch, recovery.view) < round);
        (epoch.get_rules()).map_or(incarnation, |rules| rules.mask_incarnation(incarnation))
    }

    /// Returns whether the branch of `other` has this branch's block at `height`.
    pub fn shares_block(&self, other: &Self, height: u64) -> bool {
        self.get_incarnation_at(height) == other.get_incarnation_at(height)
    }

    /// Returns the recovery of either lineage that continues the last block of both branches.
    pub fn find_fork<'a>(&'a self, other: &'a Self) -> Option<&'a Recovery> {
        (self.0.iter().chain(other.0.iter()))
            .filter(|recovery| !self.shares_block(other, recovery.height.saturating_add(1)))
            .min_by_key(|recovery| recovery.height)
    }

    /// Returns whether `header` names another incarnation than this branch has at its height. It
    /// cannot under rules without incarnations.
    pub fn excludes_header(&self, header: &SignedHeader) -> bool {
        let has_incarnations = header.get_rules().is_ok_and(|rules| rules.has_incarnations);
        has_incarnations && header.incarnation != self.get_incarnation_at(header.height)
    }

    /// Returns the 32 bytes that the operator signs on the chain `chain_id`.
    pub fn compute_signing_message(&self, chain_id: &Hash) -> Hash {
        Hash::of_value("meterchain/lineage/v1", &(chain_id, self))
    }

    fn find_incarnation(&self, is_earlier: impl Fn(&&Recovery) -> bool) -> Incarnation {
        let recovery = self.0.iter().rfind(is_earlier);
        recovery.map_or_else(Incarnation::default, |recovery| recovery.incarnation)
    }
}

impl BorshDeserialize for Lineage {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let recoveries = Vec::<Recovery>::deserialize_reader(reader)?;
        let is_ascending = recoveries.is_sorted_by(|earlier, later| {
            earlier.incarnation.number < later.incarnation.number && earlier.height < later.height
        });
        if !is_ascending || (recoveries.first()).is_some_and(|first| first.incarnation.number == 0)
        {
            return Err(create_decode_error(
                "the incarnation numbers must ascend from 1, and the heights must ascend",
            ));
        }
        Ok(Self(recoveries.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    fn create_recovery(number: u32, height: u64) -> Recovery {
        Recovery {
            incarnation: Incarnation { number, salt: 7 },
            height,
            block_id: Hash::ZERO,
            epoch: 0,
            view: height,
        }
    }

    fn create_lineage(recoveries: &[(u32, u64)]) -> Lineage {
        (recoveries.iter()).fold(Lineage::default(), |lineage, &(number, height)| {
            (lineage.append_recovery(create_recovery(number, height))).unwrap()
        })
    }

    #[test]
    fn incarnation_starts_above_the_height_of_its_recovery() {
        let lineage = create_lineage(&[(1, 100), (3, 200)]);
        let create_epoch = |protocol_version| EpochConfig {
            version: crate::Version,
            epoch: 0,
            activation_height: 1,
            protocol_version,
            producers: Vec::new(),
            parameters: crate::Parameters::default(),
        };
        let numbers = [0, 100, 101, 200, 201].map(|index| {
            let incarnation = lineage.get_incarnation_at(index);
            let votes =
                [4, 5].map(|version| lineage.get_vote_incarnation(&create_epoch(version), index));
            assert_eq!(votes, [Incarnation::default(), incarnation]);
            incarnation.number
        });
        assert_eq!(numbers, [0, 0, 1, 1, 3]);
        assert_eq!(lineage.append_recovery(create_recovery(3, 300)), None);
    }

    #[test]
    fn branches_share_blocks_up_to_their_fork() {
        let first = create_lineage(&[(1, 100)]);
        for (second, fork_height) in [
            (create_lineage(&[]), 100),
            (create_lineage(&[(1, 100), (2, 200)]), 200),
            (create_lineage(&[(1, 100), (2, 100)]), 100),
            (create_lineage(&[(1, 100), (2, 50)]), 50),
            // The second recovery returns to blocks that the first one has abandoned.
            (create_lineage(&[(2, 200)]), 100),
        ] {
            for height in 0..300 {
                assert_eq!(first.shares_block(&second, height), height <= fork_height);
            }
        }
    }

    #[test]
    fn decoding_refuses_unordered_recoveries() {
        let lineage = create_lineage(&[(1, 100), (2, 200)]);
        assert_eq!(decode::<Lineage>(&encode(&lineage)).unwrap(), lineage);
        for recoveries in [[(0, 1), (1, 2)], [(2, 1), (2, 2)], [(1, 2), (2, 2)]] {
            let recoveries = recoveries.map(|(number, height)| create_recovery(number, height));
            assert!(decode::<Lineage>(&encode(&recoveries[..])).is_err());
        }
    }
}
