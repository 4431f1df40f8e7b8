//! Compresses data that is sent many times.

/// The start of every compressed frame.
const MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
/// The fastest level that still codes entropy.
const LEVEL: i32 = 1;

/// Returns a Zstandard frame with `bytes`.
pub fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, LEVEL).expect("the output buffer has the largest possible size")
}

/// Returns whether `bytes` start as the output of [`compress_bytes`] does.
pub fn is_compressed(bytes: &[u8]) -> bool {
    bytes.starts_with(&MAGIC)
}

/// Reverses [`compress_bytes`]. Returns `None` if `frame` is malformed or holds over `max_bytes`.
pub fn decompress_bytes(frame: &[u8], max_bytes: u64) -> Option<Vec<u8>> {
    let byte_count = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    let capacity = usize::try_from(byte_count).ok();
    zstd::bulk::decompress(frame, capacity.filter(|_| byte_count <= max_bytes)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_frame_within_the_limit_is_decompressed() {
        let frame = compress_bytes(&[7; 1_000]);
        assert!(is_compressed(&frame) && frame.len() < 100);
        assert_eq!(decompress_bytes(&frame, 1_000), Some(vec![7; 1_000]));
        assert_eq!(decompress_bytes(&frame, 999), None);
        assert_eq!(decompress_bytes(&frame[..frame.len() - 1], 1_000), None);
        assert_eq!(decompress_bytes(&frame.repeat(2), 1_000), None);
    }
}
