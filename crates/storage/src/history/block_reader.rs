//! Decodes an encoded block entry by entry, without the hashes and copies that a `BlockEntry` has.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use meterchain_types::{Authorization, Receipt, SignedHeader, Transaction};

pub(super) struct PlainEntry {
    /// Its bytes within the encoded block.
    pub range: Range<u32>,
    pub body: Transaction,
    pub authorizations: Vec<Authorization>,
    pub receipt: Receipt,
}

pub(super) struct BlockReader<'a> {
    pub header: SignedHeader,
    /// After the last entry of a final block, this is its encoded certificate.
    pub unread_bytes: &'a [u8],
    unread_count: u32,
    length: usize,
}

impl<'a> BlockReader<'a> {
    pub fn new(mut bytes: &'a [u8]) -> io::Result<Self> {
        let length = bytes.len();
        let (header, unread_count) = BorshDeserialize::deserialize(&mut bytes)?;
        Ok(Self {
            header,
            unread_bytes: bytes,
            unread_count,
            length,
        })
    }

    fn get_offset(&self) -> u32 {
        (self.length - self.unread_bytes.len()) as u32
    }

    pub fn read_entry(&mut self) -> io::Result<Option<PlainEntry>> {
        let Some(unread_count) = self.unread_count.checked_sub(1) else {
            return Ok(None);
        };
        let start = self.get_offset();
        let (body, authorizations, receipt) =
            BorshDeserialize::deserialize(&mut self.unread_bytes)?;
        self.unread_count = unread_count;
        Ok(Some(PlainEntry {
            range: start..self.get_offset(),
            body,
            authorizations,
            receipt,
        }))
    }
}
