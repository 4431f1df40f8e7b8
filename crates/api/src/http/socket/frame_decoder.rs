//! Turns a client's bytes into WebSocket messages (RFC 6455). It holds no memory between them.

use std::io::Cursor;

use meterchain_types::MAX_TRANSACTION_BYTES;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::frame::{CloseFrame, FrameHeader};

use super::channel::{SessionEnd, SessionResult};
use crate::error::ApiError;

const MAX_CONTROL_BYTES: u64 = 125;

#[derive(Default)]
pub struct FrameDecoder {
    input: Vec<u8>,
    consumed_count: usize,
    /// The kind and the earlier frames of an incomplete message.
    fragments: Option<(Data, Vec<u8>)>,
    /// The rest of a frame that is being discarded.
    skipped_count: u64,
    has_close_frame: bool,
}

pub enum Decoded {
    Message(Message),
    /// The message in progress needs more input, and this much memory in all.
    Incomplete(usize),
}

impl FrameDecoder {
    pub fn push_input(&mut self, bytes: &[u8]) {
        self.input.drain(..std::mem::take(&mut self.consumed_count));
        let frame_bytes = (self.parse_header().ok().flatten()).map_or(0, |(_, start, length)| {
            start + length.min(MAX_TRANSACTION_BYTES as u64) as usize
        });
        let capacity = frame_bytes.max(self.input.len() + bytes.len());
        self.input.reserve_exact(capacity - self.input.len());
        self.input.extend_from_slice(bytes);
    }

    pub fn decode_message(&mut self) -> SessionResult<Decoded> {
        loop {
            let earlier_count = self.fragments.as_ref().map_or(0, |(_, bytes)| bytes.len());
            let Some((header, start, length)) = self.parse_header()? else {
                return Ok(Decoded::Incomplete(earlier_count));
            };
            let mask = self.check_header(&header, length, earlier_count)?;
            let end = start + length as usize;
            let Some(payload) = self.input.get(start..end) else {
                return Ok(Decoded::Incomplete(earlier_count + length as usize));
            };
            let mut payload = payload.to_vec();
            apply_mask(&mut payload, mask);
            self.consume_input(end);
            if let Some(message) = self.add_frame(&header, payload)? {
                return Ok(Decoded::Message(message));
            }
        }
    }

    /// Drops the input, even that of an oversized frame. Returns whether it has ended with a close frame.
    pub fn discard_input(&mut self) -> bool {
        loop {
            let count = self
                .skipped_count
                .min((self.input.len() - self.consumed_count) as u64);
            self.skipped_count -= count;
            self.consume_input(self.consumed_count + count as usize);
            if self.skipped_count > 0 || self.has_close_frame {
                return self.skipped_count == 0;
            }
            match self.parse_header() {
                Ok(Some((header, start, length))) => {
                    self.has_close_frame = header.opcode == OpCode::Control(Control::Close);
                    if let OpCode::Data(kind) = header.opcode {
                        self.fragments = (!header.is_final).then(|| (kind, Vec::new()));
                    }
                    (self.consumed_count, self.skipped_count) = (start, length);
                }
                Ok(None) => return false,
                Err(_) => self.skipped_count = u64::MAX,
            }
        }
    }

    pub fn is_within_message(&self) -> bool {
        self.skipped_count > 0 || self.fragments.is_some()
    }

    /// Also returns the index and the length of the payload.
    fn parse_header(&self) -> SessionResult<Option<(FrameHeader, usize, u64)>> {
        let mut cursor = Cursor::new(&self.input);
        cursor.set_position(self.consumed_count as u64);
        let parsed = FrameHeader::parse(&mut cursor).map_err(|_| SessionEnd::Disconnected)?;
        Ok(parsed.map(|(header, length)| (header, cursor.position() as usize, length)))
    }

    /// Returns the mask.
    fn check_header(
        &self,
        header: &FrameHeader,
        length: u64,
        earlier_count: usize,
    ) -> SessionResult<[u8; 4]> {
        let is_valid = match header.opcode {
            OpCode::Control(_) => header.is_final && length <= MAX_CONTROL_BYTES,
            OpCode::Data(_) if length > (MAX_TRANSACTION_BYTES - earlier_count) as u64 => {
                let message = format!("a message exceeds {MAX_TRANSACTION_BYTES} bytes");
                return Err(ApiError::too_large(message).into());
            }
            OpCode::Data(kind) => (kind == Data::Continue) == self.fragments.is_some(),
        };
        let has_extension = header.rsv1 || header.rsv2 || header.rsv3;
        (header.mask.filter(|_| is_valid && !has_extension)).ok_or(SessionEnd::Disconnected)
    }

    fn consume_input(&mut self, end: usize) {
        self.consumed_count = end;
        if end == self.input.len() {
            (self.input, self.consumed_count) = (Vec::new(), 0);
        }
    }

