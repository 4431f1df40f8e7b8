//! Measures incoming messages by their frame headers, as the library allocates for them.

use std::io::Cursor;

use meterchain_types::MAX_TRANSACTION_BYTES;
use smallvec::SmallVec;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, OpCode};

/// The library reserves a frame's announced length before its payload arrives, and never shrinks
/// its buffer. A connection therefore holds as much as the largest message that it has announced.
#[derive(Default)]
pub struct FrameMeter {
    /// The start of an incomplete header.
    header: SmallVec<[u8; 16]>,
    unread_payload_bytes: u64,
    message_bytes: u64,
    peak_bytes: u64,
    has_close_frame: bool,
}

impl FrameMeter {
    /// Takes the next bytes of the stream. The library itself refuses invalid and oversized frames.
    pub fn record_input(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped_count = self.unread_payload_bytes.min(bytes.len() as u64);
            self.unread_payload_bytes -= skipped_count;
            let Some((byte, rest)) = bytes[skipped_count as usize..].split_first() else {
                return;
            };
            self.header.push(*byte);
            bytes = rest;
            match FrameHeader::parse(&mut Cursor::new(&self.header)) {
                Ok(None) => continue,
                Ok(Some((header, length))) => self.record_frame(&header, length),
                Err(_) => self.unread_payload_bytes = u64::MAX,
            }
            self.header.clear();
        }
    }

    pub fn get_peak_bytes(&self) -> usize {
        self.peak_bytes.min(MAX_TRANSACTION_BYTES as u64) as usize
    }

    pub fn is_within_message(&self) -> bool {
        self.unread_payload_bytes > 0 || self.message_bytes > 0
    }

    /// Returns whether a close frame has arrived whole.
    pub fn is_closed(&self) -> bool {
        self.has_close_frame && self.unread_payload_bytes == 0
    }

    fn record_frame(&mut self, header: &FrameHeader, length: u64) {
        self.has_close_frame |= header.opcode == OpCode::Control(Control::Close);
        self.unread_payload_bytes = length;
        let total_bytes = self.message_bytes.saturating_add(length);
        self.peak_bytes = self.peak_bytes.max(total_bytes);
        if matches!(header.opcode, OpCode::Data(_)) {
            self.message_bytes = if header.is_final { 0 } else { total_bytes };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peak_is_the_largest_announced_message_however_the_input_is_split() {
        let frames: [&[u8]; 5] = [
            &[0x82, 3, 1, 2, 3],
            // A message in two frames with a ping between them. The second has no payload yet.
            &[0x02, 2, 1, 2],
            &[0x89, 1, 1],
            &[0x80, 126, 0x10, 0x00],
            &[0x82; 100],
        ];
        for chunk_length in 1..20 {
            let mut meter = FrameMeter::default();
            (frames.concat().chunks(chunk_length)).for_each(|chunk| meter.record_input(chunk));
            assert_eq!(meter.get_peak_bytes(), 2 + 0x1000);
        }
    }
}
