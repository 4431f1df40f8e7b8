//! A bounded cache of decoded public keys.

use ahash::HashMap;
use meterchain_platform::prefetch_value;
use parking_lot::RwLock;

use super::Encoding;

/// Bounds a cache to about 25 MB.
const MAX_KEY_COUNT: usize = 100_000;

/// Keys in one backend's representation. A full cache is cleared; busy keys return after one miss.
pub(super) struct KeyCache<P>(RwLock<HashMap<Encoding, P>>);

impl<P> Default for KeyCache<P> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

/// The points of one batch. An encoding that is not on the curve has `None`.
pub(super) struct BatchPoints<P> {
    pub commitments: Vec<Option<P>>,
    pub keys: Vec<Option<P>>,
}

impl<P: Copy> KeyCache<P> {
    /// Decodes the commitments and the uncached keys with one call of `decode_points`.
    pub fn decode_batch(
        &self,
        commitments: &[Encoding],
        keys: &[Encoding],
        decode_points: impl FnOnce(&[Encoding]) -> Vec<Option<P>>,
    ) -> BatchPoints<P> {
        let mut key_points: Vec<_> = {
            let cache = self.0.read();
            // With the copies in a second loop, the cache misses of many keys overlap.
            let points = keys
                .iter()
                .map(|key| cache.get(key).inspect(|point| prefetch_value(*point)));
            Vec::from_iter(points)
                .into_iter()
                .map(Option::<&P>::copied)
                .collect()
        };
        let missing_indices: Vec<_> = (0..keys.len())
            .filter(|index| key_points[*index].is_none())
            .collect();
        let mut encodings = commitments.to_vec();
        encodings.extend(missing_indices.iter().map(|index| keys[*index]));
        let mut points = decode_points(&encodings);
        if !missing_indices.is_empty() {
            let mut cache = self.0.write();
            if cache.len() + missing_indices.len() > MAX_KEY_COUNT {
                cache.clear();
            }
            for (index, point) in missing_indices
                .into_iter()
                .zip(points.drain(commitments.len()..))
            {
                key_points[index] = point;
                cache.extend(point.map(|point| (keys[index], point)));
            }
        }
        BatchPoints {
            commitments: points,
            keys: key_points,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_stays_bounded_and_returns_each_key_its_own_point() {
        let cache = KeyCache::default();
        for start in (0..3 * MAX_KEY_COUNT as u64).step_by(500) {
            let keys: Vec<Encoding> = (start..start + 1_000)
                .map(|index| bytemuck::cast([index; 4]))
                .collect();
            let decode_points =
                |encodings: &[Encoding]| encodings.iter().copied().map(Some).collect();
            let points = cache.decode_batch(&keys[..1], &keys, decode_points);
            assert_eq!(
                (points.commitments, points.keys),
                (decode_points(&keys[..1]), decode_points(&keys))
            );
            let cached = cache.0.read();
            assert!(cached.len() <= MAX_KEY_COUNT && cached.contains_key(&keys[999]));
        }
    }
}