    fn add_frame(
        &mut self,
        header: &FrameHeader,
        payload: Vec<u8>,
    ) -> SessionResult<Option<Message>> {
        let (kind, payload) = match header.opcode {
            OpCode::Control(Control::Ping) => return Ok(Some(Message::Ping(payload.into()))),
            OpCode::Control(Control::Pong) => return Ok(Some(Message::Pong(payload.into()))),
            OpCode::Control(_) => {
                self.has_close_frame = true;
                let frame = payload.first_chunk().map(|code| CloseFrame {
                    code: u16::from_be_bytes(*code).into(),
                    reason: "".into(),
                });
                return Ok(Some(Message::Close(frame)));
            }
            OpCode::Data(kind) => match self.fragments.take() {
                Some((kind, mut bytes)) => {
                    bytes.extend(payload);
                    (kind, bytes)
                }
                None => (kind, payload),
            },
        };
        Ok(match kind {
            _ if !header.is_final => {
                self.fragments = Some((kind, payload));
                None
            }
            Data::Text => Some(Message::text(
                String::from_utf8(payload).map_err(ApiError::malformed)?,
            )),
            _ => Some(Message::binary(payload)),
        })
    }
}

fn apply_mask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    (rest.iter_mut().zip(mask)).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::protocol::{Role, WebSocket, WebSocketConfig};

    use super::*;

    fn encode_frame(opcode: OpCode, is_final: bool, payload: Vec<u8>) -> Vec<u8> {
        let header = FrameHeader {
            is_final,
            opcode,
            mask: Some([1, 2, 3, 4]),
            ..FrameHeader::default()
        };
        let mut bytes = Vec::new();
        Frame::from_payload(header, payload.into())
            .format(&mut bytes)
            .unwrap();
        bytes
    }

    /// Returns the messages before the first error or close.
    fn decode_messages(bytes: &[u8], chunk_length: usize) -> Vec<Message> {
        let (mut decoder, mut messages) = (FrameDecoder::default(), Vec::new());
        for chunk in bytes.chunks(chunk_length) {
            decoder.push_input(chunk);
            loop {
                match decoder.decode_message() {
                    Ok(Decoded::Incomplete(_)) => break,
                    Ok(Decoded::Message(Message::Close(_))) | Err(_) => return messages,
                    Ok(Decoded::Message(message)) => messages.push(message),
                }
            }
        }
        messages
    }

    #[test]
    fn messages_equal_those_of_the_library_for_valid_and_damaged_input() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut message_count = 0;
        for _ in 0..3_000 {
            let (mut bytes, mut is_within_message) = (Vec::new(), false);
            for _ in 0..6 {
                let (opcode, is_final) = match rng.random_range(0..4) {
                    0 => ([9, 10][rng.random_range(0..2)], true),
                    _ if is_within_message => (0, rng.random()),
                    _ => (rng.random_range(1..=2), rng.random()),
                };
                is_within_message = if opcode < 8 {
                    !is_final
                } else {
                    is_within_message
                };
                let payload = vec![
                    b'a';
                    [0, 1, 7, 125, 126, 300]
                        [rng.random_range(0..if opcode < 8 { 6 } else { 5 })]
                ];
                let mut frame = encode_frame(opcode.into(), is_final, payload);
                if rng.random_ratio(1, 8) {
                    frame[rng.random_range(0..6)] ^= 1 << rng.random_range(0..8);
                }
                bytes.extend(frame);
            }
            let config = WebSocketConfig::default()
                .read_buffer_size(1 << 10)
                .max_frame_size(Some(MAX_TRANSACTION_BYTES));
            let mut library = WebSocket::from_partially_read(
                std::io::empty(),
                bytes.clone(),
                Role::Server,
                Some(config),
            );
            let expected = Vec::from_iter(std::iter::from_fn(|| {
                library.read().ok().filter(|message| !message.is_close())
            }));
            // The library finds invalid UTF-8 before the message is complete, and so can stop before a control frame.
            let mut actual = decode_messages(&bytes, rng.random_range(1..500));
            while actual.len() > expected.len()
                && actual
                    .pop_if(|message| message.is_ping() || message.is_pong())
                    .is_some()
            {}
            assert_eq!(actual, expected, "{bytes:?}");
            message_count += expected.len();
        }
        assert!(message_count > 5_000, "{message_count}");
    }

    #[test]
    fn fragments_count_against_the_size_limit_and_are_discarded_up_to_the_close() {
        let half = || vec![0; MAX_TRANSACTION_BYTES / 2 + 1];
        let mut decoder = FrameDecoder::default();
        decoder.push_input(&encode_frame(OpCode::Data(Data::Binary), false, half()));
        assert!(
            matches!(decoder.decode_message(), Ok(Decoded::Incomplete(count)) if count == half().len())
        );
        let last = encode_frame(OpCode::Data(Data::Continue), true, half());
        decoder.push_input(&last[..20]);
        assert!(matches!(
            decoder.decode_message(),
            Err(SessionEnd::Dismissed(_))
        ));
        assert!(!decoder.discard_input() && decoder.is_within_message());
        decoder.push_input(&last[20..]);
        decoder.push_input(&encode_frame(
            OpCode::Control(Control::Close),
            true,
            vec![3, 232],
        ));
        assert!(decoder.discard_input());
        assert_eq!(decoder.input.capacity(), 0);
    }
}
