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

impl PlainEntry {
    /// Decodes the entry that starts at `offset` of the encoded `block`.
    pub fn decode_at(block: &[u8], offset: u32) -> io::Result<Self> {
        let mut unread_bytes = block.get(offset as usize..).unwrap_or_default();
        let (body, authorizations, receipt) = BorshDeserialize::deserialize(&mut unread_bytes)?;
        Ok(Self {
            range: offset..(block.len() - unread_bytes.len()) as u32,
            body,
            authorizations,
            receipt,
        })
    }
}

pub(super) struct BlockReader<'a> {
    pub header: SignedHeader,
    block: &'a [u8],
    offset: u32,
    unread_count: u32,
}

impl<'a> BlockReader<'a> {
    pub fn new(block: &'a [u8]) -> io::Result<Self> {
        let mut unread_bytes = block;
        let (header, unread_count) = BorshDeserialize::deserialize(&mut unread_bytes)?;
        Ok(Self {
            header,
            block,
            offset: (block.len() - unread_bytes.len()) as u32,
            unread_count,
        })
    }

    pub fn read_entry(&mut self) -> io::Result<Option<PlainEntry>> {
        let Some(unread_count) = self.unread_count.checked_sub(1) else {
            return Ok(None);
        };
        let entry = PlainEntry::decode_at(self.block, self.offset)?;
        (self.offset, self.unread_count) = (entry.range.end, unread_count);
        Ok(Some(entry))
    }

    /// After the last entry of a final block, this is its encoded certificate.
    pub fn get_unread_bytes(&self) -> &[u8] {
        &self.block[self.offset as usize..]
    }
}
