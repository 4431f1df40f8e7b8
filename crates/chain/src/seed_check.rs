//! R8: "The seed proof verifies, and recorded random bytes equal the stream derived from it."

use meterchain_crypto::verify_seed_proof;
use meterchain_metering::find_wrong_draw;
use meterchain_platform::{WorkerPool, prefetch_value};
use meterchain_types::{BlockEntry, Hash, Name, Receipt, SeedKey, SeedProof};

use crate::{InvalidBlock, VerifiedEntries};

/// One worker checks the draws of this many entries at a time.
const GROUP_LENGTH: usize = 1_024;
const PREFETCH_LENGTH: usize = 32;

/// What the rule needs from a block besides its entries, so that it can run beside the state root.
pub(crate) struct SeedCheck {
    pub producer: Name,
    pub seed_key: SeedKey,
    pub seed_input: Hash,
    pub seed_proof: SeedProof,
}

impl SeedCheck {
    pub fn check_randomness(
        &self,
        chunks: &[VerifiedEntries],
        workers: &WorkerPool,
    ) -> Result<(), InvalidBlock> {
        let seed = self.seed_proof.seed();
        let find_error = |entry: &BlockEntry| {
            let id = entry.transaction.id();
            let (seed, drawn_id) = (entry.transaction.options.draw.as_ref())
                .map_or((&seed, &id), |terms| (&terms.seed, &terms.ticket_id));
            let draw_index = find_wrong_draw(seed, drawn_id, &entry.receipt.inputs)?;
            Some(InvalidBlock::WrongDraw { id, draw_index })
        };
        // The replay was long ago, so each of these pointers leads to a cache miss.
        let find_in_group = |entries: &[BlockEntry]| {
            entries.chunks(PREFETCH_LENGTH).find_map(|entries| {
                for entry in entries {
                    prefetch_value(entry.transaction.body());
                    prefetch_value::<Receipt>(&entry.receipt);
                }
                for entry in entries {
                    prefetch_value(&entry.receipt.inputs[..]);
                }
                entries.iter().find_map(find_error)
            })
        };
        let groups = chunks.iter().flat_map(|chunk| chunk.chunks(GROUP_LENGTH));
        let (is_proof_valid, errors) = workers.join(
            || verify_seed_proof(&self.seed_key, &self.seed_input, &self.seed_proof),
            || workers.map(groups, find_in_group),
        );
        if !is_proof_valid {
            let producer = self.producer;
            return Err(InvalidBlock::InvalidSeedProof { producer });
        }
        errors.into_iter().flatten().next().map_or(Ok(()), Err)
    }
}
